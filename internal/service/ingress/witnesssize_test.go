package ingress_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

// newFullBucketFixture stages creditCount credits in one inbox bucket of shard 1, and returns 16 further payees of that bucket.
func newFullBucketFixture(t *testing.T, creditCount int) (*querytest.Fixture, []protocol.Payment) {
	f := querytest.NewFixture(t, querytest.Options{AccountCount: 1000, Fee: 1, AccountPrice: 100})
	var payments []protocol.Payment
	for number := 0; len(payments) < creditCount+16; number++ {
		if payee := (protocol.Address{7, 7, byte(number), byte(number >> 8)}); f.Chain.State.Slots.GetOwner(payee) == 1 {
			payments = append(payments, protocol.Payment{Payee: payee, Amount: 1})
		}
	}
	source := f.Chain.State.Shards[0]
	claim := protocol.CreditClaim{Term: source.Term.Number, Height: source.Head.Height + ledger.MaxStagedBatches}
	inbound, _ := f.Shards[1].GetState().GetStreamEnds(0)
	f.Shards[1].Staged = append(f.Shards[1].Staged, ledgertest.ForgeStagedDelivery(claim, 1, inbound, payments[:creditCount]))
	f.RunRounds(2)
	require.Len(t, f.Shards[1].GetState().ProveStaged(payments[0].Payee).Bucket, creditCount)
	return f, payments[creditCount:]
}

func TestWitnessesOfOneClientAreBoundedInBytes(t *testing.T) {
	f, payments := newFullBucketFixture(t, 2048)
	f.Shards[0].IsFrozen = true
	transfers := make([]*protocol.Transfer, 200)
	for index := range transfers {
		payer := ledgertest.FindAccount(f.Chain.State.Slots.SlotTable, 0, index) // One payer would fill only its window of proofs.
		transfers[index] = f.NewTransfer(payer, f.Payee, 1, func(transfer *protocol.Transfer) {
			transfer.Payments, transfer.MaxCharge = payments, protocol.MaxAmount
		})
	}
	f.SubmitTransfers(f.Member, transfers[0])
	f.RunRounds(2)
	require.Greater(t, f.Member.Ingress.MeasureWitnesses(), 1<<20, "a transfer within the share gets its proofs")
	f.SubmitTransfers(f.Member, transfers[1:]...)
	for range 8 {
		f.RunRounds(1)
		require.LessOrEqual(t, f.Member.Ingress.MeasureWitnesses(), ingress.MaxWitnessBytes/2)
	}
}

func TestProofsOfOneResponseRepeatAtMostAWholeInbox(t *testing.T) {
	f, payments := newFullBucketFixture(t, protocol.MaxBlockPayments)
	provePayees := func(count int) error {
		_, err := querytest.AwaitResult(f, func(done func(*query.ProvedPayees, error)) {
			f.Member.Service.ProvePayees(query.Caller{}, 1, slices.Repeat([]protocol.Address{payments[0].Payee}, count), done)
		})
		return err
	}
	require.NoError(t, provePayees(protocol.MaxBlockCredits/protocol.MaxBlockPayments))
	require.ErrorIs(t, provePayees(protocol.MaxBlockCredits/protocol.MaxBlockPayments+1), query.ErrBusy)
}

// Each transfer has too few payees for the window, but its proofs have 1 MB.
func TestInflatedProofsOfOnePayerStayWithinItsWindow(t *testing.T) {
	f, payments := newFullBucketFixture(t, 2048)
	f.Shards[0].IsFrozen = true
	payer, transfers := ledgertest.FindAccount(f.Chain.State.Slots.SlotTable, 0, 0), make([]*protocol.Transfer, 10)
	for index := range transfers {
		transfers[index] = f.NewTransfer(payer, f.Payee, 1, func(transfer *protocol.Transfer) {
			transfer.Payments, transfer.MaxCharge = payments[:12], protocol.MaxAmount
		})
	}
	f.SubmitTransfers(f.Member, transfers...)
	f.RunRounds(3)
	require.InDelta(t, 1<<20, f.Member.Ingress.MeasureWitnesses(), 1<<19)
}
