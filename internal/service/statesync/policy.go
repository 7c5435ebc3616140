package statesync

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

const (
	// A chain below the newest checkpoint must cut its lag by 1/minLagReductionDivisor in each lagWindow,
	// or in the duration of its latest download if that is longer: another one would leave at least that lag again.
	lagWindow              = 8 * time.Second
	minLagReductionDivisor = 32
	// Fetching and executing a transfer takes as long as downloading bytesPerReplayedTransfer of a state. The round trips
	// that start a download take as long as minSkippedTransfers.
	bytesPerReplayedTransfer = 500
	minSkippedTransfers      = 1 << 16
)

// syncPolicy decides when a chain downloads a snapshot instead of fetching blocks, and of which checkpoint.
type syncPolicy struct {
	// hasDownloaded is set from the end of a download until the chain reaches the newest checkpoint.
	// Its sources hold a lease on the following blocks, however old the downloaded checkpoint is.
	hasDownloaded bool
	// windowLag is the lag at the start of the current window; 0 if there is no window.
	windowLag protocol.Height
	windowEnd time.Duration
	// newestHeight is the newest checkpoint that selectCheckpoint has seen.
	newestHeight protocol.Height
	// triedHeight is the newest checkpoint that was found unavailable.
	triedHeight protocol.Height

	// These fields restart whenever the chain reaches the head.
	downloadCount    int
	downloadDuration time.Duration // Of the latest download.
	// recent is the latest recent state that selectHeader has chosen, until that is found unavailable.
	recent          *protocol.ShardHeader
	hasRecentFailed bool
	// lacksCheckpoints is set when peers have refused every checkpoint, as they do after each has downloaded a recent state.
	lacksCheckpoints bool
	// The chain has lacked the block after stuckHeight since stuckTime, although a recent state was ahead of it.
	stuckHeight protocol.Height
	stuckTime   time.Duration
}

// needsSnapshot reports whether a chain at finalHeight should give up on blocks. Measuring the lag covers
// every cause alike: pruned blocks, peers that serve them too slowly, and slow execution.
func (p *syncPolicy) needsSnapshot(now time.Duration, root *rootchain.State, shard protocol.ShardID, finalHeight protocol.Height, hasNextBlock bool) bool {
	record := root.Shards[shard]
	if finalHeight >= getNewestServedHeader(root, shard).Height {
		p.hasDownloaded, p.windowLag = false, 0
		return false
	}
	if finalHeight+1 < getPreviousCheckpoint(record).Height && !p.hasDownloaded && !hasNextBlock {
		return true // Peers prune the blocks below the previous checkpoint.
	}
	if p.windowLag > 0 && now < p.windowEnd {
		return false
	}
	lag := record.Head.Height - finalHeight
	isTooSlow := p.windowLag > 0 && lag >= p.windowLag-p.windowLag/minLagReductionDivisor
	p.windowLag, p.windowEnd = lag, now+max(lagWindow, p.downloadDuration)
	return isTooSlow
}

// detectMissingBlocks reports, once in each lagWindow, that no peer has supplied the block after finalHeight. Holders
// of recent states may have none since the newest checkpoint, so the next download is of recent, which may be nil.
func (p *syncPolicy) detectMissingBlocks(now time.Duration, finalHeight protocol.Height, hasNextBlock bool, recent *protocol.ShardHeader) bool {
	isStuck := !hasNextBlock && recent != nil && recent.Height > finalHeight && finalHeight == p.stuckHeight && p.stuckTime > 0
	if isStuck && now < p.stuckTime+lagWindow {
		return false
	}
	p.stuckHeight, p.stuckTime, p.lacksCheckpoints = finalHeight, now, p.lacksCheckpoints || isStuck
	return isStuck
}

func (p *syncPolicy) recordDownload(duration time.Duration) {
	p.hasDownloaded, p.windowLag, p.downloadDuration = true, 0, duration
	p.downloadCount++
}

// recordCatchUp notes that the chain is at the head, and reports whether that took a download.
func (p *syncPolicy) recordCatchUp() (hasDownloaded bool) {
	hasDownloaded = p.downloadDuration > 0
	p.downloadCount, p.downloadDuration, p.hasRecentFailed, p.lacksCheckpoints = 0, 0, false, false
	return hasDownloaded
}

// canStartWithRecent reports whether recent, which may be nil, is of a loaded shard, and no peer has refused such a state since
// the chain was last at the head.
func (p *syncPolicy) canStartWithRecent(root *rootchain.State, recent *protocol.ShardHeader) bool {
	return recent != nil && !p.hasRecentFailed && root.GetShardRate(recent.Shard) >= rootchain.MinLoadRate
}

// prefersRecent reports whether the state of recent, which may be nil, is reached sooner by a download than by the blocks
// after final. It holds for at most one download until the chain is at the head.
func (p *syncPolicy) prefersRecent(root *rootchain.State, final, recent *protocol.ShardHeader) bool {
	if !p.canStartWithRecent(root, recent) || p.downloadCount > 0 {
		return false
	}
	transferCount := int64(root.GetShardRate(recent.Shard)/rootchain.RateScale) * int64(recent.Timestamp.Sub(final.Timestamp)/time.Second)
	return transferCount >= max(minSkippedTransfers, int64(recent.Slots.SizeKiB)<<10/bytesPerReplayedTransfer)
}

// selectHeader returns the state to download, given the current download or nil. That is recent, which may be nil, at the start
// under load, and after each refusal of every checkpoint. It returns nil once after a refusal of recent.
func (p *syncPolicy) selectHeader(
	now time.Duration, root *rootchain.State, shard protocol.ShardID, current *download, minHeight protocol.Height, recent *protocol.ShardHeader,
) *protocol.ShardHeader {
	switch {
	case recent != nil && recent.Height >= minHeight && (p.lacksCheckpoints || p.canStartWithRecent(root, recent) && (current == nil || current.isProvisional)):
		p.recent, p.lacksCheckpoints = recent, false
	case current == nil || current.header != p.recent:
		p.recent = nil
		return p.selectCheckpoint(now, root, shard, current, minHeight)
	case current.detectUnavailability(now):
		p.recent, p.hasRecentFailed = nil, true
	}
	return p.recent
}

// selectCheckpoint returns the checkpoint to download, given the current download or nil. A download
// that has chunks continues while it is served. Otherwise the checkpoints from the newest
// down to minHeight are tried in turn: most members hold only one of them. The head of a stalled shard is tried last.
func (p *syncPolicy) selectCheckpoint(now time.Duration, root *rootchain.State, shard protocol.ShardID, current *download, minHeight protocol.Height) *protocol.ShardHeader {
	record := root.Shards[shard]
	newest := getNewestCheckpoint(record)
	if newest.Height < minHeight {
		newest = record.Head
	}
	isNew := newest.Height > p.newestHeight
	p.newestHeight = newest.Height
	switch {
	case current == nil, isNew && (current.isProvisional || !current.hasChunks()):
		return newest
	case !current.detectUnavailability(now), current.header.Height >= newest.Height && current.hasChunks() && !current.isAbandoned():
		return current.header
	}
	if current.header.Height > newest.Height {
		return newest
	}
	p.triedHeight = max(p.triedHeight, current.header.Height)
	if p.triedHeight < newest.Height || newest != getNewestCheckpoint(record) {
		return newest
	}
	for _, older := range slices.Backward(record.Checkpoints) {
		if minHeight <= older.Height && older.Height < current.header.Height {
			return older
		}
	}
	p.lacksCheckpoints = !isHeadOverdue(root, shard)
	return getNewestServedHeader(root, shard)
}
