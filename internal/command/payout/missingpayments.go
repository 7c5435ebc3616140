package payout

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// checkMissingPayments refuses a correction that lacks a payment of its lineage. An open row may be that invoice with another payee,
// and nothing shows whether the user knew of the payment. The exception is an earlier file less some paid rows, which has no new row.
// For a payment since the run's start, it sets hasLatePayment instead, until a replacement marker states what the run had read.
func (r *run) checkMissingPayments() error {
	l := r.lineage
	r.hasLatePayment = false
	// A file without a name and without an open row may be unrelated, and its marker would finish l. The journal can show a common row.
	isHarmless := len(r.plan.openRows) == 0 && (r.Name != "" || !l.isUnfinished || l.isCurrent(r.rowsTag) ||
		slices.ContainsFunc(r.versions, func(v *version) bool { return l.isCurrent(v.getRowsTag()) && r.correctsVersion(v) }))
	if isHarmless || !l.isCurrent(r.rowsTag) && !r.isCorrection() {
		return nil
	}
	missing := r.listMissingPayments(r.IgnoresOtherPayouts || r.continuesUnmarkedVersion())
	if len(missing) == 0 || r.omitsOnlyPaidRows(missing) {
		return nil
	}
	if r.hasLatePayment = len(r.plan.openRows) > 0 && missing[0].index > r.start.lastIndex && l.replacement == nil && r.isPendingCorrection(); r.hasLatePayment {
		return nil
	}
	if late := r.listMissingPayments(true); len(late) > 0 {
		return fmt.Errorf("%w, which the earlier file has made since the correction: %s", ErrChangedRow, late[0].describeUnmatched())
	}
	return fmt.Errorf("%w, because the file lacks %d of the payout's paid rows: %s\nIf you have removed those on purpose, and mean to pay the unpaid rows as well, add --new",
		ErrChangedRow, len(missing), missing[0].describeUnmatched())
}

// omitsOnlyPaidRows reports whether the file and missing together are an earlier file. The file of the lineage's permit may itself lack
// payments from before that marker. It has accepted those, and only the journal shows which of them it has kept.
func (r *run) omitsOnlyPaidRows(missing []*payment) bool {
	rows, permit := r.computeRowsTagWith(missing), r.lineage.permit
	listVersions := func(rows rowsTag) []*version {
		return slices.DeleteFunc(slices.Clone(r.versions), func(v *version) bool { return v.Name != r.Name || v.getRowsTag() != rows })
	}
	if isKnown := r.history.findLineage(rows) != nil || len(listVersions(rows)) > 0; isKnown || permit == nil {
		return isKnown
	}
	keptRows := readRowDigests(listVersions(permit.rows)...)
	isAccepted := func(paid *payment) bool { return paid.index < permit.debit.Index && !keptRows[hashRow(paid.Order)] }
	return r.computeRowsTagWith(slices.DeleteFunc(slices.Clone(missing), isAccepted)) == permit.rows
}

// computeRowsTagWith returns the tag of the file's rows together with payments.
func (r *run) computeRowsTagWith(payments []*payment) rowsTag {
	orders := listOrders(r.plan.rows)
	for _, paid := range payments {
		orders = append(orders, paid.Order)
	}
	return computeRowsTag(orders)
}

// checkUndeclaredCorrection refuses a new file without a name that shares a row with an unfinished one, lacks a paid row of it, and has
// an open row that it lacks. That row may be the paid invoice with another payee.
func (r *run) checkUndeclaredCorrection() error {
	if r.Name != "" || r.IgnoresOtherPayouts || r.lineage.latest != nil || r.continuesUnmarkedVersion() {
		return nil
	}
	for _, v := range r.versions {
		if v.Name != "" || v.IsFinished {
			continue
		}
		if row, digests := v.findEqualRow(r.plan.rows), readRowDigests(v); row != nil &&
			slices.ContainsFunc(r.plan.unmatched, func(paid *payment) bool { return digests[hashRow(paid.Order)] }) &&
			slices.ContainsFunc(r.plan.listOpenRows(), func(open Row) bool { return !digests[hashRow(open.Order)] }) {
			return fmt.Errorf("line %d: %w: that row is also in the unfinished file %q", row.LineNumber, ErrChangedFile, v.FileName)
		}
	}
	return nil
}

