package rootchain

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

const (
	// exclusionDuration is about the time between two terms of one member in a committee of 100.
	exclusionDuration = 15 * time.Minute
	// maxExclusionDoublings limits an exclusion to 32 hours.
	maxExclusionDoublings = 7
	// exclusionMemoryFactor, times an exclusion's duration, is the time in which another failure is a repeat.
	exclusionMemoryFactor = 8
)

// exclusion removes the leader of a term with a forced end from the candidates (L4). It costs no trust and no
// seat, because a network fault ends terms too (S15).
type exclusion struct {
	leader        protocol.ValidatorID
	start         instant
	doublingCount uint8
}

// Code implements codec.Value.
func (e *exclusion) Code(c *codec.Codec) {
	codec.Uint(c, &e.leader)
	codeInstants(c, &e.start)
	codec.Enum(c, &e.doublingCount, maxExclusionDoublings)
}

func (e *exclusion) getDuration() time.Duration { return exclusionDuration << e.doublingCount }

func excludeLeader(s *State, leader protocol.ValidatorID) {
	added := exclusion{leader: leader, start: s.now}
	var kept []exclusion
	for _, old := range s.exclusions {
		switch {
		case s.getElapsed(old.start) >= exclusionMemoryFactor*old.getDuration():
		case old.leader == leader:
			added.doublingCount = min(old.doublingCount+1, maxExclusionDoublings)
		default:
			kept = append(kept, old)
		}
	}
	s.exclusions = slices.Concat(kept, []exclusion{added})
}

// ListExcluded returns the validators that are excluded after a failed term, the oldest exclusion first.
func (s *State) ListExcluded() (ids []protocol.ValidatorID) {
	for _, entry := range s.exclusions {
		if s.getElapsed(entry.start) < entry.getDuration() {
			ids = append(ids, entry.leader)
		}
	}
	return ids
}
