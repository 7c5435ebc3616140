package rootchain

import (
	"time"

	"github.com/salvora/salvora/protocol"
)

// Schedule holds the rules of the root chain that affect only performance. Every method is a pure function
// that does not modify s. Package schedule implements it.
type Schedule interface {
	// OrderLeaders returns the members of the shard's committee in s.Assignment that may lead, in the order in which
	// they follow previous. The result is not empty.
	OrderLeaders(s *State, shard protocol.ShardID, previous *Term) []protocol.ValidatorID
	// DrawRootLeaders returns Assignment.RootLeaders for next.
	DrawRootLeaders(s *State, next *Assignment) []protocol.ValidatorID
	// DrawRootRelays returns Assignment.RootRelays for next.
	DrawRootRelays(s *State, next *Assignment) []protocol.ValidatorID
	// PlanSlotMoves returns at most maxCount moves of distinct slots, none of which is in ListPinnedSlots.
	PlanSlotMoves(s *State, maxCount int) []protocol.SlotMove
	// PlanBalancingMoves returns at most maxCount moves toward even slot counts among the first CountDestinations shards.
	// None has a slot of ListPayoutSlots. s has no move, and window numbers the calls.
	PlanBalancingMoves(s *State, maxCount int, window uint64) []protocol.SlotMove
	// AreSlotsBalanced reports whether those counts are even enough.
	AreSlotsBalanced(s *State) bool
	// GetEpochDuration returns the least duration of the current epoch, which is at most fullDuration.
	GetEpochDuration(s *State, fullDuration time.Duration, excessShortEpochs int) time.Duration
}

// WithSchedule returns a copy of s that follows schedule, as do its descendants.
func (s *State) WithSchedule(schedule Schedule) *State {
	scheduled := *s
	scheduled.schedule = schedule
	return &scheduled
}
