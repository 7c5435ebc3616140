package payout

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/legacy/payerrecord"
	"github.com/salvora/salvora/protocol"
)

// interruptUnmarkedPayout leaves what a release without markers does after paidCount of rows.
func (f *fixture) interruptUnmarkedPayout(rows []Row, paidCount int) {
	var orders []Order
	for index, row := range rows {
		if orders = append(orders, row.Order); index < paidCount {
			f.payUnmarkedRow(row, 0)
		}
	}
	v := &version{Network: f.options.Networks[0], Name: f.options.Name, FileName: f.options.FileName, RowsHash: payerrecord.HashRows(orders), IsSending: true}
	require.NoError(f.t, versionStore{f.options.JournalDirectories, f.options.Networks}.addVersion(v, rows))
}

// The user retries one set of invoices under any name until a command succeeds, and then repeats only the interrupted names.
// Unrelated files without a name run in between. One seed in four loses journals, and has only the faults that the ledger shows.
func TestS7RetriesUnderOtherNamesPayEachInvoiceOnce(t *testing.T) {
	seedCount := uint64(400)
	if testing.Short() {
		seedCount = 60
	}
	files := [][]Row{{alice, bob}, {alice, bob}, {bob}, {alice, bob, carol}}
	for seed := range seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, random, losesJournals := newFixture(t), rand.New(rand.NewPCG(seed, 2)), seed%4 == 0
			names, creationTimes := []string{"", "march", "retry", "rest"}, make(map[string]time.Time)
			var interruptedNames []string
			if !losesJournals && random.IntN(2) == 0 {
				f.options.Name = names[random.IntN(2)]
				f.interruptUnmarkedPayout(files[0], random.IntN(3))
				interruptedNames, creationTimes[f.options.Name] = append(interruptedNames, f.options.Name), time.Time{}
			}
			for step := range 8 {
				f.now = f.now.Add(2 * time.Minute)
				if losesJournals && random.IntN(2) == 0 {
					f.deleteJournal()
				}
				f.setFault(faultNone)
				if f.markerFault = faultNone; random.IntN(4) == 0 || len(names) == 0 {
					f.options.Name, f.options.FileName, f.options.IsResume, f.options.CreatedAt = "", fmt.Sprintf("/%d.csv", step), false, time.Time{}
					f.requirePaid(newRow(2, byte(10+step), 1, "unrelated"))
					continue
				}
				name, rows := names[random.IntN(len(names))], files[random.IntN(len(files))]
				if _, isUsed := creationTimes[name]; !isUsed {
					creationTimes[name] = []time.Time{{}, f.now}[random.IntN(2)]
				}
				f.options.Name, f.options.FileName, f.options.IsResume = name, "/rows.csv", random.IntN(2) == 0
				if !losesJournals {
					f.options.CreatedAt = creationTimes[name]
				}
				switch draw := random.IntN(5); {
				case draw < 2:
					f.setFault(faultLoseRequest, bob.Reference)
				case draw == 2 && !losesJournals:
					f.setFault(faultLoseAnswer, bob.Reference)
				case draw == 3 && !losesJournals:
					f.markerFault = faultLoseRequest
				}
				_, err := f.runPayout(rows...)
				t.Logf("name %q, %d rows, resume %t, created at %v: %v", name, len(rows), f.options.IsResume, f.options.CreatedAt, err)
				if errors.Is(err, client.ErrOutcomeUnknown) && !slices.Contains(interruptedNames, name) {
					interruptedNames = append(interruptedNames, name)
				} else if err == nil {
					names = slices.Clone(interruptedNames)
				}
				for _, row := range files[len(files)-1] {
					require.LessOrEqual(t, f.received[row.Payee], row.Amount, "line %d", row.LineNumber)
				}
			}
		})
	}
}

func TestCorrectionStopsAtARowThatAnotherPayoutHasPaid(t *testing.T) {
	f := newFixture(t)
	f.options.Name = "march"
	f.interruptPayout([]Row{alice, bob, unrelatedRow}, bob.Reference, unrelatedRow.Reference)
	f.deleteJournal()
	f.options.Name = "rest"
	f.requirePaid(bob)
	f.options.Name, f.options.IsResume = "march", true
	f.requireStopped(ErrOtherPayout, alice, bob, carol)
}

