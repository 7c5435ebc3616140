package shard

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxOverdueTransfers bounds the own transfers that a member checks against one block.
	maxOverdueTransfers = 4
	// backlogTicks is the period over which a member compares the leader's rate with the proven one.
	backlogTicks = 2 * responseTicks
	// responseRootHeights is responseTicks in root blocks.
	responseRootHeights = responseTicks/2 + 1
	// maxRecentStates spans the blocks from the state by which a leader refuses a transfer to the one against which
	// a member checks that refusal.
	maxRecentStates = 6
	// fullWindowTicks spans the time from a block with a full credit window to a refusal by its state, and from that
	// refusal to the block against which a member checks it.
	fullWindowTicks = 2 * progressTicks
)

// censorshipDetector checks, for one term, that the leader includes transfers. It never believes a refusal, but
// only what blocks show (L3):
//
//   - Blocks that are not full must include this member's forwards.
//   - Full blocks must include this member's InclusionRequest.
//   - While transfers wait, the blocks must carry most of the rate that the shard had before the term.
//
// A member whose forward is passed over escalates it to the committee. That is no evidence: each member sends the
// transfer to the leader itself, so faulty members cannot turn honest ones against an honest leader.
type censorshipDetector struct {
	*environment
	shard protocol.ShardID
	term  *rootchain.Term
	now   int // In ticks, like every time below.

	height       protocol.Height // Of the latest block, like isFull.
	isFull       bool
	spareBlocks  []*protocol.ShardBlock // The latest that were not full.
	recentStates []*ledger.State        // After the latest blocks.
	// fullWindowTimes has, by destination, the latest block with a full credit window. The term's start counts as one.
	fullWindowTimes map[protocol.ShardID]int

	overdue        []overdueTransfer // This validator's own forwards, until the next block.
	nextEscalation int
	// Every block from omissionStart had spare capacity, and the one at latestOmission passed over a forward.
	omissionStart, latestOmission int

	candidates []escalatedTransfer // In arrival order, at most one from each member.
	request    *openRequest

	backlog          *backlogPeriod
	minTransferCount int  // Per backlogTicks.
	hasOmission      bool // The latest block passed over an own forward.
}

// overdueTransfer holds the arguments of ingress.Config.OnOverdue.
type overdueTransfer struct {
	*protocol.Transfer
	isIgnored bool
}

// backlogPeriod counts the transfers in blocks since a transfer of reporter was seen waiting at start.
type backlogPeriod struct {
	reporter             protocol.ValidatorID
	start, transferCount int
	latestConfirmation   int // When a transfer of another member was seen waiting.
}

// openRequest is overdue from deadline, in a block that is responseRootHeights above sendRootHeight.
type openRequest struct {
	transfer       *protocol.Transfer
	isForLane      bool // Otherwise it is an ordinary forward, so that serving only the lane is a fault too.
	deadline       int
	sendRootHeight protocol.RootHeight
}

func newCensorshipDetector(env *environment, shard protocol.ShardID) *censorshipDetector {
	provenCount := time.Duration(env.root.GetShardRate(shard)/rootchain.RateScale) * backlogTicks * env.getTickInterval() / time.Second
	return &censorshipDetector{
		environment: env, shard: shard, term: &env.root.Shards[shard].Term, minTransferCount: int(provenCount) * 2 / 3,
		fullWindowTimes: make(map[protocol.ShardID]int),
	}
}

// reportOverdue ignores deposits, of which even a block with spare capacity holds only MaxBlockDeposits.
func (d *censorshipDetector) reportOverdue(transfer *protocol.Transfer, isIgnored bool) {
	if !transfer.IsDeposit() {
		d.overdue = bounded.Append(d.overdue, overdueTransfer{transfer, isIgnored}, maxOverdueTransfers)
	}
}

func (d *censorshipDetector) addCandidate(member protocol.ValidatorID, transfer *protocol.Transfer, state *ledger.State) {
	if findMemberEntry(d.candidates, member) < 0 && state != nil {
		d.candidates = append(d.candidates, escalatedTransfer{transfer, member})
		// Escalations arrive in any order, so one behind an open request must also confirm the backlog.
		if d.request != nil && d.backlog != nil && d.backlog.latestConfirmation < d.now &&
			d.isAdmissible(d.root, state, transfer) && transfer.VerifySignature() == nil {
			d.observeBacklog(member)
		}
		d.openNextRequest(state)
	}
}

