// Package payout pays the rows of a CSV file, each exactly once over any number of runs on any machines. A row is an order whose
// idempotency key follows from the file, so the ledger's debits alone show what is paid. docs/payers.md is its reference.
package payout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/legacy/payerrecord"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// Ledger is the part of client.Client that Run uses.
type Ledger interface {
	GetBalance(ctx context.Context, address protocol.Address, after ...protocol.Token) (client.Balance, error)
	GetRequiredCharge(ctx context.Context, payments ...protocol.Payment) (protocol.Amount, error)
}

// Payer is the part of client.Payer that Run uses.
type Payer interface {
	ListDebits(ctx context.Context, createdAt time.Time) ([]client.Debit, error)
	PayOrder(ctx context.Context, order client.Order, until client.Status, after ...protocol.Token) (client.OrderResult, error)
	ReadTokens(ctx context.Context, payments ...protocol.Payment) ([]protocol.Token, error)
}

// Records is the part of payerrecord.Reader that Run uses.
type Records interface {
	ReadPayout(ctx context.Context, path string) ([]payerrecord.Transfer, error)
	ListOtherPayouts(ctx context.Context, path string) []payerrecord.OtherPayout
}

// Options configures Run.
type Options struct {
	Ledger     Ledger
	Payer      Payer
	Records    Records
	Address    protocol.Address // The payer's.
	Parameters protocol.Parameters
	// Networks lists the predecessors of the network, and then the network itself.
	Networks []protocol.NetworkID
	// After holds the tokens of the credits that the payer spends.
	After []protocol.Token
	// JournalDirectory is wallet.Journal.Directory.
	JournalDirectory string

	// Name identifies the payout. All payouts without one share their keys. RecordPath is the name as the user has typed it.
	Name, RecordPath string
	// IsIdempotencyKey tells that Name stands for one set of rows, in whichever file.
	IsIdempotencyKey bool
	// CreatedAt is client.Order.CreatedAt for every row.
	CreatedAt time.Time
	// MaxCharge limits the sum of the payout's fees and account prices over all runs. If it is nil, each row may cost its fee.
	MaxCharge *protocol.Amount
	FileName  string
	// IsResume takes a renamed file, or one with added or removed rows, for a correction of the payout.
	IsResume bool
	// IgnoresOtherPayouts pays rows that equal payments of a payout with another name.
	IgnoresOtherPayouts bool
	// Timeout bounds each wait for the network.
	Timeout time.Duration

	// OnProgress gets the number of rows that were found paid since the last call. Calls may be concurrent.
	OnProgress func(addedCount int)
	// OnWait is called before a wait until the transfers of an earlier file have expired.
	OnWait func(expiryTime time.Time)
	// OnWarning gets errors that change no outcome, and also nil.
	OnWarning func(error)
	// BeforeSigning is called before the first signature. Its error stops the run.
	BeforeSigning func() error
}

type run struct {
	Options
	store   versionStore
	version *version
	plan    *plan
	// isPlanChecked tells that the open rows are unpaid, and meant to be paid.
	isPlanChecked bool
	// hasOtherTransfers tells that another run's transfers for the open rows may yet execute.
	hasOtherTransfers bool
	stopRun           func()
	hasSigned         bool
	charge            protocol.Amount
}

// Run pays the rows that are not paid yet. It returns nil only if every row is paid, and wraps client.ErrOutcomeUnknown if a
// row may or may not be. The report is never nil.
func Run(ctx context.Context, rows []Row, options Options) (*Report, error) {
	orders := make([]Order, len(rows))
	for index, row := range rows {
		orders[index] = row.Order
	}
	r := &run{
		Options: options, store: versionStore{options.JournalDirectory, options.Networks}, plan: &plan{rows: rows, payments: make([]*payment, len(rows))},
		version: &version{Network: options.Networks[len(options.Networks)-1], Name: options.Name, FileName: options.FileName, RowsHash: payerrecord.HashRows(orders)},
	}
	r.stopRun = func() {}
	err := r.payRows(ctx)
	r.stopRun()
	isFileAmbiguous := errors.Is(err, ErrOtherFile) || errors.Is(err, ErrChangedFile)
	report := newReport(r.plan, ambiguity{ofPaidRows: isFileAmbiguous, ofUnpaidRows: !r.isPlanChecked || r.hasOtherTransfers}, r.hasSigned)
	report.MaxCharge = addSaturating(r.plan.earlierCharge, r.charge)
	if isFileAmbiguous {
		return report, err
	}
	if r.isPlanChecked && r.hasOtherTransfers && report.UnknownCount > 0 {
		err = errors.Join(err, fmt.Errorf("%w: transfers of an earlier run can still execute", client.ErrOutcomeUnknown))
	}
	if err = errors.Join(err, r.plan.checkOutcomes()); err == nil {
		report.Tokens = r.readTokens(ctx)
	}
	return report, err
}

// readTokens returns the tokens of all rows, which are paid even if that fails.
func (r *run) readTokens(ctx context.Context) []protocol.Token {
	ctx, cancel := r.applyTimeout(ctx)
	defer cancel()
	payments := make([]protocol.Payment, len(r.plan.rows))
	for index, row := range r.plan.rows {
		payments[index] = row.Payment
	}
	tokens, err := r.Payer.ReadTokens(ctx, payments...)
	if err != nil {
		r.OnWarning(fmt.Errorf("every row is paid, but the read tokens are unavailable: %w", err))
	}
	return tokens
}