func TestUnmarkedPayoutWithACreationTimeContinuesOnlyWithoutAName(t *testing.T) {
	f := newFixture(t)
	f.options.CreatedAt = f.now
	f.interruptUnmarkedPayout([]Row{alice, bob}, 1)
	f.options.Name, f.options.IsIdempotencyKey = "march", true
	f.requireStopped(ErrOtherPayout, alice, bob)
	f.options.Name, f.options.IsIdempotencyKey = "", false
	f.requirePaid(alice, bob)
	f.requireReceived(alice, bob)
}

// lookupHookLedger calls onLookup between a run's first read and its marker.
type lookupHookLedger struct {
	*fakeLedger
	onLookup func()
}

func (l lookupHookLedger) GetShard(protocol.Address) protocol.ShardID {
	l.onLookup()
	return 0
}

func TestFileThatStartsUnderTwoNamesBlocksNoLaterPayout(t *testing.T) {
	for _, name := range []string{"", "copy"} {
		for _, sharesJournal := range []bool{true, false} {
			f := newFixture(t)
			first := f.options
			if first.Name = "march"; !sharesJournal {
				first.JournalDirectories = nil
			}
			f.options.Name, f.options.Ledger = name, lookupHookLedger{f.fakeLedger, func() {
				first.BeforeSigning = func() error { return client.ErrOutcomeUnknown }
				_, _ = Run(context.WithoutCancel(t.Context()), []Row{alice}, first)
			}}
			f.requireStopped(ErrOtherPayout, alice)
			require.Equal(t, sharesJournal, len(f.debits) == 1, "the journal stops the run before its marker")
			f.options.Ledger = f.fakeLedger
			for _, f.options.Name = range []string{"march", "april", "may"} {
				f.requirePaid(alice)
			}
			if f.options.Name = name; !sharesJournal { // Without a marker, the name is a new one.
				f.requireStopped(ErrOtherPayout, alice)
			}
			f.requireReceived(alice, alice, alice)
		}
	}
}

func TestAbandonedFileWithoutANameBlocksNoOtherAndStaysUnfinished(t *testing.T) {
	for _, hasJournal := range []bool{true, false} {
		f := newFixture(t)
		if !hasJournal {
			f.options.JournalDirectories = nil
		}
		f.interruptPayout([]Row{alice, bob}, bob.Reference)
		f.options.FileName = "/other.csv"
		f.requirePaid(carol)
		f.options.Name = "march"
		f.requireStopped(ErrOtherPayout, alice, bob)
		f.requireStopped(ErrOtherPayout, alice)
		f.requirePaid(carol)
		f.options.Name, f.options.FileName = "", "/rows.csv"
		f.requirePaid(alice, bob)
		f.options.Name = "april"
		f.requirePaid(alice)
		f.requireReceived(alice, alice, bob, carol, carol)
	}
}

func TestFileWithoutANameReplacesTheUnfinishedOneAtItsPath(t *testing.T) {
	f := newFixture(t)
	f.interruptPayout([]Row{bob})
	f.requirePaid(carol)
	f.deleteJournal()
	f.requireStopped(ErrChangedFile, bob)
}

func TestMaxChargeOfAFileWithoutANameCountsNoOtherFile(t *testing.T) {
	for _, isResume := range []bool{false, true} {
		f := newFixture(t)
		f.parameters.Fee, f.options.MaxCharge, f.options.IsResume = 1, new(protocol.Amount(2)), isResume
		for _, row := range []Row{alice, bob, carol, alice} {
			require.EqualValues(t, 2, f.requirePaid(row).MaxCharge)
		}
		f.options.IsResume = true
		_, err := f.runPayout(carol, newRow(5, 4, 40, "d"))
		require.ErrorContains(t, err, (&client.ChargeError{Required: 4, Limit: 2}).Error())
	}
}

func TestUnmarkedPayoutNeedsOneMoreFeeWithoutItsJournal(t *testing.T) {
	f := newFixture(t)
	f.parameters.Fee, f.options.Name, f.options.MaxCharge = 1, "march", new(protocol.Amount(3))
	f.payUnmarkedRow(alice, 0)
	f.requirePaid(alice, bob)
	f.requireReceived(alice, bob)
}