// observeTick calls a low rate slowness only if transfers still wait at the end of the period. Otherwise the leader
// has drained the backlog, and the demand has limited the rate.
func (d *censorshipDetector) observeTick() timeoutReason {
	d.now++
	period := d.backlog
	if period == nil || d.now-period.start < backlogTicks {
		return timeoutReason{}
	}
	switch tickCount := d.now - period.start; {
	// Members escalate only every progressTicks, so a confirmation may take a second period.
	case period.transferCount*backlogTicks >= d.minTransferCount*tickCount || tickCount > 2*backlogTicks:
		d.discardBacklog()
	case d.hasOmission || d.request != nil && d.now >= d.request.deadline || period.latestConfirmation >= d.now-1:
		d.discardBacklog()
		return timeoutReason{protocol.TimeoutSlow, "transfers wait, and blocks carry fewer than before the term"}
	}
	return timeoutReason{}
}

// discardBacklog ends the period without a vote.
func (d *censorshipDetector) discardBacklog() { d.backlog = nil }

// observeBacklog takes the member whose transfer waits.
func (d *censorshipDetector) observeBacklog(member protocol.ValidatorID) {
	if d.backlog == nil {
		d.backlog = &backlogPeriod{reporter: member, start: d.now}
	} else if member != d.backlog.reporter {
		d.backlog.latestConfirmation = d.now
	}
}

// observeBlock takes a valid block of the term, with its root state and the state after it.
func (d *censorshipDetector) observeBlock(view *rootchain.State, block *protocol.ShardBlock, state *ledger.State) (result timeoutReason) {
	result = d.checkRequest(view, block, state)
	d.hasOmission = false
	for _, overdue := range d.overdue {
		if d.isPassedOver(overdue.Transfer, view, block, state) {
			d.hasOmission = true
			result = cmp.Or(result, d.observeOmission(overdue))
		}
	}
	d.overdue = nil
	return result
}

// isPassedOver accepts any transfer of the payer, because that one may have spent the fee.
func (d *censorshipDetector) isPassedOver(transfer *protocol.Transfer, view *rootchain.State, block *protocol.ShardBlock, state *ledger.State) bool {
	return d.isAdmissible(view, state, transfer) && d.isAdmissible(d.root, state, transfer) && !hasPayer(block, transfer.Payer) &&
		!d.wasRefusable(transfer, view)
}

// wasRefusable reports whether an honest leader can lately have held or refused transfer. It judges by the state after
// its latest block, with any root state from that block's to the next one's.
func (d *censorshipDetector) wasRefusable(transfer *protocol.Transfer, view *rootchain.State) bool {
	root := view
	for _, state := range slices.Backward(d.recentStates) {
		for {
			// The leader holds a transfer until it has the root block of its witness. Each resend has a newer witness.
			if err := cmp.Or(ledger.CheckFrozen(&root.Slots, transfer), state.CheckAdmission(root, transfer)); err != nil && !errors.Is(err, ledger.ErrWitnessAhead) {
				return true
			}
			previous, found := d.findRoot(root.Height - 1)
			if !found || previous.Height < state.Header().RootHeight {
				break
			}
			root = previous
		}
	}
	return false
}

func hasPayer(block *protocol.ShardBlock, payer protocol.Address) bool {
	return slices.ContainsFunc(block.Body.Transfers, func(included *protocol.Transfer) bool { return included.Payer == payer })
}

