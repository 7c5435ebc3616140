package ancestry

import (
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

const (
	// LookupTimeout bounds FindAncestor, because the peers may not have the chain of its state.
	LookupTimeout = 30 * time.Second
	// lookupInterval is the time between two requests for one page.
	lookupInterval = 500 * time.Millisecond
)

// lookup descends from a page of state to the page that holds the hash at height.
type lookup struct {
	state    *rootchain.State
	height   protocol.RootHeight
	source   protocol.ValidatorID
	done     func(hash protocol.Hash, isFound bool)
	deadline time.Duration

	pageID       merkle.PageID // The requested page, whose top must be expectedTop.
	expectedTop  protocol.Hash
	requestCount int
	cancelTimer  func()
}

// FindAncestor passes done the hash of the block at height in the chain of state, which this validator need not follow. height
// must be below state.Height. It asks source and other validators for the pages that state lacks. isFound is false beyond the
// horizon, and after LookupTimeout. The previous call must have ended.
func (s *Service) FindAncestor(state *rootchain.State, height protocol.RootHeight, source protocol.ValidatorID, done func(hash protocol.Hash, isFound bool)) {
	if state.Height-height > s.config.Horizon {
		done(protocol.Hash{}, false)
		return
	}
	s.lookup = &lookup{state: state, height: height, source: source, done: done, deadline: s.config.Loop.Elapsed() + LookupTimeout}
	for id := (merkle.PageID{Index: int(height / merkle.PageSize)}); ; id, _ = id.GetParent() {
		if page, isFound := state.Ancestors.FindPage(id); isFound {
			s.descendLookup(id.Tier, page, 0)
			return
		}
	}
}

// descendLookup takes the verified page of tier, and requests the next one after delay.
func (s *Service) descendLookup(tier int, page []protocol.Hash, delay time.Duration) {
	l, index := s.lookup, int(s.lookup.height)
	for range tier {
		index /= merkle.PageSize
	}
	if tier == 0 {
		s.lookup = nil
		l.done(page[index%merkle.PageSize], true)
		return
	}
	l.pageID, l.expectedTop, l.requestCount = merkle.PageID{Tier: tier - 1, Index: index}, page[index%merkle.PageSize], 0
	l.cancelTimer = s.config.Loop.After(delay, s.requestLookupPage)
}

// requestLookupPage asks the source, and one more validator with each repetition.
func (s *Service) requestLookupPage() {
	l, loop := s.lookup, s.config.Loop
	if loop.Elapsed() >= l.deadline {
		s.lookup = nil
		l.done(protocol.Hash{}, false)
		return
	}
	loop.Send(&PageRequest{ID: l.pageID}, l.source)
	if l.requestCount++; l.requestCount > 1 {
		members := l.state.Assignment.Root.Members
		loop.Send(&PageRequest{ID: l.pageID}, members[(int(s.config.Self)+l.requestCount)%len(members)])
	}
	l.cancelTimer = loop.After(lookupInterval, s.requestLookupPage)
}

func (s *Service) importLookupPage(response *PageResponse) {
	if l := s.lookup; l != nil && response.ID == l.pageID && merkle.ComputeTop(response.Hashes[:]) == l.expectedTop {
		l.cancelTimer()
		s.descendLookup(response.ID.Tier, response.Hashes[:], 2*pageInterval)
	}
}
