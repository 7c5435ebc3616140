package shard

import (
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// inclusionLanePayments is the part of each block that is reserved for inclusion requests.
const inclusionLanePayments = protocol.MaxBlockPayments / 8

// checkEscalatedTransfer limits a transfer to one seat's share of the lane, so that one block has capacity
// for a request from every member. It does not check the signature.
func checkEscalatedTransfer(network protocol.NetworkID, committee *protocol.Committee, transfer *protocol.Transfer) error {
	if limit := max(inclusionLanePayments/committee.Size(), 1); len(transfer.Payments) > limit {
		return fmt.Errorf("escalated transfer %s has %d payees, expected at most %d", transfer.ID, len(transfer.Payments), limit)
	}
	if len(transfer.Payments) > 0 && transfer.Payments[0].IsDeposit() {
		return fmt.Errorf("escalated transfer %s is a deposit, of which a block holds only %d", transfer.ID, protocol.MaxBlockDeposits)
	}
	return transfer.Validate(network)
}

// escalatedTransfer is a transfer and the member that sent it.
type escalatedTransfer struct {
	*protocol.Transfer
	member protocol.ValidatorID
}

func findMemberEntry(entries []escalatedTransfer, member protocol.ValidatorID) int {
	return slices.IndexFunc(entries, func(entry escalatedTransfer) bool { return entry.member == member })
}

// inclusionLane holds a leader's latest InclusionRequest from each member. Its transfers bypass the
// pool and the block size limit, so an honest leader can include them under any load.
type inclusionLane struct{ entries []escalatedTransfer }

func (l *inclusionLane) addRequest(member protocol.ValidatorID, transfer *protocol.Transfer) error {
	if err := transfer.VerifySignature(); err != nil {
		return err
	}
	if index := findMemberEntry(l.entries, member); index >= 0 {
		l.entries[index].Transfer = transfer
	} else {
		l.entries = append(l.entries, escalatedTransfer{transfer, member})
	}
	return nil
}

// takeTransfers empties the lane. A member repeats a request that the block has left out.
func (l *inclusionLane) takeTransfers() (transfers []*protocol.Transfer) {
	for _, entry := range l.entries {
		transfers = append(transfers, entry.Transfer)
	}
	l.entries = nil
	return transfers
}

// censorshipDetector tests, for one term, whether the leader includes the transfers that members
// escalate. An Escalation is no evidence: each member sends the transfer to the leader itself and
// times only its own request, so faulty members cannot turn honest ones against an honest leader.
type censorshipDetector struct {
	*environment
	shard protocol.ShardID
	term  *rootchain.Term

	overdue        *protocol.Transfer // This validator's own, until the next final block.
	nextEscalation time.Duration
	candidates     []escalatedTransfer // In arrival order, at most one from each member.
	request        *openRequest
	isCensoring    bool
}

// openRequest is overdue only by both deadlines: a root stall passes one, and catching up the other.
type openRequest struct {
	InclusionRequest
	deadline           time.Duration
	deadlineRootHeight protocol.RootHeight
}

func (d *censorshipDetector) addCandidate(member protocol.ValidatorID, transfer *protocol.Transfer) {
	if findMemberEntry(d.candidates, member) < 0 {
		d.candidates = append(d.candidates, escalatedTransfer{transfer, member})
	}
}

func (d *censorshipDetector) reportOverdue(transfer *protocol.Transfer) {
	if d.overdue == nil && checkEscalatedTransfer(d.network, d.term.Committee, transfer) == nil {
		d.overdue = transfer
	}
}

// observeBlock takes a final block of the term.
func (d *censorshipDetector) observeBlock(execution *ledger.Execution) {
	if d.request != nil {
		// Another transfer of the payer may have spent the fee, so any of them satisfies the request.
		isFromPayer := func(transfer *protocol.Transfer) bool { return transfer.Payer == d.request.Transfer.Payer }
		if !d.isAdmissible(execution.State, d.request.Transfer) || slices.ContainsFunc(execution.Block.Body.Transfers, isFromPayer) {
			d.request = nil
		} else if execution.Block.Header.RootHeight >= d.request.deadlineRootHeight && d.Loop.Elapsed() >= d.request.deadline {
			d.isCensoring = true
		}
	}
	if d.overdue != nil && d.Loop.Elapsed() >= d.nextEscalation && d.isAdmissible(execution.State, d.overdue) {
		d.nextEscalation = d.Loop.Elapsed() + d.parameters.LeaderTimeout
		// Under overload every member has overdue transfers, and the draw keeps most from broadcasting.
		if d.Loop.Random().IntN(1+len(d.candidates)*len(d.candidates)) == 0 {
			d.Loop.Send(&Escalation{Shard: d.shard, Term: d.term.Number, Transfer: d.overdue}, d.term.Committee.Members...)
		}
	}
	d.overdue = nil
}

func (d *censorshipDetector) isAdmissible(final *ledger.State, transfer *protocol.Transfer) bool {
	return ledger.CheckFrozen(&d.root.Slots, transfer) == nil && final.CheckAdmission(d.root, transfer) == nil
}

// sendRequest runs at each root block. It repeats the open request, or opens one for the next candidate.
func (d *censorshipDetector) sendRequest(final *ledger.State) {
	if d.request != nil && !d.isAdmissible(final, d.request.Transfer) {
		d.request = nil
	}
	for ; d.request == nil && len(d.candidates) > 0; d.candidates = d.candidates[1:] {
		if transfer := d.candidates[0].Transfer; d.isAdmissible(final, transfer) && transfer.VerifySignature() == nil {
			d.request = &openRequest{
				InclusionRequest:   InclusionRequest{Escalation{Shard: d.shard, Term: d.term.Number, Transfer: transfer}},
				deadline:           d.Loop.Elapsed() + d.parameters.LeaderTimeout,
				deadlineRootHeight: d.root.Height + protocol.RootHeight(d.parameters.LeaderTimeout*3/4/d.parameters.RootInterval),
			}
		}
	}
	if d.request != nil {
		d.Loop.Send(&d.request.InclusionRequest, d.term.Leader)
	}
}
