// Package payout pays the rows of a CSV file, each at most once over any number of interrupted runs. A signed
// transfer is durable in the record before it is sent, and its row gets another one only after a proof that it
// failed (S7). docs/payers.md is its reference.
package payout

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// Ledger is the part of client.Client that Run uses.
type Ledger interface {
	GetBalance(ctx context.Context, address protocol.Address, after ...protocol.Token) (client.Balance, error)
	NewTransfer(key *protocol.SigningKey, reference []byte, payments ...protocol.Payment) (*protocol.Transfer, error)
	SubmitAndWait(ctx context.Context, transfer *protocol.Transfer, until client.Status, after ...protocol.Token) (client.Receipt, error)
	AwaitOutcome(ctx context.Context, transfer *protocol.Transfer) (client.Receipt, error)
	// IsLost is wallet.Ledger.IsLost.
	IsLost(transfer *protocol.Transfer) bool
	// IsPaidBeforeMigration is wallet.Ledger.IsPaidBeforeMigration.
	IsPaidBeforeMigration(ctx context.Context, transfer *protocol.Transfer) bool
	// IsExpiryUnconfirmed is wallet.Ledger.IsExpiryUnconfirmed.
	IsExpiryUnconfirmed(ctx context.Context, transfer *protocol.Transfer) bool
	GetFeedCursor(ctx context.Context, after ...protocol.Token) (protocol.FeedCursor, error)
}

// History is the part of client.Gateway that Run uses.
type History interface {
	GetHistory(ctx context.Context, address protocol.Address, cursor protocol.FeedCursor, limit uint32) (*client.PaymentPage, error)
}

// Options configures Run.
type Options struct {
	Ledger Ledger
	// History proves outcomes that the validators have pruned. It may be nil.
	History    History
	Key        *protocol.SigningKey
	Parameters protocol.Parameters
	// Networks lists the predecessors of the network, and then the network itself.
	Networks []protocol.NetworkID
	// After holds the tokens of the credits that the payer spends.
	After []protocol.Token
	// Record holds the transfers of all runs. The caller must lock it.
	Record storage.FS
	Index  Index
	// FileName is the payout file's. Unless AllowOtherFiles is set, a row may match only its payments.
	FileName        string
	AllowOtherFiles bool
	// AllowChangedFile takes a file with added or removed rows for a correction of the recorded payout.
	AllowChangedFile bool
	// IgnoreOtherRecords pays rows that equal payments in other records of the payer.
	IgnoreOtherRecords bool
	// Timeout bounds each wait for the network.
	Timeout time.Duration
	// OnProgress gets the number of rows that are paid.
	OnProgress func(paidCount int)
	// BeforeSigning is called before each group of unpaid rows gets transfers. Its error stops the run.
	BeforeSigning func() error
}

type run struct {
	Options
	record   *record
	matching *matching
	rowsHash protocol.Hash
	// checkedGroupCounts holds the size of each other record, by path, when it was compared with the open rows.
	checkedGroupCounts map[string]uint64
	// hasIndexConflict tells that the latest checkIndex has not passed, so a row that this record has not paid may be paid.
	hasIndexConflict bool
	// hasVerifiedBalance tells that the genesis's network is running, and so has no successor.
	hasVerifiedBalance bool
}

