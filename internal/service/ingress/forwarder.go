package ingress

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/service/compute"
	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/protocol"
)

const (
	// helperCount is the number of members that get a copy of a late transfer. One may be faulty.
	helperCount = 2
	// witnessDivisor, applied to the seats, gives the members that get one late transfer in each half LeaderTimeout. A
	// leader that passes over their forwards too is late for a timeout quorum after two such steps.
	witnessDivisor = 4
	// helperStream is the RequestOptions.Stream of such copies.
	helperStream = 0
)

// forwarder sends a member's admitted transfers to the newest leader of one shard, directly or through other members.
type forwarder struct {
	*table
	shard           protocol.ShardID
	proposed        *ledger.State // After the newest block that this node has executed; nil while proposedVersion is 0.
	proposedVersion uint32
	renewWitness    func(*entry) bool // See admitter.renewWitness.

	route           *route
	term            *rootchain.Term
	timedOut        *protocol.TermIndex // The latest term with a timeout certificate.
	monitor         inclusionMonitor
	nextWitnessTime time.Duration
	// helpers get the late transfers for as long as blocks take sample, which they got at sampleTime, in time.
	helpers    []protocol.ValidatorID
	sample     *protocol.Transfer
	sampleTime time.Duration

	// Until these times the member refuses for the leader, so that excess load costs no signature check.
	overloadEndTime time.Duration
	payerEndTimes   map[protocol.Address]time.Duration
	refusedCount    uint32 // Since the last Forward.

	refused *protocol.Transfer // One of those since the last block.
	// refusedCapture is a uniform sample of refusedCaptureCount captures, which refusals of payments cannot displace.
	refusedCapture      *protocol.Transfer
	refusedCaptureCount int
	nextCaptureTime     time.Duration
	// Blocks have passed over a refused transfer at short intervals from refusalStart to refusalEnd.
	refusalStart, refusalEnd time.Duration
	nextRetryTime            time.Duration // For a refused transfer that this member follows without its client.
}

// followTerm sends a new leader every open transfer at once, except those in blocks that it is likely to extend.
func (f *forwarder) followTerm() {
	term := f.getRoot().Shards[f.shard].GetRecipientTerm(*f.timedOut)
	if f.term != nil && f.term.GetIndex() == term.GetIndex() {
		return
	}
	f.monitor.startTerm(term.Committee, f.term != nil && f.term.GetIndex() <= *f.timedOut)
	f.term, f.refused, f.refusalEnd, f.overloadEndTime, f.payerEndTimes = term, nil, 0, 0, make(map[protocol.Address]time.Duration)
	f.sample, f.route = nil, newRoute(f.environment, f.listPeers())
	f.route.paths[0].isDirect = len(f.route.paths) > 1
	f.route.isNeeded, f.route.sendMessage = f.isNeeded, f.sendForward
	f.resendEntries(func(*entry) bool { return true })
}

// resendEntries sends the selected open entries that the newest block and its ancestors lack.
func (f *forwarder) resendEntries(isSelected func(*entry) bool) {
	for _, r := range f.listAdmittedRequests(f.shard) {
		for e := range r.listOpenEntries() {
			if isSelected(e) {
				e.isProposed, e.isShared, e.checkedVersion, e.offerTime, e.firstSendTime = false, false, 0, f.Loop.Elapsed(), 0
				f.checkProposed(e)
				f.route.queueEntry(e)
			}
		}
	}
	f.route.sendUnsent()
}

// observeBlock takes the newest executed block. A new term or attempt may have dropped earlier ones.
func (f *forwarder) observeBlock(block ProposedBlock) {
	previous, header := f.proposed, block.State.Header()
	f.proposed = block.State
	f.proposedVersion++
	if previous != nil && previous.Header().Term != header.Term && previous.HeaderHash() != header.Parent {
		isSameLeader := previous.Header().Term.GetIndex() == header.Term.GetIndex()
		f.resendEntries(func(e *entry) bool { return e.isProposed || isSameLeader })
	}
	if block.Block != nil {
		f.monitor.addBlock(block)
		f.releaseProposedProofs(block.Block)
	}
	if header.Term.GetIndex() < f.term.GetIndex() {
		f.monitor.observePredecessor(block.ArrivalTime)
	}
	if block.Block == nil || header.Term.GetIndex() != f.term.GetIndex() || f.term.Leader == f.Self {
		return
	}
	f.followRefusedCapture()
	late, isLate := f.listLateTransfers(block.ArrivalTime)
	if refused := f.checkRefusals(block.ArrivalTime); refused != nil {
		late, isLate = append(late, refused), true
	}
	if isLate {
		f.OnLateService(protocol.Timeout{Shard: f.shard, Term: f.term.GetIndex()})
		f.shareTransfers(late)
	}
}

