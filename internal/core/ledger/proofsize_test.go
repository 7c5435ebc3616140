package ledger_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/trie"
	"github.com/salvora/salvora/protocol"
)

func TestProofOfOnePathDoesNotDecodeAWholeTrie(t *testing.T) {
	nodes := []trie.ProofNode{{Kind: trie.KindPartition, Runs: []trie.RunProof{{Records: "12345678"}}}}
	for range protocol.SlotBits {
		nodes = slices.Concat([]trie.ProofNode{{Kind: trie.KindBranch}}, nodes, nodes)
	}
	proof := trie.Proof{Nodes: nodes}
	for _, value := range []codec.Value{&protocol.StateProof{Slot: proof}, &protocol.StateProof{Record: proof}, &ledger.SlotCopy{Proofs: []trie.Proof{proof}}} {
		require.ErrorContains(t, codec.Decode(codec.Encode(value), value), "length 8191 exceeds the limit of 25")
	}
}
