package statesync

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/requester"
	"github.com/salvora/salvora/protocol"
)

const (
	minRequestTimeout = 500 * time.Millisecond
	// retryDelay bounds the request rate when no peer has the data.
	retryDelay = 50 * time.Millisecond
	// strongSourceDivisor selects the members that are asked first: the strongest fifth.
	strongSourceDivisor = 5
)

type (
	peerRequester = requester.Requester[protocol.ValidatorID]
	peerCall      = requester.Call[protocol.ValidatorID]
)

func newRequester(loop host.Host) *peerRequester {
	return requester.New[protocol.ValidatorID](loop, requester.Policy{MinTimeout: minRequestTimeout, MaxTimeout: 10 * time.Second, RetryInterval: retryDelay, FallbackPeriod: 2})
}

// sourceList holds the peers of one shard's requests, as of one root state.
type sourceList struct {
	service           *Service
	replica           *replica
	root              *rootchain.State
	holders, registry []protocol.ValidatorID
}

// newCall falls back on all validators, because a restarted one does not know who served a long-stalled shard.
func (s *sourceList) newCall(request host.Message, size int) *peerCall {
	return &peerCall{ListPeers: s.getHolders, ListFallback: s.getRegistry, Size: size, Send: func(peer protocol.ValidatorID) { s.service.loop.Send(request, peer) }}
}

func (s *sourceList) getHolders() []protocol.ValidatorID {
	if s.root != s.service.root {
		s.root, s.holders, s.registry = s.service.root, nil, nil
		for _, group := range listHolders(s.root, s.service.self, s.replica) {
			s.holders = append(s.holders, requester.ShufflePeers(s.service.loop, group, s.service.self)...)
		}
	}
	return s.holders
}

func (s *sourceList) getRegistry() []protocol.ValidatorID {
	if s.registry == nil {
		for peer := range protocol.ValidatorID(len(s.service.root.Validators)) {
			s.registry = append(s.registry, peer)
		}
		s.registry = requester.ShufflePeers(s.service.loop, s.registry, s.service.self)
	}
	return s.registry
}

// isExemptSource reports whether self needs its uplink for payments, and leaves snapshots to stronger
// members. At least half of a committee is never exempt, which exceeds the attackers that it tolerates.
func isExemptSource(root *rootchain.State, self protocol.ValidatorID, shard protocol.ShardID) bool {
	if int(self) >= len(root.Validators) { // A joiner replays root states from before its registration.
		return false
	}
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
