package statesync

import (
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// VisitAncestors passes to visit the block of head and then its ancestors, until no data directory of the stopped
// validators holds the next one intact. It writes nothing.
func VisitAncestors(head *protocol.ShardHeader, directories []storage.FS, visit func(*protocol.ShardBlock)) {
	s := &offlineShard{blocks: map[protocol.Hash]*protocol.ShardBlock{}}
	for _, filesystem := range directories {
		_ = storage.SalvageLog(filesystem, getShardDirectory(head.Shard), s.addBlock) // The caller sees which blocks are missing.
	}
	for block := s.blocks[head.Hash()]; block != nil; block = s.blocks[block.Header.Parent] {
		visit(block)
	}
}
