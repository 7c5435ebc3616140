package rootchain

import (
	"slices"

	"github.com/salvora/salvora/protocol"
)

// RetainedOutboxRoots is the number of a shard's latest final headers against which a delivery can
// be proved (S9).
const RetainedOutboxRoots = 32

// appendBounded returns a new slice with value after the last limit-1 elements of list.
func appendBounded[T any](list []T, value T, limit int) []T {
	return slices.Concat(list[max(len(list)+1-limit, 0):], []T{value})
}

// hashHistory is a persistent list of the last RetainedOutboxRoots hashes. It has two generations
// of linked nodes, so an addition allocates one node instead of copying the list.
type hashHistory struct {
	recent, older *hashNode
	recentCount   uint64
}

type hashNode struct {
	hash     protocol.Hash
	previous *hashNode
}

func (h *hashHistory) add(hash protocol.Hash) {
	if h.recentCount == RetainedOutboxRoots {
		*h = hashHistory{older: h.recent}
	}
	h.recent = &hashNode{hash, h.recent}
	h.recentCount++
}

// find returns the hash that has age newer hashes.
func (h *hashHistory) find(age uint64) (protocol.Hash, bool) {
	node, distance := h.recent, age
	if age >= h.recentCount {
		node, distance = h.older, age-h.recentCount
	}
	if node == nil || age >= RetainedOutboxRoots {
		return protocol.Hash{}, false
	}
	for range distance {
		node = node.previous
	}
	return node.hash, true
}
