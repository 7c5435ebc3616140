package protocol

import (
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
)

// HeadStatus is what the root chain has decided about the state after a shard's head, and that state does not
// show yet. It can change while the head stays the same. It is empty for a header that is not a head.
type HeadStatus struct {
	// Confirmed counts, by source, the staged credits after the head's cursor that are part of their payees'
	// balances (S19). It is empty if all counts are 0.
	Confirmed []Position
	// MovedSlots includes each slot that the head's state owns and the root chain has given to another shard (S22).
	MovedSlots []Slot
}

// Code implements codec.Value.
func (s *HeadStatus) Code(c *codec.Codec) {
	codec.UintList(c, &s.Confirmed, MaxShards)
	codec.List(c, &s.MovedSlots, SlotCount)
}

// HashLeaf returns the leaf under RootHeader.HeadersRoot of the header with headerHash.
func (s *HeadStatus) HashLeaf(headerHash Hash) Hash {
	if len(s.Confirmed)+len(s.MovedSlots) == 0 {
		return headerHash
	}
	return crypto.SumEncoding(crypto.DomainHeadStatus, func(c *codec.Codec) {
		headerHash.Code(c)
		s.Code(c)
	})
}

// GetSettledPosition returns how many credits of source are settled in the proof's shard: applied, or staged and
// confirmed.
func (p *HeaderProof) GetSettledPosition(source ShardID) (position Position) {
	for _, positions := range [...][]Position{p.Header.Cursors, p.Status.Confirmed} {
		if int(source) < len(positions) {
			position += positions[source]
		}
	}
	return position
}

// Reflects is ShardHeader.Reflects for the balances at the proof's root height, which include confirmed credits.
// One head can thus prove several balances, so a token of the shard itself also requires its root height (S22).
func (p *HeaderProof) Reflects(token Token) bool {
	switch shard := p.Header.Shard; {
	case token.Destination != shard:
		return true
	case token.Source == shard:
		return p.Header.Reflects(token) && p.Root.Header.Height >= token.RootHeight
	}
	return p.GetSettledPosition(token.Source) >= token.Position
}
