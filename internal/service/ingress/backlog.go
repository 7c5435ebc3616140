package ingress

import (
	"slices"

	"github.com/salvora/salvora/protocol"
)

// backlog holds a leader's unverified transfers. It serves one payment of each sender and size class in turn, and is
// fair among the payers of each. The payers are unproven here, so they must not affect another sender's share.
type backlog struct {
	turns  []*senderQueue // None is empty.
	weight int            // In payments.
}

type senderQueue struct {
	payerQueue
	owner     jobOwner
	skipCount int // The turns that its latest transfer has used in advance.
}

// getQueue returns the queue of owner, or a new one for pushTransfer.
func (b *backlog) getQueue(owner jobOwner) *senderQueue {
	if index := slices.IndexFunc(b.turns, func(source *senderQueue) bool { return source.owner == owner }); index >= 0 {
		return b.turns[index]
	}
	return &senderQueue{owner: owner}
}

func (b *backlog) pushTransfer(source *senderQueue, item queuedTransfer) {
	if source.GetTotalWeight() == 0 {
		b.turns = append(b.turns, source)
	}
	source.Push(item.Payer, item, item.GetWeight())
	b.weight += item.GetWeight()
}

// popTransfer removes the next transfer of the senders that have a payer for which isEligible returns true.
// Within a sender it skips the payers for which isSelectable returns false. isEligible must imply isSelectable.
func (b *backlog) popTransfer(isEligible, isSelectable func(protocol.Address) bool) (item queuedTransfer, found bool) {
	for remainingCount := len(b.turns); remainingCount > 0; {
		source := b.turns[0]
		switch b.turns = append(b.turns[1:], source); {
		case !source.hasPayer(isEligible):
			remainingCount--
		case source.skipCount > 0:
			source.skipCount--
			remainingCount = len(b.turns)
		default:
			item, _ = source.PopFunc(isSelectable)
			if source.skipCount = item.GetWeight() - 1; source.GetTotalWeight() == 0 {
				b.turns = b.turns[:len(b.turns)-1]
			}
			b.weight -= item.GetWeight()
			return item, true
		}
	}
	return item, false
}

// trimToWeight removes transfers until maxWeight payments remain, and passes each to onRemoved. It takes them from the
// heaviest senders, and of each sender it takes the newest transfers of the heaviest payers.
func (b *backlog) trimToWeight(maxWeight int, onRemoved func(queuedTransfer, BusyReason)) {
	if b.weight <= maxWeight {
		return
	}
	var weights []int
	for _, source := range b.turns {
		weights = append(weights, source.GetTotalWeight())
	}
	share, spareWeight := computeFairShare(weights, maxWeight)
	b.turns = slices.DeleteFunc(b.turns, func(source *senderQueue) bool {
		if weight := source.GetTotalWeight(); weight > share {
			source.trimToWeight(share+spareWeight, onRemoved)
			spareWeight += share - source.GetTotalWeight()
			b.weight -= weight - source.GetTotalWeight()
		}
		return source.GetTotalWeight() == 0
	})
}

func (s *senderQueue) trimToWeight(maxWeight int, onRemoved func(queuedTransfer, BusyReason)) {
	var weights []int
	for item := range s.ListFirstItems() {
		weights = append(weights, s.GetWeight(item.Payer))
	}
	share, spareWeight := computeFairShare(weights, maxWeight)
	keptWeights := make(map[protocol.Address]int, len(weights))
	s.DeleteFunc(func(item queuedTransfer) bool {
		keptWeight := keptWeights[item.Payer]
		excess := max(keptWeight+item.GetWeight()-share, 0)
		switch {
		case keptWeight <= share && excess <= spareWeight:
			keptWeights[item.Payer], spareWeight = keptWeight+item.GetWeight(), spareWeight-excess
			return false
		case keptWeight > 0 || share > 0:
			onRemoved(item, BusyPayerOverShare)
		default:
			onRemoved(item, BusyOverloaded)
		}
		return true
	})
}

// computeFairShare returns the highest share at which weights, each limited to it, sum to at most capacity, and the
// capacity that then remains. It sorts weights.
func computeFairShare(weights []int, capacity int) (share, spareWeight int) {
	slices.Sort(weights)
	for index, weight := range weights {
		if count := len(weights) - index; weight > capacity/count {
			return capacity / count, capacity % count
		}
		share, capacity = weight, capacity-weight
	}
	return share, capacity
}

// countPayers adds up the payers of the senders that popTransfer would serve.
func (b *backlog) countPayers(isEligible func(protocol.Address) bool) (count int) {
	for _, source := range b.turns {
		if source.hasPayer(isEligible) {
			count += source.CountOwners()
		}
	}
	return count
}

func isAnyPayer(protocol.Address) bool { return true }

func (s *senderQueue) hasPayer(isEligible func(protocol.Address) bool) bool {
	for item := range s.ListFirstItems() {
		if isEligible(item.Payer) {
			return true
		}
	}
	return false
}
