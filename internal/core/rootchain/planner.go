package rootchain

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// journal/decisions/slot-moves.md has the measurements behind these values.
const (
	// A shard becomes hot after hotWindowThreshold consecutive load windows above startPercent of the mean
	// rate, and stays hot until one window is at or below stopPercent.
	startPercent       = 150
	stopPercent        = 115
	hotWindowThreshold = 3
	// A shard is not hot while one slot has over maxSlotPercent of its rate. That slot cannot move, and a freeze
	// would delay the others by more than their departure saves.
	maxSlotPercent = 75
	// cooldownWindows is the number of load windows for which a slot stays after a move, and
	// retryWindows that after an aborted one.
	cooldownWindows = 64
	retryWindows    = 8
	// movePeriodWindows is the number of load windows after which a long epoch allows Parameters.MaxEpochMoves again.
	movePeriodWindows = 16
	// backlogBlocks is the number of root blocks after a move in which the transfers that it delayed become final.
	backlogBlocks = 8
	// maxCooldowns follows from one batch of moves in each window.
	maxCooldowns = cooldownWindows * protocol.MaxConcurrentMoves
)

// MoveCounts counts the slot moves that have ended since genesis.
type MoveCounts struct{ Completed, Aborted uint64 }

// planner is the state from which the root decides which slots move. It reads only committed headers.
type planner struct {
	window         uint64 // The number of the current load window.
	windowOpened   instant
	windowHeight   protocol.RootHeight // At which it opened.
	moveEndHeight  protocol.RootHeight // Of the latest move.
	epoch          protocol.Epoch
	epochMoveCount int        // The moves that started in the current period of epoch.
	cooldowns      []cooldown // Shared and never modified.
}

// cooldown holds the slots of an ended move until window.
type cooldown struct {
	window uint64
	slots  []protocol.Slot
}

// Code implements codec.Value.
func (p *planner) Code(c *codec.Codec) {
	codec.Uint(c, &p.window)
	codeInstants(c, &p.windowOpened)
	codec.Uint(c, &p.windowHeight)
	codec.Uint(c, &p.moveEndHeight)
	codec.Uint(c, &p.epoch)
	codec.Uint(c, &p.epochMoveCount)
	codec.ListFunc(c, &p.cooldowns, maxCooldowns, func(c *codec.Codec, entry *cooldown) {
		codec.Uint(c, &entry.window)
		codec.List(c, &entry.slots, protocol.MaxMoveSlots)
	})
}

// recordMoveEnd takes a move that ended at height with change.
func (p *planner) recordMoveEnd(height protocol.RootHeight, change protocol.SlotChange) {
	entry := cooldown{p.window + retryWindows, change.Slots}
	if change.Owner == change.Destination {
		entry.window = p.window + cooldownWindows
	}
	p.moveEndHeight, p.cooldowns = height, append(slices.Clip(p.cooldowns), entry)
}

// closeLoadWindow updates each shard's rate at the end of a load window, and starts the moves that are due.
func closeLoadWindow(t *transition) {
	s, p := t.state, &t.state.planner
	elapsed := s.getElapsed(p.windowOpened)
	if elapsed < s.Parameters.LoadWindow {
		return
	}
	// A move delays transfers, so a window that overlaps one would misjudge both shards.
	isDistorted := len(s.Slots.Moves) > 0 || p.moveEndHeight > 0 && p.windowHeight < p.moveEndHeight+backlogBlocks
	p.window, p.windowOpened, p.windowHeight = p.window+1, s.now, s.Height
	if p.epoch != s.Epoch || hasNewMovePeriod(s, elapsed) {
		p.epoch, p.epochMoveCount = s.Epoch, 0
	}
	p.cooldowns = slices.DeleteFunc(slices.Clone(p.cooldowns), func(entry cooldown) bool { return entry.window <= p.window })
	for shard := range s.ListOpenShards() {
		load := &t.editRecord(protocol.ShardID(shard)).traffic
		load.rate, load.transferCount = computeRate(load.transferCount, elapsed), 0
	}
	if !isDistorted {
		classifyShards(s)
	}
	if !canStartMoves(s) {
		return
	}
	var moves []protocol.SlotMove
	maxCount := min(protocol.MaxConcurrentMoves-len(s.Slots.Moves), s.Parameters.MaxEpochMoves-p.epochMoveCount)
	s.ShardPlan.IsBalancing = s.ShardPlan.IsBalancing && !s.schedule.AreSlotsBalanced(s)
	if len(s.Slots.Moves) == 0 && (s.ShardPlan.IsBalancing || s.ShardPlan.Phase == PhaseEmptying) {
		moves = s.schedule.PlanBalancingMoves(s, maxCount, p.window)
	}
	// A low capacity may last, so it stops only the moves that are optional.
	if len(moves) == 0 && (isDistorted || RankShards(s)[0].Condition >= ConditionLagging) {
		return
	}
	if s.Slots.Changes = nil; len(moves) == 0 {
		moves = s.schedule.PlanSlotMoves(s, maxCount)
	}
	s.Slots.Moves, p.epochMoveCount = slices.Concat(s.Slots.Moves, moves), p.epochMoveCount+len(moves)
}