func TestPaidFileNeedsNoFundsForAMarker(t *testing.T) {
	f := newFixture(t)
	f.parameters.Fee, f.options.Name = 1, "march"
	f.requirePaid(alice, bob)
	f.balance = 0
	for _, f.options.IsResume = range []bool{true, false} {
		f.requirePaid(alice)
	}
}

func TestRemovalFromAnUnmarkedPayoutStopsItsFileOnAnyMachine(t *testing.T) {
	f := newFixture(t)
	f.options.Name, f.options.IsResume = "march", true
	f.interruptUnmarkedPayout([]Row{alice, bob}, 1)
	f.requirePaid(alice)
	f.deleteJournal()
	f.options.IsResume = false
	f.requireStopped(ErrChangedFile, alice, bob)
}

func TestFinishedUnmarkedFileWithoutANameCancelsNoOther(t *testing.T) {
	f := newFixture(t)
	f.interruptUnmarkedPayout([]Row{alice}, 1)
	f.requirePaid(alice)
	f.options.FileName = "/other.csv"
	f.interruptPayout([]Row{bob})
	f.options.FileName, f.options.IsResume = "/rows.csv", true
	f.requirePaid(alice)
	f.options.FileName, f.options.IsResume = "/other.csv", false
	f.requirePaid(bob)
}

func TestRunThatLosesTheWaitForTheLockReportsUnknownRows(t *testing.T) {
	f := newFixture(t)
	unlock, err := versionStore{directories: f.options.JournalDirectories}.lockVersions(t.Context())
	require.NoError(t, err)
	defer unlock()
	require.Equal(t, 1, f.requireStopped(client.ErrOutcomeUnknown, alice).UnknownCount)
}

func TestCreationTimeHidesNoUnfinishedPayoutWithoutAJournal(t *testing.T) {
	for _, hasPrunedDebits := range []bool{false, true} {
		f := newFixture(t)
		f.options.Name = "march"
		f.interruptPayout([]Row{alice, bob}, bob.Reference)
		f.deleteJournal()
		if f.now = f.now.Add(time.Hour); hasPrunedDebits {
			f.prunedTime = f.now.Add(-protocol.HistoryDuration)
		}
		f.options.Name, f.options.CreatedAt = "retry", f.now
		f.requireStopped(ErrOtherPayout, alice, bob)
		f.requirePaid(carol)
	}
}

// No journal, validator or gateway has the debits of march.
func TestCreationTimeHidesNoPrunedPayout(t *testing.T) {
	f := newFixture(t)
	f.options.Name = "march"
	f.interruptPayout([]Row{alice, bob}, bob.Reference)
	f.deleteJournal()
	f.prunedTime, f.now = f.now.Add(time.Second), f.now.Add(protocol.HistoryDuration)
	f.options.Name, f.options.CreatedAt = "retry", f.now
	_, _ = f.runPayout(alice, bob)
	knownbug.Expect(t, "created-at-other-name", knownbug.Checks{
		Fixed: func(t testing.TB) { require.Equal(t, alice.Amount, f.received[alice.Payee]) },
		Bound: func(t testing.TB) { require.LessOrEqual(t, f.received[alice.Payee], 2*alice.Amount) },
	})
}

// The first file without a name is pruned, so the count in the marker of the second includes a row that the run cannot read.
func TestPartialHistoryShowsWhetherAPayoutIsFinished(t *testing.T) {
	for _, isFinished := range []bool{true, false} {
		f := newFixture(t)
		f.requirePaid(carol)
		f.now = f.now.Add(2 * protocol.HistoryDuration)
		if f.selectFile("/other.csv", false); isFinished {
			f.requirePaid(alice, bob)
		} else {
			f.interruptPayout([]Row{alice, bob}, bob.Reference)
		}
		f.deleteJournal()
		f.options.Name, f.options.CreatedAt, f.prunedTime = "april", f.now, f.now.Add(-protocol.HistoryDuration)
		if isFinished {
			f.requirePaid(alice, bob)
		} else {
			f.requireStopped(ErrOtherPayout, alice, bob)
		}
	}
}
