package payout

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	versionDirectory = "payouts"
	versionSuffix    = ".json"
	lockFileName     = "LOCK"
	// runSuffix follows the name of a version. Each process that signs its rows holds a shared lock on that file.
	runSuffix = ".run"
	// rowsSuffix follows the name of an unfinished version. That file has the rowDigest of each of its rows.
	rowsSuffix = ".rows"
	// heartbeatInterval is the time between updates of a running version's modification time.
	heartbeatInterval = time.Second
)

// version is the journal's entry for one file with which a payout has run. The ledger does not show which file a payment was in,
// nor whether a payout had more rows, so only these entries catch those mistakes. No repetition of a file depends on them.
type version struct {
	Network  protocol.NetworkID `json:"network"`
	Name     string             `json:"name"`
	FileName string             `json:"file"`
	RowsHash protocol.Hash      `json:"rows_hash"`
	// IsSending is set from before the first signature until each transfer has an outcome.
	IsSending  bool `json:"sending"`
	IsFinished bool `json:"finished"`

	modificationTime time.Time
	isRunning        bool
}

// getExpiryTime returns a block time after which no transfer executes that the version has signed so far.
func (v *version) getExpiryTime() time.Time {
	switch {
	case v.isRunning: // A suspended process has no heartbeat.
		return time.Now().Add(protocol.ExecutionWindow)
	case v.IsSending:
		return v.modificationTime.Add(heartbeatInterval + protocol.ExecutionWindow)
	}
	return time.Time{}
}

func (v *version) matchesFile(fileName string) bool {
	first, firstErr := os.Stat(v.FileName)
	second, secondErr := os.Stat(fileName)
	return v.FileName == fileName || firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

// versionStore holds the versions of a payer's payouts. It stores nothing if journalDirectory is empty.
type versionStore struct {
	journalDirectory string
	networks         []protocol.NetworkID
}

func (s versionStore) getPath(v *version) string {
	hash := sha256.Sum256(fmt.Appendf(nil, "%s %q %q %s", v.Network, v.Name, v.FileName, v.RowsHash))
	return filepath.Join(s.journalDirectory, versionDirectory, fmt.Sprintf("%x%s", hash[:16], versionSuffix))
}

// runLocked passes the readable versions to action, which must not wait for the network.
func (s versionStore) runLocked(ctx context.Context, action func([]*version) error) error {
	if s.journalDirectory == "" {
		return action(nil)
	}
	directory := filepath.Join(s.journalDirectory, versionDirectory)
	if err := storage.CreateDirectory(directory); err != nil {
		return err
	}
	lock, err := storage.LockFile(ctx, filepath.Join(directory, lockFileName))
	if err != nil {
		return err
	}
	defer lock.Close()
	names, err := storage.ListDirectory(directory)
	if err != nil {
		return err
	}
	var versions []*version
	for _, name := range names {
		path, v := filepath.Join(directory, name), new(version)
		if filepath.Ext(name) != versionSuffix {
			continue
		}
		data, readErr := os.ReadFile(path)
		info, statErr := os.Stat(path)
		if errors.Join(readErr, statErr) == nil && json.Unmarshal(data, v) == nil && slices.Contains(s.networks, v.Network) {
			v.modificationTime, v.isRunning, versions = info.ModTime(), isRunning(path), append(versions, v)
		}
	}
	return action(versions)
}

type rowDigest [12]byte

func hashRow(order Order) (digest rowDigest) {
	hash := sha256.Sum256(fmt.Appendf(nil, "%s%d %s", order.Payee[:], order.Amount, order.Reference))
	return rowDigest(hash[:len(digest)])
}

// findEqualRow returns the first open row of p that the unfinished version v has too, or nil.
func (s versionStore) findEqualRow(v *version, p *plan) *Row {
	data, _ := os.ReadFile(s.getPath(v) + rowsSuffix) // Any file of the journal may be lost.
	digests := make(map[rowDigest]bool)
	for size := len(rowDigest{}); len(data) >= size; data = data[size:] {
		digests[rowDigest(data)] = true
	}
	for _, index := range p.openRows {
		if digests[hashRow(p.rows[index].Order)] {
			return &p.rows[index]
		}
	}
	return nil
}

func isRunning(versionPath string) bool {
	lock := flock.New(versionPath+runSuffix, flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	isLocked, err := lock.TryLock()
	return !isLocked && err == nil
}

// startRun stores v as sending, and marks it as running until stopRun is called. The caller holds the store's lock.
func (s versionStore) startRun(v *version, rows []Row) (stopRun func(), err error) {
	if v.IsSending = true; s.journalDirectory == "" {
		return func() {}, nil
	}
	var digests []byte
	for _, row := range rows {
		digests = append(digests, new(hashRow(row.Order))[:]...)
	}
	lock := flock.New(s.getPath(v) + runSuffix)
	ctx, cancel := context.WithCancel(context.Background())
	go s.runHeartbeat(ctx, s.getPath(v))
	return func() { cancel(); _ = lock.Close() }, errors.Join(lock.RLock(), storage.WritePlainFile(s.getPath(v)+rowsSuffix, digests), s.writeVersion(v))
}

func (s versionStore) writeVersion(v *version) error {
	if s.journalDirectory == "" {
		return nil
	}
	data, err := json.Marshal(v)
	if err != nil {
		return err
	}
	if err = storage.WritePlainFile(s.getPath(v), data); err == nil && v.IsFinished {
		_ = os.Remove(s.getPath(v) + rowsSuffix) // It is never read again, and may be absent.
	}
	return err
}

// runHeartbeat keeps the expiry time of the version at path ahead until ctx ends.
func (s versionStore) runHeartbeat(ctx context.Context, path string) {
	for ticks := time.Tick(heartbeatInterval); ; {
		select {
		case <-ctx.Done():
			return
		case now := <-ticks:
			_ = os.Chtimes(path, now, now) // The journal may have been deleted.
		}
	}
}
