package trie_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/salvora/salvora/internal/lab/longtest"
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

			MergesOnDeletion: rapid.Bool().Draw(t, "mergesOnDeletion"),
		}
		current, model := trie.New(layout), map[string]string{}
		var versions []trie.Trie
		var models []map[string]string
		t.Repeat(map[string]func(*rapid.T){
			"update": func(t *rapid.T) {
				var changes []byte
				for range rapid.IntRange(0, 30).Draw(t, "changeCount") {
					record := append(drawKey(t), rapid.Byte().Draw(t, "value"), 0, 0, 0)
					if stored, exists := model[string(record[:keySize])]; exists && layout.IsInsertOnly {
						record[keySize] = min(record[keySize], stored[keySize]) // A deletion must not uncover the stored record.
					}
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

// Runs of this size have a directory, and interpolation finds most keys. Clustered keys defeat it.
func TestLargeRunsFindEveryKeyAndCountEveryPrefix(t *testing.T) {
	longtest.SkipIfShort(t)
	const keySize, recordSize = 10, 12
	for name, clusterSize := range map[string]int{"uniform": 0, "equal first 40 bits": 5, "equal first 64 bits": 8} {
		for _, isInsertOnly := range []bool{false, true} {
			layout := trie.Layout{KeySize: keySize, RecordSize: recordSize, PartitionBits: 4, LeafCapacity: 7, IsInsertOnly: isInsertOnly}
			table, model, random := trie.New(layout), map[string]string{}, rand.NewChaCha8([32]byte{})
			drawRecord := func() []byte {
				record := make([]byte, recordSize)
				_, _ = random.Read(record)
				record[0], record[1] = record[0]&0x1c, record[1]&0x1f // 8 prefixes of 12 bits in each of 2 partitions.
				if record[recordSize-1]%2 == 0 {
					clear(record[:clusterSize])
				}
				return record
			}
			for _, count := range []int{20_000, 1000, 200, 40} {
				var records []byte
				for range count {
					if record := drawRecord(); model[string(record[:keySize])] == "" {
						records, model[string(record[:keySize])] = append(records, record...), string(record)
					}
				}
				table = table.Put(records)
			}
			expected := slices.Sorted(maps.Values(model))
			for _, record := range expected {
				keys, found := [][]byte{[]byte(record[:keySize]), drawRecord()[:keySize]}, make([]string, 2)
				table.GetAll(keys, found)
				require.Equal(t, []string{record, model[string(keys[1])]}, found, name)
			}
			for range 100 {
				prefix := trie.Prefix{Key: drawRecord(), BitCount: int(random.Uint64() % 20)}
				prefix.Key[0] |= byte(random.Uint64() % 4 / 3) // An empty prefix between others.
				selected := slices.DeleteFunc(slices.Clone(expected), func(record string) bool { return !hasPrefix(record, prefix) })
				require.Equal(t, len(selected), table.CountRecords(prefix), name)
				proof := table.ProvePrefix(prefix)
				proved, err := proof.VerifyPrefix(layout, table.Root(), prefix)
				require.NoError(t, err, name)
				require.Equal(t, strings.Join(selected, ""), string(proved), name)
			}
		}
	}
}