// listLateTransfers returns those that have just become late by the block of arrivalTime, up to the weight of a small
// block. isLate includes the earlier ones.
func (f *forwarder) listLateTransfers(arrivalTime time.Duration) (late []*protocol.Transfer, isLate bool) {
	weight, lastTime := 0, arrivalTime-f.monitor.getBaseLimit()
	for _, r := range f.requests {
		if r.Shard != f.shard || r.startTime > lastTime {
			continue
		}
		for _, e := range r.entries {
			switch {
			case e.offerTime > lastTime || !f.isNeeded(e) || e.isShared && isLate:
			case f.monitor.isQueued(e.transfer, e.firstSendTime):
				e.offerTime = arrivalTime
			case f.checkProposed(e) || !f.monitor.isPassedOver(e.transfer):
				if e.offerTime = arrivalTime; e.firstSendTime > 0 { // The leader reports no queue for a transfer that it holds.
					e.firstSendTime = arrivalTime
				}
			case !f.monitor.isLate(arrivalTime-e.offerTime) || weight >= proposer.FullBlockPayments:
				return late, isLate
			default:
				if isLate = true; !e.isShared {
					late, weight = append(late, e.transfer), weight+e.transfer.GetWeight()
				}
				for _, other := range f.entries[e.Key] {
					other.isShared = true
				}
			}
		}
	}
	return late, isLate
}

// followRefusedCapture keeps forwarding refusedCapture without its client, however the leader justifies the refusal. The
// leader could otherwise refuse each attempt with a queue, and report none in between.
func (f *forwarder) followRefusedCapture() {
	if now := f.Loop.Elapsed(); f.refusedCapture != nil && now >= f.nextCaptureTime {
		f.sendCopies([]*protocol.Transfer{f.refusedCapture}, []protocol.ValidatorID{f.Self})
		f.refusedCapture, f.refusedCaptureCount, f.nextCaptureTime = nil, 0, now+f.Parameters.LeaderTimeout/2
	}
}

// checkRefusals returns a refused transfer if blocks have passed over such transfers for too long.
func (f *forwarder) checkRefusals(arrivalTime time.Duration) *protocol.Transfer {
	refused, limit := f.refused, f.monitor.getBaseLimit()
	if f.refused = nil; refused == nil || f.monitor.emptyTime < arrivalTime && f.monitor.isQueued(refused, 0) || !f.monitor.isPassedOver(refused) {
		return nil
	}
	if now := f.Loop.Elapsed(); now >= f.nextRetryTime { // The client may not resend, or only after the limit.
		f.nextRetryTime = now + f.Parameters.LeaderTimeout/2
		f.sendCopies([]*protocol.Transfer{refused}, []protocol.ValidatorID{f.Self})
	}
	if f.monitor.isSaturated() || f.refusalEnd == 0 || arrivalTime-f.refusalEnd > limit {
		f.refusalStart = arrivalTime
	}
	if f.refusalEnd = arrivalTime; arrivalTime-f.refusalStart < limit || !f.monitor.isLate(arrivalTime-f.refusalStart) {
		return nil
	}
	return refused
}

// shareTransfers submits late transfers to other members, which forward and judge them as their own. A leader that
// censors a minority of the members therefore delays their transfers once, or loses its term.
func (f *forwarder) shareTransfers(late []*protocol.Transfer) {
	if len(late) == 0 {
		return
	}
	members := slices.DeleteFunc(slices.Clone(f.term.Committee.Members), func(id protocol.ValidatorID) bool { return id == f.Self || id == f.term.Leader })
	f.Loop.Random().Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	now, isServed := f.Loop.Elapsed(), f.sample != nil && f.proposed.IsDecided(f.sample, f.sample.Key())
	if isServed || f.sample == nil || now-f.sampleTime >= f.monitor.getBaseLimit() {
		if f.sample, f.sampleTime = late[len(late)-1], now; !isServed {
			f.helpers = f.listCandidates(f.term.Committee, f.term.Leader)
		}
	}
	f.sendCopies(late, f.helpers[:min(len(f.helpers), helperCount)])
	if now >= f.nextWitnessTime {
		f.nextWitnessTime = now + f.Parameters.LeaderTimeout/2
		if index := slices.IndexFunc(late, isCapture); index >= 0 { // Under saturation, a second step could outlast the hold.
			f.sendCopies(late[index:index+1], members)
		} else {
			f.sendCopies(late[:1], members[:min(len(members), f.term.Committee.Size()/witnessDivisor)])
		}
	}
}

