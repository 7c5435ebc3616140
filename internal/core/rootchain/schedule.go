package rootchain

import (
	"time"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/protocol"
)

// Schedule holds the rules of the root chain that affect only performance. Every method is a pure function
// that does not modify s. Package schedule implements it.
type Schedule interface {
	// DrawSuccessor returns the member of the shard's committee in s.Assignment that should lead after the current
	// term. attempt counts the earlier draws whose member has not answered. The member has at least minCapacity, if any
	// candidate besides the current leader does.
	DrawSuccessor(s *State, shard protocol.ShardID, attempt int, minCapacity reputation.Capacity) protocol.ValidatorID
	// DrawReplacement returns the member of that committee that leads after a forced end. It favors live members.
	DrawReplacement(s *State, shard protocol.ShardID, isLive func(protocol.ValidatorID) bool) protocol.ValidatorID
	// DrawRootLeaders returns Assignment.RootLeaders for next.
	DrawRootLeaders(s *State, next *Assignment) []protocol.ValidatorID
	// DrawRootRelays returns Assignment.RootRelays for next.
	DrawRootRelays(s *State, next *Assignment) []protocol.ValidatorID
	// PlanSlotMoves returns at most maxCount moves of distinct slots, none of which is in ListPinnedSlots.
	PlanSlotMoves(s *State, maxCount int) []protocol.SlotMove
	// GetEpochDuration returns the least duration of the current epoch, which is at most fullDuration.
	GetEpochDuration(s *State, fullDuration time.Duration, excessShortEpochs int) time.Duration
}

// WithSchedule returns a copy of s that follows schedule, as do its descendants.
func (s *State) WithSchedule(schedule Schedule) *State {
	scheduled := *s
	scheduled.schedule = schedule
	return &scheduled
}