// listMissingPayments returns the debits of the lineage that have no row, and that no earlier run of the file has accepted.
// acceptsEarlier omits those from before the correction's first run.
func (r *run) listMissingPayments(acceptsEarlier bool) (missing []*payment) {
	h, l, seenIndex := r.history, r.lineage, r.findSeenIndex(r.versions)
	var acceptedIndex protocol.DebitIndex
	if l.replacement != nil {
		seenIndex = min(seenIndex, h.findPaidIndex(l.replacement.seenCount))
	}
	if l.permit != nil && l.permit.rows == r.rowsTag { // Only a release without markers has paid other rows since.
		acceptedIndex = max(seenIndex, l.permit.debit.Index)
	} else if acceptsEarlier {
		acceptedIndex = seenIndex
	}
	replacedRows := r.readReplacedRows()
	for _, paid := range r.plan.unmatched {
		// The ledger has no owner for a row without a name of a release without markers. It counts if it may be of the replaced file.
		owner := h.getOwner(paid.index)
		mayBeReplaced := owner == h.initial && (replacedRows[hashRow(paid.Order)] || paid.index > seenIndex && (l.hasUnmarkedRows || r.IsResume))
		if paid.index > acceptedIndex && (owner == l || mayBeReplaced) {
			missing = append(missing, paid)
		}
	}
	return missing
}

// readReplacedRows returns the rows of the journal's unfinished files without a name that the file corrects.
func (r *run) readReplacedRows() map[rowDigest]bool {
	return readRowDigests(slices.DeleteFunc(slices.Clone(r.versions), func(v *version) bool {
		isOverwritten := r.IsResume && r.lineage.latest == nil && !v.UsesMarkers && !v.IsFinished && v.matchesFile(r.FileName)
		return r.Name != "" || v.Name != "" || !isOverwritten && !r.correctsVersion(v)
	})...)
}

// continuesUnmarkedVersion reports whether the journal has the file as the current one of a release without markers.
func (r *run) continuesUnmarkedVersion() bool {
	for _, v := range slices.Backward(r.versions) {
		if v.Name == r.Name && !v.UsesMarkers && !v.IsFinished && (r.Name != "" || r.isOwnVersion(v)) {
			return r.isOwnVersion(v) && (r.lineage.latest == nil || r.lineage.isCurrent(r.rowsTag))
		}
	}
	return false
}

// needsEarlyEntry reports whether the file is a pending correction that only its journal entry would connect to a later payment
// of the replaced file. A name makes that connection by itself, unless IgnoresOtherPayouts accepts the earlier payments.
func (r *run) needsEarlyEntry() bool {
	l := r.lineage
	return (r.Name == "" || r.IgnoresOtherPayouts) && r.isPendingCorrection() && len(r.plan.openRows) > 0 &&
		(l.isUnfinished || l.replacement != nil || r.mayHaveUnmarkedTransfers(r.hasOtherRows))
}

// isPendingEntry reports whether v is a correction of this payout that has no marker with a paidCount after its SeenIndex.
// It ignores IsFinished, which a run of the replaced file sets too.
func (r *run) isPendingEntry(v *version) bool {
	return v.Name == r.Name && v.Network == r.version.Network && v.SeenIndex != nil &&
		!slices.ContainsFunc(r.history.markers, func(m *marker) bool {
			return m.rows == v.getRowsTag() && m.paidCount > 0 && m.debit.Index > *v.SeenIndex
		})
}

// findSeenIndex returns the last debit that this run and all pending corrections of its lineage in versions had read at their start.
func (r *run) findSeenIndex(versions []*version) protocol.DebitIndex {
	seenIndex := r.start.lastIndex
	for _, v := range versions {
		if r.isPendingEntry(v) && (r.Name != "" || r.isOwnVersion(v) || v.LineageID != nil && *v.LineageID == r.lineage.id) {
			seenIndex = min(seenIndex, *v.SeenIndex)
		}
	}
	return seenIndex
}
