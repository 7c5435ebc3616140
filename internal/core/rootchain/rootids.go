package rootchain

import (
	"github.com/salvora/salvora/protocol"
)

// maxRecentRootIDs bounds State.recentRootIDs. The deadline for a shard's progress keeps it below 512 with default parameters.
const maxRecentRootIDs = 4096

// GetRootID returns the RootID of the block at Height.
func (s *State) GetRootID() protocol.RootID { return protocol.NewRootID(s.BlockHash) }

// findRootID returns the RootID of this chain's block at height, if a header can still name that height.
func findRootID(s *State, height protocol.RootHeight) (protocol.RootID, bool) {
	switch count := protocol.RootHeight(len(s.recentRootIDs)); {
	case height == s.Height:
		return s.GetRootID(), true
	case height > s.Height || s.Height-height > count:
		return protocol.RootID{}, false
	default:
		return s.recentRootIDs[count-(s.Height-height)], true
	}
}

// recordRootID runs after the terms have advanced. It keeps the heights that checkRootPosition permits in any shard.
func recordRootID(t *transition) {
	s, lowest := t.state, t.parent.Height
	for _, record := range s.ListOpenShards() {
		lowest = min(lowest, max(record.Head.RootHeight, record.Term.OpenHeight))
	}
	s.recentRootIDs = appendBounded(s.recentRootIDs, t.parent.GetRootID(), int(min(s.Height-lowest, maxRecentRootIDs)))
}