// Run pays the rows that the record does not show as paid. It returns nil only if every row is paid, and
// wraps client.ErrOutcomeUnknown if a row may or may not be. The report is nil only if the record is unreadable.
func Run(ctx context.Context, rows []Row, options Options) (*Report, error) {
	r := &run{Options: options, rowsHash: hashOrders(rows), checkedGroupCounts: make(map[string]uint64)}
	err := r.runLocked(ctx, r.loadRecord)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
	}
	r.matching = matchRows(rows, r.record.attempts)
	if err = r.resumeAttempts(ctx); err == nil && r.matching.checkOutcomes() == nil {
		err = r.payOpenRows(ctx)
	}
	isFileAmbiguous := errors.Is(err, ErrOtherFile) || errors.Is(err, ErrChangedFile)
	areOpenRowsAmbiguous := isFileAmbiguous || r.hasIndexConflict || errors.Is(err, ErrChangedRow)
	if !areOpenRowsAmbiguous && !r.hasVerifiedBalance && len(r.matching.listOpenRows()) > 0 {
		networkErr := r.record.checkUnlistedNetworks()
		areOpenRowsAmbiguous, err = networkErr != nil, errors.Join(err, networkErr)
	}
	report := newReport(r.matching, ambiguity{ofPaidRows: isFileAmbiguous, ofUnpaidRows: areOpenRowsAmbiguous})
	if err = errors.Join(err, r.matching.checkOutcomes()); err != nil {
		return report, err
	}
	return report, r.record.markFinished(r.matching.attempts)
}

func (r *run) runLocked(ctx context.Context, action func() error) error {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	return r.Index.RunLocked(ctx, action)
}

func (r *run) loadRecord() error {
	counts, err := r.Index.AddRecord()
	if err != nil {
		return err
	}
	if r.record, err = openRecord(r.Record, counts, r.Networks, r.Key.Public()); err != nil {
		return err
	}
	return errors.Join(r.record.writeAllGroupCounts(), r.record.indexProgress(false))
}

// runIfUnpaid calls action with the payer's lock, unless another record or a copy may have paid an open row.
func (r *run) runIfUnpaid(ctx context.Context, action func() error) error {
	r.hasIndexConflict = true
	hasLocked := false
	err := r.runLocked(ctx, func() error {
		hasLocked = true
		if err := r.checkIndex(ctx); err != nil {
			return err
		}
		r.hasIndexConflict = false
		return action()
	})
	if !hasLocked { // The holder of the lock may be paying the open rows.
		return fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
	}
	return err
}

// resumeAttempts resolves the transfers of earlier runs. It resends only those that a row still asks for.
func (r *run) resumeAttempts(ctx context.Context) error {
	r.resetUnprovenExpiries(ctx, r.record, r.record.attempts)
	r.matching = matchRows(r.matching.rows, r.record.attempts)
	if err := r.matching.checkFileName(r.FileName); err != nil && !r.AllowOtherFiles {
		return err
	}
	unresolved := slices.DeleteFunc(slices.Clone(r.record.attempts), (*attempt).isResolved)
	if err := r.resolveAttempts(ctx, unresolved); err != nil {
		return err
	}
	if err := r.searchHistory(ctx, unresolved); err != nil {
		return err
	}
	if err := r.expireLostAttempts(); err != nil {
		return err
	}
	r.matching = matchRows(r.matching.rows, r.record.attempts)
	if err := r.matching.checkEdits(); err != nil || r.AllowChangedFile {
		return err
	}
	return r.matching.checkRowsHash(r.record.attempts, r.rowsHash)
}

// resetUnprovenExpiries makes those attempts of stored unresolved whose expiry may be from a discarded migration.
func (r *run) resetUnprovenExpiries(ctx context.Context, stored *record, attempts []*attempt) {
	if !slices.ContainsFunc(attempts, (*attempt).hasFailed) {
		return
	}
	// An earlier release did not store the source of an expiry. That matters only for the order of an open row, and only
	// in its last group on each network: the next one was signed after the outcome was known, and before the migration.
	lastGroups := make(map[Order]map[protocol.NetworkID]*group)
	for _, index := range r.matching.listOpenRows() {
		lastGroups[r.matching.rows[index].Order] = make(map[protocol.NetworkID]*group)
	}
	for _, a := range stored.attempts {
		if byNetwork := lastGroups[a.getOrder()]; byNetwork != nil {
			byNetwork[a.transfer.Network] = a.group
		}
	}
	for _, a := range attempts {
		if a.status == client.StatusExpired && (stored.isExpiryStale(a) || r.Ledger.IsPaidBeforeMigration(ctx, a.transfer) ||
			lastGroups[a.getOrder()][a.transfer.Network] == a.group && r.Ledger.IsExpiryUnconfirmed(ctx, a.transfer)) {
			a.status = client.StatusUnknown
		}
	}
}

