package trie_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/codec"
	"github.com/salvora/salvora/internal/codec/codectest"
	"github.com/salvora/salvora/internal/trie"
)

const rangeStart, rangeEnd = 10, 25

// proofFixture is a trie of 60 records, with one key that is present.
type proofFixture struct {
	trie.Trie
	layout  trie.Layout
	records []byte
	key     []byte
}

func newProofFixture() *proofFixture {
	f := &proofFixture{layout: trie.Layout{KeySize: 2, RecordSize: 3, LeafCapacity: 4}, key: []byte{4 * 17, 17}}
	for index := range byte(60) {
		f.records = append(f.records, 4*index, index, ^index)
	}
	f.Trie = buildTrie(f.layout, f.records)
	return f
}

// requireSoundness checks that data, if it verifies as a proof, proves only what the trie holds.
func (f *proofFixture) requireSoundness(t *testing.T, data []byte) (verified bool) {
	var proof trie.Proof
	if codec.Decode(data, &proof) != nil {
		return false
	}
	record, _, keyErr := proof.VerifyKey(f.layout, f.Root(), f.key)
	if expected, _ := f.Get(f.key); keyErr == nil {
		require.Equal(t, expected, record)
	}
	records, rangeErr := proof.VerifyRange(f.layout, f.Root(), rangeStart, rangeEnd)
	if rangeErr == nil {
		require.Equal(t, f.records[3*rangeStart:3*rangeEnd], records.CopyRecords())
	}
	return keyErr == nil || rangeErr == nil
}

func TestEveryBitFlipInvalidatesProof(t *testing.T) {
	f := newProofFixture()
	for _, proof := range []trie.Proof{f.ProveKey(f.key), f.ProveRange(rangeStart, rangeEnd)} {
		data := codec.Encode(&proof)
		require.True(t, f.requireSoundness(t, data))
		for bit := range 8 * len(data) {
			altered := slices.Clone(data)
			altered[bit/8] ^= 1 << (bit % 8)
			require.False(t, f.requireSoundness(t, altered), "bit %d", bit)
		}
	}
}

func TestForgedAbsenceIsRefused(t *testing.T) {
	f := newProofFixture()
	valid := f.ProveKey(f.key).Nodes
	tests := map[string]struct {
		nodes    []trie.ProofNode
		expected string
	}{
		"no nodes":             {nil, "truncated"},
		"empty trie":           {[]trie.ProofNode{{}}, "root is"},
		"root only":            {[]trie.ProofNode{{Root: f.Root()}}, "is omitted"},
		"proof of another key": {f.ProveKey([]byte{0xf0, 0}).Nodes, "is omitted"},
		"missing node":         {valid[:len(valid)-1], "truncated"},
		"trailing node":        {append(slices.Clone(valid), trie.ProofNode{}), "trailing"},
		"partial record":       {[]trie.ProofNode{{Kind: trie.KindLeaf, Records: "1"}}, "leaf size"},
		"bit beyond the key":   {[]trie.ProofNode{{Kind: trie.KindBranch, Bit: 16}}, "branch bit"},
		"unbounded nesting":    {slices.Repeat([]trie.ProofNode{{Kind: trie.KindBranch}}, 5000), "branch bit"},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			proof := trie.Proof{Nodes: test.nodes}
			_, _, err := proof.VerifyKey(f.layout, f.Root(), f.key)
			require.ErrorIs(t, err, trie.ErrInvalidProof)
			require.ErrorContains(t, err, test.expected)
		})
	}
}

func TestIncompleteRangeIsRefused(t *testing.T) {
	f := newProofFixture()
	for _, proof := range []trie.Proof{f.ProveRange(rangeStart+5, rangeEnd+5), f.ProveRange(rangeStart, rangeEnd-5), f.ProveRange(0, 0)} {
		_, err := proof.VerifyRange(f.layout, f.Root(), rangeStart, rangeEnd)
		require.ErrorIs(t, err, trie.ErrInvalidProof)
	}
}

func FuzzDecodeProof(f *testing.F) {
	codectest.Fuzz(f, new(newProofFixture().ProveRange(rangeStart, rangeEnd)))
}

func FuzzVerifyProof(f *testing.F) {
	fixture := newProofFixture()
	f.Add(codec.Encode(new(fixture.ProveRange(rangeStart, rangeEnd))))
	f.Fuzz(func(t *testing.T, data []byte) { fixture.requireSoundness(t, data) })
}
