package statesync

import (
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxSpreadDuration bounds the blocks that a paced mover must replay.
	maxSpreadDuration = time.Minute
	// minPacedChunks are due in each second, so a paced download never looks stalled.
	minPacedChunks = 4
	// minChunkInterval limits a download with time to spare to about 3 MB/s. That is half of a home connection, whose
	// other half carries the blocks on which the mover votes.
	minChunkInterval = 25 * time.Millisecond
)

// getSpreadDuration returns the start of an epoch over which its downloads and deletions are
// spread. All of them become possible at the switch, and together they would delay payments.
func getSpreadDuration(root *rootchain.State) time.Duration {
	return min(rootchain.GetHandoverDuration(root)*2/3, maxSpreadDuration)
}

func drawSpreadPart(loop host.Host, root *rootchain.State) time.Duration {
	return time.Duration(loop.Random().Int64N(int64(getSpreadDuration(root)) + 1))
}

// drawWriteDuration returns a third to a half of the handover. A shorter write of a large state delays a slow
// member's votes. A longer one retains more replaced records, and leaves a restart more blocks to replay.
func drawWriteDuration(loop host.Host, root *rootchain.State) time.Duration {
	return rootchain.GetHandoverDuration(root)/2 - drawSpreadPart(loop, root)/4
}

// drawDeletionTime keeps a whole committee from waiting for its disks at once.
func drawDeletionTime(loop host.Host, root *rootchain.State) time.Duration {
	return loop.Elapsed() + drawSpreadPart(loop, root)/4
}

// chunkPace spreads chunk requests or writes evenly over duration. The zero value sets no limit.
type chunkPace struct {
	startTime, duration time.Duration
	// maxDuration, if it is longer, bounds the duration of chunks that would come faster than minChunkInterval.
	maxDuration time.Duration
}

// drawDownloadPace ends a mover's download in the second half of the spread duration. It does not slow
// down a late mover, or a validator whose vote the shard needs now.
func drawDownloadPace(loop host.Host, root *rootchain.State, self protocol.ValidatorID, shard protocol.ShardID) chunkPace {
	if root.IsSeated(self, shard) {
		return chunkPace{}
	}
	elapsed := root.Timestamp.Sub(root.EpochStart)
	return chunkPace{
		startTime: loop.Elapsed(), duration: getSpreadDuration(root) - elapsed - drawSpreadPart(loop, root)/2,
		maxDuration: rootchain.GetEpochDuration(root)/4 - elapsed,
	}
}

// isDownloadUrgent reports whether drawDownloadPace sets no limit.
func isDownloadUrgent(root *rootchain.State, self protocol.ValidatorID, shard protocol.ShardID) bool {
	return root.IsSeated(self, shard) || root.Timestamp.Sub(root.EpochStart) >= max(getSpreadDuration(root), rootchain.GetEpochDuration(root)/4)
}

// shortenDownload follows the root, which shortens an epoch in which a committee is stalled or slow.
func (p *chunkPace) shortenDownload(root *rootchain.State) {
	p.duration, p.maxDuration = min(p.duration, getSpreadDuration(root)), min(p.maxDuration, rootchain.GetEpochDuration(root)/4)
}

// getStepLimit bounds the chunks of one write step by those that are due in 1.5 writeIntervals. A step that
// made up for a slow one would be slower still.
func (p chunkPace) getStepLimit(chunkCount int) int {
	return p.countDueChunks(p.startTime+writeInterval*3/2, chunkCount)
}

// countDueChunks returns how many of chunkCount chunks may have been requested at the monotonic time now.
func (p chunkPace) countDueChunks(now time.Duration, chunkCount int) int {
	elapsed, duration := now-p.startTime, max(p.duration, min(p.maxDuration, time.Duration(chunkCount)*minChunkInterval))
	if elapsed >= duration {
		return chunkCount
	}
	pacedCount := max(time.Duration(chunkCount)*elapsed/duration, minPacedChunks*elapsed/time.Second)
	return min(1+int(pacedCount), chunkCount)
}

// getReplayTime returns the time in which a mover with the state after header should reach the head, or 0
// for no pacing. A replay at full speed would use all of its CPU, and its vote is often part of a quorum.
func getReplayTime(root *rootchain.State, self protocol.ValidatorID, header *protocol.ShardHeader) time.Duration {
	if root.IsSeated(self, header.Shard) || !isUnderLoad(root, header.Shard) || root.Timestamp.Sub(header.Timestamp) < root.Parameters.LeaderTimeout {
		return 0
	}
	return max(rootchain.GetHandoverDuration(root)*3/4-root.Timestamp.Sub(root.EpochStart), 0)
}

// getReplayInterval returns the time between the starts of the block with header and of the next one. At
// that speed, the replay of a shard that keeps growing ends after getReplayTime.
func getReplayInterval(root *rootchain.State, self protocol.ValidatorID, parent, header *protocol.ShardHeader) time.Duration {
	remaining := getReplayTime(root, self, parent)
	percent := 100 * remaining / max(remaining+root.Timestamp.Sub(parent.Timestamp), 1)
	return header.Timestamp.Sub(parent.Timestamp) / 100 * percent
}
