package payout

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

// checkOtherVersions refuses an open row of a file that the journal has as unfinished under another name. Nothing in the ledger
// overrides an entry: its command may have stopped before its marker or after its last row, and the user will repeat it.
func (r *run) checkOtherVersions(versions []*version) error {
	for _, v := range versions {
		// An idempotency key is never mistaken, unless it was added to a command without a name for the sake of CreatedAt.
		isExempt := r.IsIdempotencyKey && (r.CreatedAt.IsZero() || v.Name != "" || v.UsesMarkers)
		if r.IgnoresOtherPayouts || isExempt || v.Name == r.Name || v.IsFinished {
			continue
		}
		if row := v.findEqualRow(r.plan.listOpenRows()); row != nil {
			return fmt.Errorf("line %d: %w, which is unfinished: %s", row.LineNumber, ErrOtherPayout, describeName(v.Name))
		}
	}
	return nil
}

// selectReadTime returns a time before CreatedAt if those debits are available, because CreatedAt says nothing of other names.
func (r *run) selectReadTime(ctx context.Context) (time.Time, error) {
	ctx, cancel := r.applyTimeout(ctx)
	defer cancel()
	for _, readTime := range []time.Time{{}, r.startTime.Add(time.Hour - protocol.HistoryDuration)} {
		if !r.checksOtherPayouts() || !readTime.Before(r.CreatedAt) || ctx.Err() != nil {
			break
		}
		_, err := r.Payer.ListDebits(ctx, readTime)
		if _, isMissing := errors.AsType[*client.UncheckedOrderError](err); !isMissing && !errors.Is(err, client.ErrInvalidOrder) {
			return readTime, err
		}
	}
	return r.CreatedAt, nil
}

func (r *run) checksOtherPayouts() bool { return !r.IsIdempotencyKey && !r.IgnoresOtherPayouts }

// checkOtherPayouts refuses open rows if the ledger shows a payout that the user may have meant to continue. Without a name, that is
// any payout with an equal row. A new name repeats a finished payout, and an idempotency key is never mistaken.
func (r *run) checkOtherPayouts() error {
	if !r.checksOtherPayouts() {
		return nil
	}
	for _, h := range r.histories {
		for _, l := range h.lineages {
			if h != r.history && r.hasPrecedence(l) && (l.isCurrent(r.rowsTag) || h.isCompletedBy(l, r.plan.rows) || h.matchesUnpaidRows(l, r.plan.rows)) && !r.isSuperseded(h, l) {
				return fmt.Errorf("line %d: %w, which is unfinished: %s", r.plan.rows[r.plan.openRows[0]].LineNumber, ErrOtherPayout, r.describePayout(h.tag, l.latest.debit.Transfer.ID))
			}
		}
	}
	row, id := r.plan.findOtherPayment(r.debits, func(tag payoutTag, index protocol.DebitIndex, hasRowID bool) bool {
		other := r.histories[tag]
		if tag == r.history.tag || other == nil && !hasRowID {
			return false
		}
		// A payout that has paid a row since this one began may have been meant to pay its rest.
		return r.Name == "" || r.history.hasBegunBefore(index) || index > r.start.lastIndex || other != nil &&
			slices.ContainsFunc(slices.Collect(maps.Values(other.lineages)), func(l *lineage) bool { return other.ownsRow(l, index) && r.hasPrecedence(l) })
	})
	if row == nil {
		return nil
	}
	return fmt.Errorf("line %d: %w, %s", row.LineNumber, ErrOtherPayout, r.describePayout(id.payout, id.encode()))
}

// hasPrecedence reports whether other is unfinished. Of two payouts that stop each other, the one with the earlier marker continues.
func (r *run) hasPrecedence(other *lineage) bool {
	return other.isUnfinished && (!r.history.isCurrent(r.rowsTag) || other.latest.debit.Index < r.history.getCurrent().debit.Index)
}

// isSuperseded reports whether l of h has paid nothing, and can never begin, because another payout has finished the same file.
// That is what remains of the run that stops when one file starts under two names.
func (r *run) isSuperseded(h *history, l *lineage) bool {
	for _, other := range r.histories {
		finished := other.findLineage(l.latest.rows)
		if !l.hasPaidRows() && other != h && finished != nil && finished.isCurrent(l.latest.rows) && !finished.isUnfinished &&
			(h.hasBegunBefore(finished.lastPaidIndex) || h.tag == computePayoutTag("")) {
			return true
		}
	}
	return false
}

// describePayout takes one of the payout's transfers, for a name that the journal lacks.
func (r *run) describePayout(tag payoutTag, id protocol.TransferID) string {
	for _, v := range append(slices.Clip(r.versions), new(version)) {
		if computePayoutTag(v.Name) == tag {
			return describeName(v.Name)
		}
	}
	return fmt.Sprintf("the one with transfer %s", id)
}

func describeName(name string) string {
	if name == "" {
		return "the one without a name"
	}
	return fmt.Sprintf("the one named %q", name)
}
