package trie_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/platform/trie"
)

const rangeStart, rangeEnd = 10, 25

// proofFixture is a trie of two partitions with two runs each, and a key whose record has an older version.
type proofFixture struct {
	trie.Trie
	layout trie.Layout
	key    []byte
}

func newProofFixture() *proofFixture {
	f := &proofFixture{layout: trie.Layout{KeySize: 2, RecordSize: 8, PartitionBits: 1, LeafCapacity: 4}, key: []byte{3 * 7, 0}}
	var older, newer []byte
	for index := range 512 {
		older = append(older, byte(index/2), byte(index%2), 0, 0, 0, 0, 0, 0)
		if index%14 == 0 {
			newer = append(newer, byte(index/2), 0, 1, 1, 1, 1, 1, 1)
		}
	}
	f.Trie = buildTrie(f.layout, older)
	f.Trie = f.Put(newer)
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
	_, rangeErr := proof.VerifyRange(f.layout, f.Root(), rangeStart, rangeEnd)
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
	superseded := f.ProveRange(100, 101).Nodes // It shows only the root of the newer run.
	superseded[1].Runs[1] = f.ProveKey([]byte{3 * 7, 1}).Nodes[1].Runs[1]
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
		"partial record":       {[]trie.ProofNode{{Kind: trie.KindPartition, Runs: []trie.RunProof{{Records: "1"}}}}, "window size"},
		"later leaf":           {f.ProveKey([]byte{5 * 7, 1}).Nodes, "is omitted from run 0"},
		"superseded record":    {superseded, "is omitted from run 0"},
		"unbounded nesting":    {slices.Repeat([]trie.ProofNode{{Kind: trie.KindBranch}}, 5000), "depth"},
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

func TestPaddedRangeIsRefused(t *testing.T) {
	layout := trie.Layout{KeySize: 2, RecordSize: 8, PartitionBits: 2, LeafCapacity: 4}
	var records []byte
	for index := range 256 {
		records = append(records, byte(index), 0, 0, 0, 0, 0, 0, 0)
	}
	built := buildTrie(layout, records) // Four partitions of 64 records.
	branches := built.ProveRange(0, 256).Nodes
	branches[5], branches[6] = built.ProveRange(192, 256).Nodes[3], built.ProveRange(128, 192).Nodes[4]
	for name, test := range map[string]struct {
		proof      trie.Proof
		start, end int
	}{
		"later partition":   {built.ProveRange(0, 128), 0, 64},
		"earlier partition": {built.ProveRange(0, 128), 64, 128},
		"branch":            {trie.Proof{Nodes: branches}, 0, 128},
	} {
		_, err := test.proof.VerifyRange(layout, built.Root(), test.start, test.end)
		require.ErrorContains(t, err, "outside the range", name)
	}
}

func TestWindowProvesNothingOutsideItsKeys(t *testing.T) {
	f := newProofFixture()
	proof := f.ProveKey([]byte{6 * 7, 1})
	for _, key := range [][]byte{{0, 0}, {14 * 7, 0}, {5 * 7, 1}, {7 * 7, 1}} {
		_, _, err := proof.VerifyKey(f.layout, f.Root(), key)
		require.ErrorIs(t, err, trie.ErrInvalidProof, "key %x", key)
	}
	_, err := proof.VerifyPrefix(f.layout, f.Root(), trie.Prefix{Key: []byte{0}, BitCount: 1})
	require.ErrorIs(t, err, trie.ErrInvalidProof)
}

func FuzzDecodeProof(f *testing.F) {
	codectest.Fuzz(f, new(newProofFixture().ProveRange(rangeStart, rangeEnd)))
}

func FuzzVerifyProof(f *testing.F) {
	fixture := newProofFixture()
	f.Add(codec.Encode(new(fixture.ProveRange(rangeStart, rangeEnd))))
	f.Fuzz(func(t *testing.T, data []byte) { fixture.requireSoundness(t, data) })
}

func TestProofOfAShorterOrAdjacentRangeProvesNoPrefix(t *testing.T) {
	f := newProofFixture()
	prefix := trie.Prefix{Key: []byte{0x20}, BitCount: 3}
	for _, other := range []trie.Prefix{{Key: []byte{0x20}, BitCount: 4}, {Key: []byte{0x30}, BitCount: 4}, {Key: []byte{0x40}, BitCount: 3}, {BitCount: 3}} {
		proof := f.ProvePrefix(other)
		_, err := proof.VerifyPrefix(f.layout, f.Root(), prefix)
		require.ErrorContains(t, err, "is omitted from run", "prefix %+v", other)
	}
}
