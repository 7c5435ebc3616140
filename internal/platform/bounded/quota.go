package bounded

import (
	"container/heap"
	"container/list"
	"errors"
	"fmt"
)

// ErrFull is the error of an owner that has used its share of a Quota.
var ErrFull = errors.New("queue is full")

// Quota divides a capacity among owners. An owner may hold as much as remains free. In a queue that drains, n owners
// that flood thus get 1/(n+1) of the capacity each, and as much stays free.
//
// Owners that fill in turn and hold would leave only 1/2^n. In an evicting Quota, an owner may therefore also hold half
// as much as the largest owner, whose newest reservations are evicted if too little is free. So each of n owners gets
// about 1/2n of the capacity or more, in any order of arrival.
//
// An owner is a path of keys, such as a peer and one of its clients. The second rule applies among the siblings at each
// level, so a peer takes nothing from other peers by inventing clients. All paths must have the same length.
type Quota struct {
	// Overdraft, if positive, is further capacity for the owners that hold nothing. Only they then cause evictions.
	Overdraft int

	capacity   int
	isEvicting bool
	root       quotaNode
}

// quotaNode is a prefix of the paths that hold reservations.
type quotaNode struct {
	parent       *quotaNode
	key          uint64
	heapIndex    int // In parent.bySize.
	reserved     int
	children     map[uint64]*quotaNode
	bySize       nodeHeap
	reservations list.List // Of a whole path, oldest first.
}

// Reservation is a part of a Quota.
type Reservation struct {
	owner   *quotaNode // Nil after Release.
	element *list.Element
	count   int
	onEvict func()
}

// NewQuota returns an unused Quota that evicts nothing.
func NewQuota(capacity int) *Quota { return &Quota{capacity: capacity} }

// NewEvictingQuota returns an unused Quota that evicts.
func NewEvictingQuota(capacity int) *Quota { return &Quota{capacity: capacity, isEvicting: true} }

// SetCapacity releases no reservation, so they may exceed capacity for a while.
func (q *Quota) SetCapacity(capacity int) { q.capacity = capacity }

// GetReserved returns the units of all owners.
func (q *Quota) GetReserved() int { return q.root.reserved }

// HasOwner reports whether the owner at path holds a reservation.
func (q *Quota) HasOwner(path ...uint64) bool {
	reserved, _ := q.findLargerSibling(path, 1)
	return reserved > 0
}

// Reserve takes count units, at least 1, for the owner at path. Its only error is ErrFull. In an evicting Quota, a later
// Reserve may release the reservation and call onEvict, which must not call Reserve.
func (q *Quota) Reserve(count int, onEvict func(), path ...uint64) (*Reservation, error) {
	reserved, larger := q.findLargerSibling(path, count)
	free, limit := q.capacity-q.root.reserved, q.capacity+q.Overdraft
	switch isNewcomer := q.Overdraft > 0 && reserved == 0; {
	case reserved+count <= free-count:
	case isNewcomer && q.root.reserved+count <= limit:
	case q.isEvicting && larger != nil && (isNewcomer || q.Overdraft == 0):
		for q.root.reserved+count > limit {
			larger.evictNewest()
		}
	default:
		return nil, fmt.Errorf("%w: the requester has %d entries queued, and capacity for %d remains", ErrFull, reserved, max(free, 0))
	}
	owner := &q.root
	for _, key := range path {
		owner = owner.ensureChild(key)
	}
	reservation := &Reservation{owner: owner, count: count, onEvict: onEvict}
	reservation.element = owner.reservations.PushBack(reservation)
	owner.addReserved(count)
	return reservation, nil
}

// findLargerSibling returns the units that path holds, and the topmost node, if any, that holds at least twice as much
// as its sibling on path would with count more units.
func (q *Quota) findLargerSibling(path []uint64, count int) (reserved int, larger *quotaNode) {
	node := &q.root
	for _, key := range path {
		siblings := node.bySize
		if node, reserved = node.children[key], 0; node != nil {
			reserved = node.reserved
		}
		if larger == nil && len(siblings) > 0 && siblings[0].reserved >= 2*(reserved+count) {
			larger = siblings[0]
		}
		if node == nil {
			break
		}
	}
	return reserved, larger
}

// Release returns the units of r. It does nothing if r is nil, released or evicted.
func (r *Reservation) Release() {
	if r != nil && r.owner != nil {
		r.owner.reservations.Remove(r.element)
		r.owner.addReserved(-r.count)
		r.owner = nil
	}
}

func (n *quotaNode) evictNewest() {
	for len(n.bySize) > 0 {
		n = n.bySize[0]
	}
	evicted := n.reservations.Back().Value.(*Reservation)
	evicted.Release()
	evicted.onEvict()
}

func (n *quotaNode) ensureChild(key uint64) *quotaNode {
	child := n.children[key]
	if child == nil {
		if n.children == nil {
			n.children = make(map[uint64]*quotaNode)
		}
		child = &quotaNode{parent: n, key: key}
		n.children[key] = child
		heap.Push(&n.bySize, child)
	}
	return child
}

// addReserved adds count to n and its ancestors, and removes those that become empty.
func (n *quotaNode) addReserved(count int) {
	for n.reserved += count; n.parent != nil; n = n.parent {
		if n.parent.reserved += count; n.reserved > 0 {
			heap.Fix(&n.parent.bySize, n.heapIndex)
		} else {
			heap.Remove(&n.parent.bySize, n.heapIndex)
			delete(n.parent.children, n.key)
		}
	}
}

// nodeHeap implements heap.Interface, with the largest node first.
type nodeHeap []*quotaNode

func (h *nodeHeap) Len() int { return len(*h) }

func (h *nodeHeap) Less(i, j int) bool { return (*h)[i].reserved > (*h)[j].reserved }

func (h *nodeHeap) Swap(i, j int) {
	(*h)[i], (*h)[j] = (*h)[j], (*h)[i]
	(*h)[i].heapIndex, (*h)[j].heapIndex = i, j
}

func (h *nodeHeap) Push(value any) {
	node := value.(*quotaNode)
	node.heapIndex = len(*h)
	*h = append(*h, node)
}

func (h *nodeHeap) Pop() any {
	lastIndex := len(*h) - 1
	node := (*h)[lastIndex]
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return node
}
