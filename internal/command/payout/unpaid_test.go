package payout

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

func TestLaggingNodeProvesNoRowUnpaid(t *testing.T) {
	f := newFixture(t)
	haltTime := protocol.NewTimestamp(f.now)
	f.requirePaid(alice)
	f.deleteJournal()
	f.haltTime, f.balance = haltTime, 0
	require.Equal(t, 1, f.requireStopped(client.ErrOutcomeUnknown, alice).UnknownCount)
}

func TestRowThatAnotherRunHasPaidMeanwhileIsNotUnpaid(t *testing.T) {
	f, errStopped := newFixture(t), errors.New("stopped")
	other := f.options
	other.JournalDirectories = nil
	f.options.BeforeSigning = func() error {
		_, err := Run(context.WithoutCancel(t.Context()), []Row{alice}, other)
		return errors.Join(err, errStopped)
	}
	report, err := f.runPayout(alice)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.Zero(t, report.UnpaidCount)
}

func TestRowOfARunningProcessIsNotUnpaid(t *testing.T) {
	f := newFixture(t)
	other := f.options
	other.MaxCharge, f.parameters.Fee = new(protocol.Amount(0)), 1
	f.options.BeforeSigning = func() error {
		report, err := Run(context.WithoutCancel(t.Context()), []Row{alice}, other)
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		require.Zero(t, report.UnpaidCount)
		return nil
	}
	f.requirePaid(alice)
}

func TestTransferThatArrivesDuringTheProofIsNotUnpaid(t *testing.T) {
	f := newFixture(t)
	f.interruptPayout([]Row{alice})
	f.deleteJournal()
	f.balance = 0
	f.options.OnWait = func(time.Duration, string) { f.deliverAllPending(time.Now()) }
	require.Zero(t, f.requireStopped(client.ErrOutcomeUnknown, alice).UnpaidCount)
}

func TestOutcomesKeepOnlyThePaymentsOfTheirPayout(t *testing.T) {
	f := newFixture(t)
	f.options.Name = "march"
	f.setFault(faultReject, bob.Reference)
	report, _ := f.runPayout(alice, bob)
	var earlier strings.Builder
	require.NoError(t, report.WriteOutcomes(&earlier, nil))
	require.Contains(t, earlier.String(), ",unpaid,")
	for name, expected := range map[string]string{"march": `(?s)\n3,unknown,.*\n2,paid,.*\n2,unknown,`, "april": `(?s)\n3,unknown,.*\n2,unknown,.*\n2,unknown,`} {
		var output strings.Builder
		require.NoError(t, NewUnknownReport([]Row{bob, alice, alice}, name).WriteOutcomes(&output, []byte(earlier.String())))
		require.Regexp(t, expected, output.String())
	}
}

func TestMaxChargeNeedCoverOnlyTheCurrentFee(t *testing.T) {
	f := newFixture(t)
	f.parameters.Fee, f.nextFee, f.options.MaxCharge = 10, 20, new(protocol.Amount(30))
	f.balance = alice.Amount + bob.Amount + 30
	require.EqualValues(t, 30, f.requirePaid(alice, bob).MaxCharge)
}

func TestUpgradeDuringARunDoesNotExceedMaxCharge(t *testing.T) {
	for _, fee := range []protocol.Amount{0, 10} {
		f := newFixture(t)
		f.parameters.Fee, f.options.MaxCharge = fee, new(3*fee)
		f.options.BeforeSigning = func() error {
			f.parameters.Fee = 20
			return nil
		}
		report, err := f.runPayout(alice, bob)
		require.ErrorContains(t, err, "prices have risen")
		require.Equal(t, 2, report.UnpaidCount)
		f.requireReceived()
	}
}

// stalledLedger answers nothing about the payees in shard 1.
type stalledLedger struct{ *fakeLedger }

func (l stalledLedger) GetRequiredCharge(ctx context.Context, payments ...protocol.Payment) (protocol.Amount, error) {
	if l.GetShard(payments[0].Payee) == 1 {
		<-ctx.Done()
		return 0, context.Cause(ctx)
	}
	return l.fakeLedger.GetRequiredCharge(ctx, payments...)
}

func (l stalledLedger) PayOrder(ctx context.Context, order client.Order, until client.Status, _ ...protocol.Token) (client.OrderResult, error) {
	if l.GetShard(order.Payments[0].Payee) == 1 {
		<-ctx.Done()
		return client.OrderResult{}, client.ErrOutcomeUnknown
	}
	return l.fakeLedger.PayOrder(ctx, order, until)
}

func TestStalledCommitteeStopsOnlyItsOwnRows(t *testing.T) {
	for _, accountPrice := range []protocol.Amount{0, 5} {
		f := newFixture(t)
		f.options.Ledger, f.options.Payer, f.parameters.AccountPrice = stalledLedger{f.fakeLedger}, stalledLedger{f.fakeLedger}, accountPrice
		var rows []Row
		for index := range maxRowsInFlight {
			row := newRow(index+2, 9, 5, "")
			row.Payee[2] = 1
			rows = append(rows, row)
		}
		report, err := f.runPayout(append(rows, alice, bob)...)
		require.Error(t, err)
		require.Equal(t, 2, report.PaidCount)
		f.requireReceived(alice, bob)
	}
}
