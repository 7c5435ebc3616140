package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

// newDownload returns the next blocks of the shard of headers, which are final at rootTime.
func newDownload(line *timeline, rootTime protocol.Timestamp, headers ...protocol.ShardHeader) download {
	d := download{head: new(protocol.HeaderProof)}
	for index, header := range headers {
		header.Height = line.nextHeights[header.Shard] + protocol.Height(index)
		d.blocks, d.head.Header = append(d.blocks, &protocol.ShardBlock{Header: header}), header
	}
	d.head.Root.Header.Timestamp = rootTime
	return d
}

func addHeader(line *timeline, header protocol.ShardHeader) {
	line.addDownload(newDownload(line, header.Timestamp, header))
}

func TestTimelineDoesNotDependOnAPauseOfTheGateway(t *testing.T) {
	const start, blockMillis = 1000 * sampleMillis, 250
	for pauseStart := protocol.Timestamp(start + 6000); pauseStart < start+9000; pauseStart += blockMillis {
		line := newTimeline(1)
		var backlog []protocol.ShardHeader
		for now := protocol.Timestamp(start); now <= start+15000; now += blockMillis {
			if backlog = append(backlog, protocol.ShardHeader{Timestamp: now, TransferCount: 25}); now < pauseStart || now >= pauseStart+2000 {
				line.addDownload(newDownload(line, now, backlog...))
				backlog = nil
			}
		}
		var rates []uint32
		for _, s := range line.listSamples() {
			rates = append(rates, s.GetTransfersPerSecond())
		}
		require.Equal(t, []uint32{100, 100, 100, 100}, rates, "pause from %d ms", pauseStart-start)
	}
}

func TestTimelineOmitsASampleWithASkippedBlock(t *testing.T) {
	const start = 1000 * sampleMillis
	line := newTimeline(1)
	for second := range protocol.Timestamp(13) {
		d := newDownload(line, 0, protocol.ShardHeader{Timestamp: start + 1000*second, TransferCount: 100})
		if second == 8 {
			d.blocks[0].Header.Height++
		}
		line.addDownload(d)
	}
	require.Len(t, line.listSamples(), 2, "only the samples of seconds 3 and 9 are known")
}

