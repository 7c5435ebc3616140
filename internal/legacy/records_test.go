package legacy

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/trie"
)

// A migration replays the blocks of format 1, so it must merge runs as v0.1.0 did. That release computed the expected roots.
func TestReplayRootsOfABusyPayerAreThoseOfFormat1(t *testing.T) {
	const batchCount, batchSize = 13, 1 << 14
	layout := Format(Format1).getLayout(tableReplay)
	table := trie.New(layout)
	for batch := range byte(batchCount) {
		records, index := make([]byte, batchSize*layout.RecordSize), uint16(0)
		for record := range slices.Chunk(records, layout.RecordSize) {
			binary.BigEndian.PutUint16(record[2:], index)
			record[4], index = batch, index+1
		}
		table = table.Put(records)
	}
	pruned := table.DeleteFunc(getSlotPrefix(0), func(record string) bool { return record[4] == 0 })
	require.Equal(t, []string{
		"eaa15c090fb54acb6bf8c45080e0baa60a0fc2d444a9ed561066c05d9e111220",
		"8f5c744d6fe5cab05c14b86cd93a824a6c80532e9359ebcac47ed4a8b00480da",
	}, []string{table.Root().Hash.String(), pruned.Root().Hash.String()})
}
