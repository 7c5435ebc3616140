package payout

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/legacy/payerrecord"
	"github.com/salvora/salvora/protocol"
)

var interleavedSeedCount = flag.Uint64("payout-seeds", 100, "number of seeds of the test of interleaved payouts")

const invoicesPerPayout = 4

// modelPayout is what the user means by one payout. A payee's address has the indexes of the payout and the invoice, and a variant.
type modelPayout struct {
	index    byte
	name     string
	isEdited bool
	// isUnmarked tells that a release without markers has paid its first row.
	isUnmarked bool
	// files has every version that has run, by its tag; under the ledger's mutex.
	files map[rowsTag][]Row
}

func (p *modelPayout) newRow(invoice int) Row {
	row := newRow(invoice+2, p.index, 10, "0042")
	row.Payee[3] = byte(invoice)
	return row
}

func getInvoice(order Order) byte { return order.Payee[3] }

func (p *modelPayout) listOriginalRows() (rows []Row) {
	for invoice := range invoicesPerPayout - 1 {
		rows = append(rows, p.newRow(invoice))
	}
	return rows
}

// drawCorrection keeps the first invoice, and may edit or remove the next two and add the last.
func (p *modelPayout) drawCorrection(random *rand.Rand) []Row {
	rows := []Row{p.newRow(0)}
	for invoice := 1; invoice < invoicesPerPayout; invoice++ {
		row := p.newRow(invoice)
		switch random.IntN(6) {
		case 0:
			continue
		case 1:
			row.Amount++
		case 2:
			row.Reference = "42"
		case 3, 4:
			row.Payee[4] = 1
		}
		rows = append(rows, row)
	}
	return rows
}

func (p *modelPayout) addFile(rows []Row) rowsTag {
	var orders []Order
	for _, row := range rows {
		orders = append(orders, row.Order)
	}
	hash := payerrecord.HashRows(orders)
	p.files[rowsTag(hash[:])] = rows
	return rowsTag(hash[:])
}

// modelState is what some debits show of a modelPayout. It uses no lineage.
type modelState struct {
	paid       []Order
	latestFile []Row // Of the latest marker, or nil.
	debitCount int
	lastTime   protocol.Timestamp // Of the latest debit, or 0 once its transfers have expired and another file signs.
}

func (p *modelPayout) readState(debits []client.Debit) (s modelState) {
	for _, debit := range debits {
		if m, tag := decodeMarker(debit); m != nil && p.files[m.rows] != nil {
			s.latestFile, s.debitCount, s.lastTime = p.files[m.rows], s.debitCount+1, debit.Timestamp
		} else if m != nil && tag == computePayoutTag(p.name) && !m.isReplacement {
			s.lastTime = 0
		} else if order := getOrder(debit.Transfer); m == nil && order.Payee[1] == p.index {
			if s.debitCount, s.lastTime = s.debitCount+1, debit.Timestamp; debit.Result == protocol.ResultCommitted {
				s.paid = append(s.paid, order)
			}
		}
	}
	return s
}

func (s modelState) isPaid(row Row) bool { return slices.Contains(s.paid, row.Order) }

func (s modelState) countPaidRows(rows []Row) int {
	return len(slices.DeleteFunc(slices.Clone(rows), func(row Row) bool { return !s.isPaid(row) }))
}

func (s modelState) listUnpaidRows() []Row {
	return slices.DeleteFunc(slices.Clone(s.latestFile), s.isPaid)
}

// restorePaidRows returns rows with each paid invoice as it was paid.
func (s modelState) restorePaidRows(rows []Row) []Row {
	rows = slices.Clone(rows)
	for _, order := range s.paid {
		rows = append(slices.DeleteFunc(rows, func(row Row) bool { return getInvoice(row.Order) == getInvoice(order) }), Row{Order: order})
	}
	return rows
}

func hasEqualOrders(a, b []Row) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(row Row) bool {
		return !slices.ContainsFunc(b, func(other Row) bool { return other.Order == row.Order })
	})
}

