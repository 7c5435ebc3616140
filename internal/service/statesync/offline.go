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

// offlineShard is the union of what some stopped validators hold of one shard, by block hash.
type offlineShard struct {
	config    *ledger.Config
	blocks    map[protocol.Hash]*protocol.ShardBlock
	snapshots map[protocol.Height][]snapshotFile
	readErr   error // It matters only if no other copy replaces the file.
}

type snapshotFile struct {
	fs   storage.FS
	name string
}

// ReadState rebuilds the state after head from the data directories of stopped validators. It writes nothing.
func ReadState(config *ledger.Config, head *protocol.ShardHeader, directories []storage.FS, loadGenesis func() (*ledger.State, error)) (*ledger.State, error) {
	if head.IsInactive() {
		return ledger.NewInactiveState(config, head), nil
	}
	s := readOfflineShard(config, head.Shard, directories)
	var descendants []*protocol.ShardBlock
	for hash, height := head.Hash(), head.Height; ; hash, height = s.blocks[hash].Header.Parent, height-1 {
		state, err := s.loadBase(height, hash, loadGenesis)
		if state != nil {
			return executeDescendants(state, descendants)
		}
		if s.readErr = cmp.Or(s.readErr, err); s.blocks[hash] == nil {
			return nil, errors.Join(fmt.Errorf("%w at height %d", ErrMissingState, height), s.readErr)
		}
		descendants = append(descendants, s.blocks[hash])
	}
}

// IndexStates returns a function that reports whether ReadState has the files for a head of shard. It loads each
// snapshot at most once, and is not safe for concurrent use.
func IndexStates(config *ledger.Config, shard protocol.ShardID, directories []storage.FS, loadGenesis func() (*ledger.State, error)) (hasState func(head *protocol.ShardHeader) bool) {
	s, results := readOfflineShard(config, shard, directories), map[protocol.Hash]bool{}
	var isReadable func(height protocol.Height, hash protocol.Hash) bool
	isReadable = func(height protocol.Height, hash protocol.Hash) bool {
		result, isKnown := results[hash]
		if !isKnown {
			block := s.blocks[hash]
			if result = height > 0 && block != nil && isReadable(height-1, block.Header.Parent); !result {
				state, _ := s.loadBase(height, hash, loadGenesis) // ReadState reports the errors.
				result = state != nil
			}
			results[hash] = result
		}
		return result
	}
	return func(head *protocol.ShardHeader) bool {
		return head.IsInactive() || isReadable(head.Height, head.Hash())
	}
}

func readOfflineShard(config *ledger.Config, shard protocol.ShardID, directories []storage.FS) *offlineShard {
	s := &offlineShard{config: config, blocks: map[protocol.Hash]*protocol.ShardBlock{}, snapshots: map[protocol.Height][]snapshotFile{}}
	for _, filesystem := range directories {
		s.addDirectory(filesystem, getShardDirectory(shard))
	}
	return s
}

// loadBase is loadSnapshot, which at height 0 falls back to loadGenesis.
func (s *offlineShard) loadBase(height protocol.Height, hash protocol.Hash, loadGenesis func() (*ledger.State, error)) (*ledger.State, error) {
	state, err := s.loadSnapshot(height, hash)
	if state == nil && height == 0 {
		return loadGenesis()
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
	importer := ledger.NewImporter(s.config, header)
	var firstErr error
	for _, file := range s.snapshots[height] {
		if firstErr = cmp.Or(firstErr, salvageChunks(file.fs, file.name, header, importer, nil)); importer.IsComplete() {
			return importer.Finish()
		}
	}
	return nil, firstErr
}

// executeDescendants takes the blocks newest first.
func executeDescendants(state *ledger.State, descendants []*protocol.ShardBlock) (*ledger.State, error) {
	for _, block := range slices.Backward(descendants) {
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
