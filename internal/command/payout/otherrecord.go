package payout

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// ErrOtherRecord reports a row that another record of the payer may have paid already.
var ErrOtherRecord = errors.New("the row equals a payment in another record")

// OtherRecord is a record of the same payer that a run does not write.
type OtherRecord struct {
	Path        string
	FS          storage.FS
	GroupCounts []GroupCounts
	// IsDistinct tells that the user has named the run's record differently, and so asks for a separate payout.
	IsDistinct bool
}

// checkIndex fails if a copy of the record is ahead of it, or if an open row equals a payment in another record.
// The caller holds the payer's lock.
func (r *run) checkIndex(ctx context.Context) error {
	if err := r.record.visitCountFiles(r.record.checkGroupCount); err != nil {
		return fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
	}
	if r.IgnoreOtherRecords {
		return nil
	}
	others, err := r.Index.ListOtherRecords()
	if err != nil {
		return fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
	}
	for _, other := range others {
		attempts, err := r.readUncheckedAttempts(ctx, other)
		// The user may discard a finished payout's record, and use its path for something else.
		if other.IsDistinct && (errors.Is(err, errEmptyRecord) || errors.Is(err, errOtherPayer) || errors.Is(err, syscall.ENOTDIR)) {
			err = checkFinished(other.GroupCounts)
		}
		if err != nil {
			return fmt.Errorf("%w: cannot rule out that %w, %q: %w", client.ErrOutcomeUnknown, ErrOtherRecord, other.Path, err)
		}
		if row := r.findEqualOpenRow(attempts); row != nil {
			return fmt.Errorf("line %d: %w, %q", row.LineNumber, ErrOtherRecord, other.Path)
		}
	}
	return nil
}

// readUncheckedAttempts returns the attempts of other that an open row must not equal, or none if other has no new
// group since the last call. Of a distinct record, only an unfinished payout counts: the user may have meant to resume it.
func (r *run) readUncheckedAttempts(ctx context.Context, other OtherRecord) ([]*attempt, error) {
	if count, isChecked := r.checkedGroupCounts[other.Path]; isChecked {
		if numbers, err := storage.ListNumberedFiles(other.FS, r.record.directory, groupSuffix); err != nil || uint64(len(numbers)) == count {
			return nil, err
		}
	}
	stored, err := openRecord(other.FS, other.GroupCounts, r.Networks, r.Key.Public())
	if err != nil {
		return nil, err
	}
	r.checkedGroupCounts[other.Path] = stored.groupCount
	attempts := stored.attempts
	if other.IsDistinct {
		attempts, err = stored.listUnfinishedAttempts()
	}
	r.resetUnprovenExpiries(ctx, stored, attempts)
	return attempts, err
}

// findEqualOpenRow ignores failed attempts, and those that the run's record has too because one is a copy of the other.
func (r *run) findEqualOpenRow(attempts []*attempt) *Row {
	if len(attempts) == 0 {
		return nil
	}
	ownIDs, orders := make(map[protocol.TransferID]bool), make(map[Order]bool)
	for _, a := range r.record.attempts {
		ownIDs[a.transfer.ID] = true
	}
	for _, a := range attempts {
		if !a.hasFailed() && !ownIDs[a.transfer.ID] {
			orders[a.getOrder()] = true
		}
	}
	for _, index := range r.matching.listOpenRows() {
		if row := &r.matching.rows[index]; orders[row.Order] {
			return row
		}
	}
	return nil
}
