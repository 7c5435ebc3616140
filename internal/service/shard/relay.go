package shard

import (
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/protocol"
)

// minRelayFanout spares the smallest committees a second hop.
const minRelayFanout = 4

// relayTree has two levels below the leader. All members derive it from the block's root state.
type relayTree struct {
	order  []protocol.ValidatorID
	fanout int
}

func newRelayTree(view *rootchain.State, term *rootchain.Term) relayTree {
	tree := relayTree{order: rootchain.GetRelayOrder(view, term.Committee, term.Leader, uint64(term.Number)), fanout: minRelayFanout}
	for tree.fanout*tree.fanout < len(tree.order) {
		tree.fanout++
	}
	return tree
}

func (t relayTree) getChildren(id protocol.ValidatorID) []protocol.ValidatorID {
	return voting.GetRelayChildren(t.order, t.fanout, id)
}

// listLeaderTargets returns the relays, followed by the children of those that are silent.
func (t relayTree) listLeaderTargets(isSilent func(protocol.ValidatorID) bool) []protocol.ValidatorID {
	relays := t.getChildren(t.order[0])
	targets := append([]protocol.ValidatorID(nil), relays...)
	for _, relay := range relays {
		if isSilent(relay) {
			targets = append(targets, t.getChildren(relay)...)
		}
	}
	return targets
}
