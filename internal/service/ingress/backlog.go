package ingress

import (
	"math"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/protocol"
)

// maxPayersPerPayment bounds backlog.payers, which keeps the payers of transfers that have left.
const maxPayersPerPayment = 3

// backlog holds transfers in one arrival-ordered list for each sender. It keeps no index by payer: it ranks the
// transfers only if it must choose among them, so a leader that keeps up spends nothing on fairness.
//
// A flow is the transfers of one payer from one sender. Payers are unproven here, so a sender can name another's payer.
// That multiplies the payer's ranks by at most the number of senders, and takes nothing from the other sender's share.
type backlog struct {
	senders []*senderQueue // In the order of their turns.

	// These outlast a call of rankTransfers, so that it looks up each transfer's payer only once.
	payerIndices map[protocol.Address]int32
	payers       []payerLoad
}

type senderQueue struct {
	owner     requester
	items     []queuedTransfer
	weight    int
	flowCount int // Set by rankTransfers.
	cursor    int // Of takeTies.
}

type queuedTransfer struct {
	*protocol.Transfer
	hint           *crypto.SignatureHint // Shared with the other transfer of its pair; may be nil.
	arrivalTime    time.Duration
	sender, origin protocol.ValidatorID
	weight         int32
	// deficit is the weight that other flows were served while this transfer was the first of its own. Without it, a
	// transfer that outweighs its payer's share of every block would starve.
	deficit int32

	// Set by rankTransfers. flowWeight is the weight of the flow up to and including this transfer. rank estimates the
	// same for all flows of its payer, less deficit, and is at least 1.
	flowWeight, rank int32
	flowIndex        int32 // Among the flows of its sender, in arrival order.
	payerIndex       int32 // In backlog.payers, or -1 until the transfer is ranked.
}

// payerLoad sums the flows of one payer.
type payerLoad struct {
	weight, flowCount int32
	// Of the flow that was counted last.
	source                *senderQueue
	flowWeight, flowIndex int32
}

// getQueue returns the queue of owner, which it adds if necessary.
func (b *backlog) getQueue(owner requester) *senderQueue {
	index := slices.IndexFunc(b.senders, func(source *senderQueue) bool { return source.owner == owner })
	if index < 0 {
		index, b.senders = len(b.senders), append(b.senders, &senderQueue{owner: owner})
	}
	return b.senders[index]
}

func (s *senderQueue) pushTransfer(item queuedTransfer) {
	item.payerIndex = -1
	s.items, s.weight = append(s.items, item), s.weight+int(item.weight)
}

// deleteFunc calls isDeleted once for each transfer, in order.
func (s *senderQueue) deleteFunc(isDeleted func(*queuedTransfer) bool) {
	kept := s.items[:0]
	for index := range s.items {
		if item := &s.items[index]; isDeleted(item) {
			s.weight -= int(item.weight)
		} else {
			kept = append(kept, *item)
		}
	}
	clear(s.items[len(kept):])
	s.items = kept
}

func (b *backlog) getWeight() int { return sumWeights(b.senders) }

func sumWeights(senders []*senderQueue) (weight int) {
	for _, source := range senders {
		weight += source.weight
	}
	return weight
}

// rankTransfers ranks the transfers of senders, and returns the number of their flows.
func (b *backlog) rankTransfers(senders []*senderQueue) (flowCount int) {
	if b.payerIndices == nil {
		b.payerIndices = make(map[protocol.Address]int32)
	}
	if len(b.payers) > maxPayersPerPayment*b.getWeight() {
		b.forgetPayers()
	}
	clear(b.payers)
	for _, source := range senders {
		b.sumFlows(source)
		flowCount += source.flowCount
	}
	for _, source := range senders {
		for index := range source.items {
			item := &source.items[index]
			payer := &b.payers[item.payerIndex]
			item.rank = max(min((item.flowWeight-item.deficit)*payer.flowCount, payer.weight), 1)
		}
	}
	return flowCount
}

func (b *backlog) getPayerIndex(payer protocol.Address) int32 {
	index, isKnown := b.payerIndices[payer]
	if !isKnown {
		index, b.payers = int32(len(b.payers)), append(b.payers, payerLoad{})
		b.payerIndices[payer] = index
	}
	return index
}

func (b *backlog) forgetPayers() {
	clear(b.payerIndices)
	b.payers = b.payers[:0]
	for _, source := range b.senders {
		for index := range source.items {
			source.items[index].payerIndex = -1
		}
	}
}

func (b *backlog) sumFlows(source *senderQueue) {
	source.flowCount = 0
	for index := range source.items {
		item := &source.items[index]
		if item.payerIndex < 0 {
			item.payerIndex = b.getPayerIndex(item.GetSigner())
		}
		payer := &b.payers[item.payerIndex]
		if payer.source != source {
			payer.source, payer.flowWeight, payer.flowIndex = source, 0, int32(source.flowCount)
			payer.flowCount++
			source.flowCount++
		}
		payer.weight += item.weight
		payer.flowWeight += item.weight
		item.flowWeight, item.flowIndex = payer.flowWeight, payer.flowIndex
	}
}

// selection describes the transfers to take from a backlog.
type selection struct {
	maxWeight  int // The last transfer may exceed it.
	skipped    map[requester]bool
	skipsHeavy bool
}

// skippedRank is the rank of a transfer that a selection must not take.
const skippedRank = math.MaxInt32

