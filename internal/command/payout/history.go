package payout

import (
	"slices"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

const maxDebitIndex = ^protocol.DebitIndex(0)

// lineage is a file and its corrections. A name has one, and each separate file without a name has its own.
type lineage struct {
	latest *marker
	// isUnfinished tells that the file of latest has unpaid rows, and that no correction has replaced it.
	isUnfinished bool
	// lastPaidIndex is that of its latest committed row, or 0.
	lastPaidIndex protocol.DebitIndex
	charge        protocol.Amount
}

// history is what the payer's debits show of one payout. A payout of a release without markers has only rows.
type history struct {
	tag       payoutTag
	markers   []*marker
	rowDebits []client.Debit
	paidCount int
	// charge bounds what the payout's transfers have cost since format 4, the rejected ones too.
	charge   protocol.Amount
	lastTime protocol.Timestamp // Of the latest debit.

	lineages []*lineage
	// current has the latest marker, and signer the latest one that permits rows. Both may be nil.
	current, signer *lineage
	// owners has the lineage of each row that follows a marker.
	owners map[protocol.DebitIndex]*lineage
}

// readHistories returns the history of each payout with a marker, and that of ownTag.
func readHistories(debits []client.Debit, ownTag payoutTag) map[payoutTag]*history {
	histories := map[payoutTag]*history{ownTag: newHistory(ownTag)}
	for _, debit := range debits {
		if m, tag := decodeMarker(debit); m != nil && histories[tag] == nil {
			histories[tag] = newHistory(tag)
		}
	}
	for _, debit := range debits {
		if m, tag := decodeMarker(debit); m != nil {
			histories[tag].addMarker(m)
		} else if h := histories[decodeRowID(debit.Transfer.ID).payout]; h != nil {
			h.addRowDebit(debit)
		}
	}
	return histories
}

func newHistory(tag payoutTag) *history {
	return &history{tag: tag, owners: make(map[protocol.DebitIndex]*lineage)}
}

func (h *history) addMarker(m *marker) {
	if m.isSeparate {
		h.current = h.findLineage(m.rows)
	} else if !h.isCurrent(m.rows) { // A correction does not state which file it replaces.
		for _, l := range h.lineages {
			l.isUnfinished = false
		}
	}
	if h.current == nil {
		h.current = new(lineage)
		h.lineages = append(h.lineages, h.current)
	}
	if h.markers = append(h.markers, m); !m.isReplacement {
		h.signer = h.current
	}
	h.current.latest, h.current.isUnfinished = m, h.isUnfinished()
	h.current.charge = addSaturating(h.current.charge, m.debit.Transfer.MaxCharge)
	h.countDebit(m.debit)
}

func (h *history) addRowDebit(debit client.Debit) {
	isPaid := debit.Result == protocol.ResultCommitted
	if h.rowDebits = append(h.rowDebits, debit); isPaid {
		h.paidCount++
	}
	h.countDebit(debit)
	l := h.signer
	if l == nil {
		return
	}
	h.owners[debit.Index], l.charge = l, addSaturating(l.charge, debit.Transfer.MaxCharge)
	if isPaid {
		l.lastPaidIndex, l.isUnfinished = debit.Index, l.isUnfinished && (l.latest.paidCount == 0 || h.paidCount < l.latest.paidCount)
	}
}

// findLineage returns the lineage whose latest file has rows, or nil.
func (h *history) findLineage(rows rowsTag) *lineage {
	for _, l := range slices.Backward(h.lineages) {
		if l.latest.rows == rows {
			return l
		}
	}
	return nil
}

// isSuspended reports whether a separate file has followed the unfinished one with rows.
func (h *history) isSuspended(rows rowsTag) bool {
	l := h.findLineage(rows)
	return l != nil && l != h.current && l.isUnfinished
}

// findReplacementRange returns the index of the first of the consecutive replacement markers that include replacement, and that of the
// next marker that permits rows, or maxDebitIndex. Only a replaced version has rows between them.
func (h *history) findReplacementRange(replacement *marker) (startIndex, endIndex protocol.DebitIndex) {
	startIndex = maxDebitIndex
	for _, m := range h.markers {
		switch {
		case m.isReplacement:
			startIndex = min(startIndex, m.debit.Index)
		case m.debit.Index > replacement.debit.Index:
			return startIndex, m.debit.Index
		default:
			startIndex = maxDebitIndex
		}
	}
	return startIndex, maxDebitIndex
}

// hasCorrection reports whether a marker has replaced the files before it, which include those without markers.
func (h *history) hasCorrection() bool {
	return slices.ContainsFunc(h.markers, func(m *marker) bool { return !m.isSeparate })
}

// hasBegunBefore reports whether the payout has a debit before index.
func (h *history) hasBegunBefore(index protocol.DebitIndex) bool {
	return len(h.markers) > 0 && h.markers[0].debit.Index < index || len(h.rowDebits) > 0 && h.rowDebits[0].Index < index
}

func (h *history) countDebit(debit client.Debit) {
	h.charge, h.lastTime = addSaturating(h.charge, debit.Transfer.MaxCharge), max(h.lastTime, debit.Timestamp)
}

func (h *history) getDebitCount() int { return len(h.markers) + len(h.rowDebits) }

// getCurrent returns the latest marker, or nil.
func (h *history) getCurrent() *marker {
	if len(h.markers) == 0 {
		return nil
	}
	return h.markers[len(h.markers)-1]
}

func (h *history) getNextMarkerID() protocol.TransferID {
	return computeMarkerID(h.tag, uint32(len(h.markers)))
}

func (h *history) isCurrent(rows rowsTag) bool {
	return len(h.markers) > 0 && h.getCurrent().rows == rows
}

func (h *history) hasVersion(rows rowsTag) bool {
	return slices.ContainsFunc(h.markers, func(m *marker) bool { return m.rows == rows })
}

// isUnfinished reports whether the current version has unpaid rows.
func (h *history) isUnfinished() bool {
	current := h.getCurrent()
	return current != nil && (current.paidCount == 0 || h.paidCount < current.paidCount)
}

// permitsRows reports whether a run may sign rows of the current version.
func (h *history) permitsRows() bool { return h.isUnfinished() && !h.getCurrent().isReplacement }

// getExpiryTime returns the last block time at which a transfer of a replaced version can execute, or 0.
func (h *history) getExpiryTime() protocol.Timestamp {
	for _, m := range slices.Backward(h.markers) {
		if m.isReplacement {
			return m.debit.Timestamp.Add(protocol.ExecutionWindow)
		}
	}
	return 0
}
