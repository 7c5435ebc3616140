package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// ProvePayees returns a proof for each of payees. final proves the header of s as a head.
func (s *State) ProvePayees(final *protocol.HeaderProof, payees []protocol.Address) []*protocol.PayeeProof {
	proofs := make([]*protocol.PayeeProof, len(payees))
	var absentProofs []*protocol.PayeeProof
	var absentPayees []protocol.Address
	for index, payee := range payees {
		key := payee.AccountKey()
		proof := &protocol.PayeeProof{Payee: payee, RootHeight: final.Root.Header.Height, Summary: s.summary}
		if proof.Record, proof.Exists = s.tables[protocol.TableAccounts].ProveMembership(key[:]); !proof.Exists {
			absentProofs, absentPayees = append(absentProofs, proof), append(absentPayees, payee)
		}
		proofs[index] = proof
	}
	head := final.GetHeadState()
	for index, inbox := range s.staged.proveBuckets(absentPayees) {
		absentProofs[index].Inbox = inbox
		absentProofs[index].Exists = absentProofs[index].DeriveExists(head)
	}
	return proofs
}

// ListWitnessPayees returns the payees for which transfer needs a proof in the block after s, and whether its witness
// and its leaves are valid at view and cover them.
func (s *State) ListWitnessPayees(view RootView, transfer *protocol.Transfer) (payees []protocol.Address, isComplete bool) {
	isComplete = checkWitness(view, transfer) == nil
	if !slices.ContainsFunc(transfer.Payments, s.withViewRules(view).isBelowAccountPrice) {
		return nil, isComplete
	}
	s.withLoadedTransfer(view, transfer, func(t *transferSet, loaded *loadedTransfer) {
		for _, payee := range t.listUnknownPayees(loaded) {
			if t.needsProof(payee) {
				payees = append(payees, payee.address)
				isComplete = isComplete && (transfer.Witness.FindProof(payee.address) != nil || t.requireLeaf(view, loaded, payee) == nil)
			}
		}
	})
	return payees, isComplete
}

// checkWitness checks the proofs of transfer against the root chain. A nil view accepts all.
//
// Accounts are never deleted, so a payee that existed still does. One that did not may have been created since, so only
// a root block from the transfer's anchor time on can justify the account price (S23).
func checkWitness(view RootView, transfer *protocol.Transfer) error {
	if view == nil {
		return nil
	}
	for _, proof := range transfer.Witness.GetProofs() {
		if proof.RootHeight > view.GetHeight() {
			return fmt.Errorf("%w: the proof for %s is of root height %d, expected at most %d", ErrWitnessAhead, proof.Payee, proof.RootHeight, view.GetHeight())
		}
		shard := view.GetSlotMap().GetOwner(proof.Payee)
		head, timestamp, found := view.FindHeadState(shard, proof.RootHeight)
		if !found {
			return fmt.Errorf("%w: the head of shard %d at root height %d has expired at root height %d", ErrUnusableWitness, shard, proof.RootHeight, view.GetHeight())
		}
		if err := proof.VerifyHead(head); err != nil {
			return fmt.Errorf("%w: %w", ErrUnusableWitness, err)
		}
		if !proof.Exists && timestamp < transfer.AnchorTime {
			return fmt.Errorf("%w: %s is absent at time %d, which is before anchor_time %d", ErrUnusableWitness, proof.Payee, timestamp, transfer.AnchorTime)
		}
	}
	return nil
}

func validateWitnesses(view RootView, block *protocol.ShardBlock) error {
	for _, transfer := range block.Body.Transfers {
		if transfer.Witness == nil {
			continue
		}
		if err := cmp.Or(checkWitness(view, transfer), transfer.VerifyWitness()); err != nil {
			return wrapTransferError(block, transfer, err)
		}
	}
	return nil
}
