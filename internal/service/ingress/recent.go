package ingress

import (
	"encoding/binary"
	"slices"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

const (
	maxRecentOutcomes = 1 << 16
	// maxRecentAge is in root blocks.
	maxRecentAge = 64
)

// recentBlock holds the leaves of a final block's outcome tree. The replay table has the outcomes.
type recentBlock struct {
	final  *protocol.HeaderProof
	leaves []protocol.Hash

	// Built on first use, because most members are never asked.
	tree    *merkle.Tree
	indices map[uint64]int // By getHashPrefix.
}

// recentBlocks is ordered by height.
type recentBlocks struct {
	blocks       []*recentBlock
	outcomeCount int
}

func (r *recentBlocks) addBlock(execution *ledger.Execution, final *protocol.HeaderProof) {
	if len(execution.Outcomes) > 0 {
		r.blocks = append(r.blocks, &recentBlock{final: final, leaves: execution.OutcomeTree.CopyLeaves()})
		r.outcomeCount += len(execution.Outcomes)
	}
	for len(r.blocks) > 0 && (r.outcomeCount > maxRecentOutcomes || r.blocks[0].getAge(final.Root.Header.Height) > maxRecentAge) {
		r.outcomeCount -= len(r.blocks[0].leaves)
		r.blocks = slices.Delete(r.blocks, 0, 1)
	}
}

// proveOutcome returns nil unless outcome is in a block that is at most maxAge old at rootHeight.
func (r *recentBlocks) proveOutcome(outcome *protocol.Outcome, rootHeight, maxAge protocol.RootHeight) (*receipt.TransferProof, *protocol.HeaderProof) {
	leaf := outcome.Hash()
	for _, block := range slices.Backward(r.blocks) {
		if block.getAge(rootHeight) > maxAge {
			break
		}
		if index := block.findIndex(leaf); block.leaves[index] == leaf {
			if block.tree == nil {
				block.tree = merkle.NewTree(block.leaves)
			}
			return &receipt.TransferProof{Outcome: *outcome, Path: block.tree.Prove(index)}, block.final
		}
	}
	return nil, nil
}

func (b *recentBlock) getAge(rootHeight protocol.RootHeight) protocol.RootHeight {
	return rootHeight - min(b.final.Root.Header.Height, rootHeight)
}

// findIndex returns the only index that the caller needs to compare with leaf.
func (b *recentBlock) findIndex(leaf protocol.Hash) int {
	if b.indices == nil {
		b.indices = make(map[uint64]int, len(b.leaves))
		for index, hash := range b.leaves {
			b.indices[getHashPrefix(hash)] = index
		}
	}
	return b.indices[getHashPrefix(leaf)]
}

func getHashPrefix(hash protocol.Hash) uint64 { return binary.BigEndian.Uint64(hash[:]) }
