package rootnode

import (
	"slices"

	"github.com/salvora/salvora/internal/rootchain"
	"github.com/salvora/salvora/protocol"
)

const (
	// standbyCount is the number of preferred sources to which connections are held open.
	standbyCount = 4
	// initialSourceCount is the number of subscriptions that a follower starts with, so that one
	// unavailable source delays no block.
	initialSourceCount = 2
)

// sourceList holds the validators that one validator can ask for final blocks in one epoch.
type sourceList struct {
	epoch protocol.Epoch
	// peers lists the root members of the validator's own shard committee, then the other root
	// members, then everyone else. Each validator has its own order, which spreads the load.
	peers []protocol.ValidatorID
}

func newSourceList(state *rootchain.State, assignment *rootchain.Assignment, self protocol.ValidatorID) *sourceList {
	list := &sourceList{epoch: assignment.Epoch}
	isListed := make([]bool, len(state.Validators))
	addPeer := func(id protocol.ValidatorID) {
		if id != self && !isListed[id] && state.Validators[id].PeerAddress != "" {
			isListed[id], list.peers = true, append(list.peers, id)
		}
	}
	// The origin is first in every validator's order, so it is moved last.
	origin := assignment.RootLeaders[0]
	order := state.GetRelayOrder(assignment.Root, origin, uint64(self))[1:]
	order = append(order, origin)
	shardMembers := getShardMembers(assignment, self)
	for _, id := range order {
		if slices.Contains(shardMembers, id) {
			addPeer(id)
		}
	}
	for _, id := range order {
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
