package ancestry

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

// LookupTimeout bounds FindAncestor, because the peers may not have the chain of its state.
const LookupTimeout = 30 * time.Second

// lookup descends from a page of state to the page that holds the hash at height.
type lookup struct {
	state    *rootchain.State
	height   protocol.RootHeight
	source   protocol.ValidatorID
	done     func(hash protocol.Hash, isFound bool)
	deadline time.Duration

	pageID      merkle.PageID // The requested page, whose top must be expectedTop.
	expectedTop protocol.Hash
	call        *pageCall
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
			s.descendLookup(id.Tier, page)
			return
		}
	}
}

// descendLookup takes the verified page of tier, and requests the next one.
func (s *Service) descendLookup(tier int, page []protocol.Hash) {
	l, index := s.lookup, int(s.lookup.height)
	for range tier {
		index /= merkle.PageSize
	}
	if tier == 0 {
		s.lookup = nil
		l.done(page[index%merkle.PageSize], true)
		return
	}
	l.pageID, l.expectedTop = merkle.PageID{Tier: tier - 1, Index: index}, page[index%merkle.PageSize]
	l.call = s.newCall(l.pageID, slices.Insert(s.listPeers(l.state.Assignment.Root), 0, l.source), func() {
		if s.config.Loop.Elapsed() >= l.deadline {
			l.call.Cancel()
			s.lookup = nil
			l.done(protocol.Hash{}, false)
		}
	})
	s.requester.StartAt(l.call, l.source)
}

func (s *Service) importLookupPage(from protocol.ValidatorID, response *PageResponse) {
	switch l := s.lookup; {
	case l == nil || response.ID != l.pageID:
	case merkle.ComputeTop(response.Hashes[:]) != l.expectedTop:
		l.call.Reject(from)
	default:
		l.call.Complete(from, 0)
		l.source = from
		s.descendLookup(response.ID.Tier, response.Hashes[:])
	}
}
