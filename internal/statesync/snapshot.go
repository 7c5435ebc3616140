package statesync

import (
	"errors"
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/codec"
	"github.com/salvora/salvora/internal/ledger"
	"github.com/salvora/salvora/internal/storage"
	"github.com/salvora/salvora/protocol"
)

const snapshotVersion = 1

// snapshotManifest is chunk 0 of a snapshot file. The state's chunks follow it.
type snapshotManifest struct {
	header protocol.ShardHeader
}

func (m *snapshotManifest) Code(c *codec.Codec) {
	c.Version("snapshot", snapshotVersion)
	m.header.Code(c)
}

// snapshot is a final state that is on disk, or in memory until its write completes.
type snapshot struct {
	header *protocol.ShardHeader
	state  *ledger.State      // nil once durable
	file   *storage.ChunkFile // nil until durable
	// leaseExpiry is the monotonic time until which a peer's sync keeps the snapshot from being pruned.
	leaseExpiry time.Duration
}

// WriteSnapshot atomically and durably stores state as the file name.
func WriteSnapshot(fs storage.FS, name string, state *ledger.State) error {
	encodeChunk := state.NewChunkEncoder()
	return storage.WriteChunkFile(fs, name, 1+state.ChunkCount(), func(index int) []byte {
		if index == 0 {
			return codec.Encode(&snapshotManifest{header: *state.Header()})
		}
		return encodeChunk(index - 1)
	})
}

// ReadSnapshot loads the state that WriteSnapshot stored, and verifies it against the stored header.
func ReadSnapshot(fs storage.FS, name string, config *ledger.Config) (*ledger.State, error) {
	stored, err := openSnapshot(fs, name)
	if err != nil {
		return nil, err
	}
	defer stored.file.Close()
	importer := ledger.NewImporter(config, stored.header)
	for index := 0; !importer.IsComplete(); index++ {
		data, err := stored.readChunk(index)
		if err != nil {
			return nil, err
		}
		chunk, err := ledger.DecodeChunk(stored.header, data)
		if err != nil {
			return nil, fmt.Errorf("%w: chunk %d of %s: %w", storage.ErrCorrupt, index, name, err)
		}
		importer.Add(chunk)
	}
	return importer.Finish()
}

func openSnapshot(fs storage.FS, name string) (*snapshot, error) {
	file, err := storage.OpenChunkFile(fs, name)
	if err != nil {
		return nil, err
	}
	var manifest snapshotManifest
	data, err := file.Read(0)
	if err == nil {
		err = codec.Decode(data, &manifest)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open snapshot %s: %w", name, err), file.Close())
	}
	return &snapshot{header: &manifest.header, file: file}, nil
}

func (s *snapshot) isDurable() bool { return s.file != nil }

// readChunk returns the state's chunk at index, or nil if index is out of range.
func (s *snapshot) readChunk(index int) ([]byte, error) {
	switch {
	case s.isDurable() && index < s.file.Count()-1:
		return s.file.Read(index + 1)
	case !s.isDurable() && index < s.state.ChunkCount():
		return s.state.EncodeChunk(index), nil
	default:
		return nil, nil
	}
}
