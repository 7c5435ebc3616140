package receipt

import "github.com/salvora/salvora/protocol"

// FindUnsettled returns the first destination that has not settled its token. If there is none, the transfer is
// settled. getPosition is SettledPositions.Get, or GetSettledPosition of a final root state.
func FindUnsettled(tokens []protocol.Token, getPosition func(destination, source protocol.ShardID) protocol.Position) (protocol.ShardID, bool) {
	for _, token := range tokens {
		// The header that proved the outcome reflects the token of its own shard.
		if token.Destination != token.Source && getPosition(token.Destination, token.Source) < token.Position {
			return token.Destination, true
		}
	}
	return 0, false
}

// SettledPositions holds the highest proven settled position of each credit stream. The zero value is empty.
type SettledPositions struct {
	byDestination map[protocol.ShardID][]protocol.Position
}

// AddProof takes a verified proof, and reports whether it advances a stream to its shard. A known head can do so
// at a later root height.
func (s *SettledPositions) AddProof(proof *protocol.HeaderProof) (hasAdvanced bool) {
	if s.byDestination == nil {
		s.byDestination = make(map[protocol.ShardID][]protocol.Position)
	}
	positions := s.byDestination[proof.Header.Shard]
	if positions == nil {
		positions = make([]protocol.Position, len(proof.Header.Cursors))
		s.byDestination[proof.Header.Shard] = positions
	}
	for source, known := range positions {
		if position := proof.GetSettledPosition(protocol.ShardID(source)); position > known {
			positions[source], hasAdvanced = position, true
		}
	}
	return hasAdvanced
}

// Get returns the number of credits from source that are proven to be settled in destination.
func (s *SettledPositions) Get(destination, source protocol.ShardID) protocol.Position {
	if positions := s.byDestination[destination]; int(source) < len(positions) {
		return positions[source]
	}
	return 0
}
