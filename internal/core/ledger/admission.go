package ledger

import (
	"sync"

	"github.com/salvora/salvora/protocol"
)

// admissionCheck holds the buffers for a block of one transfer.
type admissionCheck struct {
	balances  balanceChanges
	transfers transferSet
	loaded    [1]loadedTransfer
	outcomes  [1]protocol.Outcome // Discarded, so it needs no body hash.
	debits    [1]protocol.Debit
}

// admissionChecks recycles buffers. It carries no state from one use to the next.
var admissionChecks = sync.Pool{New: func() any { return new(admissionCheck) }}

// CheckAdmission returns nil if transfer could be the first of the block after s. It verifies neither
// the signature nor Transfer.VerifyWitness. Insufficient funds are no error: they lead to a recorded rejection. Neither is a
// frozen slot: the transfer waits at the leader until the move ends.
func (s *State) CheckAdmission(view RootView, transfer *protocol.Transfer) (err error) {
	s.withLoadedTransfer(view, transfer, func(t *transferSet, loaded *loadedTransfer) { err = t.applyTransfer(view, loaded) })
	return err
}

// withLoadedTransfer calls use with transfer as the first of the block after s. Its arguments are valid until it returns.
func (s *State) withLoadedTransfer(view RootView, transfer *protocol.Transfer, use func(*transferSet, *loadedTransfer)) {
	check := admissionChecks.Get().(*admissionCheck)
	defer admissionChecks.Put(check)
	t := &check.transfers
	defer t.releaseState()
	check.balances.resetChanges(s.adoptOwners(view.GetSlotMap(), transfer.Payer), 1+len(transfer.Payments))
	t.resetTransfers(&check.balances, view.GetTimestamp(), check.outcomes[:0], check.debits[:0])
	t.loadTransfers(check.loaded[:], []*protocol.Transfer{transfer})
	use(t, &check.loaded[0])
}
