package payout

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

func TestEditedFilePaysNobodyTwice(t *testing.T) {
	for name, test := range map[string]struct{ rows, expectedNew []Row }{
		"reordered":       {rows: []Row{bob, alice}},
		"removed":         {rows: []Row{bob}},
		"added":           {rows: []Row{alice, bob, carol}, expectedNew: []Row{carol}},
		"equal row added": {rows: []Row{alice, bob, bob}, expectedNew: []Row{bob}},
	} {
		t.Run(name, func(t *testing.T) {
			for _, hasJournal := range []bool{true, false} {
				f := newFixture(t)
				f.requirePaid(alice, bob)
				if !hasJournal {
					f.deleteJournal()
				}
				if name != "reordered" {
					f.requireStopped(ErrChangedFile, test.rows...)
				}
				for _, f.options.IsResume = range []bool{true, false} {
					f.requirePaid(test.rows...)
					f.requireReceived(append(test.expectedNew, alice, bob)...)
				}
			}
		})
	}
}

func TestNewRowInPlaceOfAPaidOneIsAConflict(t *testing.T) {
	f := newFixture(t)
	f.requirePaid(alice, bob)
	for range 2 {
		f.options.IsResume = false
		f.requireStopped(ErrChangedFile, bob, carol)
		f.options.IsResume = true
		f.requireStopped(ErrChangedRow, bob, carol)
		f.deleteJournal()
	}
	f.options.IgnoresOtherPayouts = true
	f.requirePaid(bob, carol)
	f.requireReceived(alice, bob, carol)
}

func TestCorrectionThatAcceptsEarlierPaymentsStopsAtALaterOne(t *testing.T) {
	for _, name := range []string{"", "march"} {
		f := newFixture(t)
		f.options.Name = name
		f.interruptPayout([]Row{alice, bob}, bob.Reference)
		f.options.IsResume, f.options.IgnoresOtherPayouts, f.balance = true, true, 1
		f.options.OnWait = func(time.Duration, string) { f.deliverAllPending(time.Now()) }
		f.requireStopped(client.ErrOutcomeUnknown, alice, carol)
		f.balance = protocol.DevelopmentBalance
		f.requireStopped(ErrChangedRow, alice, carol)
	}
}

// One of two equal rows has executed, and the corrected file has only one.
func TestRemovedDuplicateIsNotResent(t *testing.T) {
	for paidOccurrence := range 2 {
		f := newFixture(t)
		f.payUnmarkedRow(alice, paidOccurrence)
		f.options.IsResume = true
		f.requirePaid(alice)
		f.requireReceived(alice)
	}
}

func TestChangedRowIsNotResent(t *testing.T) {
	f, corrected := newFixture(t), newRow(2, 1, 1, alice.Reference)
	f.setFault(faultLoseRequest)
	_, err := f.runPayout(alice)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	f.setFault(faultNone)
	f.deleteJournal()
	f.requirePaid(corrected)
	f.requireStopped(ErrChangedRow, alice)
	f.deliverAllPending(f.now)
	f.requireReceived(corrected)
}

func TestCostAboveTheLargestAmountDoesNotWrapAround(t *testing.T) {
	f := newFixture(t)
	f.parameters.Fee = 1
	_, err := f.runPayout(newRow(2, 1, protocol.MaxAmount, ""))
	require.ErrorContains(t, err, "cost 18446744073709551617")
	require.Zero(t, f.signedCount)
}

// A payout without a name starts while a named one is about to send, and has one of its rows. Either run may stop.
func TestOverlappingRunsPayEachRowOnce(t *testing.T) {
	f := newFixture(t)
	unnamed, hasOverlapped := f.options, false
	unnamed.Timeout = time.Second
	f.options.Name = "march"
	f.options.BeforeSigning = func() error {
		_, _ = Run(context.WithoutCancel(t.Context()), []Row{bob}, unnamed)
		hasOverlapped = true
		return nil
	}
	_, _ = f.runPayout(alice, bob)
	require.True(t, hasOverlapped)
	require.Equal(t, bob.Amount, f.received[bob.Payee])
}
