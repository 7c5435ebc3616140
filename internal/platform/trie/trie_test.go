package trie_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/salvora/salvora/internal/platform/trie"
)

const keySize, recordSize = 4, 8

// drawKey draws 4-byte keys from 625 values with long shared prefixes, so that keys and
// tags repeat.
func drawKey(t *rapid.T) []byte {
	return rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0x10, 0x80, 0xff}), keySize, keySize).Draw(t, "key")
}

func drawPrefix(t *rapid.T) trie.Prefix {
	return trie.Prefix{Key: drawKey(t), BitCount: rapid.IntRange(0, 24).Draw(t, "bitCount")}
}

func hasPrefix(record string, prefix trie.Prefix) bool {
	for index := range prefix.BitCount {
		if (record[index/8]^prefix.Key[index/8])&(0x80>>(index%8)) != 0 {
			return false
		}
	}
	return true
}

func buildTrie(layout trie.Layout, records []byte) trie.Trie {
	empty := trie.New(layout)
	return empty.Put(records)
}

// requireContents compares every read operation of actual with expected, a map from key to record.
func requireContents(t *rapid.T, layout trie.Layout, actual trie.Trie, expected map[string]string) {
	records := slices.Sorted(maps.Values(expected))
	for group := range slices.Chunk(append(slices.Sorted(maps.Keys(expected)), string(drawKey(t))), trie.MaxLookupKeys) {
		keys := make([][]byte, len(group))
		expectedRecords := make([]string, len(group))
		found := make([]string, len(group))
		for index, key := range group {
			keys[index], expectedRecords[index] = []byte(key), expected[key]
		}
		actual.GetAll(keys, found)
		require.Equal(t, expectedRecords, found)
	}

	key := drawKey(t)
	record, found := actual.Get(key)
	require.Equal(t, expected[string(key)], record)
	require.Equal(t, record != "", found)
	keyProof := actual.ProveKey(key)
	provedRecord, provedFound, err := keyProof.VerifyKey(layout, actual.Root(), key)
	require.NoError(t, err)
	require.Equal(t, record, provedRecord)
	require.Equal(t, found, provedFound)

	rangeSize, assembler := rapid.IntRange(1, 60).Draw(t, "rangeSize"), trie.NewAssembler(layout)
	var starts []int
	for start := 0; start < actual.Len(); start += rangeSize {
		starts = append(starts, start)
	}
	for _, start := range rapid.Permutation(starts).Draw(t, "starts") {
		proof := actual.ProveRange(start, start+rangeSize)
		proved, err := proof.VerifyRange(layout, actual.Root(), start, start+rangeSize)
		require.NoError(t, err)
		assembler.AddRange(proved)
	}
	require.Equal(t, actual, assembler.GetTrie())

	prefix := drawPrefix(t)
	records = slices.DeleteFunc(records, func(record string) bool { return !hasPrefix(record, prefix) })
	require.Equal(t, strings.Join(records, ""), strings.Join(slices.Collect(actual.Records(prefix)), ""))
	prefixProof := actual.ProvePrefix(prefix)
	provedRecords, err := prefixProof.VerifyPrefix(layout, actual.Root(), prefix)
	require.NoError(t, err)
	require.Equal(t, strings.Join(records, ""), string(provedRecords))
	if prefix.BitCount <= layout.PartitionBits && !layout.IsInsertOnly {
		require.InDelta(t, len(records), actual.CountRecords(prefix), float64(len(records))/4, "superseded records")
	}
}

func TestEveryVersionMatchesMapModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout := trie.Layout{
			KeySize:       keySize,
			RecordSize:    recordSize,
			PartitionBits: rapid.SampledFrom([]int{0, 1, 4, 12}).Draw(t, "partitionBits"),
			LeafCapacity:  rapid.IntRange(1, 5).Draw(t, "leafCapacity"),
			IsInsertOnly:  rapid.Bool().Draw(t, "isInsertOnly"),
		}
		current, model := trie.New(layout), map[string]string{}
		var versions []trie.Trie
		var models []map[string]string
		t.Repeat(map[string]func(*rapid.T){
			"update": func(t *rapid.T) {
				var changes []byte
				for range rapid.IntRange(0, 30).Draw(t, "changeCount") {
					record := append(drawKey(t), rapid.Byte().Draw(t, "value"), 0, 0, 0)
					changes = append(changes, record...)
					model[string(record[:keySize])] = string(record)
				}
				current = current.Put(changes)
			},
			"delete": func(t *rapid.T) {
				prefix, threshold := drawPrefix(t), rapid.Byte().Draw(t, "threshold")
				current = current.DeleteFunc(prefix, func(record string) bool { return record[keySize] >= threshold })
				maps.DeleteFunc(model, func(_, record string) bool { return hasPrefix(record, prefix) && record[keySize] >= threshold })
			},
			"": func(t *rapid.T) {
				requireContents(t, layout, current, model)
				versions, models = append(versions, current), append(models, maps.Clone(model))
				index := rapid.IntRange(0, len(versions)-1).Draw(t, "version")
				requireContents(t, layout, versions[index], models[index])
			},
		})
	})
}
