package rootengine

import (
	"time"

	"github.com/salvora/salvora/protocol"
)

// maxChainLead is how far the blocks that get this member's vote may run ahead of its clock. A validator that applies much
// more at once assumes that it returns from a pause, and suspends itself.
const maxChainLead = 1125 * time.Millisecond

// chainRateLimiter is a token bucket for the time that blocks add to the chain, by Parameters.MeasureChainTime. It fills
// at the rate of the local clock, so no sequence of faulty leaders gains more than maxChainLead.
type chainRateLimiter struct {
	// latest is the block of the latest vote, or has height 0.
	latest     protocol.RootHeader
	latestTime time.Duration
	// refillTime is when the bucket is full again.
	refillTime time.Duration
}

// getVoteTime returns the earliest time for the next vote.
func (l *chainRateLimiter) getVoteTime() time.Duration { return l.refillTime - maxChainLead }

// getProposalTime returns the earliest time for the next proposal. An honest leader slows down while little is left in
// the bucket, or every vote after a fast leader would wait.
func (l *chainRateLimiter) getProposalTime(round time.Duration) time.Duration {
	return min(l.refillTime-maxChainLead*3/4, l.latestTime+round*5/4)
}

// recordVote also charges the blocks since the previous vote, because a leader can choose the quorum of each.
func (l *chainRateLimiter) recordVote(parameters *protocol.Parameters, header *protocol.RootHeader, now time.Duration) {
	var chainTime time.Duration
	if l.latest.Height > 0 && header.Height > l.latest.Height {
		chainTime = max(parameters.MeasureChainTime(header.Height-l.latest.Height, header.Timestamp.Sub(l.latest.Timestamp)), 0)
	}
	// The upper bound applies to a member whose clock has stood still.
	l.refillTime = min(max(l.refillTime+chainTime, now+min(chainTime, parameters.RootInterval)), now+maxChainLead+parameters.RootInterval)
	l.latest, l.latestTime = *header, now
}