func TestTimelineListsOnlyCompleteSamples(t *testing.T) {
	const firstNumber = 1000
	type row struct{ second, rate int }
	line := newTimeline(2)
	addSeconds := func(start, end int, shards ...protocol.ShardID) (rows []row) {
		for second := start; second < end; second++ {
			for _, shard := range shards {
				addHeader(line, protocol.ShardHeader{Shard: shard, TransferCount: 50, Timestamp: protocol.Timestamp(firstNumber*sampleMillis + second*1000)})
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
	require.Equal(t, append(before, row{24, 100}, row{63, 100}), addSeconds(60, 67, 0, 1), "the root has paused")
	require.Equal(t, []row{{903, 100}}, addSeconds(900, 907, 0, 1))
}

func TestTimelineReportsTheSumTheWorstLatencyAndTheNewestEpoch(t *testing.T) {
	const firstNumber = 1000
	type row struct{ rate, p99Millis, epoch int }
	line := newTimeline(2)
	addBlock := func(shard protocol.ShardID, index int, values row) (rows []row) {
		addHeader(line, protocol.ShardHeader{
			Shard: shard, Epoch: protocol.Epoch(values.epoch), Timestamp: protocol.Timestamp((firstNumber + index) * sampleMillis),
			TransferCount: uint32(values.rate * sampleSeconds), Load: protocol.ShardLoad{CommitP99Millis: uint32(values.p99Millis)},
		})
		for _, s := range line.listSamples() {
			rows = append(rows, row{int(s.GetTransfersPerSecond()), int(s.GetCommitP99Ms()), int(s.GetEpoch())})
		}
		return rows
	}
	require.Empty(t, line.listSamples())
	require.Empty(t, addBlock(0, 0, row{}))
	require.Empty(t, addBlock(1, 0, row{}))
	require.Empty(t, addBlock(0, 1, row{10, 400, 1}))
	require.Empty(t, addBlock(1, 1, row{5, 300, 1}))
	require.Empty(t, addBlock(0, 2, row{0, 400, 2}))
	require.Equal(t, []row{{15, 400, 1}}, addBlock(1, 2, row{7, 200, 1}))
	addBlock(0, 3, row{1, 100, 2})
	require.Equal(t, []row{{15, 400, 1}, {7, 200, 2}}, addBlock(1, 3, row{0, 0, 2}), "an idle leader's report does not count")

	var rows []row
	for index := 4; index <= maxSamples+2; index++ {
		addBlock(0, index, row{})
		rows = addBlock(1, index, row{})
	}
	require.Len(t, rows, maxSamples-1)
	require.Equal(t, row{1, 100, 2}, rows[0], "older samples are overwritten")
}

func TestTimelineOmitsTheSecondBeforeAStallAndIgnoresAnOverwrittenSample(t *testing.T) {
	const start = 1000 * sampleMillis
	line := newTimeline(2)
	addSeconds := func(first, last int, shards ...protocol.ShardID) (seconds []int) {
		for second := first; second <= last; second++ {
			for _, shard := range shards {
				addHeader(line, protocol.ShardHeader{Shard: shard, Timestamp: protocol.Timestamp(start + second*1000)})
			}
		}
		for _, s := range line.listSamples() {
			seconds = append(seconds, int(s.GetStartMs()-start)/1000)
		}
		return seconds
	}
	require.Equal(t, []int{3, 6}, addSeconds(0, 9, 0, 1))
	require.Equal(t, []int{3}, addSeconds(30, 30, 0, 1), "transfers that waited can be final in a root block of second 8")

	const end = 30 + 2*maxSamples*sampleSeconds
	addSeconds(31, end, 0)
	addSeconds(31, end-maxSamples*sampleSeconds-1, 1) // Its samples share their indices with the newest ones.
	require.Len(t, addSeconds(end-maxSamples*sampleSeconds, end, 1), maxSamples-1)
	require.Zero(t, line.getSample(start/sampleMillis).number, "an old sample replaces no newer one")
}

func TestTimelineGivesALaterReportToTheSampleOfItsTransfers(t *testing.T) {
	const start = 1000 * sampleMillis
	line := newTimeline(1)
	for second := range protocol.Timestamp(10) {
		header := protocol.ShardHeader{Timestamp: start + 1000*second}
		switch second {
		case 5:
			header.TransferCount = 1
		case 6:
			header.Load.CommitP99Millis = 400
		}
		addHeader(line, header)
	}
	samples := line.listSamples()
	require.Equal(t, []uint32{1, 400, 0, 0}, []uint32{samples[0].GetTransferCount(), samples[0].GetCommitP99Ms(), samples[1].GetTransferCount(), samples[1].GetCommitP99Ms()})
}

func TestTimelineListsTheOtherShardsDuringAndAfterAStall(t *testing.T) {
	const start = 1000 * sampleMillis
	type row struct{ second, rate, epoch, missingCount uint64 }
	line := newTimeline(2)
	addSeconds := func(first, last uint64, shards ...protocol.ShardID) (rows []row) {
		for second := first; second <= last; second++ {
			for _, shard := range shards {
				addHeader(line, protocol.ShardHeader{Shard: shard, TransferCount: 50, Epoch: protocol.Epoch(second / 6), Timestamp: protocol.Timestamp(start + second*1000)})
			}
		}
		for _, s := range line.listPartialSamples() {
			rows = append(rows, row{(s.GetStartMs() - start) / 1000, uint64(s.GetTransfersPerSecond()), s.GetEpoch(), uint64(s.GetMissingCommitteeCount())})
		}
		return rows
	}
	require.Empty(t, addSeconds(0, 10, 0, 1))
	stalled := []row{{9, 50, 1, 1}, {12, 50, 2, 1}, {15, 50, 2, 1}}
	require.Equal(t, stalled, addSeconds(11, 21, 0))
	stalled = append(stalled, row{18, 50, 3, 1}, row{21, 50, 3, 1})
	require.Equal(t, stalled, addSeconds(22, 31, 0, 1))
	require.Equal(t, stalled, addSeconds(60, 70, 0, 1), "the root has paused")
}
