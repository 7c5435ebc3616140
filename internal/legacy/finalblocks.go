package legacy

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// VisitFinalBlocks returns the last height of each shard, and passes to visit the final blocks that the data
// directories of stopped validators still hold. A block has only the fields that a history needs.
func (g *Genesis) VisitFinalBlocks(stateDirectory string, dataDirectories []string, visit func(*protocol.ShardBlock)) (heights []protocol.Height, _ error) {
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
func (s *shardStore) visitAncestors(head *shardHeader, visit func(*protocol.ShardBlock)) error {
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
		visit(convertBlock(block.header, body))
	}
	return nil
}

func convertBlock(header *shardHeader, body *shardBody) *protocol.ShardBlock {
	block := &protocol.ShardBlock{
		Header: protocol.ShardHeader{Shard: protocol.ShardID(header.shard), Height: protocol.Height(header.height), Timestamp: protocol.Timestamp(header.timestamp)},
		Body:   protocol.ShardBody{Transfers: body.transfers, Payouts: body.payouts},
	}
	for _, result := range body.results {
		block.Body.Debits = append(block.Body.Debits, protocol.Debit{Result: convertResult(result)})
	}
	return block
}

func convertResult(result uint64) protocol.Result {
	if result == resultCommitted {
		return protocol.ResultCommitted
	}
	return protocol.ResultInsufficientFunds
}