// takeTransfers removes the transfers of the lowest ranks, and appends them to taken. Senders take turns within the
// last rank.
func (b *backlog) takeTransfers(taken []queuedTransfer, s selection) []queuedTransfer {
	b.senders = slices.DeleteFunc(b.senders, func(source *senderQueue) bool { return source.weight == 0 })
	senders := slices.DeleteFunc(slices.Clone(b.senders), func(source *senderQueue) bool { return s.skipped[source.owner] })
	isSkipped := func(item queuedTransfer) bool { return s.skipsHeavy && proposer.IsHeavy(item.Transfer) }
	hasSkipped := s.skipsHeavy && slices.ContainsFunc(senders, func(source *senderQueue) bool { return slices.ContainsFunc(source.items, isSkipped) })
	if sumWeights(senders) <= s.maxWeight && !hasSkipped {
		for _, source := range senders {
			taken = append(taken, source.items...)
			source.items, source.weight = slices.Delete(source.items, 0, len(source.items)), 0
		}
		return taken
	}
	flowCount := b.rankTransfers(senders)
	for _, source := range senders {
		for index := 0; hasSkipped && index < len(source.items); index++ {
			if isSkipped(source.items[index]) {
				source.items[index].rank = skippedRank
			}
		}
	}
	level, freeWeight := findLevel(senders, s.maxWeight)
	takeTies(senders, level+1, freeWeight)
	b.senders = append(b.senders[1:], b.senders[0])
	deficit := int32(max(s.maxWeight/flowCount, 1))
	for _, source := range senders {
		source.deleteFunc(func(item *queuedTransfer) bool {
			if item.rank <= level {
				taken = append(taken, *item)
			} else if item.flowWeight == item.weight {
				item.deficit = min(item.deficit+deficit, item.weight)
			}
			return item.rank <= level
		})
	}
	return taken
}

// findLevel returns the highest rank up to which all transfers of senders fit in maxWeight, and the weight that they leave
// free. It first lowers the ranks above maxWeight to maxWeight+1.
func findLevel(senders []*senderQueue, maxWeight int) (level int32, freeWeight int) {
	weights := make([]int32, maxWeight+2) // By rank.
	for _, source := range senders {
		for index := range source.items {
			if item := &source.items[index]; item.rank != skippedRank {
				item.rank = min(item.rank, int32(maxWeight+1))
				weights[item.rank] += item.weight
			}
		}
	}
	for freeWeight = maxWeight; int(level) < maxWeight && int(weights[level+1]) <= freeWeight; {
		level++
		freeWeight -= int(weights[level])
	}
	return level, freeWeight
}

// takeTies gives the rank 0 to transfers of rank, one of each sender in turn, until they use up freeWeight.
func takeTies(senders []*senderQueue, rank int32, freeWeight int) {
	for _, source := range senders {
		source.cursor = 0
	}
	for turns := slices.Clone(senders); len(turns) > 0 && freeWeight > 0; {
		turns = slices.DeleteFunc(turns, func(source *senderQueue) bool {
			for ; source.cursor < len(source.items) && freeWeight > 0; source.cursor++ {
				if item := &source.items[source.cursor]; item.rank == rank {
					item.rank, freeWeight = 0, freeWeight-int(item.weight)
					return false
				}
			}
			return true
		})
	}
}

// trimTransfers removes transfers until at most maxFlows flows and maxWeight payments remain, and passes each to
// onRemoved. Only the largest senders lose any: their newest flows, and then the newest transfers of their heaviest ones.
func (b *backlog) trimTransfers(maxFlows, maxWeight int, onRemoved func(*queuedTransfer, BusyReason)) {
	if b.getWeight() <= min(maxFlows, maxWeight) {
		return
	}
	b.rankTransfers(b.senders)
	b.limitSenders(maxFlows, func(source *senderQueue) int { return source.flowCount }, func(source *senderQueue, limit int) {
		source.flowCount = limit
		source.deleteFunc(func(item *queuedTransfer) bool {
			if int(item.flowIndex) >= limit {
				onRemoved(item, BusyOverloaded)
			}
			return int(item.flowIndex) >= limit
		})
	})
	b.limitSenders(maxWeight, func(source *senderQueue) int { return source.weight }, func(source *senderQueue, limit int) {
		source.trimToWeight(limit, onRemoved)
	})
}

// limitSenders calls trimSender for each sender whose size exceeds its max-min fair share of capacity.
func (b *backlog) limitSenders(capacity int, getSize func(*senderQueue) int, trimSender func(source *senderQueue, limit int)) {
	sizes := make([]int, len(b.senders))
	for index, source := range b.senders {
		sizes[index] = getSize(source)
	}
	share, spareSize := computeFairShare(sizes, capacity)
	for _, source := range b.senders {
		if getSize(source) <= share {
			continue
		}
		if getSize(source) > share+spareSize {
			trimSender(source, share+spareSize)
		}
		spareSize += share - getSize(source)
	}
}

func (s *senderQueue) trimToWeight(maxWeight int, onRemoved func(*queuedTransfer, BusyReason)) {
	for index := range s.items {
		s.items[index].rank = s.items[index].flowWeight
	}
	level, freeWeight := findLevel([]*senderQueue{s}, maxWeight)
	s.deleteFunc(func(item *queuedTransfer) bool {
		switch {
		case item.rank <= level:
			return false
		case item.rank == level+1 && int(item.weight) <= freeWeight:
			freeWeight -= int(item.weight)
			return false
		case item.flowWeight == item.weight && s.flowCount > maxWeight:
			onRemoved(item, BusyOverloaded)
		default:
			onRemoved(item, BusyPayerOverShare)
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
