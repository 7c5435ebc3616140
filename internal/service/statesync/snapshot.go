package statesync

import (
	"errors"
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	snapshotVersion = 4
	// firstStateChunk is the index in a snapshot file of the state's chunk 0.
	firstStateChunk = 1
)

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
	// Until the snapshot is durable, file holds the chunks below writtenCount, and state the others.
	state        *ledger.State
	file         *storage.ChunkFile
	writtenCount int
	isOutdated   bool // needed only until a newer one is durable
	// leaseExpiry is the monotonic time until which a peer's sync keeps the snapshot from being pruned.
	leaseExpiry time.Duration
}

// WriteSnapshot atomically and durably stores state as the file name.
func WriteSnapshot(fs storage.FS, name string, state *ledger.State) error {
	var buffer []byte
	return storage.WriteChunkFile(fs, name, firstStateChunk+state.ChunkCount(), func(index int) []byte {
		if index == 0 {
			return codec.Encode(&snapshotManifest{header: *state.Header()})
		}
		buffer = state.AppendChunk(buffer[:0], index-firstStateChunk)
		return buffer
	})
}

// ReadSnapshot loads the state that WriteSnapshot stored, and verifies it against the stored header.
func ReadSnapshot(fs storage.FS, name string, config *ledger.Config) (*ledger.State, error) {
	stored, err := openSnapshot(fs, name)
	if err != nil {
		return nil, err
	}
	defer stored.file.Close()
	importer, err := importChunks(stored.file, config, stored.header)
	if err != nil {
		return nil, fmt.Errorf("load %s: %w", name, err)
	}
	return importer.Finish()
}

// importChunks verifies and imports every chunk of a snapshot file, which may be incomplete.
func importChunks(file *storage.ChunkFile, config *ledger.Config, header *protocol.ShardHeader) (*ledger.Importer, error) {
	importer := ledger.NewImporter(config, header)
	for _, index := range file.ListIndices()[firstStateChunk:] {
		data, err := file.Read(index)
		if err != nil {
			return nil, err
		}
		if err := importChunk(importer, header, index-firstStateChunk, data); err != nil {
			return nil, fmt.Errorf("%w: %w", storage.ErrCorrupt, err)
		}
	}
	return importer, nil
}

func importChunk(importer *ledger.Importer, header *protocol.ShardHeader, index int, data []byte) error {
	chunk, err := ledger.DecodeChunkAt(header, index, data)
	if err != nil {
		return err
	}
	importer.Add(chunk)
	return nil
}

// createSnapshotFile returns a provisional file that holds only the manifest.
func createSnapshotFile(fs storage.FS, name string, header *protocol.ShardHeader) (*storage.ChunkFile, error) {
	file, err := storage.CreateChunkFile(fs, name)
	if err != nil {
		return nil, err
	}
	return file, file.Append(0, codec.Encode(&snapshotManifest{header: *header}))
}

func openSnapshot(fs storage.FS, name string) (*snapshot, error) {
	file, err := storage.OpenChunkFile(fs, name)
	if err != nil {
		return nil, err
	}
	header, err := readManifest(file)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open snapshot %s: %w", name, err), file.Close())
	}
	return &snapshot{header: header, file: file}, nil
}

func readManifest(file *storage.ChunkFile) (*protocol.ShardHeader, error) {
	var manifest snapshotManifest
	data, err := file.Read(0)
	if err == nil {
		err = codec.Decode(data, &manifest)
	}
	return &manifest.header, err
}

func (s *snapshot) isDurable() bool { return s.state == nil }

// readChunk returns the state's chunk at index, or nil if index is out of range. The result may alias buffer.
func (s *snapshot) readChunk(index int, buffer []byte) ([]byte, error) {
	switch {
	case index < s.writtenCount, s.isDurable() && index < s.file.Count()-firstStateChunk:
		return s.file.ReadInto(buffer, firstStateChunk+index)
	case !s.isDurable() && index < s.state.ChunkCount():
		return s.state.AppendChunk(buffer[:0], index), nil
	default:
		return nil, nil
	}
}
