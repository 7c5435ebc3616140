package trie

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeInsertOnlyPartitionIsNeverRewrittenWhole(t *testing.T) {
	const keySize, recordSize, batchSize, batchCount, deletedBatchCount = 14, 16, sealedRunRecords / 4, 13, 6
	layout := Layout{KeySize: keySize, RecordSize: recordSize, PartitionBits: 8, LeafCapacity: 12, IsInsertOnly: true}
	full, random := Trie{layout: layout}, rand.NewChaCha8([32]byte{})
	var keys [][]byte // One of each batch.
	for batch := range batchCount {
		records := make([]byte, batchSize*recordSize)
		for record := range slices.Chunk(records, recordSize) {
			_, _ = random.Read(record[1:keySize])
			record[keySize] = byte(batch)
		}
		keys = append(keys, slices.Clone(records[:keySize]))
		full = full.Put(records)
	}
	for _, r := range full.root.runs {
		require.LessOrEqual(t, r.countRecords(), sealedRunRecords)
	}
	pruned := full.DeleteFunc(Prefix{}, func(record string) bool { return record[keySize] < deletedBatchCount })
	require.EqualValues(t, (batchCount-deletedBatchCount)*batchSize, pruned.Root().Count)
	require.Len(t, pruned.root.runs, len(full.root.runs)-1)
	for batch, key := range keys {
		for version, expectsRecord := range map[*Trie]bool{&full: true, &pruned: batch >= deletedBatchCount} {
			_, exists := version.Get(key)
			require.Equal(t, expectsRecord, exists)
			proof := version.ProveKey(key)
			_, exists, err := proof.VerifyKey(layout, version.Root(), key)
			require.NoError(t, err)
			require.Equal(t, expectsRecord, exists)
		}
	}
}
