package rootchain

import (
	"cmp"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// journal/slot-moves.md has the measurements behind these values.
const (
	// A shard becomes hot after hotWindowThreshold consecutive load windows above startPercent of the mean
	// rate, and stays hot until one window is at or below stopPercent.
	startPercent       = 150
	stopPercent        = 115
	hotWindowThreshold = 3
	// cooldownWindows is the number of load windows for which a slot stays after a move, and
	// retryWindows that after an aborted one.
	cooldownWindows = 64
	retryWindows    = 8
	// targetMoveKiB bounds the reported size of a move. It leaves capacity for growth below protocol.MaxMoveSize.
	targetMoveKiB = protocol.MaxMoveSize / 2 >> 10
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
	epochMoveCount int        // The moves that started in epoch.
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
	if p.epoch != s.Epoch {
		p.epoch, p.epochMoveCount = s.Epoch, 0
	}
	p.cooldowns = slices.DeleteFunc(slices.Clone(p.cooldowns), func(entry cooldown) bool { return entry.window <= p.window })
	plan := movePlan{state: s}
	for shard := range s.Shards {
		load := &t.editRecord(protocol.ShardID(shard)).traffic
		load.rate, load.transferCount = computeRate(load.transferCount, elapsed), 0
		plan.rates, plan.meanRate = append(plan.rates, load.rate), plan.meanRate+load.rate
	}
	plan.meanRate /= Rate(len(s.Shards))
	if isDistorted {
		return
	}
	for _, record := range s.Shards {
		record.traffic.classifyWindow(plan.meanRate, Rate(s.Parameters.MinHotRate)*RateScale)
	}
	plan.conditions = make([]Condition, len(s.Shards))
	for _, health := range RankShards(s) {
		plan.conditions[health.Shard] = health.Condition
	}
	if plan.canStartMoves() {
		s.Slots.Changes = nil
		plan.startMoves()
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

// movePlan selects one batch of moves.
type movePlan struct {
	state      *State
	rates      []Rate // By shard, as predicted after the moves selected so far.
	meanRate   Rate
	conditions []Condition // By shard.
}

// canStartMoves requires that every shard has applied the previous moves. A lagging shard would
// not drain its streams in time, so a move would only freeze its slots until the timeout.
func (p *movePlan) canStartMoves() bool {
	isOutdated := func(record *ShardRecord) bool { return record.Head.Slots.Version != p.state.Slots.Version }
	return slices.Max(p.conditions) < ConditionLagging && !slices.ContainsFunc(p.state.Shards, isOutdated)
}

// startMoves gives each shard below the mean, lightest first, one move from the busiest hot shard that has one.
func (p *movePlan) startMoves() {
	s := p.state
	for _, destination := range p.sortShards() {
		if p.rates[destination] >= p.meanRate || len(s.Slots.Moves) == protocol.MaxConcurrentMoves || s.planner.epochMoveCount >= s.Parameters.MaxEpochMoves {
			return
		}
		for _, source := range slices.Backward(p.sortShards()) {
			if slots := p.selectSlots(source, destination); len(slots) > 0 {
				s.Slots.Moves = append(s.Slots.Moves, protocol.SlotMove{Source: source, Destination: destination, Slots: slots, StartHeight: s.Height})
				s.planner.epochMoveCount++
				break
			}
		}
	}
}

// sortShards returns the shards in ascending order of predicted rate.
func (p *movePlan) sortShards() []protocol.ShardID {
	shards := make([]protocol.ShardID, len(p.rates))
	for shard := range shards {
		shards[shard] = protocol.ShardID(shard)
	}
	slices.SortStableFunc(shards, func(a, b protocol.ShardID) int { return cmp.Compare(p.rates[a], p.rates[b]) })
	return shards
}

// selectSlots takes the hottest slots of a hot source that fit, and updates the predicted rates.
//
// No slot makes the destination busier than the source, so each lowers the sum of the squared rates, and
// steady load cannot cause a cycle. A slot that dominates its shard therefore stays, and the others leave.
// Only the first slot may take the destination above the mean.
func (p *movePlan) selectSlots(source, destination protocol.ShardID) (slots []protocol.Slot) {
	record := p.state.Shards[source]
	if !record.traffic.isHot() || p.conditions[destination] != ConditionHealthy {
		return nil
	}
	excluded, sizeKiB := record.funds.listSlots(), uint64(0)
	for _, entry := range p.state.planner.cooldowns {
		excluded = append(excluded, entry.slots...)
	}
	for _, move := range p.state.Slots.Moves { // A slot has one move at a time (S17).
		excluded = append(excluded, move.Slots...)
	}
	for _, hot := range p.state.ListHotSlots(source) {
		if len(slots) == protocol.MaxMoveSlots || p.rates[source] <= p.meanRate {
			break
		}
		raised := p.rates[destination] + hot.Rate
		if raised+hot.Rate > p.rates[source] || len(slots) > 0 && raised > p.meanRate ||
			sizeKiB+uint64(hot.SizeKiB) > targetMoveKiB || slices.Contains(excluded, hot.Slot) {
			continue
		}
		slots, excluded, sizeKiB = append(slots, hot.Slot), append(excluded, hot.Slot), sizeKiB+uint64(hot.SizeKiB)
		p.rates[source], p.rates[destination] = p.rates[source]-hot.Rate, raised
	}
	slices.Sort(slots)
	return slots
}
