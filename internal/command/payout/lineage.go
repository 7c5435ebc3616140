package payout

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// ErrAmbiguousCorrection reports a file without a name for which the evidence does not show which earlier file it replaces.
var ErrAmbiguousCorrection = errors.New("it is not clear which file without a name this one corrects")

// lineage is a file and its corrections. A name has one, and each unrelated file without a name has its own.
// journal/decisions/payout-markers.md has the invariants.
type lineage struct {
	id     lineageID
	latest *marker // Nil before the first.
	// isUnfinished tells that the file of latest has unpaid rows.
	isUnfinished bool
	// hasUnmarkedRows tells that it continues a file without a name that a release without markers has begun.
	hasUnmarkedRows bool
	// permit is the latest marker that permits rows, or nil.
	permit *marker
	// replacement is the first replacement marker since permit, or nil.
	replacement *marker
	// lastPaidIndex is that of its latest committed row, or 0. It omits the rows of hasUnmarkedRows.
	lastPaidIndex protocol.DebitIndex
	// charge bounds what its transfers have cost since format 4, the rejected ones too.
	charge protocol.Amount
}

func (l *lineage) isCurrent(rows rowsTag) bool { return l.latest != nil && l.latest.rows == rows }

func (l *lineage) hasPaidRows() bool { return l.lastPaidIndex > 0 || l.hasUnmarkedRows }

// selectLineage sets the lineage of the file from the first evidence that exists: its marker, its journal entry, common rows, or inferLineage.
func (r *run) selectLineage() error {
	h := r.history
	if r.lineage, r.canReplace = h.findLineage(r.rowsTag), r.IsResume; r.lineage != nil || r.Name != "" {
		r.lineage = cmp.Or(r.lineage, h.initial)
		return nil
	}
	for _, v := range r.versions {
		if l := r.findEntryLineage(h, v); l != nil && r.isOwnVersion(v) {
			r.lineage = l
			// A lineage with paid rows and a newer marker may have a later correction, which only IsResume replaces.
			r.canReplace = r.IsResume || !r.lineage.hasPaidRows() || r.lineage.latest.debit.Index <= *v.SeenIndex
			return nil
		}
	}
	r.lineage = &lineage{id: computeLineageID(h.getNextMarkerID())}
	related := make(map[*lineage]bool)
	for _, paid := range r.plan.payments {
		if paid == nil || !paid.isPaid() {
			continue
		}
		if owner := cmp.Or(h.owners[paid.index], h.lineages[computeLineageID(paid.id)]); owner != nil {
			related[owner] = true
		} else if !r.lineage.hasUnmarkedRows {
			r.lineage = &lineage{id: computeLineageID(paid.id), hasUnmarkedRows: true}
		}
	}
	for _, v := range r.versions {
		if l := r.findEntryLineage(h, v); l != nil && r.correctsVersion(v) {
			related[l] = true
		}
	}
	candidates, isAmbiguous := slices.SortedFunc(maps.Keys(related), compareNewestFirst), len(related) > 1
	// A release without markers may have paid this file while another was current, so a common row with that lineage proves nothing.
	isAmbiguous = isAmbiguous || len(related) == 1 && !candidates[0].hasUnmarkedRows &&
		slices.ContainsFunc(r.versions, func(v *version) bool { return r.isOwnVersion(v) && !v.UsesMarkers })
	if len(related) == 0 && !r.lineage.hasUnmarkedRows {
		candidates, isAmbiguous = r.inferLineage()
		r.canReplace = r.IsResume || len(candidates) > 0
	}
	index := slices.IndexFunc(candidates, r.isUnreported)
	if isAmbiguous = isAmbiguous && r.IsResume && index >= 0; isAmbiguous && !r.IgnoresOtherPayouts {
		return fmt.Errorf("%w; an unfinished one is registered %s", ErrAmbiguousCorrection, candidates[index].latest.describe())
	} else if !isAmbiguous && len(candidates) > 0 {
		r.lineage = h.lineages[candidates[0].id]
	}
	return nil
}

// findEntryLineage returns the lineage of the marker of v, or else the one that it has begun to correct, or nil.
func (r *run) findEntryLineage(h *history, v *version) *lineage {
	l := h.findLineage(v.getRowsTag())
	if l == nil && v.LineageID != nil && r.isPendingEntry(v) {
		return h.lineages[*v.LineageID]
	}
	return l
}

// isUnreported reports whether l is unfinished in the ledger or in the journal. A late payment finishes it only in the ledger.
func (r *run) isUnreported(l *lineage) bool {
	return l.isUnfinished || slices.ContainsFunc(r.versions, func(v *version) bool {
		if v.IsFinished || v.Name != "" {
			return false
		}
		other := r.findEntryLineage(r.history, v)
		return other != nil && other.id == l.id
	})
}

// inferLineage returns what a file without a common row may replace, as of the run's start. Unrelated files can reuse a path or have
// IsResume, so either alone selects only a lineage without a paid row, which no other name can pay again. An interrupted correction
// at the path selects its lineage too, but only with IsResume once the replaced file has reported success.
func (r *run) inferLineage() (candidates []*lineage, isAmbiguous bool) {
	hasPendingCorrection := make(map[*lineage]bool)
	for _, v := range r.versions {
		if l := r.findEntryLineage(r.start.history, v); l != nil && v.Name == "" && v.matchesFile(r.FileName) {
			isPending := r.isPendingEntry(v) && (!v.IsFinished || r.IsResume && l.latest.debit.Index <= *v.SeenIndex)
			candidates, hasPendingCorrection[l] = append(candidates, l), hasPendingCorrection[l] || isPending
		}
	}
	if slices.SortFunc(candidates, compareNewestFirst); len(candidates) > 0 {
		if l := candidates[0]; hasPendingCorrection[l] || r.isUnreported(l) && (r.IsResume || !l.hasPaidRows()) {
			return candidates, false
		}
	}
	candidates = slices.DeleteFunc(slices.Collect(maps.Values(r.start.history.lineages)), func(l *lineage) bool { return !r.IsResume || !r.isUnreported(l) })
	return candidates, len(candidates) > 1 || len(candidates) == 1 && candidates[0].hasPaidRows()
}

func compareNewestFirst(a, b *lineage) int {
	return cmp.Compare(b.latest.debit.Index, a.latest.debit.Index)
}

// correctsVersion reports whether the run has IsResume, and a row of v, which is an unfinished file without a name.
func (r *run) correctsVersion(v *version) bool {
	return r.IsResume && v.Name == "" && !v.IsFinished && v.findEqualRow(r.plan.rows) != nil
}
