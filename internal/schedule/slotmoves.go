package schedule

import (
	"cmp"
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// targetMoveKiB bounds the reported size of a move of several slots.
const targetMoveKiB = 1 << 10

// maxHotSlots bounds the slots of a move for load, whose payments all wait during its freeze.
const maxHotSlots = 32

// minorMoveDivisor gives the part of its source's rate below which a move is minor. Beside a slot above the mean rate, no
// moves end the imbalance, so a minor one waits for the cooldown of the previous one. Each delays its payments by seconds.
const minorMoveDivisor = 20

// movePlan selects one batch of moves.
type movePlan struct {
	state    *rootchain.State
	rates    []rootchain.Rate // By shard, as predicted after moves.
	meanRate rootchain.Rate
	moves    []protocol.SlotMove
}

// PlanSlotMoves implements rootchain.Schedule.
// It gives each shard below the mean, lightest first, one move from the busiest hot shard that has one.
func (Rules) PlanSlotMoves(s *rootchain.State, maxCount int) []protocol.SlotMove {
	p := movePlan{state: s, meanRate: s.GetMeanRate()}
	for shard := range protocol.ShardID(s.CountDestinations()) {
		p.rates = append(p.rates, s.GetShardRate(shard))
	}
	for _, destination := range p.sortShards() {
		if p.rates[destination] >= p.meanRate || len(p.moves) >= maxCount {
			break
		}
		for _, source := range slices.Backward(p.sortShards()) {
			if slots := p.selectSlots(source, destination); len(slots) > 0 {
				p.moves = append(p.moves, protocol.SlotMove{Source: source, Destination: destination, Slots: slots, StartHeight: s.Height})
				break
			}
		}
	}
	return p.moves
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
	if !p.state.IsHot(source) || p.state.IsAwaitingMovers(destination) {
		return nil
	}
	excluded, sizeKiB := p.state.ListPinnedSlots(source), uint64(0)
	for _, move := range p.moves {
		excluded = append(excluded, move.Slots...)
	}
	hotSlots, sourceRate, excludedCount := p.state.ListHotSlots(source), p.rates[source], len(excluded)
	for _, hot := range hotSlots {
		if len(slots) == maxHotSlots || p.rates[source] <= p.meanRate {
			break
		}
		raised := p.rates[destination] + hot.Rate
		if raised+hot.Rate > p.rates[source] || len(slots) > 0 && raised > p.meanRate ||
			sizeKiB+uint64(hot.SizeKiB) > targetMoveKiB && (len(slots) > 0 || !canMoveAlone(hot)) || slices.Contains(excluded, hot.Slot) {
			continue
		}
		slots, excluded, sizeKiB = append(slots, hot.Slot), append(excluded, hot.Slot), sizeKiB+uint64(hot.SizeKiB)
		p.rates[source], p.rates[destination] = p.rates[source]-hot.Rate, raised
	}
	if movedRate := sourceRate - p.rates[source]; len(slots) > 0 && excludedCount > 0 && hotSlots[0].Rate > p.meanRate && movedRate*minorMoveDivisor < sourceRate {
		p.rates[source], p.rates[destination] = sourceRate, p.rates[destination]-movedRate
		return nil
	}
	slices.Sort(slots)
	return slots
}

// canMoveAlone reports whether a slot above targetMoveKiB leaves capacity for growth, and consists mostly of accounts. The copy
// that its freeze waits for omits most accounts, but no replay entry, and those of maxRate fill targetMoveKiB.
func canMoveAlone(hot rootchain.HotSlot) bool {
	const maxRate = 100 * rootchain.RateScale
	return hot.SizeKiB <= protocol.MaxMoveSize>>10*7/8 && hot.Rate <= maxRate
}
