package payout

import (
	"context"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

// stoppedLedger is a network whose nodes no longer answer.
type stoppedLedger struct{ Ledger }

func (stoppedLedger) GetBalance(context.Context, protocol.Address, ...protocol.Token) (client.Balance, error) {
	return client.Balance{}, context.DeadlineExceeded
}

// newMovedFixtures returns the payer with the genesis from after a move, and with the one from before it.
func newMovedFixtures(t *testing.T, rowCount int) (current, outdated *fixture, rows []Row) {
	current, rows = newDiskFixture(t, rowCount)
	previous := *current
	previous.Ledger, current.Networks = stoppedLedger{current.ledger}, []protocol.NetworkID{{1}, {2}}
	return current, &previous, rows
}

func TestOutdatedGenesisReportsNoPaidRowAsUnpaid(t *testing.T) {
	for name, removedPaths := range map[string][]string{"intact": nil, "lost record": {"march"}, "lost index": {"home", "key.payments"}} {
		t.Run(name, func(t *testing.T) {
			current, outdated, rows := newMovedFixtures(t, 2)
			require.NoError(t, current.selectRecord("key", "march").payRows(rows...))
			for _, path := range removedPaths {
				require.NoError(t, os.RemoveAll(path))
			}
			report, err := Run(t.Context(), rows, outdated.selectRecord("key", "march").Options)
			require.ErrorIs(t, err, client.ErrOutcomeUnknown)
			require.ErrorContains(t, err, protocol.NetworkID{2}.String())
			require.Equal(t, len(rows), report.UnknownCount)
			require.True(t, report.IsRefused())
		})
	}
}

func TestOutdatedGenesisKeepsTheUnfinishedMarker(t *testing.T) {
	for name, removedPaths := range map[string][]string{"record is lost later": nil, "record is lost first": {"march"}} {
		t.Run(name, func(t *testing.T) {
			current, outdated, rows := newMovedFixtures(t, groupSize+1)
			current.selectRecord("key", "march").payFirstGroup(rows)
			for _, path := range removedPaths {
				require.NoError(t, os.RemoveAll(path))
			}
			require.Error(t, outdated.selectRecord("key", "march").payRows(rows...))
			require.NoError(t, os.RemoveAll("march"))
			require.ErrorIs(t, current.selectRecord("key", "april").payRows(rows...), client.ErrOutcomeUnknown)
			current.requirePayments(rows[:groupSize]...)
		})
	}
}

func TestOneRecordPaysOnTwoUnrelatedNetworks(t *testing.T) {
	f, rows := newDiskFixture(t, 2)
	for _, network := range []protocol.NetworkID{{1}, {2}, {1}} {
		f.Networks = []protocol.NetworkID{network}
		report, err := Run(t.Context(), rows, f.selectRecord("key", "march").Options)
		require.NoError(t, err)
		require.False(t, report.IsRefused())
	}
	f.requirePayments(append(rows, rows...)...)
	require.NoError(t, errors.Join(os.RemoveAll("march"), f.selectRecord("key", "april").payRows(rows...)))
}

func TestFirstPayoutOnAStoppedNetworkIsUnpaid(t *testing.T) {
	_, stopped, rows := newMovedFixtures(t, 2)
	report, err := Run(t.Context(), rows, stopped.selectRecord("key", "march").Options)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.NotErrorIs(t, err, client.ErrOutcomeUnknown)
	require.Equal(t, len(rows), report.UnpaidCount)
}
