package payout

import (
	"cmp"
	"slices"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

// history is what the payer's debits show of one name, or of all files without one. A payout of a release without markers has only rows.
type history struct {
	tag       payoutTag
	markers   []*marker
	rowDebits []client.Debit
	paidCount int
	checksums []checksum         // By the number of committed rows, from 0.
	lastTime  protocol.Timestamp // Of the latest debit.

	lineages map[lineageID]*lineage
	// initial has the rows before the first marker. It is the only lineage of a name, and has no marker otherwise.
	initial *lineage
	// signer has the latest marker that permits rows, and so owns the rows that follow until they finish its file.
	signer *lineage
	// owners omits the rows of initial.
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
	for _, h := range histories {
		for _, l := range h.lineages { // The count of a marker includes the rows of debits that a partial read lacks.
			l.isUnfinished = l.isUnfinished && (!h.isPartial() || !h.isCompletedBy(l, nil))
		}
	}
	return histories
}

// isPartial reports whether the debits begin after the first marker.
func (h *history) isPartial() bool {
	return len(h.markers) > 0 && h.markers[0].debit.Transfer.ID != computeMarkerID(h.tag, 0)
}

// isCompletedBy reports whether rows and the paid rows of l together are its current file. l must have a marker.
func (h *history) isCompletedBy(l *lineage, rows []Row) bool {
	orders := listOrders(rows)
	for _, debit := range h.rowDebits {
		if debit.Result == protocol.ResultCommitted && h.ownsRow(l, debit.Index) {
			orders = append(orders, getOrder(debit.Transfer))
		}
	}
	return computeRowsTag(orders) == l.latest.rows
}

// matchesUnpaidRows reports whether rows would give the count and the checksum that finish l. Unlike isCompletedBy, it holds if the
// current file omits paid rows. Other rows of that number match with a probability of 2^-16, so it may only stop a run.
func (h *history) matchesUnpaidRows(l *lineage, rows []Row) bool {
	m, usedTags := l.latest, make(map[rowTag]bool)
	paidCount, sum := len(rows), checksum(0)
	for _, debit := range h.rowDebits {
		if tag := decodeRowID(debit.Transfer.ID).row; debit.Result == protocol.ResultCommitted && (debit.Index < m.debit.Index || h.getOwner(debit.Index) == l) {
			usedTags[tag], paidCount, sum = true, paidCount+1, sum+computeChecksum(tag, debit.Transfer.Payments[0].Amount)
		}
	}
	if paidCount != m.paidCount {
		return false
	}
	p := newEmptyPlan(rows)
	for index := range rows {
		p.openRows = append(p.openRows, index)
	}
	_ = p.assignIDs(rowID{}, usedTags, nil) // It fails only for rejected attempts.
	return sum+p.sumOpenChecksums() == m.checksum
}

func newHistory(tag payoutTag) *history {
	l := new(lineage)
	return &history{tag: tag, checksums: []checksum{0}, lineages: map[lineageID]*lineage{l.id: l}, initial: l, signer: l, owners: make(map[protocol.DebitIndex]*lineage)}
}

// addMarker changes no lineage but that of m.
func (h *history) addMarker(m *marker) {
	l := h.lineages[m.lineageID]
	if l == nil {
		l = &lineage{id: m.lineageID, hasUnmarkedRows: m.lineageID != computeLineageID(m.debit.Transfer.ID)}
		h.lineages[l.id] = l
	}
	if l.replacement = cmp.Or(l.replacement, m); !m.isReplacement {
		h.signer, l.permit, l.replacement = l, m, nil
	}
	h.markers, l.latest = append(h.markers, m), m
	h.countDebit(l, m.debit)
	l.isUnfinished = h.isUnfinished()
	h.releaseSigner()
}

func (h *history) addRowDebit(debit client.Debit) {
	l := h.signer
	if h.rowDebits = append(h.rowDebits, debit); l != h.initial {
		h.owners[debit.Index] = l
	}
	if h.countDebit(l, debit); debit.Result == protocol.ResultCommitted {
		h.checksums = append(h.checksums, h.checksums[h.paidCount]+computeChecksum(decodeRowID(debit.Transfer.ID).row, debit.Transfer.Payments[0].Amount))
		h.paidCount++
		l.lastPaidIndex, l.isUnfinished = debit.Index, l.isUnfinished && !h.isPaid(l.latest)
		h.releaseSigner()
	}
}

// releaseSigner ends the ownership of a finished file. Only a release without markers signs a row after it.
func (h *history) releaseSigner() {
	if l := h.signer; !l.isUnfinished && l.replacement == nil {
		h.signer = h.initial
	}
}

// isPaid reports whether the debits prove that every row of the file of m is paid.
func (h *history) isPaid(m *marker) bool {
	return m.paidCount > 0 && m.paidCount <= h.paidCount && h.checksums[m.paidCount] == m.checksum
}

func (h *history) countDebit(l *lineage, debit client.Debit) {
	l.charge, h.lastTime = addSaturating(l.charge, debit.Transfer.MaxCharge), max(h.lastTime, debit.Timestamp)
}

func (h *history) getOwner(index protocol.DebitIndex) *lineage {
	return cmp.Or(h.owners[index], h.initial)
}

// ownsRow reports whether the row with index may be of l. The files of a release without markers cannot be told apart.
func (h *history) ownsRow(l *lineage, index protocol.DebitIndex) bool {
	return h.getOwner(index) == l || l.hasUnmarkedRows && h.getOwner(index) == h.initial
}

// findPaidIndex returns the index of the last of the first paidCount committed rows, or 0.
func (h *history) findPaidIndex(paidCount int) (index protocol.DebitIndex) {
	for _, debit := range h.rowDebits {
		if debit.Result == protocol.ResultCommitted && paidCount > 0 {
			index, paidCount = debit.Index, paidCount-1
		}
	}
	return index
}

// findLineage returns the lineage of the latest marker for rows, or nil.
func (h *history) findLineage(rows rowsTag) *lineage {
	for _, m := range slices.Backward(h.markers) {
		if m.rows == rows {
			return h.lineages[m.lineageID]
		}
	}
	return nil
}

// hasBegunBefore reports whether the payout has a debit before index.
func (h *history) hasBegunBefore(index protocol.DebitIndex) bool {
	return len(h.markers) > 0 && h.markers[0].debit.Index < index || len(h.rowDebits) > 0 && h.rowDebits[0].Index < index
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

// isUnfinished reports whether the current version may have unpaid rows.
func (h *history) isUnfinished() bool {
	current := h.getCurrent()
	return current != nil && !h.isPaid(current)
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
