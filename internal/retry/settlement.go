package retry

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

// retainedHeights is the number of root blocks whose time of finality is remembered.
const retainedHeights = 16

// settlement holds the committed transfers, and what is known of the root chain's progress.
type settlement struct {
	positions    receipt.SettledPositions
	provenHeight protocol.RootHeight // Of the newest proof in positions.
	waiting      [][]*Transfer       // By the destination that they wait for.

	polledHeight protocol.RootHeight
	fastest      *node // The first to report polledHeight, until the next poll.
	pollTime     time.Duration

	finalHeight protocol.RootHeight
	finalTimes  [retainedHeights]time.Duration // At which each height was first known to be final.
}

func (s *settlement) hasWaiting() bool {
	return slices.ContainsFunc(s.waiting, func(waiting []*Transfer) bool { return len(waiting) > 0 })
}

func (s *settlement) waitIfUnsettled(transfer *Transfer) bool {
	destination, isUnsettled := receipt.FindUnsettled(transfer.Tokens, s.positions.Get)
	if isUnsettled {
		s.waiting[destination] = append(s.waiting[destination], transfer)
	}
	return isUnsettled
}

// recordPoll reports whether height exceeds that of all earlier polls.
func (s *settlement) recordPoll(source *node, height protocol.RootHeight, now time.Duration) bool {
	if height <= s.polledHeight {
		return false
	}
	s.measureLag(height, now)
	s.polledHeight, s.fastest, s.pollTime = height, source, now
	return true
}

// measureLag records that height is final, and returns the time since that was first known.
func (s *settlement) measureLag(height protocol.RootHeight, now time.Duration) time.Duration {
	if height > s.finalHeight {
		for age := range min(height-s.finalHeight, retainedHeights) {
			s.finalTimes[(height-age)%retainedHeights] = now
		}
		s.finalHeight = height
	}
	return now - s.finalTimes[(s.finalHeight-min(s.finalHeight-height, retainedHeights-1))%retainedHeights]
}