func (r *run) applyTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, r.Timeout, fmt.Errorf("the timeout of %v expired", r.Timeout))
}

func (r *run) runLocked(ctx context.Context, action func([]*version) error) error {
	ctx, cancel := r.applyTimeout(ctx)
	defer cancel()
	err := r.store.runLocked(ctx, action)
	if errors.Is(err, storage.ErrLocked) { // Its holder may be paying the open rows.
		return fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
	}
	return err
}

func (r *run) payRows(ctx context.Context) error {
	recorded, err := r.Records.ReadPayout(ctx, r.RecordPath)
	if err != nil {
		return fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
	}
	for deadline := time.Now().Add(r.Timeout); ; {
		s, expiryTime, err := r.prepareRun(ctx, recorded)
		switch {
		case err != nil:
			return err
		case s != nil:
			return r.sendRows(ctx, s)
		case expiryTime.IsZero():
			return nil
		}
		r.isPlanChecked = false
		delay := max(time.Until(expiryTime), heartbeatInterval) // Block time lags behind the clock.
		isInTime := delay < time.Until(deadline)
		if isInTime && delay > heartbeatInterval {
			r.OnWait(expiryTime)
		}
		if !isInTime || !realtime.Sleep(ctx, delay) {
			return fmt.Errorf("%w: transfers of this payout's run with other rows can still execute; repeat the command after %s, or once that run has ended",
				client.ErrOutcomeUnknown, expiryTime.Format(time.RFC3339))
		}
	}
}

// prepareRun makes the plan. It returns the schedule of the rows to sign, or a time at which to call it again, or neither.
func (r *run) prepareRun(ctx context.Context, recorded []payerrecord.Transfer) (s *schedule, expiryTime time.Time, err error) {
	r.hasOtherTransfers = false
	balance, debits, err := r.readAccount(ctx)
	if err != nil {
		return nil, expiryTime, err
	}
	if r.plan, err = newPlan(r.plan.rows, computePayoutTag(r.Name), debits, recorded); err != nil {
		return nil, expiryTime, err
	}
	checkIntent := func(versions []*version) error {
		expiryTime = r.inspectOtherRuns(versions, balance.BlockTime)
		return cmp.Or(r.checkSinglePayment(debits), r.checkFile(versions), r.checkOtherPayouts(versions, debits))
	}
	err = r.runLocked(ctx, checkIntent)
	if err == nil && !r.IgnoresOtherPayouts && len(r.plan.openRows) > 0 {
		err = r.plan.checkOtherRecords(r.Records.ListOtherPayouts(ctx, r.RecordPath))
	}
	if r.isPlanChecked = err == nil; err != nil || !expiryTime.IsZero() || r.plan.checkOutcomes() != nil {
		return nil, expiryTime, err
	}
	if len(r.plan.openRows) == 0 {
		r.markFinished(ctx)
		return nil, expiryTime, nil
	}
	if s, err = r.newSchedule(ctx); err == nil {
		err = r.checkCost(s, balance)
	}
	if err != nil {
		return nil, expiryTime, err
	}
	err = r.runLocked(ctx, func(versions []*version) (err error) { // Another payout may have started during the lookups.
		if err := checkIntent(versions); err != nil || !expiryTime.IsZero() {
			s = nil
			return err
		}
		r.stopRun, err = r.store.startRun(r.version, r.plan.rows)
		return err
	})
	r.isPlanChecked = err == nil
	return s, expiryTime, err
}

// readAccount reads the balance first, so that a concurrent run's payments are not missing from it and also counted as unpaid.
func (r *run) readAccount(ctx context.Context) (balance client.Balance, debits []client.Debit, err error) {
	ctx, cancel := r.applyTimeout(ctx)
	defer cancel()
	if balance, err = r.Ledger.GetBalance(ctx, r.Address, r.After...); err == nil {
		debits, err = r.Payer.ListDebits(ctx, r.CreatedAt)
	}
	if err != nil && !errors.Is(err, client.ErrOutcomeUnknown) {
		err = fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
	}
	return balance, debits, err
}

// markFinished records the end of this version, and of those that it continues. The rows are paid even if that fails.
func (r *run) markFinished(ctx context.Context) {
	var recorded []*payerrecord.Transfer
	for _, paid := range r.plan.payments {
		if paid.recorded != nil {
			recorded = append(recorded, paid.recorded)
		}
	}
	r.version.IsSending, r.version.IsFinished = false, true
	r.OnWarning(errors.Join(payerrecord.MarkFinished(recorded), r.runLocked(ctx, func(versions []*version) error {
		err := r.store.writeVersion(r.version)
		for _, v := range slices.DeleteFunc(versions, func(v *version) bool { return v.IsFinished || r.store.getPath(v) == r.store.getPath(r.version) }) {
			if v.Name == r.Name && (r.Name != "" || r.IsResume || v.matchesFile(r.FileName) || v.RowsHash == r.version.RowsHash) {
				v.IsFinished = true
				err = errors.Join(err, r.store.writeVersion(v))
			}
		}
		return err
	})))
}
