package bounded

import (
	"container/heap"
	"slices"
)

// FairQueue is a weighted fair queue. It serves owners equally by weight, and each owner in arrival order.
//
// Items leave in the order in which they would finish if each round served one unit of weight of every owner. The
// rounds advance only by the weight that has left. So a light item waits for about one round, even if the heavy items
// of many owners finish together. The caller bounds GetTotalWeight. The zero value is an empty queue.
type FairQueue[Owner comparable, Item any] struct {
	queues  map[Owner]*ownerQueue[Owner, Item] // Those in waiting or in turns.
	waiting ownerHeap[Owner, Item]             // Those with an item.
	turns   []*ownerQueue[Owner, Item]         // Those with a turnCount. The first has the next turn.

	round       int // Of the latest turn.
	sequence    uint64
	totalWeight int // Of all items. It equals the sum of turnCount.
}

type ownerQueue[Owner comparable, Item any] struct {
	owner  Owner
	items  []weightedItem[Item]
	weight int
	// The owner has one turn in each of the turnCount rounds that end with lastRound.
	turnCount, lastRound int
	// The first item finishes in dueRound. sequence breaks ties.
	dueRound int
	sequence uint64
}

type weightedItem[Item any] struct {
	item   Item
	weight int
}

// Push appends item, whose weight must be positive, to the queue of owner.
func (q *FairQueue[Owner, Item]) Push(owner Owner, item Item, weight int) {
	queue := q.queues[owner]
	if queue == nil {
		if q.queues == nil {
			q.queues = make(map[Owner]*ownerQueue[Owner, Item])
		}
		queue = &ownerQueue[Owner, Item]{owner: owner}
		q.queues[owner] = queue
	}
	if queue.turnCount == 0 {
		queue.lastRound, q.turns = q.round, append(q.turns, queue)
	}
	queue.items = append(queue.items, weightedItem[Item]{item, weight})
	queue.weight += weight
	queue.turnCount += weight
	queue.lastRound += weight
	q.totalWeight += weight
	if len(queue.items) == 1 {
		q.sequence++
		queue.sequence = q.sequence
		q.scheduleOwner(queue)
	}
}

// Pop removes the next item. The queue must not be empty.
func (q *FairQueue[Owner, Item]) Pop() Item {
	queue := heap.Pop(&q.waiting).(*ownerQueue[Owner, Item])
	next := queue.items[0]
	clear(queue.items[:1])
	queue.items = queue.items[1:]
	queue.weight -= next.weight
	q.totalWeight -= next.weight
	if len(queue.items) > 0 {
		q.scheduleOwner(queue)
	}
	q.deleteIfIdle(queue)
	q.spendTurns(next.weight)
	return next.item
}

// DeleteFunc removes the items for which isDeleted, which must not use q, returns true. Their owners are not charged
// for them.
func (q *FairQueue[Owner, Item]) DeleteFunc(isDeleted func(Item) bool) {
	surplusTurnCount := 0
	q.waiting = slices.DeleteFunc(q.waiting, func(queue *ownerQueue[Owner, Item]) bool {
		deletedWeight := 0
		queue.items = slices.DeleteFunc(queue.items, func(next weightedItem[Item]) bool {
			if !isDeleted(next.item) {
				return false
			}
			deletedWeight += next.weight
			return true
		})
		queue.weight -= deletedWeight
		q.totalWeight -= deletedWeight
		cancelledCount := min(deletedWeight, queue.turnCount)
		queue.turnCount -= cancelledCount
		queue.lastRound -= cancelledCount
		surplusTurnCount += deletedWeight - cancelledCount
		if len(queue.items) > 0 && deletedWeight > 0 {
			queue.updateDueRound()
		}
		q.deleteIfIdle(queue)
		return len(queue.items) == 0
	})
	heap.Init(&q.waiting)
	q.turns = slices.DeleteFunc(q.turns, func(queue *ownerQueue[Owner, Item]) bool { return queue.turnCount == 0 })
	q.spendTurns(surplusTurnCount)
}

func (q *FairQueue[Owner, Item]) scheduleOwner(queue *ownerQueue[Owner, Item]) {
	queue.updateDueRound()
	heap.Push(&q.waiting, queue)
}

func (q *ownerQueue[Owner, Item]) updateDueRound() {
	q.dueRound = q.lastRound - q.weight + q.items[0].weight
}

func (q *FairQueue[Owner, Item]) spendTurns(count int) {
	for range count {
		queue := q.turns[0]
		queue.turnCount--
		q.round, q.turns[0] = max(q.round, queue.lastRound-queue.turnCount), nil
		if q.turns = q.turns[1:]; queue.turnCount > 0 {
			q.turns = append(q.turns, queue)
		}
		q.deleteIfIdle(queue)
	}
}

func (q *FairQueue[Owner, Item]) deleteIfIdle(queue *ownerQueue[Owner, Item]) {
	if len(queue.items) == 0 && queue.turnCount == 0 {
		delete(q.queues, queue.owner)
	}
}

// GetTotalWeight returns the weight of all items.
func (q *FairQueue[Owner, Item]) GetTotalWeight() int { return q.totalWeight }

// GetWeight returns the weight of the items of owner.
func (q *FairQueue[Owner, Item]) GetWeight(owner Owner) int {
	if queue := q.queues[owner]; queue != nil {
		return queue.weight
	}
	return 0
}

// CountOwners returns the number of owners that have an item.
func (q *FairQueue[Owner, Item]) CountOwners() int { return len(q.waiting) }

// ownerHeap implements heap.Interface.
type ownerHeap[Owner comparable, Item any] []*ownerQueue[Owner, Item]

func (h *ownerHeap[Owner, Item]) Len() int { return len(*h) }

func (h *ownerHeap[Owner, Item]) Less(i, j int) bool {
	left, right := (*h)[i], (*h)[j]
	return left.dueRound < right.dueRound || left.dueRound == right.dueRound && left.sequence < right.sequence
}

func (h *ownerHeap[Owner, Item]) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }

func (h *ownerHeap[Owner, Item]) Push(queue any) { *h = append(*h, queue.(*ownerQueue[Owner, Item])) }

func (h *ownerHeap[Owner, Item]) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return last
}
