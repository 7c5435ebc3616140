package shard

import (
	"slices"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/protocol"
)

func newTransferQueue(l *leader) *ingress.Queue {
	return ingress.NewQueue(ingress.QueueConfig{
		Loop: l.Loop, Shard: l.pipeline.shard, Controller: l.controller,
		GetRoot: func() *rootchain.State { return l.root },
	})
}

// findNewestState returns the state after the newest executed block, or nil.
func findNewestState(p *pipeline) *ledger.State {
	for _, e := range slices.Backward(p.entries) {
		if e.state != nil {
			return e.state
		}
	}
	return p.chain.GetFinalState()
}

func (r *replica) reportProposed() {
	if state := findNewestState(r.pipeline); state != r.proposed && state != nil && r.OnProposed != nil {
		r.proposed = state
		r.OnProposed(state)
	}
}

func routeForwards(m *Manager) {
	routeMessages(m, func(f *ingress.Forward) protocol.ShardID { return f.Shard }, handleForward)
}

// handleForward defers a Forward whose sender has seen the start of the term first. Only members share the
// leader's signature checks: the faulty validators of other committees could otherwise make it seem to censor (L4).
// The leader answers Origin, so it would otherwise also dial any validator that a member names.
func handleForward(r *replica, from protocol.ValidatorID, forward *ingress.Forward) error {
	if !r.root.IsAssigned(from, r.shard) || !r.root.IsAssigned(forward.Origin, r.shard) {
		return nil
	}
	for _, l := range r.leaders {
		if l.term.Number == forward.Term {
			return l.queue.AddForward(from, forward)
		}
	}
	if forward.Term > r.getRecord().GetNewestTerm().Number {
		return errEarly
	}
	return nil
}

// countWaitingCredits returns the final credits that the blocks up to parent have not applied.
func countWaitingCredits(root *rootchain.State, parent *protocol.ShardHeader) (count int) {
	for source, cursor := range parent.Cursors {
		count += int(max(root.Shards[source].Head.Sent[parent.Shard], cursor) - cursor)
	}
	return count
}