type runKind int

const (
	runOriginal runKind = iota
	runCorrection
	runUnderOtherName
	// runUnpaidRows has the unpaid rows under another name. runUnrelated has a new file without a name, at the payout's path or with IsResume.
	runUnpaidRows
	runUnrelated
)

var errNotIntended = errors.New("the user would not have started this run")

// modelRun is one command. It ends at its first read if the docs permit a second payment from that state: a finished file under
// a new name, or a correction without a paid row of a file that neither a name nor a marker identifies.
type modelRun struct {
	*machine
	payout     *modelPayout
	kind       runKind
	rows       []Row
	firstState *modelState
	isMixed    bool
	// conflictFile is the payout's latest file when this correction had a conflict, if the run repeats it.
	conflictFile []Row
	latestState  modelState
	blockTime    protocol.Timestamp // Of the latest balance.
	violation    error
}

func (r *modelRun) ListDebits(ctx context.Context, createdAt time.Time) ([]client.Debit, error) {
	debits, err := r.machine.ListDebits(ctx, createdAt)
	if err != nil {
		return debits, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s := r.payout.readState(debits)
	if r.latestState = s; r.firstState != nil {
		return debits, nil
	}
	r.firstState = &s
	isRepetition := r.conflictFile != nil && hasEqualOrders(r.conflictFile, s.latestFile)
	isOwnerKnown := r.payout.name != "" || !r.payout.isUnmarked
	if paidCount := s.countPaidRows(r.rows); r.kind == runCorrection && (s.latestFile == nil && !r.payout.isUnmarked || paidCount < len(s.paid) && !isRepetition && !isOwnerKnown) ||
		r.kind == runUnderOtherName && (!hasEqualOrders(s.latestFile, r.rows) || paidCount == len(r.rows) || r.isMixed && paidCount == 0) {
		return nil, errNotIntended
	}
	return debits, nil
}

func (r *modelRun) GetBalance(ctx context.Context, address protocol.Address, after ...protocol.Token) (client.Balance, error) {
	balance, err := r.machine.GetBalance(ctx, address, after...)
	r.blockTime = balance.BlockTime
	return balance, err
}

// PayOrder ends a run of runUnpaidRows, which may pay only some of the unpaid rows, and only if the payout has had no debit for the execution window.
func (r *modelRun) PayOrder(ctx context.Context, order client.Order, until client.Status, after ...protocol.Token) (client.OrderResult, error) {
	if r.kind != runUnpaidRows {
		return r.machine.PayOrder(ctx, order, until, after...)
	}
	s := r.latestState
	if r.blockTime <= s.lastTime.Add(protocol.ExecutionWindow) && !s.isPaid(r.rows[0]) && slices.Contains(s.latestFile, r.rows[0]) {
		r.violation = fmt.Errorf("another name has signed while payout %d is active", r.payout.index)
	} else if !r.isMixed && len(s.paid)+len(r.rows) == len(s.latestFile) && hasEqualOrders(s.listUnpaidRows(), r.rows) {
		r.violation = fmt.Errorf("another name has signed all unpaid rows of payout %d", r.payout.index)
	}
	return client.OrderResult{}, errNotIntended
}

// runFailingAttempt runs a correction so that it commits no marker, and then lets the replaced file's transfers arrive.
func (r *modelRun) runFailingAttempt(ctx context.Context, options Options, isResume bool) {
	options.IsResume, options.MaxCharge = isResume, new(protocol.Amount(0))
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	_, _ = Run(ctx, r.rows, options)
	<-ctx.Done()
	r.firstState = nil
}

// checkResult fails if the run was refused for anything but the history of its own payout, or has counted another's charge.
func (r *modelRun) checkResult(report *Report, err error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s := r.payout.readState(r.debits)
	switch {
	case r.kind == runUnpaidRows:
		return r.violation
	case r.firstState == nil || errors.Is(err, errNotIntended):
	case r.kind == runUnderOtherName:
		if !errors.Is(err, ErrOtherPayout) {
			return fmt.Errorf("an unfinished file under another name: %v", err) //nolint:errorlint // It may be nil.
		}
	case r.isMixed: // An unrelated file may have replaced it, and unmarked rows may count as its own.
	case errors.Is(err, ErrOtherPayout), errors.Is(err, ErrOtherFile) && (len(r.payout.files) == 1 || r.kind == runCorrection),
		errors.Is(err, ErrChangedRow) && s.countPaidRows(r.rows) == len(s.paid),
		errors.Is(err, ErrChangedFile) && (len(r.payout.files) == 1 || r.kind == runCorrection && s.debitCount == r.firstState.debitCount),
		errors.Is(err, ErrAmbiguousCorrection) && (r.kind != runCorrection || r.firstState.countPaidRows(r.rows) > 0):
		return fmt.Errorf("payout %d is refused: %w", r.payout.index, err)
	case int(report.MaxCharge) > s.debitCount:
		return fmt.Errorf("payout %d reports the charge %d, expected at most %d", r.payout.index, report.MaxCharge, s.debitCount)
	}
	return nil
}

// Three files without a name and two with one are paid, corrected and repeated at the same time. No invoice is paid twice, no report
// contradicts the ledger, and no payout is refused because of another.
func TestS7InterleavedPayoutsDoNotAffectEachOther(t *testing.T) { runInterleavedSeeds(t, false, false) }

// The user does not know what is paid. Corrections lack paid rows, first run without IsResume, and are repeated after any failure,
// with or without their journal. All unpaid rows are tried under another name.
func TestS7CorrectionsWithoutKnowledgeOfPaymentsPayEachInvoiceOnce(t *testing.T) {
	t.Run("marked", func(t *testing.T) { runInterleavedSeeds(t, false, true) })
	t.Run("mixed", func(t *testing.T) { runInterleavedSeeds(t, true, true) })
}

// The same payouts stall, and half of them began under a release without markers, which still pays unrelated rows. The user also
// reuses paths, tries the unpaid rows under another name, and repeats each correction that has had a conflict.
func TestS7PayoutsBesideUnrelatedAndUnmarkedFilesPayEachInvoiceOnce(t *testing.T) {
	runInterleavedSeeds(t, true, false)
}

func runInterleavedSeeds(t *testing.T, isMixed, isUninformed bool) {
	seedCount := *interleavedSeedCount
	if testing.Short() {
		seedCount = 20
	}
	totals := make(map[error]int)
	for seed := range seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runInterleavedPayouts(t, seed, isMixed, isUninformed, totals) })
	}
	t.Log(totals)
	require.Positive(t, min(totals[nil], totals[ErrOtherPayout], totals[ErrChangedFile], totals[client.ErrOutcomeUnknown]))
}

