package payout

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

// checkIntent refuses a file that the user may not have meant to pay under this name.
func (r *run) checkIntent(ctx context.Context) error {
	if err := cmp.Or(r.checkSinglePayment(), r.plan.checkEdits(), r.checkLatePayments()); err != nil {
		return err
	}
	if !r.isCorrection() {
		if err := cmp.Or(r.checkFileName(), r.checkVersion()); err != nil {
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

// isCorrection reports whether the file may replace the current version. IsResume covers none that is newer than the run.
func (r *run) isCorrection() bool {
	current := r.history.getCurrent()
	return r.IsResume && !r.history.isSuspended(r.rowsTag) && (current == nil || current.rows == r.rowsTag || current.debit.Index <= r.start.lastIndex)
}

// isSeparate reports whether the file has no name, and replaces no other. It replaces an unfinished one at its own path.
func (r *run) isSeparate() bool {
	switch h := r.history; {
	case h.isCurrent(r.rowsTag):
		return h.getCurrent().isSeparate
	case h.isSuspended(r.rowsTag):
		return true
	case r.Name != "":
		return false
	case r.IsResume: // There is nothing to correct.
		return h.current != nil && r.plan.findRow((*payment).isPaid) == nil && !slices.ContainsFunc(h.lineages, func(l *lineage) bool { return l.isUnfinished })
	}
	return !slices.ContainsFunc(r.versions, func(v *version) bool {
		return v.Name == "" && !v.IsFinished && r.hasOtherRows(v) && v.matchesFile(r.FileName)
	})
}

// checkLatePayments refuses a correction that lacks a row which the replaced version has paid after it. The user has corrected that row
// as an unpaid one, and a repetition of the command says nothing new, so only the row in the file lets the payout continue.
func (r *run) checkLatePayments() error {
	h := r.history
	if len(r.plan.openRows) == 0 {
		return nil
	}
	for _, l := range h.lineages { // A separate file has followed these corrections, and has not made their check.
		if l == h.current || !l.latest.isReplacement || l.latest.isSeparate {
			continue
		}
		if l.latest.rows == r.rowsTag || r.isCorrection() && !h.isCurrent(r.rowsTag) && r.plan.findRow(func(paid *payment) bool { return h.owners[paid.index] == l }) != nil {
			if err := r.plan.checkUnmatchedBetween(h.findReplacementRange(l.latest)); err != nil {
				return err
			}
		}
	}
	if r.isSeparate() || !h.isCurrent(r.rowsTag) && !r.isCorrection() {
		return nil
	}
	acceptedIndex := r.start.lastIndex
	if h.isCurrent(r.rowsTag) && !h.getCurrent().isReplacement { // The run that signed it has made this check.
		acceptedIndex = max(acceptedIndex, h.getCurrent().debit.Index)
	}
	if current := h.getCurrent(); current != nil && current.isReplacement {
		startIndex, _ := h.findReplacementRange(current)
		acceptedIndex = min(acceptedIndex, startIndex)
	}
	return r.plan.checkUnmatchedBetween(acceptedIndex, maxDebitIndex)
}

// checkUnmatchedBetween refuses an unmatched payment after startIndex and before endIndex.
func (p *plan) checkUnmatchedBetween(startIndex, endIndex protocol.DebitIndex) error {
	for _, paid := range p.unmatched {
		if paid.index > startIndex && paid.index < endIndex {
			return fmt.Errorf("%w, which the earlier file has made since the correction: %s", ErrChangedRow, paid.describeUnmatched())
		}
	}
	return nil
}

// checkVersion refuses rows that differ from the payout's current version. Files without a name and without a common row are
// separate payouts.
func (r *run) checkVersion() error {
	h, hasOpenRows := r.history, len(r.plan.openRows) > 0
	switch {
	case h.isCurrent(r.rowsTag) || h.isSuspended(r.rowsTag) || h.hasVersion(r.rowsTag) && !hasOpenRows:
		return nil
	case !hasOpenRows && slices.ContainsFunc(r.versions, r.isOwnVersion):
		return nil // It has been accepted without a marker.
	case h.getCurrent() == nil:
		return r.checkUnmarkedVersion()
	case h.hasVersion(r.rowsTag):
		return fmt.Errorf("%w: another file has replaced this one, %s", ErrChangedFile, h.getCurrent().describe())
	case r.Name != "" || r.plan.findRow(func(paid *payment) bool { return h.owners[paid.index] != nil }) != nil,
		hasOpenRows && h.hasCorrection() && r.plan.findRow((*payment).isPaid) != nil:
		return fmt.Errorf("%w: it has other rows, %s", ErrChangedFile, h.getCurrent().describe())
	}
	return r.checkUnmarkedVersion()
}

func (m *marker) describe() string {
	return fmt.Sprintf("by transfer %s of %s", m.debit.Transfer.ID, m.debit.Timestamp.Time().Format(time.RFC3339))
}

// checkUnmarkedVersion is checkVersion for the payments of releases without markers, of which only local files know the versions.
func (r *run) checkUnmarkedVersion() error {
	hasRows := func(v *version) bool { return v.RowsHash == r.version.RowsHash }
	earlier := r.listOwnVersions()
	isAccepted := slices.ContainsFunc(earlier, hasRows)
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

// listOwnVersions returns the payout's versions from the journal, and from its record of a release before format 4.
func (r *run) listOwnVersions() []*version {
	versions := slices.DeleteFunc(slices.Clone(r.versions), func(v *version) bool { return v.Name != r.Name })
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
	if r.Name == "" && len(r.plan.openRows) == 0 && r.history.hasVersion(r.rowsTag) && !slices.ContainsFunc(earlier, r.isOwnVersion) {
		return nil // The ledger shows this file as paid, and the journal has only the paths of other files.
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
