package statesync

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// ErrMissingState reports that no copy yields the state after a block.
var ErrMissingState = errors.New("no data directory holds an intact block or snapshot")

// OfflineSource names the copies of one shard in a stopped network.
type OfflineSource struct {
	Config      *ledger.Config
	Shard       protocol.ShardID
	Directories []storage.FS // The data directories of validators.
	LoadGenesis func() (*ledger.State, error)
	// FindArchivedBlock returns the block with hash and an intact payload, or nil. Archives hold a day of blocks, so none is kept in memory.
	FindArchivedBlock func(height protocol.Height, hash protocol.Hash) *protocol.ShardBlock
}

// offlineShard is the union of what some stopped validators hold of one shard, by block hash.
type offlineShard struct {
	OfflineSource
	blocks    map[protocol.Hash]*protocol.ShardBlock
	snapshots map[protocol.Height][]snapshotFile
	readErr   error // It matters only if no other copy replaces the file.
}

type snapshotFile struct {
	fs   storage.FS
	name string
}

// ReadState rebuilds the state after head. It writes nothing.
func ReadState(source OfflineSource, head *protocol.ShardHeader) (*ledger.State, error) {
	if head.IsInactive() {
		return ledger.NewInactiveState(source.Config, head), nil
	}
	s := readOfflineShard(source)
	var descendants []protocol.Hash
	for hash, height := head.Hash(), head.Height; ; height-- {
		state, err := s.loadBase(height, hash)
		if state != nil {
			return s.executeDescendants(state, descendants)
		}
		block := s.findBlock(height, hash)
		if s.readErr = cmp.Or(s.readErr, err); block == nil {
			return nil, errors.Join(fmt.Errorf("%w at height %d", ErrMissingState, height), s.readErr)
		}
		descendants, hash = append(descendants, hash), block.Header.Parent
	}
}

// IndexStates returns a function that reports whether ReadState has the files for a head of the shard. It loads each
// snapshot at most once, and is not safe for concurrent use.
func IndexStates(source OfflineSource) (hasState func(head *protocol.ShardHeader) bool) {
	s, results := readOfflineShard(source), map[protocol.Hash]bool{}
	return func(head *protocol.ShardHeader) (isReadable bool) {
		if head.IsInactive() {
			return true
		}
		var visited []protocol.Hash
		for hash, height, isKnown := head.Hash(), head.Height, false; ; height-- {
			if isReadable, isKnown = results[hash]; isKnown {
				break
			}
			visited = append(visited, hash)
			state, _ := s.loadBase(height, hash) // ReadState reports the errors.
			block := s.findBlock(height, hash)
			if isReadable = state != nil; isReadable || block == nil {
				break
			}
			hash = block.Header.Parent
		}
		for _, hash := range visited {
			results[hash] = isReadable
		}
		return isReadable
	}
}

func readOfflineShard(source OfflineSource) *offlineShard {
	s := &offlineShard{OfflineSource: source, blocks: map[protocol.Hash]*protocol.ShardBlock{}, snapshots: map[protocol.Height][]snapshotFile{}}
	for _, filesystem := range source.Directories {
		s.addDirectory(filesystem, getShardDirectory(source.Shard))
	}
	return s
}

func (s *offlineShard) findBlock(height protocol.Height, hash protocol.Hash) *protocol.ShardBlock {
	if block := s.blocks[hash]; block != nil || height == 0 || s.FindArchivedBlock == nil {
		return block
	}
	return s.FindArchivedBlock(height, hash)
}

// loadBase is loadSnapshot, which at height 0 falls back to LoadGenesis.
func (s *offlineShard) loadBase(height protocol.Height, hash protocol.Hash) (*ledger.State, error) {
	state, err := s.loadSnapshot(height, hash)
	if state == nil && height == 0 {
		return s.LoadGenesis()
	}
	return state, err
}

// findHeader returns the header with hash from a block or from the manifest of a snapshot, or nil.
func (s *offlineShard) findHeader(height protocol.Height, hash protocol.Hash) *protocol.ShardHeader {
	if block := s.blocks[hash]; block != nil {
		return &block.Header
	}
	for _, candidate := range s.snapshots[height] {
		file, err := storage.SalvageChunkFile(candidate.fs, candidate.name)
		if err == nil {
			var header *protocol.ShardHeader
			header, err = readManifest(file)
			if err = errors.Join(err, file.Close()); err == nil && header.Hash() == hash {
				return header
			}
		}
		s.readErr = cmp.Or(s.readErr, err)
	}
	return nil
}

// loadSnapshot returns the state after the block with hash from the union of its intact chunks, or nil.
func (s *offlineShard) loadSnapshot(height protocol.Height, hash protocol.Hash) (*ledger.State, error) {
	header := s.findHeader(height, hash)
	if header == nil || len(s.snapshots[height]) == 0 {
		return nil, nil
	}
	importer := ledger.NewImporter(s.Config, header)
	var firstErr error
	for _, file := range s.snapshots[height] {
		if firstErr = cmp.Or(firstErr, salvageChunks(file.fs, file.name, header, importer, nil)); importer.IsComplete() {
			return importer.Finish()
		}
	}
	return nil, firstErr
}

// executeDescendants takes the hashes newest first.
func (s *offlineShard) executeDescendants(state *ledger.State, descendants []protocol.Hash) (*ledger.State, error) {
	for _, hash := range slices.Backward(descendants) {
		block := s.findBlock(state.Header().Height+1, hash)
		if block == nil {
			return nil, fmt.Errorf("the archived block at height %d is no longer readable", state.Header().Height+1)
		}
		execution, err := state.Execute(block)
		if err != nil {
			return nil, err
		}
		state = execution.State
	}
	return state, nil
}

func (s *offlineShard) addDirectory(filesystem storage.FS, directory string) {
	err := storage.SalvageLog(filesystem, directory, s.addBlock)
	s.readErr = cmp.Or(s.readErr, err)
	for _, suffix := range []string{snapshotSuffix, snapshotSuffix + storage.DamagedSuffix} {
		numbers, err := storage.ListNumberedFiles(filesystem, directory, suffix)
		s.readErr = cmp.Or(s.readErr, err)
		for _, number := range numbers {
			height := protocol.Height(number)
			s.snapshots[height] = append(s.snapshots[height], snapshotFile{filesystem, path.Join(directory, storage.FormatNumberedName(number, suffix))})
		}
	}
}

func (s *offlineShard) addBlock(data []byte) {
	var record blockRecord
	if err := codec.DecodeShared(data, &record); err != nil {
		s.readErr = cmp.Or(s.readErr, err)
	} else if hash := record.header.Hash(); s.blocks[hash] == nil {
		s.blocks[hash] = decodeIntactBlock(&record)
	}
}

// ReadReferencedRootHeight returns the highest root height against which a block of shard in the data directory of a stopped
// validator has executed. It skips what is unreadable.
func ReadReferencedRootHeight(shard protocol.ShardID, directory storage.FS) (height protocol.RootHeight) {
	_ = storage.ScanLog(directory, getShardDirectory(shard), func(_ uint64, data []byte) error {
		var record blockRecord
		if codec.DecodeShared(data, &record) == nil {
			height = max(height, record.header.RootHeight)
		}
		return nil
	})
	return height
}