// expireLostAttempts reports the payments that a migration has lost as unpaid, and ends the run. The record must not be
// written afterwards, because a repeated migration with complete data has those payments.
func (r *run) expireLostAttempts() error {
	lostCount := 0
	for _, a := range r.record.attempts {
		if a.isPaid() && r.Ledger.IsLost(a.transfer) {
			a.status = client.StatusExpired
			lostCount++
		}
	}
	if lostCount == 0 {
		return nil
	}
	r.matching = matchRows(r.matching.rows, r.record.attempts)
	return fmt.Errorf("the network has moved to a genesis that lacks %d of the recorded payments; tell its operators. "+
		"If they keep this genesis, pay the rows that --outcomes does not list as paid from another file, with --new and a new --record", lostCount)
}

// payOpenRows stops after the first group in which a transfer is not committed.
func (r *run) payOpenRows(ctx context.Context) error {
	openRows := r.matching.listOpenRows()
	if len(openRows) == 0 {
		return nil
	}
	checkUnpaid := func() error { return r.runIfUnpaid(ctx, func() error { return nil }) }
	if err := checkUnpaid(); err != nil {
		return err
	}
	if err := r.checkBalance(ctx, openRows); err != nil {
		return errors.Join(err, checkUnpaid()) // Another command may have paid the rows during the wait.
	}
	if err := r.record.indexProgress(true); err != nil {
		return err
	}
	paidCount := len(r.matching.rows) - len(openRows)
	r.OnProgress(paidCount)
	for indices := range slices.Chunk(openRows, groupSize) {
		if ctx.Err() != nil {
			return fmt.Errorf("stopped before line %d: %w", r.matching.rows[indices[0]].LineNumber, context.Cause(ctx))
		}
		var g *group
		err := r.runIfUnpaid(ctx, func() (err error) {
			g, err = r.signGroup(indices)
			return err
		})
		if err == nil {
			err = r.resolveAttempts(ctx, g.attempts)
		}
		if err != nil || !g.isPaid() {
			return err
		}
		paidCount += len(indices)
		r.OnProgress(paidCount)
	}
	return nil
}

func (r *run) checkBalance(ctx context.Context, openRows []int) error {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	balance, err := r.Ledger.GetBalance(ctx, r.Key.Public(), r.After...)
	if err != nil {
		return err
	}
	r.hasVerifiedBalance = true
	convertAmount := func(amount protocol.Amount) *big.Int { return new(big.Int).SetUint64(uint64(amount)) }
	cost := new(big.Int)
	for _, index := range openRows {
		cost.Add(cost, convertAmount(r.matching.rows[index].Amount)).Add(cost, convertAmount(r.Parameters.Fee))
	}
	if spendable := r.Parameters.GetSpendableAmount(balance.Amount); cost.Cmp(convertAmount(spendable)) > 0 {
		return fmt.Errorf("insufficient funds: %d unpaid rows cost %d with fees, and the payer can spend %d", len(openRows), cost, spendable)
	}
	return nil
}

// signGroup returns the durable attempts of the rows at indices.
func (r *run) signGroup(indices []int) (*group, error) {
	if err := r.BeforeSigning(); err != nil {
		return nil, err
	}
	g := &group{version: groupVersion, rowsHash: r.rowsHash, fileName: []byte(r.FileName)}
	for _, index := range indices {
		row := r.matching.rows[index]
		transfer, err := r.Ledger.NewTransfer(r.Key, []byte(row.Reference), row.Payment)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", row.LineNumber, err)
		}
		r.matching.attempts[index] = &attempt{transfer: transfer, status: client.StatusUnknown}
		g.attempts = append(g.attempts, r.matching.attempts[index])
	}
	return g, r.record.createGroup(g)
}
