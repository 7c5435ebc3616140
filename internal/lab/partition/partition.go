// Package partition cuts the links between validator processes without privileges. A controller writes
// the cuts to a file, and each validator applies them to its own peer connections.
package partition

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// reloadInterval is the longest delay between WriteFile and its effect.
const reloadInterval = 50 * time.Millisecond

// Cut blocks every link between its two sides, in both directions.
type Cut [2][]int

// WriteFile atomically replaces the cuts in the file at path.
func WriteFile(path string, cuts []Cut) error {
	data, err := json.Marshal(cuts)
	if err != nil {
		return err
	}
	return storage.WritePlainFile(path, data)
}

// Filter applies the cuts of one file to the connections of one validator.
type Filter struct {
	path         string
	self         int
	blockedPeers atomic.Pointer[[]int]
}

// NewFilter returns the filter of validator self, with the cuts at path. A missing file holds no cuts.
func NewFilter(path string, self protocol.ValidatorID) (*Filter, error) {
	f := &Filter{path: path, self: int(self)}
	return f, f.reloadFile()
}

// WatchFile applies each change of the file. It returns nil when ctx ends.
func (f *Filter) WatchFile(ctx context.Context) error {
	for realtime.Sleep(ctx, reloadInterval) {
		if err := f.reloadFile(); err != nil {
			return err
		}
	}
	return nil
}

func (f *Filter) reloadFile() error {
	var cuts []Cut
	data, err := os.ReadFile(f.path)
	if err == nil {
		err = json.Unmarshal(data, &cuts)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read partition file %s: %w", f.path, err)
	}
	var blockedPeers []int
	for _, cut := range cuts {
		for side, members := range cut {
			if slices.Contains(members, f.self) {
				blockedPeers = append(blockedPeers, cut[1-side]...)
			}
		}
	}
	f.blockedPeers.Store(&blockedPeers)
	return nil
}

// WrapConn is a transport.ConnWrapper. The peer of an accepted connection is unknown during the
// handshake, but the dialing side blocks that handshake.
func (f *Filter) WrapConn(conn net.Conn, getPeer func() (protocol.ValidatorID, bool)) net.Conn {
	return newConnection(conn, func() bool {
		peer, isKnown := getPeer()
		return isKnown && slices.Contains(*f.blockedPeers.Load(), int(peer))
	})
}
