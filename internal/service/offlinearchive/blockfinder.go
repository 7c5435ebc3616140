package offlinearchive

import (
	"slices"
	"sort"
	"sync"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// BlockFinder reads one shard's blocks of the current format by their hashes, so it needs no proof. It keeps only the
// latest segment in memory, and is not safe for concurrent use.
type BlockFinder struct {
	listFiles func() []segmentFile // Ordered by their first heights.
	blocks    []*protocol.ShardBlock
}

// NewBlockFinder takes the data directories of stopped validators. It skips whatever is unreadable.
func NewBlockFinder(shard protocol.ShardID, dataDirectories []string) *BlockFinder {
	return &BlockFinder{listFiles: sync.OnceValue(func() []segmentFile {
		a := &Archive{files: make([][]segmentFile, shard+1)}
		for _, directory := range dataDirectories {
			_ = a.addValidatorFiles(directory) // Another holder may have the blocks.
		}
		a.sortFiles()
		return a.files[shard]
	})}
}

// FindBlock returns the block at height with hash and an intact payload, or nil.
func (f *BlockFinder) FindBlock(height protocol.Height, hash protocol.Hash) *protocol.ShardBlock {
	files := f.listFiles()
	index := sort.Search(len(files), func(index int) bool { return files[index].FirstHeight > height })
	for {
		isMatch := func(block *protocol.ShardBlock) bool {
			return block.Header.Height == height && block.Header.Hash() == hash && block.CheckPayload() == nil
		}
		if blockIndex := slices.IndexFunc(f.blocks, isMatch); blockIndex >= 0 {
			return f.blocks[blockIndex]
		}
		if index--; index < 0 || files[index].FirstHeight+protocol.MaxSegmentBlocks <= height {
			return nil
		}
		if files[index].LastHeight < height {
			continue
		}
		var segment protocol.Segment
		if data, err := storage.ReadFile(storage.NewReadOnlyDirectory(""), files[index].path); err == nil && codec.Decode(data, &segment) == nil {
			f.blocks = segment.Blocks
		}
	}
}
