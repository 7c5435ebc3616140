package query

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/ledger"
	"github.com/salvora/salvora/internal/merkle"
	"github.com/salvora/salvora/internal/receipt"
	"github.com/salvora/salvora/protocol"
)

// A state proof takes about 4 kB. Thousands for one resend would fill a member's uplink and delay its votes,
// so a request with at least minBulkTransfers gets paths into recent blocks, and few state proofs.
const (
	minBulkTransfers = 8
	// stateProofCost allows those requests of one peer, or of all local clients, 250 state proofs a second.
	stateProofCost = 4 * time.Millisecond

	maxRecentOutcomes = 1 << 16
	// maxRecentAge is in root blocks. A peer checks a proof against its own retainedRoots.
	maxRecentAge     = 64
	maxPeerRecentAge = retainedRoots - 2*maxReplicaLag
)

// recentBlock holds the outcomes of a final block.
type recentBlock struct {
	final    *protocol.HeaderProof
	outcomes []protocol.Outcome
	tree     *merkle.Tree
	indices  map[uint64]int // By getKeyPrefix; built on first use.
}

// recentBlocks is ordered by height.
type recentBlocks struct {
	blocks       []*recentBlock
	outcomeCount int
}

func (r *recentBlocks) addBlock(execution *ledger.Execution, final *protocol.HeaderProof) {
	if len(execution.Outcomes) > 0 {
		r.blocks = append(r.blocks, &recentBlock{final: final, outcomes: execution.Outcomes, tree: execution.OutcomeTree})
		r.outcomeCount += len(execution.Outcomes)
	}
	for len(r.blocks) > 0 && (r.outcomeCount > maxRecentOutcomes || r.blocks[0].getAge(final.Root.Header.Height) > maxRecentAge) {
		r.outcomeCount -= len(r.blocks[0].outcomes)
		r.blocks = slices.Delete(r.blocks, 0, 1)
	}
}

// proveOutcome returns nil unless subject executed in a block that is at most maxAge old at rootHeight.
func (r *recentBlocks) proveOutcome(subject *receipt.Subject, rootHeight, maxAge protocol.RootHeight) (*receipt.TransferProof, *protocol.HeaderProof) {
	for _, block := range slices.Backward(r.blocks) {
		if block.getAge(rootHeight) > maxAge {
			break
		}
		if index := block.findIndex(subject.Key); block.outcomes[index].BodyHash == subject.BodyHash {
			return &receipt.TransferProof{Outcome: block.outcomes[index], Path: block.tree.Prove(index)}, block.final
		}
	}
	return nil, nil
}

func (b *recentBlock) getAge(rootHeight protocol.RootHeight) protocol.RootHeight {
	return rootHeight - min(b.final.Root.Header.Height, rootHeight)
}

// findIndex returns the only index whose outcome the caller needs to compare with key.
func (b *recentBlock) findIndex(key protocol.TransferKey) int {
	if b.indices == nil {
		b.indices = make(map[uint64]int, len(b.outcomes))
		for index := range b.outcomes {
			b.indices[getKeyPrefix(b.outcomes[index].Key)] = index
		}
	}
	return b.indices[getKeyPrefix(key)]
}

func getKeyPrefix(key protocol.TransferKey) uint64 { return binary.BigEndian.Uint64(key[:]) }
