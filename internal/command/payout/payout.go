// Package payout pays the rows of a CSV file, each exactly once over any number of runs on any machines. A row is an order whose
// idempotency key follows from the file, and a marker in the ledger states which file is current. So the payer's debits alone show
// what is paid, and what may be. docs/payers.md is its reference.
package payout

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/legacy/payerrecord"
	"github.com/salvora/salvora/protocol"
)

// Ledger is the part of client.Client that Run uses.
type Ledger interface {
	GetBalance(ctx context.Context, address protocol.Address, after ...protocol.Token) (client.Balance, error)
	GetRequiredCharge(ctx context.Context, payments ...protocol.Payment) (protocol.Amount, error)
	GetRules() protocol.RuleSet
	GetPriceLimits() protocol.RuleSet
	GetShard(address protocol.Address) protocol.ShardID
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
	Ledger  Ledger
	Payer   Payer
	Records Records
	Address protocol.Address // The payer's.
	// Networks lists the predecessors of the network, and then the network itself.
	Networks []protocol.NetworkID
	// After holds the tokens of the credits that the payer spends.
	After []protocol.Token
	// JournalDirectories is the result of wallet.Journal.ListDirectories.
	JournalDirectories []string

	// Name identifies the payout. All payouts without one share their keys. RecordPath is the name as the user has typed it.
	Name, RecordPath string
	// IsIdempotencyKey tells that Name stands for one set of rows, in whichever file.
	IsIdempotencyKey bool
	// CreatedAt is client.Order.CreatedAt for every row. Without a Name, the run reads the earlier debits too.
	CreatedAt time.Time
	// MaxCharge limits the sum of the payout's fees and account prices over all runs. If it is nil, each transfer may cost its fee.
	MaxCharge *protocol.Amount
	FileName  string
	// IsResume takes a renamed file, or one with added or removed rows, for a correction of the payout.
	IsResume bool
	// IgnoresOtherPayouts pays rows that equal payments of a payout with another name, and lets a correction lack rows that were paid before it.
	IgnoresOtherPayouts bool
	// Timeout bounds each wait for the network.
	Timeout time.Duration

	// OnProgress gets the number of rows that were found paid since the last call. Calls may be concurrent.
	OnProgress func(addedCount int)
	// OnWait is called before a wait for the transfers of another run, which takes about duration.
	OnWait func(duration time.Duration, reason string)
	// OnWarning gets errors that change no outcome, and also nil.
	OnWarning func(error)
	// BeforeSigning is called before the first row is signed. Its error stops the run.
	BeforeSigning func() error
}

type run struct {
	Options
	store     versionStore
	version   *version
	rowsTag   rowsTag
	startTime time.Time
	// readTime is the time from which the run reads the debits.
	readTime time.Time
	recorded []payerrecord.Transfer

	// start is from the first read of the ledger, or nil. The fields below it are from the latest.
	start     *startState
	balance   client.Balance
	debits    []client.Debit
	histories map[payoutTag]*history
	history   *history
	lineage   *lineage
	versions  []*version
	plan      *plan
	schedule  *schedule // Of plan, or nil.

	// canReplace tells that the file may be a correction of the current one of lineage.
	canReplace bool
	// hasLatePayment tells that the correction has a conflict which the ledger lacks, so its next marker must be a replacement.
	hasLatePayment bool
	// isPlanChecked tells that the open rows are meant to be paid.
	isPlanChecked bool
	hasSigned     bool // A row.
	// hasEntry tells that this run has stored its version in the journal, and isNewEntry that no earlier run had.
	hasEntry, isNewEntry bool
	// ownDebitCount counts the debits that this run has signed, and charge sums the limits of those that history lacks.
	ownDebitCount int
	charge        protocol.Amount
}

