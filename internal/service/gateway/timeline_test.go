package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestTimelineListsOnlyCompleteSamples(t *testing.T) {
	const firstNumber = 1000
	type row struct{ rate, p99Millis, epoch int }
	line := newTimeline(2)
	addHeader := func(shard protocol.ShardID, index int, values row) (rows []row) {
		line.addHeader(&protocol.ShardHeader{
			Shard: shard, Epoch: protocol.Epoch(values.epoch), Timestamp: protocol.Timestamp((firstNumber + index) * sampleMillis),
			TransferCount: uint32(values.rate * sampleSeconds), Load: protocol.ShardLoad{CommitP99Millis: uint32(values.p99Millis)},
		})
		for _, s := range line.listSamples() {
			rows = append(rows, row{int(s.GetTransfersPerSecond()), int(s.GetCommitP99Ms()), int(s.GetEpoch())})
		}
		return rows
	}
	require.Empty(t, line.listSamples())
	require.Empty(t, addHeader(0, 0, row{10, 400, 1}))
	require.Empty(t, addHeader(1, 0, row{5, 300, 1}))
	require.Empty(t, addHeader(0, 1, row{0, 400, 2}))
	require.Equal(t, []row{{15, 400, 1}}, addHeader(1, 1, row{7, 200, 1}))
	require.Equal(t, []row{{15, 400, 1}, {7, 200, 2}, {0, 0, 2}}, addHeader(1, 3+maxSampleDelay, row{1, 100, 2}), "shard 0 is stalled")
	require.Equal(t, row{1, 100, 2}, addHeader(1, maxSamples+1, row{})[0])
}
