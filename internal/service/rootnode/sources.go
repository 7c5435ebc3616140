package rootnode

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/service/broadcast"
	"github.com/salvora/salvora/internal/service/rootengine"
	"github.com/salvora/salvora/protocol"
)

const (
	// preferredSourceCount is the number of sources to which connections are open: one for each share, and a standby.
	preferredSourceCount = broadcast.MaxShares + 1
	// connectionSteps is the number of times in an epoch at which validators connect for the next one.
	connectionSteps = 61
	// spareLeaderCount is the number of skipped runs in an epoch that the early connections allow for.
	spareLeaderCount = 6
	// goldenRatioFraction is 2^32 divided by the golden ratio.
	goldenRatioFraction = 0x9e3779b9
	// maxPreconnectedLeaders bounds the early connections for a long epoch.
	maxPreconnectedLeaders = 48
)

// sourceList holds the validators that one validator can ask for final blocks in one epoch.
type sourceList struct {
	epoch protocol.Epoch
	// peers lists the validator's preferred sources, then the other root members, then everyone else.
	// Each validator has its own order, which spreads the load.
	peers       []protocol.ValidatorID
	connected   []protocol.ValidatorID
	memberCount int // The number of root members in peers.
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
	for _, id := range slices.Concat(rotateFor(self, listSourcePool(assignment)), rotateFor(self, assignment.Root.Members)) {
		addPeer(id)
	}
	list.memberCount = len(list.peers)
	list.connected = slices.DeleteFunc(listConnectedRelays(assignment, self), func(id protocol.ValidatorID) bool { return id == self })
	slices.Reverse(list.connected) // A poll follows a failure of the first ones to push.
	for offset := range state.Validators {
		addPeer(protocol.ValidatorID((int(self) + offset) % len(state.Validators)))
	}
	return list
}

// rotateFor returns a copy of the non-empty list ids that starts at an index specific to self. The index is a
// fixed fraction of the length (Fibonacci hashing), so a few more or fewer ids barely move it.
func rotateFor(self protocol.ValidatorID, ids []protocol.ValidatorID) []protocol.ValidatorID {
	first := uint64(uint32(self)*goldenRatioFraction) * uint64(len(ids)) >> 32
	return slices.Concat(ids[first:], ids[:first])
}

// listProposalRelays returns the candidates that relay root proposals.
func listProposalRelays(assignment *rootchain.Assignment) []protocol.ValidatorID {
	return assignment.RootRelays[:min(voting.GetRelayCount(assignment.Root.Size()), len(assignment.RootRelays))]
}

// listSourcePool returns the candidates that serve followers. It spares the proposal relays if they are a minority.
func listSourcePool(assignment *rootchain.Assignment) []protocol.ValidatorID {
	if relayCount := len(listProposalRelays(assignment)); 2*relayCount < len(assignment.RootRelays) {
		return assignment.RootRelays[relayCount:]
	}
	return assignment.RootRelays
}

func listPreferredSources(assignment *rootchain.Assignment, follower protocol.ValidatorID) []protocol.ValidatorID {
	sources := rotateFor(follower, listSourcePool(assignment))
	return sources[:min(preferredSourceCount, len(sources))]
}

// listConnectedRelays returns the peers that pass root blocks to self.
func listConnectedRelays(assignment *rootchain.Assignment, self protocol.ValidatorID) []protocol.ValidatorID {
	if assignment.Root.HasMember(self) {
		return voting.NewRelayGroups(listProposalRelays(assignment)).GetRelays(self)
	}
	return listPreferredSources(assignment, self)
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
		runCount := spareLeaderCount + rootengine.MonitorCount + int(rootchain.GetEpochDuration(state)/(protocol.RootRunLength*state.Parameters.RootInterval))
		return slices.Concat(listConnectedRelays(next, self), next.RootLeaders[:min(runCount, maxPreconnectedLeaders, len(next.RootLeaders))])
	}
	return listConnectedRelays(next, self)
}