// Run pays the rows that are not paid yet. It returns nil only if every row is paid, and wraps client.ErrOutcomeUnknown if a
// row may or may not be. The report is never nil.
func Run(ctx context.Context, rows []Row, options Options) (*Report, error) {
	r := &run{
		Options: options, store: versionStore{options.JournalDirectories, options.Networks}, plan: newEmptyPlan(rows), history: newHistory(payoutTag{}), lineage: new(lineage), startTime: time.Now(),
		version: &version{
			Network: options.Networks[len(options.Networks)-1], Name: options.Name, FileName: options.FileName, RowsHash: payerrecord.HashRows(listOrders(rows)), UsesMarkers: true,
		},
	}
	r.rowsTag = r.version.getRowsTag()
	err := r.payRows(ctx)
	if r.isNewEntry && errors.Is(err, ErrOtherPayout) { // Nothing is left to repeat. The journal may have refused the entry.
		if r.isPendingEntry(r.version) {
			_ = r.version.markFinished()
		} else {
			_ = r.version.removeEntry()
		}
	}
	isFileAmbiguous := errors.Is(err, ErrOtherFile) || errors.Is(err, ErrChangedFile) || errors.Is(err, ErrAmbiguousCorrection)
	if !isFileAmbiguous {
		err = errors.Join(err, r.plan.checkOutcomes())
	}
	isUnpaidProved := false
	if r.isPlanChecked && slices.ContainsFunc(r.plan.payments, isUnpaid) {
		proofErr := r.proveUnpaid(ctx, err)
		err, isUnpaidProved = errors.Join(err, proofErr), proofErr == nil
	}
	report := newReport(r.plan, computePayoutTag(r.Name), ambiguity{ofPaidRows: isFileAmbiguous, ofUnpaidRows: !isUnpaidProved}, r.start == nil || r.hasSigned)
	report.MaxCharge = addSaturating(r.sumEarlierCharges(), r.charge)
	if err == nil {
		r.markFinished()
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

func (r *run) payRows(ctx context.Context) (err error) {
	if r.Name == "" { // All payouts without a name share their keys and markers, which may be older.
		r.CreatedAt = time.Time{}
	}
	if r.recorded, err = r.Records.ReadPayout(ctx, r.RecordPath); err != nil {
		return markUnknown(err)
	}
	if r.readTime, err = r.selectReadTime(ctx); err != nil {
		return markUnknown(err)
	}
	for minMarkerCount := 0; ; {
		r.isPlanChecked = false
		if err := r.updatePlan(ctx, minMarkerCount); err != nil {
			return err
		}
		if err := r.checkIntent(ctx); err != nil {
			return err
		}
		if r.needsEarlyEntry() { // Any later step can stop the run before its marker.
			if err := r.addEntry(ctx); err != nil {
				return err
			}
		}
		if r.isPlanChecked = true; r.plan.checkOutcomes() != nil {
			return nil
		}
		if isReady, err := r.awaitOtherVersion(ctx); err != nil {
			r.isPlanChecked = false
			return err
		} else if !isReady {
			continue
		}
		next := r.selectMarker()
		if next == nil && len(r.plan.openRows) == 0 {
			return nil
		}
		if err := r.prepareSchedule(ctx, next); err != nil {
			if len(r.plan.openRows) > 0 {
				return err
			}
			if r.history.isUnfinished() {
				r.OnWarning(fmt.Errorf("every row is paid, but a run of the earlier file can still pay the removed rows: %w", err))
			}
			return nil
		}
		if err := r.addEntry(ctx); err != nil {
			r.isPlanChecked = false
			return err
		}
		if next == nil {
			return r.sendRows(ctx)
		}
		if err := r.commitMarker(ctx, next); err != nil {
			return err
		}
		minMarkerCount = len(r.history.markers) + 1
	}
}

// addEntry checks and extends the journal in one step, so that of two concurrent payouts with an equal row, only one has an entry.
func (r *run) addEntry(ctx context.Context) error {
	if r.hasEntry {
		return nil
	}
	ctx, cancel := r.applyTimeout(ctx)
	defer cancel()
	unlock, err := r.store.lockVersions(ctx)
	if err != nil {
		return markUnknown(err)
	}
	defer unlock()
	versions := r.store.listVersions()
	if err := r.checkOtherVersions(versions); err != nil {
		return err
	}
	r.hasEntry, r.isNewEntry = true, !slices.ContainsFunc(versions, r.isOwnVersion)
	if r.isPendingCorrection() && !r.continuesUnmarkedVersion() {
		if r.version.SeenIndex = new(r.findSeenIndex(versions)); r.lineage.latest != nil {
			r.version.LineageID = &r.lineage.id
		}
	}
	r.OnWarning(r.store.addVersion(r.version, r.plan.rows))
	return nil
}

// updatePlan reads the ledger and the journal. It keeps the plan and its schedule if no row has a new debit.
func (r *run) updatePlan(ctx context.Context, minMarkerCount int) (err error) {
	isFirst := r.start == nil
	if err := r.readAccount(ctx); err != nil {
		return err
	}
	if r.versions = r.store.listVersions(); isFirst {
		r.start = r.newStartState()
	}
	if isFirst || len(r.history.rowDebits) != r.plan.debitCount {
		r.schedule = nil
		r.plan, err = newPlan(r.plan.rows, r.history.tag, r.history.rowDebits, r.recorded)
	}
	if len(r.history.markers) < minMarkerCount || r.history.isPartial() {
		return fmt.Errorf("%w: the payout %q has debits from before --created-at %s; state the time of its first run", client.ErrOutcomeUnknown, r.Name, r.CreatedAt.Format(time.RFC3339))
	}
	return err
}

// readAccount reads the balance first, so that a concurrent run's payments are not missing from it and also counted as unpaid.
func (r *run) readAccount(ctx context.Context) error {
	ctx, cancel := r.applyTimeout(ctx)
	defer cancel()
	balance, err := r.Ledger.GetBalance(ctx, r.Address, r.After...)
	if err != nil {
		return markUnknown(err)
	}
	debits, err := r.Payer.ListDebits(ctx, r.readTime)
	if err != nil {
		return markUnknown(err)
	}
	tag := computePayoutTag(r.Name)
	r.balance, r.debits, r.histories, r.charge = balance, debits, readHistories(debits, tag), 0
	r.history = r.histories[tag]
	return nil
}

func markUnknown(err error) error {
	if err == nil || errors.Is(err, client.ErrOutcomeUnknown) {
		return err
	}
	return fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
}

// markFinished records the end of this version in the local files, and of those that it continues. The rows are paid even if that fails.
func (r *run) markFinished() {
	var recorded []*payerrecord.Transfer
	for _, paid := range r.plan.payments {
		if paid.recorded != nil {
			recorded = append(recorded, paid.recorded)
		}
	}
	err := errors.Join(payerrecord.MarkFinished(recorded), r.store.addVersion(r.version, nil))
	isCurrent := r.lineage.latest == nil || r.lineage.isCurrent(r.rowsTag)
	for _, v := range r.store.listVersions() {
		l := r.history.findLineage(v.getRowsTag())
		// A file without a marker has no lineage. If it is of an earlier release, it may have paid rows, so its path alone does not suffice.
		isOverwritten := (v.UsesMarkers || r.IsResume && r.start.history.lineages[r.lineage.id] == nil) && !v.IsFinished && v.matchesFile(r.FileName)
		isReplaced := isCurrent && (r.Name != "" || l == r.lineage || l == nil && (isOverwritten || r.correctsVersion(v)))
		if v.Name == r.Name && !v.IsFinished && (isReplaced || v.RowsHash == r.version.RowsHash) {
			v.UsesMarkers = v.UsesMarkers || l != nil // Through a lagging node, a finished entry without markers looks replaced.
			err = errors.Join(err, v.markFinished())
		}
	}
	r.OnWarning(err)
}
