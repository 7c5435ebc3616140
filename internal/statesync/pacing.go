package statesync

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/host"
	"github.com/salvora/salvora/internal/rootchain"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxSpreadDuration bounds the blocks that a paced mover must replay, and the memory that a
	// delayed snapshot retains.
	maxSpreadDuration = 20 * time.Second
	// minPacedChunks are due in each second, so a paced download never looks stalled.
	minPacedChunks = 16
)

// getSpreadDuration returns the start of an epoch over which its snapshot writes and downloads are
// spread. All of them become possible at the switch, and together they would delay payments.
func getSpreadDuration(root *rootchain.State) time.Duration {
	return min(root.Parameters.EpochDuration*2/3, maxSpreadDuration)
}

func drawSnapshotDelay(random *rand.Rand, root *rootchain.State) time.Duration {
	return time.Duration(random.Int64N(int64(getSpreadDuration(root)) + 1))
}

// downloadPace spreads chunk requests evenly over duration. The zero value sets no limit.
type downloadPace struct {
	startTime, duration time.Duration
}

// drawDownloadPace ends a mover's download in the second half of the spread duration. It does not slow
// down a late mover, or a validator whose vote the shard needs now.
func drawDownloadPace(loop host.Host, root *rootchain.State, self protocol.ValidatorID, shard protocol.ShardID) downloadPace {
	if slices.Contains(root.Assignment.Shards[shard].Members, self) || slices.Contains(root.Shards[shard].Term.Committee.Members, self) {
		return downloadPace{}
	}
	remaining := getSpreadDuration(root) - root.Timestamp.Sub(root.EpochStart)
	return downloadPace{startTime: loop.Elapsed(), duration: remaining - drawSnapshotDelay(loop.Random(), root)/2}
}

// countDueChunks returns how many of chunkCount chunks may have been requested at the monotonic time now.
func (p downloadPace) countDueChunks(now time.Duration, chunkCount int) int {
	elapsed := now - p.startTime
	if elapsed >= p.duration {
		return chunkCount
	}
	pacedCount := max(time.Duration(chunkCount)*elapsed/p.duration, minPacedChunks*elapsed/time.Second)
	return min(1+int(pacedCount), chunkCount)
}
