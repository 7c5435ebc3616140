package retry

import "container/heap"

// transferSource is a queue or a backlog. Only Len may be called on an empty one.
type transferSource interface {
	Len() int
	getNext() *Transfer
	popTransfer() *Transfer
}

// queue is a min-heap of transfers. One that is decided or canceled stays until it reaches the top.
type queue []queueItem

type queueItem struct {
	key      int64
	transfer *Transfer
}

func (q *queue) pushTransfer(key int64, transfer *Transfer) {
	*q = append(*q, queueItem{key, transfer})
	heap.Fix(q, len(*q)-1) // heap.Push would allocate the item.
}

func (q *queue) getNext() *Transfer { return (*q)[0].transfer }

func (q *queue) popTransfer() *Transfer { return heap.Pop(q).(*Transfer) }

func (q *queue) Len() int      { return len(*q) }
func (q *queue) Swap(i, j int) { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *queue) Push(item any) { *q = append(*q, item.(queueItem)) }

func (q *queue) Less(i, j int) bool {
	first, second := &(*q)[i], &(*q)[j]
	return first.key < second.key || first.key == second.key && first.transfer.sequence < second.transfer.sequence
}

func (q *queue) Pop() any {
	last := &(*q)[len(*q)-1]
	transfer := last.transfer
	last.transfer, *q = nil, (*q)[:len(*q)-1]
	return transfer
}
