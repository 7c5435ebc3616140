package trie_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/trie"
)

// Each of these proofs would take over 20 times its encoding in memory.
func TestProofOfTinyNodesDoesNotDecode(t *testing.T) {
	branch, omitted := trie.ProofNode{Kind: trie.KindBranch}, trie.ProofNode{Kind: trie.KindOmitted}
	for expected, nodes := range map[string][]trie.ProofNode{
		"over 12 levels":  slices.Repeat([]trie.ProofNode{branch}, 8192),
		"is incomplete":   slices.Repeat([]trie.ProofNode{branch}, 12),
		"follows the end": {omitted, branch},
		"has no run":      {{Kind: trie.KindPartition}},
		"1 bytes":         {{Kind: trie.KindPartition, Runs: []trie.RunProof{{Records: "x"}}}},
	} {
		require.ErrorContains(t, codec.Decode(codec.Encode(&trie.Proof{Nodes: nodes}), new(trie.Proof)), expected)
	}
}
