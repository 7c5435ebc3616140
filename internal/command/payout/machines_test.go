package payout

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

// machine is one run's view of the ledger: through a node that lags, by a wrong clock, and over a link that delays and loses
// requests. Its delays follow from the seed and the transfer, and not from the order of goroutines.
type machine struct {
	*fakeLedger
	seed uint64
	// clockError is the local time minus the true one. lag is how far the node is behind.
	clockError, lag time.Duration
	// suspendedUntil holds back each request that is made after suspendedFrom.
	suspendedFrom, suspendedUntil time.Time

	sessionMutex sync.Mutex
	sessionTime  protocol.Timestamp // No read is older.
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit))).Truncate(time.Millisecond)
}

func newMachine(l *fakeLedger, random *rand.Rand, startTime time.Time, maxSuspension time.Duration) *machine {
	m := &machine{fakeLedger: l, seed: random.Uint64(), clockError: []time.Duration{0, 0, 8 * time.Second, 90 * time.Second, -90 * time.Second}[random.IntN(5)]}
	if m.clockError >= 0 { // A slow clock and a node that follows the chain at a distance cannot be told from a current node.
		m.lag = drawDuration(random, client.DefaultMaxAge)
	}
	if random.IntN(3) == 0 {
		m.suspendedFrom = startTime.Add(drawDuration(random, 8*time.Second))
		m.suspendedUntil = m.suspendedFrom.Add(drawDuration(random, maxSuspension))
	}
	return m
}

// deliverLateTransfers lets some lost transfers arrive, many of them at the end of their window.
func (l *fakeLedger) deliverLateTransfers(seed uint64, duration time.Duration) {
	for range duration / time.Second {
		time.Sleep(time.Second)
		l.deliverPending(getBlockTime(), func(transfer pendingTransfer) bool {
			return getBlockTime() > transfer.anchor.Add(time.Duration(min(58, newTransferRandom(seed, transfer.order.ID).IntN(80)))*time.Second) && transfer.anchor%4 > 0
		})
	}
}

func (m *machine) getViewTime(minTime protocol.Timestamp) protocol.Timestamp {
	m.sessionMutex.Lock()
	defer m.sessionMutex.Unlock()
	m.sessionTime = max(m.sessionTime, minTime, getBlockTime().Add(-m.lag))
	return m.sessionTime
}

func (m *machine) waitForLink(ctx context.Context, delay time.Duration) error {
	if !realtime.Sleep(ctx, delay) {
		return markUnknown(context.Cause(ctx))
	}
	if time.Now().After(m.suspendedFrom) {
		time.Sleep(time.Until(m.suspendedUntil))
	}
	return nil
}

// GetBalance shifts the ledger's times, which is what a wrong clock amounts to.
func (m *machine) GetBalance(ctx context.Context, _ protocol.Address, _ ...protocol.Token) (client.Balance, error) {
	err := m.waitForLink(ctx, time.Millisecond)
	blockTime := m.getViewTime(0).Add(-m.clockError)
	return client.Balance{Amount: protocol.DevelopmentBalance, Exists: true, BlockTime: blockTime, Timestamp: blockTime}, err
}

func (m *machine) ListDebits(ctx context.Context, createdAt time.Time) ([]client.Debit, error) {
	if err := m.waitForLink(ctx, time.Millisecond); err != nil {
		return nil, err
	}
	viewTime := m.getViewTime(0)
	debits, err := m.fakeLedger.ListDebits(ctx, createdAt)
	debits = slices.DeleteFunc(debits, func(debit client.Debit) bool { return debit.Timestamp > viewTime })
	for index := range debits {
		debits[index].Timestamp = debits[index].Timestamp.Add(-m.clockError)
	}
	return debits, err
}

func (m *machine) PayOrder(ctx context.Context, order client.Order, until client.Status, _ ...protocol.Token) (client.OrderResult, error) {
	random := newTransferRandom(m.seed, order.ID)
	if err := m.waitForLink(ctx, time.Duration(1+random.IntN(4000))*time.Millisecond); err != nil {
		return client.OrderResult{}, err
	}
	result, err := m.payOrder(order, until, m.getViewTime(0))
	if result.Transfer != nil {
		m.getViewTime(getBlockTime())
	}
	return result, err
}

func newTransferRandom(seed uint64, id protocol.TransferID) *rand.Rand {
	return rand.New(rand.NewChaCha8([32]byte(fmt.Appendf(id[:], "%016x", seed))))
}

// editedInvoiceCount is the number of first invoices that differ between the files. Most of their requests are lost.
const editedInvoiceCount = 2

// listVersions returns files in which each invoice has one payee, but may have another amount or reference, or be absent.
func listVersions(random *rand.Rand, invoiceCount int) (files [][]Row) {
	for range 3 {
		var rows []Row
		for invoice := range invoiceCount {
			row := newRow(invoice+2, byte(invoice), 10, "00"+strconv.Itoa(invoice))
			switch variant := random.IntN(5); {
			case invoice >= editedInvoiceCount:
			case variant == 0:
				row.Amount++
			case variant == 1:
				continue
			default:
				row.Reference = strconv.Itoa(variant)
			}
			rows = append(rows, row)
		}
		files = append(files, rows)
	}
	return files
}

