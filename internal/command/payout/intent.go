package payout

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/client"
)

// checkIntent refuses a file that the user may not have meant to pay under this name.
func (r *run) checkIntent(ctx context.Context) error {
	if err := cmp.Or(r.checkSinglePayment(), r.plan.checkEdits(), r.selectLineage(), r.checkMissingPayments()); err != nil {
		return err
	}
	if !r.isCorrection() {
		if err := cmp.Or(r.checkFileName(), r.checkVersion(), r.checkUndeclaredCorrection()); err != nil {
			return err
		}
	}
	if r.IgnoresOtherPayouts || len(r.plan.openRows) == 0 {
		return nil
	}
	if err := cmp.Or(r.checkOtherVersions(r.versions), r.checkOtherPayouts()); err != nil {
		return err
	}
	return r.plan.checkOtherRecords(r.Records.ListOtherPayouts(ctx, r.RecordPath))
}

// isCorrection reports whether the file may replace the current one of its lineage, which must not be newer than the run.
func (r *run) isCorrection() bool {
	l := r.lineage
	return r.canReplace && (l.latest == nil || l.isCurrent(r.rowsTag) || l.latest.debit.Index <= r.start.lastIndex)
}

// isPendingCorrection reports whether the file replaces another, and has no marker for that yet.
func (r *run) isPendingCorrection() bool { return r.isCorrection() && !r.lineage.isCurrent(r.rowsTag) }

// checkVersion refuses rows that differ from the current file of their lineage.
func (r *run) checkVersion() error {
	h, l, isPaid := r.history, r.lineage, len(r.plan.openRows) == 0
	hasMarker := h.findLineage(r.rowsTag) != nil
	switch {
	case l.isCurrent(r.rowsTag) || isPaid && (hasMarker || slices.ContainsFunc(r.versions, r.isOwnVersion)):
		return nil
	case l.latest == nil || isPaid && r.Name == "" && r.plan.findRow(func(paid *payment) bool { return h.owners[paid.index] != nil }) == nil:
		return r.checkUnmarkedVersion()
	case hasMarker:
		return fmt.Errorf("%w: another file has replaced this one, %s", ErrChangedFile, l.latest.describe())
	}
	return fmt.Errorf("%w: it has other rows, %s", ErrChangedFile, l.latest.describe())
}

func (m *marker) describe() string {
	return fmt.Sprintf("by transfer %s of %s", m.debit.Transfer.ID, m.debit.Timestamp.Time().Format(time.RFC3339))
}

// checkUnmarkedVersion is checkVersion for the payments of releases without markers, of which only local files know the versions.
func (r *run) checkUnmarkedVersion() error {
	hasRows := func(v *version) bool { return v.RowsHash == r.version.RowsHash }
	earlier := r.listOwnVersions()
	isAccepted := slices.ContainsFunc(earlier, func(v *version) bool { return hasRows(v) && !r.isPendingEntry(v) })
	if row := r.plan.findRow((*payment).isPaid); row != nil && len(earlier) > 0 && !isAccepted {
		return fmt.Errorf("line %d: %w", row.LineNumber, ErrChangedFile)
	}
	if r.Name != "" && len(r.plan.unmatched) > 0 && !isAccepted {
		return fmt.Errorf("%w: %s", ErrChangedFile, r.plan.unmatched[0].describeUnmatched())
	}
	// Such a release marks the versions that it has replaced as finished, and updates the time of the one that it runs.
	unmarked := slices.DeleteFunc(earlier, func(v *version) bool { return v.UsesMarkers || v.path == "" })
	if len(r.plan.openRows) == 0 || !slices.ContainsFunc(unmarked, hasRows) {
		return nil
	}
	unfinished := slices.DeleteFunc(unmarked, func(v *version) bool { return v.IsFinished })
	if !slices.ContainsFunc(unfinished, hasRows) || r.Name != "" && !hasRows(unfinished[len(unfinished)-1]) {
		return fmt.Errorf("%w: another file has replaced this one", ErrChangedFile)
	}
	return nil
}

// listOwnVersions returns the lineage's versions from the journal, and from its record of a release before format 4.
func (r *run) listOwnVersions() []*version {
	versions := slices.DeleteFunc(slices.Clone(r.versions), func(v *version) bool {
		l := r.history.findLineage(v.getRowsTag())
		return v.Name != r.Name || r.Name == "" && r.hasOtherRows(v) && l != r.lineage && (l != nil || v.UsesMarkers || !r.lineage.hasUnmarkedRows)
	})
	for _, paid := range r.plan.payments {
		if paid == nil || paid.recorded == nil {
			continue
		}
		fileName, rowsHash := paid.recorded.FileName, cmp.Or(paid.recorded.RowsHash, r.version.RowsHash)
		if !slices.ContainsFunc(versions, func(v *version) bool { return v.FileName == fileName && v.RowsHash == rowsHash }) {
			versions = append(versions, &version{FileName: fileName, RowsHash: rowsHash})
		}
	}
	return versions
}

// checkFileName refuses a file with paid rows whose path differs from those of the payout's earlier files. It may be a copy, or the
// next period's payout to the same people. An idempotency key names the payout wherever its file is.
func (r *run) checkFileName() error {
	row, earlier := r.plan.findRow((*payment).isPaid), r.listOwnVersions()
	if r.IsIdempotencyKey || r.IsResume || row == nil || len(earlier) == 0 || slices.ContainsFunc(earlier, func(v *version) bool { return v.matchesFile(r.FileName) }) {
		return nil
	}
	return fmt.Errorf("line %d: %w, such as %q", row.LineNumber, ErrOtherFile, earlier[0].FileName)
}

// checkSinglePayment refuses the name of a payment without a file.
func (r *run) checkSinglePayment() error {
	id := client.ComputeOrderID(r.Name)
	if len(r.plan.openRows) > 0 && slices.ContainsFunc(r.debits, func(debit client.Debit) bool { return debit.Transfer.ID == id }) {
		return fmt.Errorf("%w: the name %q belongs to a single payment", client.ErrConflict, r.Name)
	}
	return nil
}

// mayHaveUnmarkedTransfers reports whether a release without markers may have pending transfers, for a version that matches. If the
// payout has debits that no journal entry explains, its version is unknown.
func (r *run) mayHaveUnmarkedTransfers(matches func(*version) bool) bool {
	unmarked := slices.DeleteFunc(slices.Clone(r.versions), func(v *version) bool { return v.Name != r.Name || v.UsesMarkers })
	return r.history.getCurrent() == nil &&
		(len(unmarked) == 0 && len(r.history.rowDebits) > 0 || slices.ContainsFunc(unmarked, func(v *version) bool { return v.IsSending && matches(v) }))
}
