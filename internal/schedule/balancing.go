package schedule

import (
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxImbalancePercent of an even share is the difference between two slot counts at which balancing ends.
	maxImbalancePercent = 5
	// slotProofKiB is what the proofs of one slot add to a copy.
	slotProofKiB = 8
	// startStride spreads the slots at which consecutive plans start. It is odd, so every slot is first in some plan.
	startStride = 2531
)

// AreSlotsBalanced implements rootchain.Schedule.
func (Rules) AreSlotsBalanced(s *rootchain.State) bool {
	counts := s.Slots.CountSlots(s.CountActiveShards())
	return slices.Max(counts)-slices.Min(counts) <= max(protocol.SlotCount/len(counts)*maxImbalancePercent/100, 1)
}

// PlanBalancingMoves implements rootchain.Schedule. Addresses are hashed, so even slot counts are even account counts. Each
// destination, the emptiest first, takes slots from a retiring shard, or else from the fullest one.
func (Rules) PlanBalancingMoves(s *rootchain.State, maxCount int, window uint64) (moves []protocol.SlotMove) {
	counts, destinationCount := s.Slots.CountSlots(s.CountActiveShards()), s.CountDestinations()
	evenCount, excluded := (protocol.SlotCount+destinationCount-1)/destinationCount, map[protocol.Slot]bool{}
	destinations := make([]protocol.ShardID, destinationCount)
	for index := range destinations {
		destinations[index] = protocol.ShardID(index)
	}
	slices.SortStableFunc(destinations, func(a, b protocol.ShardID) int { return counts[a] - counts[b] })
	predicted := slices.Clone(counts)
	for _, destination := range destinations {
		source, slotLimit := len(counts)-1, evenCount-predicted[destination]
		if destinationCount == len(counts) {
			source = slices.Index(predicted, slices.Max(predicted))
			slotLimit = min(slotLimit, (predicted[source]-predicted[destination])/2, predicted[source]-protocol.SlotCount/destinationCount)
		}
		if len(moves) >= maxCount || slotLimit <= 0 || s.IsAwaitingMovers(destination) {
			continue
		}
		move := protocol.SlotMove{Source: protocol.ShardID(source), Destination: destination, StartHeight: s.Height}
		if move.Slots = selectBalancingSlots(s, move.Source, counts[source], slotLimit, window, excluded); len(move.Slots) > 0 {
			moves = append(moves, move)
			predicted[source], predicted[destination] = predicted[source]-len(move.Slots), predicted[destination]+len(move.Slots)
		}
	}
	return moves
}

// selectBalancingSlots returns at most slotLimit of the ownedCount slots of source, and adds them to excluded. The root knows
// only the sizes of hot slots, and the mean. A larger slot makes its move abort, which shortens the next ones and changes their slots.
func selectBalancingSlots(
	s *rootchain.State, source protocol.ShardID, ownedCount, slotLimit int, window uint64, excluded map[protocol.Slot]bool,
) (slots []protocol.Slot) {
	for _, slot := range s.ListPayoutSlots(source) {
		excluded[slot] = true
	}
	meanKiB, hotSizes := s.GetHead(source).Slots.SizeKiB/uint64(max(ownedCount, 1)), map[protocol.Slot]uint64{}
	for _, hot := range s.ListHotSlots(source) {
		hotSizes[hot.Slot] = uint64(hot.SizeKiB)
	}
	var sizeKiB uint64
	slotLimit = min(slotLimit, max(protocol.MaxMoveSlots>>s.ShardPlan.AbortCount, 1))
	for offset := uint64(0); offset < protocol.SlotCount && len(slots) < slotLimit; offset++ {
		slot := protocol.Slot((window*startStride + offset) % protocol.SlotCount)
		slotKiB := max(meanKiB, hotSizes[slot]) + slotProofKiB
		if s.Slots.SlotTable[slot] == source && !excluded[slot] && (len(slots) == 0 || sizeKiB+slotKiB <= targetMoveKiB) {
			slots, excluded[slot], sizeKiB = append(slots, slot), true, sizeKiB+slotKiB
		}
	}
	slices.Sort(slots)
	return slots
}