// checkRequest takes each block of the term as a proposal or, if the leader has withheld that, once it is final.
func (d *censorshipDetector) checkRequest(view *rootchain.State, block *protocol.ShardBlock, state *ledger.State) (result timeoutReason) {
	if block.Header.Height <= d.height {
		return timeoutReason{}
	}
	d.recentStates = bounded.Append(d.recentStates, state, maxRecentStates)
	for destination := range protocol.ShardID(len(view.Shards)) {
		if state.IsCreditWindowFull(view, destination) {
			d.fullWindowTimes[destination] = d.now
		}
	}
	if d.height = block.Header.Height; d.backlog != nil {
		d.backlog.transferCount += len(block.Body.Transfers)
	}
	if d.isFull = proposer.CountPayments(block.Body.Transfers) >= proposer.FullBlockPayments; !d.isFull {
		d.spareBlocks = bounded.Append(d.spareBlocks, block, protocol.MaxPipelineDepth)
	}
	if d.isFull || d.now-d.latestOmission > backlogTicks {
		d.omissionStart = d.now
	}
	switch request := d.request; {
	case request == nil:
	case !d.isPassedOver(request.transfer, view, block, state):
		d.request = nil
		d.openNextRequest(state)
	case d.isFull && !request.isForLane:
		d.startRequest(request.transfer)
	default:
		d.sendRequest()
		if d.now >= request.deadline && view.Height >= request.sendRootHeight+responseRootHeights {
			result = timeoutReason{protocol.TimeoutFault, "the leader passes over an escalated transfer"}
		}
	}
	return result
}

// observeOmission takes an own forward that a block has passed over. One omission is no fault, because the leader
// may have refused the transfer on a different root state.
func (d *censorshipDetector) observeOmission(overdue overdueTransfer) timeoutReason {
	transfer := overdue.Transfer
	if d.latestOmission == 0 {
		d.omissionStart = d.now
	}
	d.latestOmission = d.now
	d.observeBacklog(d.self)
	if d.now >= d.nextEscalation && checkEscalatedTransfer(d.network, d.term.Committee, transfer) == nil {
		d.nextEscalation = d.now + progressTicks
		// Under overload every member has overdue transfers, and the draw keeps most from broadcasting.
		if d.Loop.Random().IntN(1+len(d.candidates)*len(d.candidates)) == 0 {
			d.Loop.Send(&Escalation{Shard: d.shard, Term: d.term.Number, Transfer: transfer}, d.term.Committee.Members...)
		}
	}
	// The leader refuses a payer that exceeds its share of the queue, and nobody offers that transfer again.
	isPayerServed := slices.ContainsFunc(d.spareBlocks, func(block *protocol.ShardBlock) bool { return hasPayer(block, transfer.Payer) })
	if isPayerServed && !overdue.isIgnored || d.now-d.omissionStart < responseTicks {
		return timeoutReason{}
	}
	return timeoutReason{protocol.TimeoutFault, "blocks with spare capacity pass over forwarded transfers"}
}

// isAdmissible is false for a transfer that awaits undecided credits (S23), the replay table or a slot move.
// So it is for a payee in another shard that is slow, if its credit window can have been full when the leader got the transfer.
func (d *censorshipDetector) isAdmissible(view *rootchain.State, state *ledger.State, transfer *protocol.Transfer) bool {
	hasCreditWindow := func(payment protocol.Payment) bool {
		destination := view.Slots.GetOwner(payment.Payee)
		return destination != d.shard && d.now-d.fullWindowTimes[destination] <= fullWindowTicks && view.IsSlow(destination)
	}
	return view.Slots.GetOwner(transfer.Payer) == d.shard && ledger.CheckFrozen(&view.Slots, transfer) == nil &&
		state.GetTransferLimit(view.Timestamp) > 0 && state.CheckAdmission(view, transfer) == nil &&
		!slices.ContainsFunc(transfer.Payments, hasCreditWindow)
}

func (d *censorshipDetector) openNextRequest(state *ledger.State) {
	for ; d.request == nil && len(d.candidates) > 0; d.candidates = d.candidates[1:] {
		if transfer := d.candidates[0].Transfer; d.isAdmissible(d.root, state, transfer) && transfer.VerifySignature() == nil {
			d.startRequest(transfer)
			d.observeBacklog(d.candidates[0].member)
		}
	}
}

func (d *censorshipDetector) startRequest(transfer *protocol.Transfer) {
	d.request = &openRequest{transfer, d.isFull, d.now + responseTicks, d.root.Height}
	d.sendRequest()
}

func (d *censorshipDetector) sendRequest() {
	if transfer := d.request.transfer; d.request.isForLane {
		d.Loop.Send(&InclusionRequest{Escalation{Shard: d.shard, Term: d.term.Number, Transfer: transfer}}, d.term.Leader)
	} else {
		d.Loop.Send(&ingress.Forward{Origin: d.self, Shard: d.shard, Term: d.term.Number, Transfers: []*protocol.Transfer{transfer}}, d.term.Leader)
	}
}
