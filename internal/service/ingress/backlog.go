package ingress

import (
	"slices"
)

// backlog holds a leader's unverified transfers. It serves one payment of each sender and size class in turn, and is
// fair among the payers of each. The payers are unproven here, so they must not affect another sender's share.
type backlog struct {
	turns []*senderQueue // None is empty.
	// weight counts all payments, and freshWeight those of the transfers with isFresh.
	weight, freshWeight int
}

type senderQueue struct {
	payerQueue
	owner       jobOwner
	freshWeight int
	skipCount   int // The turns that its latest transfer has used in advance.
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
	source.Push(item.Payer, item, len(item.Payments))
	b.addWeight(source, item.isFresh, len(item.Payments))
}

// popTransfer removes the next transfer. With requiresFresh, it skips the senders that have no fresh transfer.
// A sender must qualify.
func (b *backlog) popTransfer(requiresFresh bool) queuedTransfer {
	for {
		source := b.turns[0]
		switch b.turns = append(b.turns[1:], source); {
		case requiresFresh && source.freshWeight == 0:
		case source.skipCount > 0:
			source.skipCount--
		default:
			item := source.Pop()
			if source.skipCount = len(item.Payments) - 1; source.GetTotalWeight() == 0 {
				b.turns = b.turns[:len(b.turns)-1]
			}
			b.addWeight(source, item.isFresh, -len(item.Payments))
			return item
		}
	}
}

func (b *backlog) addWeight(source *senderQueue, isFresh bool, weight int) {
	if b.weight += weight; isFresh {
		b.freshWeight += weight
		source.freshWeight += weight
	}
}