// checkReport fails if the ledger contradicts report. Only a transfer from after startTime may pay an unpaid row.
func (l *fakeLedger) checkReport(report *Report, runErr error, startTime time.Time) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if runErr == nil && report.PaidCount != report.RowCount {
		return fmt.Errorf("%d of %d rows are paid without an error", report.PaidCount, report.RowCount)
	}
	for index, row := range report.plan.rows {
		isPaid := slices.ContainsFunc(l.debits, func(debit client.Debit) bool {
			return debit.Result == protocol.ResultCommitted && getOrder(debit.Transfer) == row.Order
		})
		wasPaid := slices.ContainsFunc(l.debits, func(debit client.Debit) bool {
			return debit.Result == protocol.ResultCommitted && getOrder(debit.Transfer) == row.Order && debit.Timestamp.Time().Before(startTime)
		})
		isPending := slices.ContainsFunc(l.pending, func(t pendingTransfer) bool {
			return t.order.Payments[0] == row.Payment && string(t.order.Reference) == row.Reference && t.signingTime.Before(startTime) &&
				l.findDebit(t.order.ID) == nil && getBlockTime() <= t.anchor.Add(protocol.ExecutionWindow)
		})
		if status := report.getStatus(report.plan.payments[index]); status == statusPaid && !isPaid || status == statusUnpaid && (wasPaid || isPending) {
			return fmt.Errorf("line %d is %s; paid: %t, paid before the run: %t, pending: %t", row.LineNumber, status, isPaid, wasPaid, isPending)
		}
	}
	return nil
}

func TestS7EditedKilledAndOverlappingRunsPayEachInvoiceOnce(t *testing.T) {
	const invoiceCount, runCount, period = 4, 10, 4 * time.Minute
	seedCount := uint64(300)
	if testing.Short() {
		seedCount = 30
	}
	var totals struct{ paid, unpaid, unknown, replacement int }
	for seed := range seedCount {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 1))
		files, journals := listVersions(random, invoiceCount), [][]string{nil, nil, {t.TempDir()}}
		f.options.Name, f.options.IsIdempotencyKey = []string{"", "march"}[seed%2], seed%4 == 1
		f.options.OnWarning, f.parameters.Fee = func(error) {}, 1
		f.selectFault = func(order client.Order) fault {
			draw := newTransferRandom(seed+uint64(getBlockTime()), order.ID).IntN(9)
			if order.Payments[0].Payee[1] < editedInvoiceCount && draw < 4 {
				return faultLoseRequest
			}
			return max(faultNone, fault(draw-5))
		}
		synctest.Test(t, func(t *testing.T) {
			var runs sync.WaitGroup
			reports, errs := make([]*Report, runCount), make([]error, runCount)
			for index := range runCount {
				startTime, killDelay, rows := time.Now().Add(drawDuration(random, period)), drawDuration(random, period), slices.Clone(files[random.IntN(len(files))])
				random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
				m := newMachine(f.fakeLedger, random, startTime, period)
				options := f.options
				options.Ledger, options.Payer, options.IsResume, options.JournalDirectories = m, m, random.IntN(3) > 0, journals[random.IntN(len(journals))]
				if options.Timeout = 5 * time.Minute; random.IntN(4) == 0 {
					options.MaxCharge = new(protocol.Amount(random.IntN(2 * invoiceCount)))
				}
				if random.IntN(4) == 0 {
					killDelay /= 50
				}
				runs.Go(func() {
					time.Sleep(time.Until(startTime))
					ctx, cancel := context.WithTimeout(t.Context(), killDelay)
					defer cancel()
					report, err := Run(ctx, rows, options)
					reports[index], errs[index] = report, f.checkReport(report, err, startTime)
				})
			}
			f.deliverLateTransfers(seed, 3*period)
			runs.Wait()
			require.NoError(t, errors.Join(errs...), "seed %d", seed)
			for _, report := range reports {
				totals.paid, totals.unpaid, totals.unknown = totals.paid+report.PaidCount, totals.unpaid+report.UnpaidCount, totals.unknown+report.UnknownCount
			}
		})

		// The user restores each paid row, and finishes the payout on a new machine.
		var rows []Row
		for invoice := range invoiceCount {
			rows = append(rows, newRow(invoice+2, byte(invoice), 10, "last"))
		}
		for _, debit := range f.debits {
			if m, _ := decodeMarker(debit); m == nil && debit.Result == protocol.ResultCommitted {
				rows[debit.Transfer.Payments[0].Payee[1]].Order = getOrder(debit.Transfer)
			} else if m != nil && m.isReplacement {
				totals.replacement++
			}
		}
		f.options.IsResume, f.options.JournalDirectories = true, nil
		f.setFault(faultNone)
		_, err := f.runPayout(rows...)
		if errors.Is(err, ErrAmbiguousCorrection) { // Edits without IsResume have begun several lineages.
			f.options.IgnoresOtherPayouts = true
			_, err = f.runPayout(rows...)
		}
		require.NoError(t, err, "seed %d", seed)
		f.requireReceived(rows...)
	}
	t.Logf("%+v", totals)
	require.Positive(t, min(totals.paid, totals.unpaid, totals.unknown, totals.replacement))
}
