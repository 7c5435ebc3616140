package shard

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// inclusionLanePayments is the part of each block that is reserved for inclusion requests.
const inclusionLanePayments = protocol.MaxBlockPayments / 8

// checkEscalatedTransfer limits a transfer to one seat's share of the lane, so that one block has capacity
// for a request from every member. It does not check the signature.
func checkEscalatedTransfer(network protocol.NetworkID, committee *protocol.Committee, transfer *protocol.Transfer) error {
	if limit := max(inclusionLanePayments/committee.Size(), 1); transfer.GetWeight() > limit {
		return fmt.Errorf("escalated transfer %s has the weight %d, expected at most %d", transfer.ID, transfer.GetWeight(), limit)
	}
	if len(transfer.Payments) > 0 && transfer.Payments[0].IsDeposit() {
		return fmt.Errorf("escalated transfer %s is a deposit, of which a block holds only %d", transfer.ID, protocol.MaxBlockDeposits)
	}
	return cmp.Or(transfer.Validate(network), transfer.VerifyWitness())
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
	// Every member requests the same transfers, so most requests need no signature check.
	isVerified := func(entry escalatedTransfer) bool {
		return entry.Signature == transfer.Signature && entry.BodyHash() == transfer.BodyHash()
	}
	if !slices.ContainsFunc(l.entries, isVerified) {
		if err := transfer.VerifySignature(); err != nil {
			return err
		}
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
