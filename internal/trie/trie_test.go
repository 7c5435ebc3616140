package trie_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/salvora/salvora/internal/trie"
)

// drawKey draws 3-byte keys from 512 values with long shared prefixes, so that keys repeat and
// branches skip bits.
func drawKey(t *rapid.T) []byte {
	return rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 2, 3, 0x10, 0x80, 0xfe, 0xff}), 3, 3).Draw(t, "key")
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
	return empty.Update(records, trie.ReplaceRecord)
}

// requireContents compares every read operation of actual with expected, a map from key to record.
func requireContents(t *rapid.T, layout trie.Layout, actual trie.Trie, expected map[string]string) {
	records := slices.Sorted(maps.Values(expected))
	rebuilt := buildTrie(layout, []byte(strings.Join(records, "")))
	require.Equal(t, rebuilt.Root(), actual.Root(), "the root depends on the order of operations")
	require.Equal(t, len(records), actual.Len())

	key := drawKey(t)
	record, found := actual.Get(key)
	require.Equal(t, expected[string(key)], record)
	require.Equal(t, record != "", found)
	keyProof := actual.ProveKey(key)
	provedRecord, provedFound, err := keyProof.VerifyKey(layout, actual.Root(), key)
	require.NoError(t, err)
	require.Equal(t, record, provedRecord)
	require.Equal(t, found, provedFound)

	start := rapid.IntRange(0, len(records)).Draw(t, "start")
	end := rapid.IntRange(start, len(records)+3).Draw(t, "end")
	rangeProof := actual.ProveRange(start, end)
	provedRange, err := rangeProof.VerifyRange(layout, actual.Root(), start, end)
	require.NoError(t, err)
	require.Equal(t, strings.Join(records[start:min(end, len(records))], ""), string(provedRange.CopyRecords()))

	prefix := drawPrefix(t)
	records = slices.DeleteFunc(records, func(record string) bool { return !hasPrefix(record, prefix) })
	require.Equal(t, strings.Join(records, ""), strings.Join(slices.Collect(actual.Records(prefix)), ""))
	require.Equal(t, len(records), actual.CountRecords(prefix))
}

func TestEveryVersionMatchesMapModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout := trie.Layout{KeySize: 3, RecordSize: 4, LeafCapacity: rapid.IntRange(1, 5).Draw(t, "leafCapacity")}
		current, model := trie.New(layout), map[string]string{}
		var versions []trie.Trie
		var models []map[string]string
		t.Repeat(map[string]func(*rapid.T){
			"update": func(t *rapid.T) {
				var changes []byte
				for range rapid.IntRange(0, 30).Draw(t, "changeCount") {
					record := append(drawKey(t), rapid.Byte().Draw(t, "value"))
					changes = append(changes, record...)
					if stored, found := model[string(record[:3])]; found {
						record[3] += stored[3]
					}
					model[string(record[:3])] = string(record)
				}
				current = current.Update(changes, func(stored, change []byte) { stored[3] += change[3] })
			},
			"delete": func(t *rapid.T) {
				prefix, threshold := drawPrefix(t), rapid.Byte().Draw(t, "threshold")
				current = current.DeleteFunc(prefix, func(record string) bool { return record[3] >= threshold })
				maps.DeleteFunc(model, func(_, record string) bool { return hasPrefix(record, prefix) && record[3] >= threshold })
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