func (f *forwarder) sendCopies(transfers []*protocol.Transfer, recipients []protocol.ValidatorID) {
	options := RequestOptions{Stream: helperStream, Shard: f.shard, SlotVersion: f.getRoot().Slots.Version}
	timeout := min(3*f.Parameters.LeaderTimeout, query.MaxTimeout)
	if slices.ContainsFunc(transfers, isCapture) { // A leader may be late only in the blocks that take a hold's grace steps.
		timeout = query.MaxTimeout
	}
	f.Loop.Send(&Submit{RequestOptions: options, Timeout: timeout, Transfers: transfers}, recipients...)
}

func isCapture(transfer *protocol.Transfer) bool { return transfer.GetKind() == protocol.KindCapture }

// addEntries sends entries after the current loop iteration, so that the requests of one batch share a Forward.
func (f *forwarder) addEntries(entries []*entry) {
	if !f.route.hasUnsent() {
		f.Loop.Post(func() { f.route.sendUnsent() })
	}
	for _, e := range entries {
		e.offerTime = f.Loop.Elapsed()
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
	if !e.isProposed && e.checkedVersion != f.proposedVersion && !f.getRoot().Shards[f.shard].IsEnded(f.proposed.Header().Term) {
		e.checkedVersion = f.proposedVersion
		e.isProposed = f.proposed.IsDecided(e.transfer, e.Key)
	}
	return e.isProposed
}

func (f *forwarder) sendForward(peer protocol.ValidatorID, id uint64, entries []*entry) {
	for _, e := range entries {
		e.member, e.firstSendTime = peer, cmp.Or(e.firstSendTime, f.Loop.Elapsed())
	}
	forward := Forward{ID: id, Origin: f.Self, Shard: f.shard, Term: f.term.Number, Transfers: listTransfers(entries), RefusedCount: f.refusedCount}
	forward.Hints = computeHints(compute.GetEngine(f.Loop), f.getRoot().ProtocolVersion, entries)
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
		if reason := f.getBackoffReason(e.transfer); reason != NotBusy && f.isNeeded(e) && !f.checkProposed(e) {
			f.refusedCount++
			f.refuseEntry(e, reason)
			return true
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
	switch now, delay := f.Loop.Elapsed(), f.getRetryDelay(reason); {
	case refusal.IsRelayed:
		f.route.demotePeer(refusal.Relay)
	case reason == BusyOverloaded:
		f.overloadEndTime = now + delay
	case reason == BusyPayerOverShare:
		f.payerEndTimes[e.transfer.GetSigner()] = now + delay
	}
	if f.refused == nil || f.Loop.Random().IntN(2) == 0 { // A fixed choice would let the leader show only exempt payers.
		f.refused = e.transfer
	}
	if isCapture(e.transfer) && !e.request.isCopy() {
		if f.refusedCaptureCount++; f.Loop.Random().IntN(f.refusedCaptureCount) == 0 {
			f.refusedCapture = e.transfer
		}
	}
	f.refuseEntry(e, reason)
}

// refuseEntry passes the leader's refusal to the requester of e. If that has left, it forwards e again after one
// delay target. It does so for another member's late transfer too, whose wait continues.
func (f *forwarder) refuseEntry(e *entry, reason BusyReason) {
	delay := delayTargetRounds * f.Parameters.RootInterval
	switch r := e.request; {
	case r.isCopy():
		f.Loop.After(delay/2, func() { f.route.queueEntry(e); f.route.sendUnsent() })
	case r.isUnattended():
		e.isForwarded = false
		f.Loop.After(delay, func() {
			e.isForwarded = true
			f.addEntries([]*entry{e})
		})
	default:
		f.reportBusy(e, reason)
	}
}

// getBackoffReason returns what the leader has lately answered for the signer of transfer. After a block that could release
// holds, the leader must refuse each capture itself, because only those refusals are checked.
func (f *forwarder) getBackoffReason(transfer *protocol.Transfer) BusyReason {
	switch now := f.Loop.Elapsed(); {
	case isCapture(transfer) && now < f.monitor.emptyTime+ledger.HoldGraceStepTime:
	case now < f.payerEndTimes[transfer.GetSigner()]:
		return BusyPayerOverShare
	case now < f.overloadEndTime:
		return BusyOverloaded
	}
	return NotBusy
}

// scanEntries resends what is due. It reports whether another scan is needed.
func (f *forwarder) scanEntries() (hasWork bool) {
	maps.DeleteFunc(f.payerEndTimes, func(_ protocol.Address, endTime time.Duration) bool { return endTime <= f.Loop.Elapsed() })
	f.route.resendOverdue()
	return len(f.route.transmissions) > 0
}
