package trie

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec"
)

// verifyAgainstOwnRoot models a sender that chooses both the proof and the root, as the source's leader
// does in the slot copy of a non-final block.
func verifyAgainstOwnRoot(proof *Proof) error {
	layout := Layout{KeySize: 2, RecordSize: 8, PartitionBits: 2, LeafCapacity: 4}
	parser := proofParser{nodeWriter: newNodeWriter(layout), remaining: proof.Nodes}
	_ = parser.parseNode(&parser.result.top, position{}) // VerifyPrefix returns the same error.
	parser.finishNodes()
	_, err := proof.VerifyPrefix(layout, parser.result.top.getRoot(), Prefix{})
	return err
}

// listMalformedTries returns proofs by the expected error text.
func listMalformedTries() map[string][]ProofNode {
	newRun := func(count uint32, windowCount int) RunProof {
		return RunProof{Count: count, Records: strings.Repeat("\x00", 8*windowCount)}
	}
	newPartition := func(number uint16, runs ...RunProof) ProofNode {
		return ProofNode{Kind: KindPartition, Partition: number, Runs: runs}
	}
	lastLeaf := newRun(9, 1)
	lastLeaf.FirstLeaf, lastLeaf.Siblings = 2, append(lastLeaf.Siblings, lastLeaf.Hash)
	branch, first := ProofNode{Kind: KindBranch}, newPartition(0, newRun(1, 1))
	return map[string][]ProofNode{
		"window has 4 records, expected 1": {newPartition(0, lastLeaf, newRun(1, 4), newRun(1, 4), newRun(1, 3))},
		"partition 0 is not on its path":   {branch, first, first},
		"partition 4 is not on its path":   {newPartition(4, newRun(1, 1))},
		"partition 1 has no runs":          {newPartition(1)},
		"record count is 0":                {newPartition(0, newRun(0, 0), newRun(1, 1))},
		"overflows 32 bits":                {branch, first, {Root: Root{Count: math.MaxUint32}}},
	}
}

func TestS17MalformedTrieOfAFaultyLeaderIsRefused(t *testing.T) {
	for expected, nodes := range listMalformedTries() {
		t.Run(expected, func(t *testing.T) {
			err := verifyAgainstOwnRoot(&Proof{Nodes: nodes})
			require.ErrorIs(t, err, ErrInvalidProof)
			require.ErrorContains(t, err, expected)
		})
	}
}

func FuzzVerifyAgainstOwnRoot(f *testing.F) {
	for _, nodes := range listMalformedTries() {
		f.Add(codec.Encode(&Proof{Nodes: nodes}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if proof := new(Proof); codec.Decode(data, proof) == nil {
			if err := verifyAgainstOwnRoot(proof); err != nil {
				require.ErrorIs(t, err, ErrInvalidProof)
			}
		}
	})
}
