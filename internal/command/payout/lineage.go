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
	// replacement is the first replacement marker since the latest one that permits rows, or nil.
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
		if r.isOwnVersion(v) && r.isPendingEntry(v) && v.LineageID != nil && h.lineages[*v.LineageID] != nil {
			r.lineage = h.lineages[*v.LineageID]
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
		if l := h.findLineage(v.getRowsTag()); l != nil && l.isUnfinished && r.correctsVersion(v) {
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
	index := slices.IndexFunc(candidates, func(l *lineage) bool { return l.isUnfinished })
	if isAmbiguous = isAmbiguous && r.IsResume && index >= 0; isAmbiguous && !r.IgnoresOtherPayouts {
		return fmt.Errorf("%w; an unfinished one is registered %s", ErrAmbiguousCorrection, candidates[index].latest.describe())
	} else if !isAmbiguous && len(candidates) > 0 {
		r.lineage = h.lineages[candidates[0].id]
	}
	return nil
}

// inferLineage returns what a file without a common row may replace, as of the run's start. Unrelated files can reuse a path or have
// IsResume, so either alone selects only a lineage without a paid row, which no other name can pay again.
func (r *run) inferLineage() (candidates []*lineage, isAmbiguous bool) {
	for _, v := range r.versions {
		if l := r.start.history.findLineage(v.getRowsTag()); l != nil && v.Name == "" && v.matchesFile(r.FileName) {
			candidates = append(candidates, l)
		}
	}
	if slices.SortFunc(candidates, compareNewestFirst); len(candidates) > 0 && candidates[0].isUnfinished && (r.IsResume || !candidates[0].hasPaidRows()) {
		return candidates, false
	}
	candidates = slices.DeleteFunc(slices.Collect(maps.Values(r.start.history.lineages)), func(l *lineage) bool { return !r.IsResume || !l.isUnfinished })
	return candidates, len(candidates) > 1 || len(candidates) == 1 && candidates[0].hasPaidRows()
}

func compareNewestFirst(a, b *lineage) int {
	return cmp.Compare(b.latest.debit.Index, a.latest.debit.Index)
}

// correctsVersion reports whether the run has IsResume, and a row of v, which is an unfinished file without a name.
func (r *run) correctsVersion(v *version) bool {
	return r.IsResume && v.Name == "" && !v.IsFinished && v.findEqualRow(r.plan.rows) != nil
}