// hasNewMovePeriod reports whether a further period of movePeriodWindows has begun in this epoch during the last elapsed.
func hasNewMovePeriod(s *State, elapsed time.Duration) bool {
	period, epochAge := movePeriodWindows*s.Parameters.LoadWindow, s.getElapsed(s.epochOpened)
	return s.ProtocolVersion >= protocol.Version5 && epochAge/period != (epochAge-elapsed)/period
}

// classifyShards runs on copies of the open records.
func classifyShards(s *State) {
	meanRate := s.GetMeanRate()
	for shard, record := range s.ListOpenShards() {
		load := &record.traffic
		load.classifyWindow(meanRate, Rate(s.Parameters.MinHotRate)*RateScale)
		isDominant := func(slot HotSlot) bool { return slot.Rate*100 > load.rate*maxSlotPercent }
		if load.hotWindowCount > 0 && slices.ContainsFunc(s.ListHotSlots(protocol.ShardID(shard)), isDominant) {
			load.hotWindowCount = 0
		}
	}
}

func (t *traffic) isHot() bool { return t.hotWindowCount == hotWindowThreshold }

func (t *traffic) classifyWindow(meanRate, minHotRate Rate) {
	percent := Rate(startPercent)
	if t.isHot() {
		percent = stopPercent
	}
	if t.rate >= minHotRate && t.rate*100 > meanRate*percent {
		t.hotWindowCount = min(t.hotWindowCount+1, hotWindowThreshold)
	} else {
		t.hotWindowCount = 0
	}
}

// canStartMoves requires that every shard has applied the previous moves. A lagging shard would
// not drain its streams in time, so a move would only freeze its slots until the timeout.
func canStartMoves(s *State) bool {
	isBehind := func(record *ShardRecord) bool {
		head := record.Head
		return head.Slots.Version != s.Slots.Version || head.IsInactive() || s.IsStalled(head.Shard) || isLagging(s, head.Shard)
	}
	return s.ShardPlan.Phase != PhaseClosing && !slices.ContainsFunc(s.ListOpenShards(), isBehind)
}

// GetMeanRate returns the mean of GetShardRate.
func (s *State) GetMeanRate() (sum Rate) {
	for _, record := range s.Shards {
		sum += record.traffic.rate
	}
	return sum / Rate(s.CountActiveShards())
}

// IsHot reports whether the load of shard has stayed far above the mean.
func (s *State) IsHot(shard protocol.ShardID) bool { return s.Shards[shard].traffic.isHot() }

// ListPayoutSlots returns the slots that stay in shard until it has applied their payouts.
func (s *State) ListPayoutSlots(shard protocol.ShardID) []protocol.Slot {
	return s.Shards[shard].funds.listSlots()
}

// ListPinnedSlots returns slots that may not leave shard: they await the treasury, have just moved, or are moving (S17).
func (s *State) ListPinnedSlots(shard protocol.ShardID) []protocol.Slot {
	slots := s.ListPayoutSlots(shard)
	for _, entry := range s.planner.cooldowns {
		slots = append(slots, entry.slots...)
	}
	for _, move := range s.Slots.Moves {
		slots = append(slots, move.Slots...)
	}
	return slots
}
