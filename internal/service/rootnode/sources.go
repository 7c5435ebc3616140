package rootnode

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/protocol"
)

const (
	// standbyCount is the number of preferred sources: the validator's relays, to which connections are open.
	standbyCount = voting.RelaysPerGroup
	// connectionSteps is the number of times in an epoch at which validators connect for the next one.
	connectionSteps = 61
	// spareLeaderCount is the number of skipped runs in an epoch that the early connections allow for.
	spareLeaderCount = 6
	// maxPreconnectedLeaders bounds the early connections for a long epoch.
	maxPreconnectedLeaders = 48
	// initialSourceCount is the number of subscriptions that a follower starts with, so that one
	// unavailable source delays no block.
	initialSourceCount = 2
)

// sourceList holds the validators that one validator can ask for final blocks in one epoch.
type sourceList struct {
	epoch protocol.Epoch
	// peers lists the validator's relays, then the other root members, then everyone else.
	// Each validator has its own order, which spreads the load.
	peers []protocol.ValidatorID
}

func newSourceList(state *rootchain.State, self protocol.ValidatorID) *sourceList {
	assignment := state.Assignment
	list := &sourceList{epoch: assignment.Epoch}
	isListed := make([]bool, len(state.Validators))
	addPeer := func(id protocol.ValidatorID) {
		if id != self && !isListed[id] && state.Validators[id].PeerAddress != "" {
			isListed[id], list.peers = true, append(list.peers, id)
		}
	}
	// The origin is first in every validator's order, so it is moved last.
	origin := assignment.RootLeaders[0]
	order := rootchain.GetRelayOrder(state, assignment.Root, origin, uint64(self))[1:]
	order = append(order, origin)
	relays := assignment.GetRootRelays(self)
	first := int(self) / len(assignment.RootRelays) % len(relays)
	for _, id := range slices.Concat(relays[first:], relays[:first], order) {
		addPeer(id)
	}
	for offset := range state.Validators {
		addPeer(protocol.ValidatorID((int(self) + offset) % len(state.Validators)))
	}
	return list
}

// getPreferred returns a copy of the first count peers.
func (l *sourceList) getPreferred(count int) []protocol.ValidatorID {
	return slices.Clone(l.peers[:min(count, len(l.peers))])
}

// listConnectedRelays returns the relays of self's group, or all relays if self is one and so may be a hub.
func listConnectedRelays(assignment *rootchain.Assignment, self protocol.ValidatorID) []protocol.ValidatorID {
	if slices.Contains(assignment.RootRelays, self) {
		return assignment.RootRelays
	}
	return assignment.GetRootRelays(self)
}

// listNextEpochPeers returns the relays and root leaders that self needs when the next epoch opens.
// Validators start to connect to them at different times, within three quarters of the epoch.
func listNextEpochPeers(state *rootchain.State, self protocol.ValidatorID) []protocol.ValidatorID {
	next := state.NextAssignment
	delay := rootchain.GetEpochDuration(state) * 3 / 4 / connectionSteps * time.Duration(self%connectionSteps)
	if next == nil || state.Timestamp.Sub(state.EpochStart) < delay {
		return nil
	}
	if next.Root.HasMember(self) {
		// The whole schedule names nearly every member. Consensus connects to later leaders as they approach.
		runCount := spareLeaderCount + int(rootchain.GetEpochDuration(state)/(protocol.RootRunLength*state.Parameters.RootInterval))
		return slices.Concat(listConnectedRelays(next, self), next.RootLeaders[:min(runCount, maxPreconnectedLeaders, len(next.RootLeaders))])
	}
	return next.GetRootRelays(self)
}
