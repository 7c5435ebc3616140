package shard

import (
	"math/bits"
	"time"
)

const (
	// leadingCostFactor is the cost of leading a block, relative to that of validating it and voting.
	leadingCostFactor = 3
	// minSlowPaymentCost is the lowest time per payment at which a vote counts as slow. A faster machine never
	// declines, so a faulty leader cannot use large blocks to pass the leadership to its colluders.
	minSlowPaymentCost = 100 * time.Microsecond
)

// voteMeter tells from a validator's own latest votes whether it could lead at the present load (L2).
// It covers all shards, because a mover can be nominated before its first vote in the new one.
type voteMeter struct {
	slowVotes uint16 // One bit for each vote, the newest lowest.
}

// addVote takes the time from the start of a block's validation until its vote was sent. size counts payments.
func (m *voteMeter) addVote(size int, duration, blockInterval time.Duration) {
	m.slowVotes <<= 1
	if duration > max(blockInterval/leadingCostFactor, time.Duration(size)*minSlowPaymentCost) {
		m.slowVotes |= 1
	}
}

func (m *voteMeter) isTooSlowToLead() bool {
	return bits.OnesCount16(m.slowVotes) >= bits.OnesCount16(^m.slowVotes)
}
