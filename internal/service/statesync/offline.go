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

// offlineShard is the union of what some stopped validators hold of one shard, by block hash.
type offlineShard struct {
	config  *ledger.Config
	blocks  map[protocol.Hash]*protocol.ShardBlock
	loaders map[protocol.Hash][]func() (*ledger.State, error) // One for each copy of a snapshot.
	readErr error                                             // It matters only if no other copy replaces the file.
}

// ReadState rebuilds the state after head from the data directories of stopped validators. It writes nothing.
func ReadState(config *ledger.Config, head *protocol.ShardHeader, directories []storage.FS, loadGenesis func() (*ledger.State, error)) (*ledger.State, error) {
	s := &offlineShard{config: config, blocks: map[protocol.Hash]*protocol.ShardBlock{}, loaders: map[protocol.Hash][]func() (*ledger.State, error){}}
	for _, filesystem := range directories {
		s.addDirectory(filesystem, getShardDirectory(head.Shard))
	}
	var descendants []*protocol.ShardBlock
	for hash, height := head.Hash(), head.Height; ; hash, height = s.blocks[hash].Header.Parent, height-1 {
		if height == 0 {
			s.loaders[hash] = append(s.loaders[hash], loadGenesis)
		}
		for _, load := range s.loaders[hash] {
			state, err := load()
			if err == nil {
				return executeDescendants(state, descendants)
			}
			s.readErr = cmp.Or(s.readErr, err)
		}
		if s.blocks[hash] == nil {
			return nil, errors.Join(fmt.Errorf("no data directory holds an intact block or snapshot at height %d", height), s.readErr)
		}
		descendants = append(descendants, s.blocks[hash])
	}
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
	heights, err := storage.ListNumberedFiles(filesystem, directory, snapshotSuffix)
	s.readErr = cmp.Or(s.readErr, err, storage.ScanLog(filesystem, directory, s.addBlock))
	for _, height := range heights {
		name := path.Join(directory, storage.FormatNumberedName(height, snapshotSuffix))
		stored, err := openSnapshot(filesystem, name)
		if err == nil {
			hash := stored.header.Hash()
			s.loaders[hash] = append(s.loaders[hash], func() (*ledger.State, error) { return ReadSnapshot(filesystem, name, s.config) })
			err = stored.file.Close()
		}
		s.readErr = cmp.Or(s.readErr, err)
	}
}

func (s *offlineShard) addBlock(_ uint64, data []byte) error {
	var record blockRecord
	if err := codec.DecodeShared(data, &record); err != nil {
		return err
	}
	block, hash := &protocol.ShardBlock{Header: record.header}, record.header.Hash()
	if s.blocks[hash] == nil && codec.DecodeShared(record.body, &block.Body) == nil && block.CheckPayload() == nil {
		s.blocks[hash] = block
	}
	return nil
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