func runInterleavedPayouts(t *testing.T, seed uint64, isMixed, isUninformed bool, totals map[error]int) {
	const runCount = 30
	f, random := newFixture(t), rand.New(rand.NewPCG(seed, 3))
	period, journals := time.Duration(2+random.IntN(20))*time.Minute, [][]string{nil, f.options.JournalDirectories, {t.TempDir()}}
	f.options.OnWarning, f.parameters.Fee = func(error) {}, 1
	f.selectFault = func(order client.Order) fault {
		draw := newTransferRandom(seed+uint64(getBlockTime()), order.ID).IntN(12)
		if order.Payments[0].Payee[3] == 1 && draw < 7 || isMixed && order.Payments[0].Payee[3] > 1 && draw < 8 {
			return faultLoseRequest
		}
		return max(faultNone, fault(draw-8))
	}
	selectPayout := func(options *Options, p *modelPayout) {
		options.Name, options.IsIdempotencyKey, options.FileName = p.name, p.name == "key", fmt.Sprintf("/%d.csv", p.index)
	}
	var payouts []*modelPayout
	for index, name := range []string{"", "", "", "record", "key"} {
		p := &modelPayout{index: byte(index), name: name, isEdited: random.IntN(3) > 0, isUnmarked: index == int(seed%10), files: make(map[rowsTag][]Row)}
		if isMixed {
			p.isUnmarked = random.IntN(2) == 0
			tag := p.addFile(p.listOriginalRows())
			finished := &version{Network: f.options.Networks[0], Name: "last month", UsesMarkers: true, IsFinished: true}
			copy(finished.RowsHash[:], tag[:])
			require.NoError(t, versionStore{journals[2], f.options.Networks}.addVersion(finished, nil))
		}
		if payouts = append(payouts, p); p.isUnmarked {
			selectPayout(&f.options, p)
			f.now = time.Date(1999, 1, 1, 0, 0, 0, 0, time.UTC) // Before the clock of a synctest bubble.
			f.interruptUnmarkedPayout(p.listOriginalRows(), 1)
			f.now = f.now.AddDate(2, 0, 0)
		}
		p.addFile(p.listOriginalRows())
	}

	synctest.Test(t, func(t *testing.T) {
		var runs sync.WaitGroup
		runErrs, violations := make([]error, runCount), make([]error, runCount)
		for index := range runCount {
			startTime, killDelay := time.Now().Add(drawDuration(random, period)), drawDuration(random, []time.Duration{10 * time.Second, 10 * time.Minute, 10 * time.Minute}[random.IntN(3)])
			p, options := payouts[random.IntN(len(payouts))], f.options
			r := &modelRun{machine: newMachine(f.fakeLedger, random, startTime, 4*time.Minute), payout: p, rows: p.listOriginalRows(), isMixed: isMixed}
			selectPayout(&options, p)
			options.Ledger, options.Payer, options.JournalDirectories, options.Timeout = r, r, journals[random.IntN(len(journals))], 5*time.Minute
			switch draw := random.IntN(6); {
			case draw == 0:
				r.kind, options.Name, options.IsIdempotencyKey = runUnderOtherName, fmt.Sprint("retry ", index), false
			case draw < 4 && p.isEdited:
				r.kind, r.rows, options.IsResume = runCorrection, p.drawCorrection(random), true
			}
			if isMixed && r.kind == runOriginal {
				switch random.IntN(5) {
				case 0:
					r.kind, options.Name, options.IsIdempotencyKey = runUnpaidRows, fmt.Sprint("rest ", index), false
				case 1:
					r.kind, r.rows, options.Name, options.IsIdempotencyKey = runUnrelated, []Row{newRow(2, byte(10+index), 1, "unrelated")}, "", false
					options.IsResume = index%2 == 0
				}
			}
			if isUninformed && r.kind == runOriginal && index%4 == 0 {
				r.kind, options.Name, options.IsIdempotencyKey = runUnpaidRows, fmt.Sprint("rest ", index), false
			}
			if isUninformed && r.kind == runUnpaidRows { // Its entry would stop the payout, as intended.
				options.JournalDirectories = nil
			}
			runs.Go(func() {
				time.Sleep(time.Until(startTime))
				f.mutex.Lock()
				if isMixed && seed%2 == 0 && index%3 == 0 {
					row := newRow(2, byte(100+index), 1, "unmarked")
					id := rowID{payout: computePayoutTag(""), row: computeRowTag(row.Order, 0)}
					f.executeOrder(client.Order{ID: id.encode(), Payments: []protocol.Payment{row.Payment}}, protocol.ResultCommitted, getBlockTime())
				}
				if s := p.readState(f.debits); r.kind == runCorrection {
					if !isUninformed || index%3 == 0 {
						r.rows = s.restorePaidRows(r.rows)
					}
				} else if unpaid := s.listUnpaidRows(); r.kind == runUnpaidRows && len(unpaid) > 0 {
					if r.rows = unpaid; !isUninformed {
						r.rows = unpaid[:1]
					}
				} else if r.kind < runUnpaidRows && s.latestFile != nil && (r.kind == runUnderOtherName || index%2 == 0) { // Otherwise it may be a replaced file.
					r.rows = s.latestFile
				}
				if r.kind < runUnpaidRows {
					if tag := p.addFile(r.rows); seed%3 == 0 && !hasEqualOrders(r.rows, p.listOriginalRows()) {
						options.FileName = fmt.Sprintf("/%x.csv", tag)
					}
				} else if options.IsResume {
					options.FileName = "/unrelated.csv"
				}
				f.mutex.Unlock()
				ctx, cancel := context.WithTimeout(t.Context(), killDelay)
				defer cancel()
				if isUninformed && r.kind == runCorrection && index%2 == 0 {
					r.runFailingAttempt(ctx, options, index%4 == 0)
					if index%3 == 1 {
						options.JournalDirectories = nil
					}
				}
				report, err := Run(ctx, r.rows, options)
				if isMixed && r.kind == runCorrection && errors.Is(err, ErrChangedRow) {
					r.conflictFile, r.firstState, options.JournalDirectories = r.latestState.latestFile, nil, nil
					report, err = Run(ctx, r.rows, options)
				}
				t.Logf("%v to %v: payout %d, kind %d, journal %t: %v", startTime.Format(time.TimeOnly), time.Now().Format(time.TimeOnly), p.index, r.kind, options.JournalDirectories != nil, err)
				if runErrs[index], violations[index] = err, r.checkResult(report, err); r.kind != runUnderOtherName && r.kind != runUnpaidRows {
					violations[index] = errors.Join(violations[index], f.checkReport(report, err, startTime))
				}
			})
		}
		f.deliverLateTransfers(seed, period+10*time.Minute)
		runs.Wait()
		f.logDebits(t)
		require.NoError(t, errors.Join(violations...))
		for _, err := range runErrs {
			for _, target := range []error{nil, errNotIntended, ErrOtherPayout, ErrChangedFile, ErrChangedRow, ErrAmbiguousCorrection, client.ErrOutcomeUnknown} {
				if errors.Is(err, target) {
					totals[target]++
					break
				}
			}
		}
	})

	// The user finishes each payout on a new machine. Only one with a restored row needs IsResume.
	f.setFault(faultNone)
	for _, p := range payouts {
		s := p.readState(f.debits)
		if s.latestFile == nil {
			s.latestFile = p.listOriginalRows()
		}
		rows := s.restorePaidRows(s.latestFile)
		selectPayout(&f.options, p)
		f.options.IsResume, f.options.JournalDirectories = !hasEqualOrders(rows, s.latestFile), nil
		if isMixed {
			require.Equal(t, s.countPaidRows(rows), len(s.paid), "paid invoices and payments of payout %d", p.index)
			continue
		}
		f.requirePaid(rows...)
		s = p.readState(f.debits)
		tag := computePayoutTag(p.name)
		if l := readHistories(f.debits, tag)[tag].findLineage(p.addFile(rows)); l != nil && p.name != "" {
			require.False(t, l.isUnfinished, "payout %d", p.index)
		}
		require.Equal(t, []int{len(rows), len(rows)}, []int{s.countPaidRows(rows), len(s.paid)}, "paid rows and payments of payout %d", p.index)
	}
}

func (f *fixture) logDebits(t *testing.T) {
	for _, debit := range f.debits {
		if m, _ := decodeMarker(debit); m != nil {
			t.Logf("%s: marker of %x, lineage %x, count %d, replacement %t", debit.Timestamp.Time().Format(time.TimeOnly), m.rows, m.lineageID, m.paidCount, m.isReplacement)
		} else {
			t.Logf("%s: payee %x, result %v", debit.Timestamp.Time().Format(time.TimeOnly), debit.Transfer.Payments[0].Payee[1:5], debit.Result)
		}
	}
}
