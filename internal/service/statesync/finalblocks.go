package statesync

import (
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// VisitAncestors passes to visit the block of head and then its ancestors, until no data directory of the stopped
// validators holds the next one intact, and findArchivedBlock is or returns nil. It writes nothing.
func VisitAncestors(
	head *protocol.ShardHeader, directories []storage.FS, findArchivedBlock func(protocol.Height, protocol.Hash) *protocol.ShardBlock, visit func(*protocol.ShardBlock),
) {
	s := &offlineShard{blocks: map[protocol.Hash]*protocol.ShardBlock{}}
	s.FindArchivedBlock = findArchivedBlock
	for _, filesystem := range directories {
		_ = storage.SalvageLog(filesystem, getShardDirectory(head.Shard), s.addBlock) // The caller sees which blocks are missing.
	}
	for block := s.findBlock(head.Height, head.Hash()); block != nil; block = s.findBlock(block.Header.Height-1, block.Header.Parent) {
		visit(block)
	}
}
