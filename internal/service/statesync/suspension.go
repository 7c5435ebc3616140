package statesync

import (
	"math"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxIneffectiveDownloads is the number of consecutive downloads without reaching the head that suspends a sync.
	maxIneffectiveDownloads = 2
	// maxSuspensionDoublings bounds a suspension, which starts at one short epoch.
	maxSuspensionDoublings = 6
)

// suspension records that this machine has failed to catch up. The zero value records no failure.
type suspension struct {
	count   int // Since a chain was last at its head.
	endTime time.Duration
	rate    rootchain.Rate // Of the shard, at the latest failure.
	// isMachineSlow extends the suspension for as long as the validator has a weak capacity.
	isMachineSlow bool
}

// isActive is false at three quarters of the rate that has failed.
func (s suspension) isActive(now time.Duration, rate rootchain.Rate) bool {
	return now < s.endTime && rate >= s.rate-s.rate/4
}

// isUnderLoad reports whether shard is committing transfers. Only then do slow validators hold back, so
// a shard that needs their votes or their data gets them.
func isUnderLoad(root *rootchain.State, shard protocol.ShardID) bool {
	return !root.IsStalled(shard) && (root.GetHead(shard).TransferCount > 0 || root.GetShardRate(shard) >= rootchain.MinLoadRate)
}

// isMachineSlow takes any of three signs: a slow download, the committed capacity, or slow imports of root blocks.
func (c *Chain) isMachineSlow() bool {
	return c.suspension.isMachineSlow || c.service.root.IsTooWeak(c.service.self, c.store.shard) || c.service.isRootSlow
}

// canSuspend is false while the shard may need this member for a quorum, or the next committee needs more holders of the state, because the epoch waits for them. A weak
// machine needs no load to hold back, and helps only once the epoch is overdue: other movers are faster.
func (c *Chain) canSuspend() bool {
	root, shard := c.service.root, c.store.shard
	if root.IsPaused(shard) {
		return false
	}
	if c.isMachineSlow() {
		return !root.IsAwaitingMovers(shard)
	}
	return isUnderLoad(root, shard) && !root.LacksNextQuorum(shard)
}

func (c *Chain) setLight(isLight bool) {
	if c.isLight != isLight && c.service.OnLight != nil {
		c.service.OnLight(c.store.shard, isLight)
	}
	c.isLight = isLight
}

func (c *Chain) isNearHead(header *protocol.ShardHeader) bool {
	return header.Height+protocol.MaxPipelineDepth >= c.getRecord().Head.Height
}

// updateSuspension reports whether the chain must request and execute nothing, after its own failure or by its capacity.
// A chain that is near the head continues, since its capacity may be wrong, unless that head is from a lagging root state.
func (c *Chain) updateSuspension() bool {
	root, shard := c.service.root, c.store.shard
	if c.state == nil && c.service.suspension.count > c.suspension.count {
		c.suspension = c.service.suspension
	}
	c.suspension.isMachineSlow = c.suspension.isMachineSlow && root.HasWeakCapacity(c.service.self)
	isFutile := c.isMachineSlow() || c.suspension.isActive(c.loop.Elapsed(), root.GetShardRate(shard))
	if !isFutile || c.state != nil && c.isNearHead(c.state.Header()) && !c.service.isRootLagging || !c.canSuspend() {
		return false
	}
	if !c.isLight {
		c.loop.Logger().Warn("serving as a light validator, because this machine is too slow for its shard",
			"shard", shard, "transfers_per_second", root.GetShardRate(shard)/rootchain.RateScale)
	}
	if c.setLight(true); c.download != nil {
		c.discardDownload()
	}
	c.fetcher.cancelRequests(math.MaxUint64)
	return true
}

// suspendIfTooSlow suspends a sync that only uses up its sources' bandwidth: the current download would outlast a seat, or there is
// none and the previous ones were ineffective.
func (c *Chain) suspendIfTooSlow() bool {
	root := c.service.root
	// A validator that is too busy to answer probes has the capacity of one that was offline. Its download tells them apart.
	if c.download != nil && !c.suspension.isMachineSlow && root.HasWeakCapacity(c.service.self) && c.download.estimateDuration() > root.Parameters.EpochDuration {
		c.recordFailure(true)
		return c.updateSuspension()
	}
	isTooSlow := c.policy.downloadCount >= maxIneffectiveDownloads || c.policy.downloadCount > 0 && c.suspension.count > 0
	if c.download != nil {
		isTooSlow = c.download.estimateRemainingTime() > root.Parameters.EpochDuration*time.Duration(root.Parameters.CohortCount)
	}
	if !isTooSlow || !c.canSuspend() {
		return false
	}
	c.recordFailure(false)
	return c.updateSuspension()
}

// recordLostSeat follows the end of a seat. A download that has not led to the head by then has failed.
func (c *Chain) recordLostSeat() {
	if c.hasStartedDownload && c.isRunning() && !c.isLight && isUnderLoad(c.service.root, c.store.shard) {
		c.recordFailure(false)
	}
}

// recordFailure starts a suspension. Chains without a state adopt it, unless another one is near its head first.
func (c *Chain) recordFailure(isMachineSlow bool) {
	root, shard := c.service.root, c.store.shard
	duration := root.Parameters.ShortEpochDuration << min(c.suspension.count, maxSuspensionDoublings)
	c.suspension = suspension{c.suspension.count + 1, c.loop.Elapsed() + duration, root.GetShardRate(shard), isMachineSlow || c.suspension.isMachineSlow}
	c.service.suspension, c.policy.downloadCount = c.suspension, 0
}

// endSuspension follows each block near the head.
func (c *Chain) endSuspension() {
	c.setLight(false)
	c.suspension, c.service.suspension, c.hasStartedDownload = suspension{}, suspension{}, false
}

// ObserveRootSpeed precedes ObserveRoot with the same update's state.
func (s *Service) ObserveRootSpeed(update *rootchain.Update) {
	s.isRootSlow, s.isRootLagging = update.IsSlow, update.IsSlow && update.IsCatchingUp
}
