package trie_test

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/trie"
)

func TestMembershipProofShowsOneLeafAndCannotBePaddedOrReused(t *testing.T) {
	layout := trie.Layout{KeySize: 8, RecordSize: 8, PartitionBits: 2, LeafCapacity: 4}
	table, random := trie.New(layout), rand.New(rand.NewPCG(1, 2))
	var keys [][]byte
	for _, count := range []int{4000, 300, 70} { // Each update adds a run.
		var records []byte
		for range count {
			records = binary.BigEndian.AppendUint64(records, random.Uint64()&^1)
			keys = append(keys, append([]byte(nil), records[len(records)-8:]...))
		}
		table = table.Put(records)
	}
	paddedCount := 0
	for _, key := range keys {
		absentKey := binary.BigEndian.AppendUint64(nil, binary.BigEndian.Uint64(key)|1)
		presence, found := table.ProveMembership(key)
		require.True(t, found)
		absence, found := table.ProveMembership(absentKey)
		require.False(t, found)
		for _, test := range []struct {
			proof    trie.Proof
			key      []byte
			expected bool
		}{{presence, key, true}, {absence, absentKey, false}} {
			found, err := test.proof.VerifyMembership(layout, table.Root(), test.key)
			require.NoError(t, err)
			require.Equal(t, test.expected, found)
		}
		_, err := presence.VerifyMembership(layout, table.Root(), absentKey)
		require.ErrorContains(t, err, "is omitted")
		if _, err := absence.VerifyMembership(layout, table.Root(), key); err != nil {
			require.ErrorContains(t, err, "expected at most 1")
			paddedCount++
		}
	}
	require.Len(t, keys, paddedCount)
	whole := table.ProvePrefix(trie.Prefix{Key: keys[0], BitCount: layout.PartitionBits})
	_, err := whole.VerifyMembership(layout, table.Root(), append(keys[0][:7:7], keys[0][7]|1))
	require.ErrorContains(t, err, "leaves, expected at most")
}
