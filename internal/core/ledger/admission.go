package ledger

import (
	"slices"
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

// batchCheck holds the buffers of CheckAdmissions. Its outcomes are discarded too.
type batchCheck struct {
	balances   balanceChanges
	transfers  transferSet
	outcomes   []protocol.Outcome
	debits     []protocol.Debit
	bodyHashes []protocol.Hash
}

// These pools recycle buffers, and carry no state from one use to the next. They are apart from each other and from
// executors, because a reset takes the time of the largest earlier use.
var (
	admissionChecks = sync.Pool{New: func() any { return new(admissionCheck) }}
	batchChecks     = sync.Pool{New: func() any { return new(batchCheck) }}
)

// CheckAdmission returns nil if transfer could be the first of the block after s. It verifies neither
// the signature nor Transfer.VerifyWitness. Insufficient funds are no error: they lead to a recorded rejection. Neither is a
// frozen slot: the transfer waits at the leader until the move ends.
func (s *State) CheckAdmission(view RootView, transfer *protocol.Transfer) (err error) {
	s.withLoadedTransfer(view, transfer, func(t *transferSet, loaded *loadedTransfer) { err = t.applyTransfer(view, loaded) })
	return err
}

// CheckAdmissions returns an error for each of transfers: nil if the block after s could hold it behind the earlier ones, and
// otherwise the result of CheckAdmission. It looks up their records together, so that the cache misses overlap.
func (s *State) CheckAdmissions(view RootView, transfers []*protocol.Transfer) []error {
	var applied []*protocol.Transfer
	if len(transfers) > 1 && view.GetSlotMap().Version == s.header.Slots.Version {
		check := batchChecks.Get().(*batchCheck)
		defer batchChecks.Put(check)
		t, count := &check.transfers, len(transfers)
		defer t.releaseState()
		check.outcomes, check.debits, check.bodyHashes = slices.Grow(check.outcomes, count), slices.Grow(check.debits, count), slices.Grow(check.bodyHashes, count)
		check.balances.resetChanges(s.withViewRules(view), 2*count)
		t.resetTransfers(&check.balances, view.GetTimestamp(), check.outcomes, check.debits)
		applied, _ = t.applyTransfers(view, transfers, check.bodyHashes[:count])
	}
	errs := make([]error, len(transfers))
	for index, transfer := range transfers {
		if len(applied) > 0 && applied[0] == transfer {
			applied = applied[1:]
		} else {
			errs[index] = s.CheckAdmission(view, transfer)
		}
	}
	return errs
}

// withLoadedTransfer calls use with transfer as the first of the block after s. Its arguments are valid until it returns.
func (s *State) withLoadedTransfer(view RootView, transfer *protocol.Transfer, use func(*transferSet, *loadedTransfer)) {
	check := admissionChecks.Get().(*admissionCheck)
	defer admissionChecks.Put(check)
	t := &check.transfers
	defer t.releaseState()
	check.balances.resetChanges(s.withViewRules(view).adoptOwners(view.GetSlotMap(), transfer.Payer), 1+len(transfer.Payments))
	t.resetTransfers(&check.balances, view.GetTimestamp(), check.outcomes[:0], check.debits[:0])
	t.loadTransfers(check.loaded[:], []*protocol.Transfer{transfer})
	use(t, &check.loaded[0])
}
