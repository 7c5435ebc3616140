package rootnode

import (
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/broadcast"
	"github.com/salvora/salvora/protocol"
)

const (
	// renewalBlocks is the interval of subscription renewals.
	renewalBlocks = subscriptionBlocks / 2
	// maxMissedShares is the number of consecutive blocks for which a source's share may be missing or a block late.
	// It covers the handshake with a new source.
	maxMissedShares = 4
)

type source struct {
	id          protocol.ValidatorID
	missedCount int
}

// subscriber keeps one subscription for each share of the final blocks, and replaces the sources that fail.
type subscriber struct {
	loop          host.Host
	candidates    *sourceList
	nextCandidate int
	sources       []source // By share index. Empty while consensus delivers the blocks.
	renewalHeight protocol.RootHeight
	isSuspended   bool
}

func (s *subscriber) findSource(peer protocol.ValidatorID) (index int) {
	return slices.IndexFunc(s.sources, func(entry source) bool { return entry.id == peer })
}

// updateCandidates starts over in a new epoch, because subscriptions end with theirs.
func (s *subscriber) updateCandidates(state *rootchain.State, self protocol.ValidatorID) {
	if s.candidates == nil || s.candidates.epoch != state.Epoch {
		*s = subscriber{loop: s.loop, candidates: newSourceList(state, self)}
	}
}

func (s *subscriber) cancelSubscriptions() {
	s.suspendSubscriptions()
	*s = subscriber{loop: s.loop, candidates: s.candidates}
}

// suspendSubscriptions keeps the sources for the time after isSuspended.
func (s *subscriber) suspendSubscriptions() {
	if !s.isSuspended {
		for _, entry := range s.sources {
			s.loop.Send(&Unsubscribe{}, entry.id)
		}
	}
	s.isSuspended, s.renewalHeight = true, 0
}

// promoteSource gives peer the share of the source that has missed the most.
func (s *subscriber) promoteSource(peer protocol.ValidatorID) {
	if len(s.sources) == 0 {
		s.sources = []source{{id: peer}}
		return
	}
	worst := 0
	for index := range s.sources {
		if s.sources[index].missedCount > s.sources[worst].missedCount {
			worst = index
		}
	}
	if index := s.findSource(peer); index < 0 {
		s.replaceSource(worst, peer)
	} else if index > worst {
		s.sources[index], s.sources[worst] = source{id: s.sources[worst].id}, source{id: peer}
		s.sendSubscription(index)
		s.sendSubscription(worst)
	}
}

func (s *subscriber) replaceSource(index int, peer protocol.ValidatorID) {
	s.loop.Send(&Unsubscribe{}, s.sources[index].id)
	s.sources[index] = source{id: peer}
	s.sendSubscription(index)
}

func (s *subscriber) sendSubscription(index int) {
	s.loop.Send(&Subscribe{Epoch: s.candidates.epoch, ShareIndex: index}, s.sources[index].id)
}

// takeCandidate returns the next root member that is not a source.
func (s *subscriber) takeCandidate() (peer protocol.ValidatorID, isFound bool) {
	for range s.candidates.memberCount {
		peer = s.candidates.peers[s.nextCandidate%s.candidates.memberCount]
		if s.nextCandidate++; s.findSource(peer) < 0 {
			return peer, true
		}
	}
	return 0, false
}

// maintainSubscriptions takes the height of each new head, and reports whether it renewed the subscriptions.
func (s *subscriber) maintainSubscriptions(height protocol.RootHeight) (hasRenewed bool) {
	for index := range broadcast.MaxShares {
		if index < len(s.sources) && s.sources[index].missedCount <= maxMissedShares {
			continue
		}
		if peer, isFound := s.takeCandidate(); isFound && index < len(s.sources) {
			s.replaceSource(index, peer)
		} else if isFound {
			s.sources = append(s.sources, source{id: peer})
		} else if index < len(s.sources) { // Every member is a source, but most blocks need only the first ones.
			s.sources, s.renewalHeight = slices.Concat(s.sources[:index], s.sources[index+1:], []source{{id: s.sources[index].id}}), 0
		}
	}
	if height < s.renewalHeight || s.candidates.memberCount == 0 {
		return false
	}
	s.renewalHeight = height + renewalBlocks
	for index := range s.sources {
		s.sendSubscription(index)
	}
	return true
}

// recordBlock counts a block against those of the first shareCount sources whose share has not arrived.
func (s *subscriber) recordBlock(shareCount int, hasShare func(protocol.ValidatorID) bool) {
	for index := range s.sources[:min(shareCount, len(s.sources))] {
		if s.sources[index].missedCount++; hasShare(s.sources[index].id) {
			s.sources[index].missedCount = 0
		}
	}
}

// drawStandby returns one of the preferred sources, whose connections are open.
func (s *subscriber) drawStandby() protocol.ValidatorID {
	return s.candidates.peers[s.loop.Random().IntN(min(preferredSourceCount, s.candidates.memberCount))]
}
