package shard

import (
	"cmp"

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

// findNewestEntry returns the highest executed block of the latest attempt, or nil.
func findNewestEntry(p *pipeline) (newest *entry) {
	for _, e := range p.entries {
		if e.state != nil && (newest == nil || cmp.Or(cmp.Compare(e.reference.Term, newest.reference.Term), cmp.Compare(e.reference.Height, newest.reference.Height)) > 0) {
			newest = e
		}
	}
	return newest
}

// findNewestState returns the state after the newest executed block, or nil.
func findNewestState(p *pipeline) *ledger.State {
	if e := findNewestEntry(p); e != nil {
		return e.state
	}
	return p.chain.GetFinalState()
}

// reportProposed dates a final block back by the time to finality. A leader could otherwise send its blocks to only a
// quorum, whose honest members are too few for a timeout.
func (r *replica) reportProposed() {
	block := ingress.ProposedBlock{State: r.pipeline.chain.GetFinalState(), ArrivalTime: r.rootArrival - r.convertTicks(progressTicks-responseTicks)}
	if e := findNewestEntry(r.pipeline); e != nil {
		block = ingress.ProposedBlock{State: e.state, Block: e.signed.Block, View: e.view, ArrivalTime: e.arrivalTime}
	} else if r.finalBlock != nil && r.finalBlock.Header.Height == r.getRecord().Head.Height {
		if view, isRecent := r.findRoot(r.finalBlock.Header.RootHeight); isRecent {
			block.Block, block.View = r.finalBlock, view
		}
	}
	if block.State != r.proposed && block.State != nil {
		if r.proposed != nil && block.Block != nil {
			r.pushToSubscribers(r.proposed.Header(), block.State)
		}
		r.proposed, block.BlockedTime, block.IsSaturated = block.State, r.blockedTime, r.watchdog.isSaturated()
		r.OnProposed(block)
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
		if l.term.GetIndex() == forward.Term.GetIndex() {
			return l.queue.AddForward(from, forward)
		}
	}
	if forward.Term.GetIndex() > r.getRecipientTerm(r.shard).GetIndex() {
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
