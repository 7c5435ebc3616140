package rootchain

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// maxHalts follows from protocol.MaxAgeStep, by which each halt ages the earlier ones.
const maxHalts = int(protocol.HistoryRetention/protocol.MaxAgeStep) + 1

// halt is an interval of over protocol.MaxAgeStep between two root blocks.
type halt struct {
	endTime protocol.Timestamp
	excess  time.Duration // Over protocol.MaxAgeStep.
}

// Code implements codec.Value.
func (h *halt) Code(c *codec.Codec) {
	codec.Uint(c, &h.endTime)
	codec.Uint(c, &h.excess)
}

// recordHalts takes the interval since the parent of s. It keeps each halt until the blocks before it have expired.
func recordHalts(s *State, interval time.Duration) {
	if interval > protocol.MaxAgeStep {
		s.halts = append(slices.Clip(s.halts), halt{s.Timestamp, interval - protocol.MaxAgeStep})
	}
	for len(s.halts) > 0 && subtractHalts(s.Timestamp, s.halts[1:]).Sub(s.halts[0].endTime) > protocol.HistoryRetention-protocol.MaxAgeStep {
		s.halts = s.halts[1:]
	}
	if len(s.halts) == 0 {
		s.halts = nil
	}
}

func subtractHalts(timestamp protocol.Timestamp, halts []halt) protocol.Timestamp {
	for _, h := range halts {
		timestamp = timestamp.Add(-h.excess)
	}
	return timestamp
}

// GetHistoryTime returns the time from which the age of history is measured. It is Timestamp without the recent halts,
// in which no payer could learn an outcome and no leaver could hand over its archive (S16).
func (s *State) GetHistoryTime() protocol.Timestamp { return subtractHalts(s.Timestamp, s.halts) }
