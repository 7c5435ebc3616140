package rootchain

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxLongHalts follows from protocol.MaxAgeStep, by which each longer halt ages the earlier ones.
	maxLongHalts = int(protocol.HistoryRetention/protocol.MaxAgeStep) + 1
	// maxHalts also has room for the latest shorter ones.
	maxHalts = maxLongHalts + 8
)

// halt is an interval of over protocol.MaxConflictInterval between two root blocks. Every revert causes one.
type halt struct {
	endTime  protocol.Timestamp
	duration time.Duration
}

func (h halt) getExcess() time.Duration { return max(h.duration-protocol.MaxAgeStep, 0) }

// Code implements codec.Value.
func (h *halt) Code(c *codec.Codec) {
	codec.Uint(c, &h.endTime)
	codec.Uint(c, &h.duration)
}

// recordHalts takes the interval since the parent of s. It keeps each halt until the blocks before it have expired.
func recordHalts(s *State, interval time.Duration) {
	if interval > protocol.MaxConflictInterval {
		s.halts = append(slices.Clip(s.halts), halt{s.Timestamp, interval})
	}
	for len(s.halts) > 0 && subtractHalts(s.Timestamp, s.halts[1:]).Sub(s.halts[0].endTime) > protocol.HistoryRetention-protocol.MaxAgeStep {
		s.halts = s.halts[1:]
	}
	if len(s.halts) > maxHalts {
		oldestShort := slices.IndexFunc(s.halts, func(h halt) bool { return h.getExcess() == 0 })
		s.halts = slices.Concat(s.halts[:oldestShort], s.halts[oldestShort+1:])
	}
	if len(s.halts) == 0 {
		s.halts = nil
	}
}

// isWithinHalt reports whether timestamp lies between the two root blocks of a halt, as those of a lost chain do.
func isWithinHalt(s *State, timestamp protocol.Timestamp) bool {
	return slices.ContainsFunc(s.halts, func(h halt) bool { return timestamp > h.endTime.Add(-h.duration) && timestamp < h.endTime })
}

func subtractHalts(timestamp protocol.Timestamp, halts []halt) protocol.Timestamp {
	for _, h := range halts {
		timestamp = timestamp.Add(-h.getExcess())
	}
	return timestamp
}

// GetHistoryTime returns the time from which the age of history is measured. It is Timestamp without the recent halts,
// in which no payer could learn an outcome and no leaver could hand over its archive (S16).
func (s *State) GetHistoryTime() protocol.Timestamp { return subtractHalts(s.Timestamp, s.halts) }
