package legacy

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/protocol"
)

// VisitFinalBlocks returns the last height of each shard, and passes to visit the final blocks that the data
// directories of stopped validators still hold.
func (g *Genesis) VisitFinalBlocks(stateDirectory string, dataDirectories []string, visit func(*export.Block)) (heights []protocol.Height, _ error) {
	root, err := readRootState(g, dataDirectories)
	if err != nil {
		return nil, fmt.Errorf("read the root chain: %w", err)
	}
	for shard, head := range root.heads {
		if err := readShardStore(g, uint64(shard), stateDirectory, dataDirectories).visitAncestors(head, visit); err != nil {
			return nil, fmt.Errorf("read shard %d: %w", shard, err)
		}
		heights = append(heights, protocol.Height(head.height))
	}
	return heights, nil
}

// visitAncestors verifies the blocks up to head by executing them from the oldest intact snapshot.
func (s *shardStore) visitAncestors(head *shardHeader, visit func(*export.Block)) error {
	var chain []*storedBlock
	for block := s.blocks[head.hash]; block != nil; block = s.blocks[block.header.parent] {
		if chain = append(chain, block); len(block.bodies) == 0 {
			break
		}
	}
	var current *state
	for _, block := range slices.Backward(chain) {
		if current == nil {
			current = s.loadAnySnapshot(block)
			continue
		}
		next, body, err := s.applyAnyBody(current, block)
		if err != nil {
			return err
		}
		current = next
		visit(s.genesis.GetPrices().describeBlock(block.header, body))
	}
	return nil
}

// ReadReferencedRootHeight returns the highest root height against which a shard block in dataDirectory has executed.
func (g *Genesis) ReadReferencedRootHeight(dataDirectory string) (height protocol.RootHeight) {
	for shard := range uint64(len(g.Shards)) {
		for _, block := range readShardStore(g, shard, "", []string{dataDirectory}).blocks {
			height = max(height, protocol.RootHeight(block.header.rootHeight))
		}
	}
	return height
}
