package statesync

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxRankedSources bounds the peers that are remembered for having answered.
	maxRankedSources = 2 * maxActiveRequests
	// slowLatency is the response time above which every second request probes for a faster peer, so
	// peers that answer just before the timeout cannot hold all requests.
	slowLatency = 400 * time.Millisecond
	// strongSourceDivisor selects the members that are asked first: the strongest fifth.
	strongSourceDivisor = 5
)

type rankedSource struct {
	peer    protocol.ValidatorID
	latency time.Duration
}

// sourceSelector chooses the peer for each request of one shard: the fastest idle one that has
// answered, or else the next of a shuffled pass over the committees, so every member gets a turn.
type sourceSelector struct {
	random *rand.Rand
	// listHolders returns the validators that should hold the shard, in groups of descending preference.
	listHolders   func() [][]protocol.ValidatorID
	listRegistry  func() [][]protocol.ValidatorID
	ranked        []rankedSource // by ascending latency
	holderQueue   []protocol.ValidatorID
	registryQueue []protocol.ValidatorID
	// failedPassCount counts the passes over the holders that began since the last useful response.
	failedPassCount int
	selectionCount  int
}

// selectPeer returns a peer for which isIdle holds, if there is one. allowsProbe permits an unranked peer
// although a ranked one is idle.
func (s *sourceSelector) selectPeer(isIdle func(protocol.ValidatorID) bool, allowsProbe bool) (protocol.ValidatorID, bool) {
	s.selectionCount++
	fastest, hasRanked := s.findFastest(isIdle)
	if !hasRanked || (allowsProbe && fastest.latency > slowLatency && s.selectionCount%2 == 0) {
		if peer, found := s.selectCandidate(isIdle); found {
			return peer, true
		}
	}
	return fastest.peer, hasRanked
}

func (s *sourceSelector) findFastest(matches func(protocol.ValidatorID) bool) (rankedSource, bool) {
	for _, source := range s.ranked {
		if matches(source.peer) {
			return source, true
		}
	}
	return rankedSource{}, false
}

// selectCandidate continues the pass over the holders. After one whole pass has failed, half of the
// requests go to the registry: a restarted validator does not know who served a long-stalled shard.
func (s *sourceSelector) selectCandidate(isIdle func(protocol.ValidatorID) bool) (protocol.ValidatorID, bool) {
	if s.failedPassCount > 1 && s.random.IntN(2) == 0 {
		if !slices.ContainsFunc(s.registryQueue, isIdle) {
			s.registryQueue = s.shuffleGroups(s.listRegistry())
		}
		return popIdlePeer(&s.registryQueue, isIdle)
	}
	if !slices.ContainsFunc(s.holderQueue, isIdle) {
		s.holderQueue = s.shuffleGroups(s.listHolders())
		if len(s.holderQueue) == 0 || slices.ContainsFunc(s.holderQueue, isIdle) {
			s.failedPassCount++
		}
	}
	return popIdlePeer(&s.holderQueue, isIdle)
}

func (s *sourceSelector) shuffleGroups(groups [][]protocol.ValidatorID) []protocol.ValidatorID {
	for _, group := range groups {
		s.random.Shuffle(len(group), func(i, j int) { group[i], group[j] = group[j], group[i] })
	}
	return slices.Concat(groups...)
}

func popIdlePeer(queue *[]protocol.ValidatorID, isIdle func(protocol.ValidatorID) bool) (protocol.ValidatorID, bool) {
	index := slices.IndexFunc(*queue, isIdle)
	if index < 0 {
		return 0, false
	}
	peer := (*queue)[index]
	*queue = (*queue)[index+1:]
	return peer, true
}

func (s *sourceSelector) recordSuccess(peer protocol.ValidatorID, latency time.Duration) {
	s.failedPassCount = 0
	s.rankPeer(peer, latency)
}

func (s *sourceSelector) rankPeer(peer protocol.ValidatorID, latency time.Duration) {
	s.removePeer(peer)
	s.ranked = append(s.ranked, rankedSource{peer: peer, latency: latency})
	slices.SortStableFunc(s.ranked, func(left, right rankedSource) int { return cmp.Compare(left.latency, right.latency) })
	s.ranked = s.ranked[:min(len(s.ranked), maxRankedSources)]
}

func (s *sourceSelector) findLatency(peer protocol.ValidatorID) (time.Duration, bool) {
	source, isRanked := s.findFastest(func(candidate protocol.ValidatorID) bool { return candidate == peer })
	return source.latency, isRanked
}

// demotePeer makes a ranked peer count as slow.
func (s *sourceSelector) demotePeer(peer protocol.ValidatorID) {
	if latency, isRanked := s.findLatency(peer); isRanked {
		s.rankPeer(peer, min(latency+slowLatency, maxRequestTimeout))
	}
}

func (s *sourceSelector) removePeer(peer protocol.ValidatorID) {
	s.ranked = slices.DeleteFunc(s.ranked, func(source rankedSource) bool { return source.peer == peer })
}

// isExemptSource reports whether self needs its uplink for payments, and leaves snapshots to stronger
// members. At least half of a committee is never exempt, which exceeds the attackers that it tolerates.
func isExemptSource(root *rootchain.State, self protocol.ValidatorID, shard protocol.ShardID) bool {
	return isUnderLoad(root, shard) && root.Validators[self].Capacity < rootchain.GetSlowMemberCapacity(root, root.Shards[shard].Term.Committee)
}

// listHolders returns the current term's members by capacity, the strong snapshot writers first, then those of the
// assigned and the certifying committees. The leader, whose uplink is busy, and members that cannot be dialed come last.
func listHolders(root *rootchain.State, self protocol.ValidatorID, source *replica) [][]protocol.ValidatorID {
	shard := source.store.shard
	term := &root.Shards[shard].Term
	committees := append([]*protocol.Committee{term.Committee, root.Assignment.Shards[shard]}, source.certifyingCommittees...)
	highCapacity := rootchain.GetCapacityQuantile(root, term.Committee, strongSourceDivisor)
	medianCapacity := rootchain.GetCapacityQuantile(root, term.Committee, 2)
	writers := listSnapshotWriters(root, shard)
	var strongestWriters, strongWriters, strongest, strong, current, others, last []protocol.ValidatorID
	isListed := map[protocol.ValidatorID]bool{self: true}
	for _, committee := range committees {
		for _, member := range committee.Members {
			switch {
			case isListed[member]:
			case member == term.Leader || root.Validators[member].PeerAddress == "":
				last = append(last, member)
			case committee != term.Committee:
				others = append(others, member)
			case root.Validators[member].Capacity >= highCapacity && slices.Contains(writers, member):
				strongestWriters = append(strongestWriters, member)
			case root.Validators[member].Capacity >= medianCapacity && slices.Contains(writers, member):
				strongWriters = append(strongWriters, member)
			case root.Validators[member].Capacity >= highCapacity:
				strongest = append(strongest, member)
			case root.Validators[member].Capacity >= medianCapacity:
				strong = append(strong, member)
			default:
				current = append(current, member)
			}
			isListed[member] = true
		}
	}
	return [][]protocol.ValidatorID{strongestWriters, strongWriters, strongest, strong, current, others, last}
}

func listRegistry(root *rootchain.State, self protocol.ValidatorID) [][]protocol.ValidatorID {
	var peers []protocol.ValidatorID
	for peer := range protocol.ValidatorID(len(root.Validators)) {
		if peer != self {
			peers = append(peers, peer)
		}
	}
	return [][]protocol.ValidatorID{peers}
}
