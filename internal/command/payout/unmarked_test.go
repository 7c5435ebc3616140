package payout

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/wallet"
	"github.com/salvora/salvora/internal/core/orders"
	"github.com/salvora/salvora/protocol"
)

// newUnmarkedFixture has the journal and the debits that the release d197c9fd wrote on a real cluster, with development key 0. Its
// payouts are "finished", "interrupted" with its second row in flight, and "corrected", whose file has replaced replaced.csv.
func newUnmarkedFixture(t *testing.T) (_ *fixture, files map[string][]Row) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/d197c9fd")))
	f, journal := newFixture(t), &wallet.Journal{Directory: filepath.Join(directory, "journal")}
	f.options.JournalDirectories, f.options.IsIdempotencyKey = []string{journal.Directory}, true
	records, err := journal.ReadRecords()
	require.NoError(t, err)
	var log orders.Log
	for _, data := range records {
		record := orders.NewRecordKey(protocol.DeriveDevelopmentKey(0)).OpenRecord(data)
		for _, debit := range record.Debits {
			debit.Timestamp = protocol.NewTimestamp(f.now)
			log.AddDebit(debit)
		}
		f.options.Networks = []protocol.NetworkID{record.Network}
	}
	for _, debit := range log.ListDebits(0) {
		f.debits = append(f.debits, *debit)
	}
	files = make(map[string][]Row)
	for _, name := range []string{"finished", "interrupted", "replaced", "corrected"} {
		file, err := os.Open(filepath.Join(directory, name+".csv"))
		require.NoError(t, err)
		files[name], err = ReadRows(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	return f, files
}

func TestPayoutsOfAReleaseWithoutMarkersContinue(t *testing.T) {
	f, files := newUnmarkedFixture(t)
	f.options.OnWait = func(time.Duration, string) { require.Fail(t, "the same rows need no wait") }
	for _, f.options.Name = range []string{"finished", "corrected"} {
		require.Equal(t, len(files[f.options.Name]), f.requirePaid(files[f.options.Name]...).EarlierCount)
	}
	f.requireStopped(ErrChangedFile, files["replaced"]...)
	require.Len(t, f.debits, 4)

	f.options.Name, f.options.IsIdempotencyKey = "other", false
	f.requireStopped(ErrOtherPayout, files["interrupted"][1])
	f.options.Name, f.options.IsIdempotencyKey = "interrupted", true
	require.Equal(t, 1, f.requirePaid(files["interrupted"]...).EarlierCount)
	f.requireReceived(append(append(files["finished"], files["corrected"]...), files["interrupted"]...)...)
}

func TestEditWaitsForTheTransfersOfAReleaseWithoutMarkers(t *testing.T) {
	for name, hasJournal := range map[string]bool{"journal": true, "no journal": false} {
		t.Run(name, func(t *testing.T) {
			f, files := newUnmarkedFixture(t)
			if f.options.Name, f.options.IsResume = "interrupted", true; !hasJournal {
				f.deleteJournal()
			}
			inFlight := files["interrupted"][1]
			id := rowID{payout: computePayoutTag(f.options.Name), row: computeRowTag(inFlight.Order, 0)}
			order := client.Order{ID: id.encode(), Payments: []protocol.Payment{inFlight.Payment}, Reference: []byte(inFlight.Reference)}
			f.pending = []pendingTransfer{{order: order, anchor: protocol.NewTimestamp(f.now)}}
			f.options.OnWait = func(time.Duration, string) { f.deliverAllPending(time.Now()) }
			files["interrupted"][1].Reference = "edited"
			f.requireStopped(ErrChangedRow, files["interrupted"]...)
			f.requirePaid(files["interrupted"][0], inFlight)
		})
	}
}
