package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestTimelineListsOnlyCompleteSamples(t *testing.T) {
	const firstNumber = 1000
	type row struct{ second, rate int }
	line := newTimeline(2)
	addSeconds := func(start, end int, shards ...protocol.ShardID) (rows []row) {
		for second := start; second < end; second++ {
			for _, shard := range shards {
				head := &protocol.HeaderProof{Header: protocol.ShardHeader{Shard: shard, TransferCount: 50}}
				head.Root.Header.Timestamp = protocol.Timestamp(firstNumber*sampleMillis + second*1000)
				line.addDownload(download{[]*protocol.ShardBlock{{Header: head.Header}}, head})
			}
		}
		for _, s := range line.listSamples() {
			rows = append(rows, row{int(s.GetStartMs()/1000 - firstNumber*sampleSeconds), int(s.GetTransfersPerSecond())})
		}
		return rows
	}
	require.Empty(t, addSeconds(0, 6, 0, 1), "the first sample may hold a backlog, and the second is incomplete")
	before := []row{{3, 100}, {6, 100}}
	require.Equal(t, before, addSeconds(6, 11, 0, 1))
	require.Equal(t, before, addSeconds(11, 22, 0), "shard 1 is stalled")
	require.Equal(t, append(before, row{24, 100}), addSeconds(22, 29, 0, 1))
	require.Equal(t, append(before, row{24, 100}, row{63, 100}), addSeconds(60, 67, 0, 1), "the root or the gateway has paused")
	require.Equal(t, []row{{903, 100}}, addSeconds(900, 907, 0, 1))
}
