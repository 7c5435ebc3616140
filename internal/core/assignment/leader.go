package assignment

import (
	"cmp"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// computeWeight returns a value in [1, 2^46), so the weights of protocol.MaxValidators fit 62 bits.
func computeWeight(candidate Candidate) uint64 {
	return max(uint64(candidate.Trust), 1) * max(uint64(candidate.Capacity), 1)
}

// OrderRelays returns candidates by descending weight. The seed scales each weight by a factor in
// [1, 2), so that validators of similar strength share the interior of the relay tree.
func OrderRelays(seed Seed, candidates []Candidate) []protocol.ValidatorID {
	type relay struct {
		id     protocol.ValidatorID
		weight uint64
	}
	random := newGenerator(seed, labelRelayOrder)
	relays := make([]relay, len(candidates))
	for index, candidate := range candidates {
		weight := computeWeight(candidate)
		relays[index] = relay{candidate.ID, weight + random.drawBelow(weight)}
	}
	slices.SortFunc(relays, func(a, b relay) int { return cmp.Or(cmp.Compare(b.weight, a.weight), cmp.Compare(a.id, b.id)) })
	order := make([]protocol.ValidatorID, len(relays))
	for index := range relays {
		order[index] = relays[index].id
	}
	return order
}
