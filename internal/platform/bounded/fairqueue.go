package bounded

import "iter"

// FairQueue serves owners in turn, at one unit of weight for each turn, and each owner in arrival order. An item
// leaves after as many turns as it weighs, so light items overtake heavy ones. The caller bounds GetTotalWeight.
// The zero value is an empty queue.
type FairQueue[Owner comparable, Item any] struct {
	queues      map[Owner]*ownerQueue[Owner, Item]
	order       []*ownerQueue[Owner, Item] // The first has the next turn.
	totalWeight int
}

type ownerQueue[Owner comparable, Item any] struct {
	owner     Owner
	items     []weightedItem[Item]
	weight    int
	turnCount int // Spent on the first item.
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
		q.queues[owner], q.order = queue, append(q.order, queue)
	}
	queue.items = append(queue.items, weightedItem[Item]{item, weight})
	queue.weight += weight
	q.totalWeight += weight
}

// Pop removes the next item. The queue must not be empty.
func (q *FairQueue[Owner, Item]) Pop() Item {
	queue := q.order[0]
	for ; len(q.order) > 1 && queue.turnCount+1 < queue.items[0].weight; queue = q.order[0] {
		queue.turnCount++
		q.order = append(q.order[1:], queue)
	}
	next := queue.items[0]
	clear(queue.items[:1])
	queue.items, queue.turnCount, q.order = queue.items[1:], 0, q.order[1:]
	queue.weight -= next.weight
	q.totalWeight -= next.weight
	if len(queue.items) > 0 {
		q.order = append(q.order, queue)
	} else {
		delete(q.queues, queue.owner)
	}
	return next.item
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
func (q *FairQueue[Owner, Item]) CountOwners() int { return len(q.order) }

// ListFirstItems yields the oldest item of each owner.
func (q *FairQueue[Owner, Item]) ListFirstItems() iter.Seq[Item] {
	return func(yield func(Item) bool) {
		for _, queue := range q.order {
			if !yield(queue.items[0].item) {
				return
			}
		}
	}
}
