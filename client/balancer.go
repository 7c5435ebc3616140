package client

import (
	"time"

	"github.com/salvora/salvora/protocol"
)

const (
	// retainedHeights is the number of a shard's blocks whose time of finality is remembered.
	retainedHeights = 64
	// smoothingDivisor is the inverse of a new sample's weight in a moving average.
	smoothingDivisor = 4
)

// shardProgress is what the tracker has seen of one shard, through all nodes. A comparison with it tells a
// faulty or slow member from a slow committee.
type shardProgress struct {
	hasQueue     bool // New transfers must wait behind older ones.
	arrivalCount int  // Of new transfers since the last scan.

	window     congestionWindow
	head       *protocol.ShardHeader      // The newest verified one, or nil.
	finalTimes [retainedHeights]time.Time // At which each height was first known to be final.
	// answeredTime is the latest send time of a first attempt or a probe that got its proof.
	answeredTime time.Time
	latency      time.Duration // Moving average from a first attempt to its proof.
	// stallTime is when an overdue transfer last had no proved successor, and probeTime when one was resent.
	stallTime, probeTime time.Time
}

// recordHead reports whether head is newer than all earlier ones.
func (p *shardProgress) recordHead(head *protocol.ShardHeader, now time.Time) bool {
	newCount := protocol.Height(retainedHeights)
	if p.head != nil {
		if p.head.Height >= head.Height {
			return false
		}
		newCount = min(newCount, head.Height-p.head.Height)
	}
	for age := range newCount {
		p.finalTimes[(head.Height-age)%retainedHeights] = now
	}
	p.head = head
	return true
}

// computeLag returns the time since height, which must be recorded, was first known to be final.
func (p *shardProgress) computeLag(height protocol.Height, now time.Time) time.Duration {
	age := min(p.head.Height-height, retainedHeights-1)
	return now.Sub(p.finalTimes[(p.head.Height-age)%retainedHeights])
}

// nodeLoad is what the tracker has seen of one node's stream.
type nodeLoad struct {
	shard           protocol.ShardID // Of the latest attempt.
	inFlightCount   int
	refusalCount    int           // In about the last second.
	answeredTime    time.Time     // As in shardProgress.
	resumeTime      time.Time     // Until which the node refuses all transfers.
	lastMessageTime time.Time     // Of the latest message.
	lag             time.Duration // Moving average of shardProgress.computeLag for the node's proofs.
}

func (l *nodeLoad) hasRecentAnswer(now time.Time) bool {
	return now.Sub(l.answeredTime) < penaltyDuration
}

// countTransfers includes refusals, or a node that refuses everything would attract all transfers.
func (l *nodeLoad) countTransfers() int { return l.inFlightCount + l.refusalCount }

func addSample(average *time.Duration, sample time.Duration) {
	*average += (sample - *average) / smoothingDivisor
}

// placement divides a batch of new transfers among a committee's active members.
type placement struct {
	// target gets the batch. It is nil if no member is active.
	target *endpoint
	// trials get one transfer each, so that a member cannot delay many before it has proved one in time.
	trials       []*endpoint
	lagging      []*endpoint
	hasUsedEntry bool
	isPaused     bool // Every active member is before its resumeTime.
}

// selectPlacement targets the member with the fewest transfers in flight, among those that have answered
// recently and lag at most maxExtraLag more than the best.
func selectPlacement(active []*endpoint, maxExtraLag time.Duration, now time.Time) (result placement) {
	var best *endpoint
	for _, node := range active {
		if node.load.hasRecentAnswer(now) && (best == nil || node.load.lag < best.load.lag) {
			best = node
		}
	}
	for _, node := range active {
		isLagging := best != nil && node.load.hasRecentAnswer(now) && node.load.lag > best.load.lag+maxExtraLag
		if isLagging {
			result.lagging = append(result.lagging, node)
		}
		if isLagging || best != nil && !node.load.hasRecentAnswer(now) {
			if node.load.inFlightCount == 0 {
				result.trials = append(result.trials, node)
			}
		} else if result.target == nil || node.load.countTransfers() < result.target.load.countTransfers() {
			result.target = node
		}
	}
	return result
}
