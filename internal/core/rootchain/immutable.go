package rootchain

import (
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
)

// RetainedOutboxRoots is the number of a shard's latest final headers against which a delivery can
// be proved (S9) or a claim confirmed (S19).
const RetainedOutboxRoots = 32

// appendBounded returns a new slice with value after the last limit-1 elements of list.
func appendBounded[T any](list []T, value T, limit int) []T {
	return slices.Concat(list[max(len(list)+1-limit, 0):], []T{value})
}

// outboxHistory is a persistent list of the last RetainedOutboxRoots records. It has two generations
// of linked nodes, so an addition allocates one node instead of copying the list.
type outboxHistory struct {
	recent, older *outboxNode
	recentCount   uint64
}

type outboxNode struct {
	record   outboxRecord
	previous *outboxNode
}

func (h *outboxHistory) add(record outboxRecord) {
	if h.recentCount == RetainedOutboxRoots {
		*h = outboxHistory{older: h.recent}
	}
	h.recent = &outboxNode{record, h.recent}
	h.recentCount++
}

// find returns the record that has age newer ones, or nil.
func (h *outboxHistory) find(age uint64) *outboxRecord {
	node, distance := h.recent, age
	if age >= h.recentCount {
		node, distance = h.older, age-h.recentCount
	}
	if node == nil || age >= RetainedOutboxRoots {
		return nil
	}
	for range distance {
		node = node.previous
	}
	return &node.record
}

// Code implements codec.Value. It codes the visible records, newest first, so the generations do not affect the encoding.
func (h *outboxHistory) Code(c *codec.Codec) {
	var records []outboxRecord
	for age := range uint64(RetainedOutboxRoots) {
		if record := h.find(age); record != nil {
			records = append(records, *record)
		}
	}
	codec.List(c, &records, RetainedOutboxRoots)
	if c.IsDecoding() {
		for _, record := range slices.Backward(records) {
			h.add(record)
		}
	}
}
