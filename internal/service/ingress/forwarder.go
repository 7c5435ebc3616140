package ingress

import (
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// forwarder sends a member's admitted transfers to the newest leader of one shard, directly or through other members.
type forwarder struct {
	*table
	shard           protocol.ShardID
	proposed        *ledger.State // After the newest block that this node has executed; nil while proposedVersion is 0.
	proposedVersion uint32
	renewWitness    func(*entry) bool // See admitter.renewWitness.

	route       *route
	term        *rootchain.Term
	isSuccessor bool
	startTime   time.Duration // Since when term is the current one.

	// Until these times the member refuses for the leader, so that excess load costs no signature check.
	overloadEndTime time.Duration
	payerEndTimes   map[protocol.Address]time.Duration
	refusedCount    uint32 // Since the last Forward.
	refused         *entry // The next refused transfer for OnOverdue.
}

// followTerm sends a new leader every open transfer at once, except those in blocks that it will extend.
func (f *forwarder) followTerm() {
	record := f.getRoot().Shards[f.shard]
	term, isSuccessor := record.GetNewestTerm(), record.Successor != nil
	if f.term != nil && f.term.Number == term.Number {
		if f.isSuccessor == isSuccessor {
			return
		}
		if record.Head.Term == term.Number || record.Head.Closing && record.Head.Term+1 == term.Number {
			f.isSuccessor, f.startTime = false, f.Loop.Elapsed()
			return
		}
	}
	hasDroppedBlocks := f.term == nil || !isSuccessor || f.term.Number != record.Term.Number
	f.term, f.isSuccessor, f.startTime = term, isSuccessor, f.Loop.Elapsed()
	f.refused, f.overloadEndTime, f.payerEndTimes = nil, 0, make(map[protocol.Address]time.Duration)
	f.route = newRoute(f.environment, f.listPeers())
	f.route.paths[0].isDirect = len(f.route.paths) > 1
	f.route.isNeeded, f.route.sendMessage = f.isNeeded, f.sendForward
	for _, r := range f.listAdmittedRequests(f.shard) {
		for e := range r.listOpenEntries() {
			e.isProposed, e.isOffered = !hasDroppedBlocks && f.checkProposed(e), false
			f.route.queueEntry(e)
		}
	}
	f.route.sendUnsent()
}

// addEntries sends entries after the current loop iteration, so that the requests of one batch share a Forward.
func (f *forwarder) addEntries(entries []*entry) {
	if !f.route.hasUnsent() {
		f.Loop.Post(func() { f.route.sendUnsent() })
	}
	for _, e := range entries {
		f.route.queueEntry(e)
	}
}

// listPeers returns the leader, and then the members that can relay to it.
func (f *forwarder) listPeers() []protocol.ValidatorID {
	peers := []protocol.ValidatorID{f.term.Leader}
	if f.term.Leader == f.Self {
		return peers
	}
	return append(peers, f.listCandidates(f.term.Committee, f.term.Leader)...)
}

func (f *forwarder) isNeeded(e *entry) bool {
	return e.isOpen && e.isForwarded && !e.isProposed && e.request.stage == stageAdmitted && e.ValidUntil >= f.getRoot().Timestamp
}

// checkProposed reports whether a block that can still become final holds e.
func (f *forwarder) checkProposed(e *entry) bool {
	if !e.isProposed && e.checkedVersion != f.proposedVersion && f.proposed.Header().Term >= f.getRoot().Shards[f.shard].Term.Number {
		e.checkedVersion = f.proposedVersion
		e.isProposed = f.proposed.IsDecided(e.transfer, e.Key)
	}
	return e.isProposed
}

func (f *forwarder) sendForward(peer protocol.ValidatorID, id uint64, entries []*entry) {
	for _, e := range entries {
		if e.member = peer; !e.isOffered {
			e.isOffered, e.offerTime = true, f.Loop.Elapsed()
		}
	}
	forward := Forward{ID: id, Origin: f.Self, Shard: f.shard, Term: f.term.Number, Transfers: listTransfers(entries), RefusedCount: f.refusedCount}
	if f.refusedCount = 0; peer == f.term.Leader {
		f.Loop.Send(&forward, peer)
	} else {
		f.Loop.Send(&Relay{Leader: f.term.Leader, Forward: forward}, peer)
	}
}

// applyAcknowledgement takes a message from the leader.
func (f *forwarder) applyAcknowledgement(acknowledgement *Acknowledgement) {
	for _, refusal := range acknowledgement.Refusals {
		for _, e := range slices.Clone(f.entries[refusal.Key]) {
			if e.request.Shard == f.shard && f.isNeeded(e) && !f.checkProposed(e) && (!refusal.IsRelayed || refusal.Relay == e.member) {
				f.applyRefusal(e, refusal)
			}
		}
	}
	if len(acknowledgement.Refusals) > 0 {
		f.refuseUnsent()
	}
	f.route.applyAcknowledgement(acknowledgement)
}

// refuseUnsent saves the leader from receiving transfers only to refuse them.
func (f *forwarder) refuseUnsent() {
	f.route.unsent.DeleteFunc(func(e *entry) bool {
		if reason := f.getBackoffReason(e.Payer); reason != NotBusy && f.isNeeded(e) && !f.checkProposed(e) {
			f.refusedCount++
			f.refuseEntry(e, reason)
		}
		return !f.isNeeded(e)
	})
}

// applyRefusal extends only a direct refusal to other transfers. A relay can cause one by filling its own share.
func (f *forwarder) applyRefusal(e *entry, refusal Refusal) {
	reason := refusal.Reason
	if reason == BusyNotExecutable && f.renewWitness(e) {
		return
	}
	switch endTime := f.Loop.Elapsed() + f.getRetryDelay(reason); {
	case refusal.IsRelayed:
		f.route.demotePeer(refusal.Relay)
	case reason == BusyOverloaded:
		f.overloadEndTime = endTime
	case reason == BusyPayerOverShare:
		f.payerEndTimes[e.Payer] = endTime
	}
	transfer := e.transfer
	if f.refuseEntry(e, reason); f.refused == nil {
		f.refused, e.transfer = e, transfer // A closed entry drops the witness, which an escalation needs.
	}
}

// refuseEntry passes the leader's refusal to the requester of e. If that has left, it forwards e again after one
// delay target.
func (f *forwarder) refuseEntry(e *entry, reason BusyReason) {
	e.isOffered = false
	if !e.request.isUnattended() {
		f.reportBusy(e, reason)
		return
	}
	e.isForwarded = false
	f.Loop.After(delayTargetRounds*f.Parameters.RootInterval, func() {
		e.isForwarded = true
		f.addEntries([]*entry{e})
	})
}

// getBackoffReason returns what the leader has lately answered for payer.
func (f *forwarder) getBackoffReason(payer protocol.Address) BusyReason {
	switch now := f.Loop.Elapsed(); {
	case now < f.payerEndTimes[payer]:
		return BusyPayerOverShare
	case now < f.overloadEndTime:
		return BusyOverloaded
	}
	return NotBusy
}

// scanEntries resends what is due. It reports whether another scan is needed.
func (f *forwarder) scanEntries() (hasWork bool) {
	maps.DeleteFunc(f.payerEndTimes, func(_ protocol.Address, endTime time.Duration) bool { return endTime <= f.Loop.Elapsed() })
	f.reportOverdue()
	f.route.resendOverdue()
	return f.refused != nil || len(f.route.transmissions) > 0
}

// reportOverdue passes on the oldest and the newest transfer that the current leader has left out for hedgeRounds,
// and one that it has refused: a refusal is unproven, so it is no excuse (L3).
func (f *forwarder) reportOverdue() {
	lastTime := f.Loop.Elapsed() - hedgeRounds*f.Parameters.RootInterval
	var overdue []*entry
	for _, r := range f.listAdmittedRequests(f.shard) {
		if r.admissionTime > lastTime {
			continue
		}
		for _, e := range r.entries {
			if f.isNeeded(e) && !f.checkProposed(e) {
				overdue = append(overdue[:min(len(overdue), 1)], e)
			}
		}
	}
	if f.isSuccessor || f.startTime > lastTime {
		return
	}
	if f.refused != nil && f.refused.request.admissionTime <= lastTime {
		overdue, f.refused = append(overdue, f.refused), nil
	}
	for _, e := range overdue {
		f.OnOverdue(f.shard, e.transfer, e.isOffered && e.offerTime <= lastTime)
	}
}
