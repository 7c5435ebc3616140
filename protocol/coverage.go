package protocol

import "slices"

// Coverage identifies the blocks whose events one proof of an account counts. The zero value covers no block.
// docs/protocol.md has the argument that it is exact.
type Coverage struct {
	RootHeight RootHeight
	Owner      ShardID
	// OwnedSince is the slot version from which Owner has had the account's slot without interruption.
	OwnedSince SlotVersion
	// Positions holds the settled position of each shard's stream to Owner, and at index Owner the height of its head.
	Positions []Position
}

// Covers reports whether the proof counts the account's events in the final block of header. In each shard, the
// covered blocks are a prefix of the chain.
func (c *Coverage) Covers(header *ShardHeader) bool {
	switch {
	case len(c.Positions) == 0:
		return false
	case header.Slots.Version < c.OwnedSince: // A slot moves only after all its credits are applied (S17).
		return true
	case header.Shard == c.Owner:
		return Position(header.Height) <= c.Positions[c.Owner]
	}
	// A block of a later root height may credit a later owner, and then leaves the stream to Owner unchanged.
	return header.RootHeight <= c.RootHeight && header.Sent[c.Owner] <= c.Positions[header.Shard]
}

// CoversAll reports whether Covers is true for each of headers.
func (c *Coverage) CoversAll(headers []*ShardHeader) bool {
	return !slices.ContainsFunc(headers, func(header *ShardHeader) bool { return !c.Covers(header) })
}
