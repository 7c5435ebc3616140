package payout

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/legacy/payerrecord"
	"github.com/salvora/salvora/protocol"
)

// Errors of a file whose intent is ambiguous.
var (
	ErrChangedRow  = errors.New("conflict: the row may be an edit of an earlier payment")
	ErrChangedFile = errors.New("the file's rows have changed since the payout began")
	ErrOtherFile   = errors.New("the row equals a payment of another file")
	ErrOtherPayout = errors.New("the row equals a payment of another payout")
)

var errMissingRecord = errors.New("a release before format 4 has paid other rows of this payout, and its record is missing")

// payment is a transfer for a row, of this run or an earlier one.
type payment struct {
	Order
	id     protocol.TransferID
	status client.Status
	cause  error           // Why it is not paid.
	charge protocol.Amount // The signed limit, if this run has seen it execute.

	isEarlier bool
	index     protocol.DebitIndex   // Of an earlier debit.
	recorded  *payerrecord.Transfer // Set if it is from before a migration.
}

func (p *payment) isPaid() bool { return p.status == client.StatusCommitted }

// plan pairs a file's rows with the payout's earlier payments, and has an id for each open row. It compares only orders, so it
// survives a change of the file's format, row order or line numbers.
type plan struct {
	rows     []Row
	payments []*payment // By row; nil for an open row.
	// unmatched holds the earlier payments whose rows were removed or changed.
	unmatched []*payment
	openRows  []int
	ids       []rowID // By row.
	// debitCount is the number of debits from which the plan is made.
	debitCount int
}

func newEmptyPlan(rows []Row) *plan {
	return &plan{rows: rows, payments: make([]*payment, len(rows)), ids: make([]rowID, len(rows))}
}

// newPlan takes the debits of the payout's rows, and the transfers of the payout's record from before a migration.
func newPlan(rows []Row, tag payoutTag, debits []client.Debit, recorded []payerrecord.Transfer) (*plan, error) {
	p := newEmptyPlan(rows)
	p.debitCount = len(debits)
	var earlier []*payment
	for index := range recorded {
		t := &recorded[index]
		earlier = append(earlier, &payment{Order: t.Contents, id: t.ID, status: t.Status, cause: t.Cause, isEarlier: true, recorded: t})
	}
	usedTags, nextAttempts := make(map[rowTag]bool), make(map[rowTag]int)
	for _, debit := range debits {
		id := decodeRowID(debit.Transfer.ID)
		if debit.Result != protocol.ResultCommitted {
			nextAttempts[id.row] = max(nextAttempts[id.row], id.attempt+1)
			continue
		}
		usedTags[id.row] = true
		earlier = append(earlier, &payment{Order: getOrder(debit.Transfer), id: debit.Transfer.ID, status: client.StatusCommitted, isEarlier: true, index: debit.Index})
	}
	p.matchRows(earlier)
	isContinued := p.findRow(func(paid *payment) bool { return paid.recorded != nil }) != nil
	wasContinued := p.findRow(func(paid *payment) bool { return paid.recorded == nil && decodeRowID(paid.id).isContinued }) != nil
	if wasContinued && !isContinued && len(p.openRows) > 0 {
		return p, fmt.Errorf("%w: %w; restore it", client.ErrOutcomeUnknown, errMissingRecord)
	}
	return p, p.assignIDs(rowID{payout: tag, isContinued: isContinued}, usedTags, nextAttempts)
}

func getOrder(transfer *protocol.Transfer) Order {
	return Order{Payment: transfer.Payments[0], Reference: string(transfer.Reference)}
}

func addSaturating(a, b protocol.Amount) protocol.Amount { return a + min(b, protocol.MaxAmount-a) }

func (p *plan) matchRows(earlier []*payment) {
	freeRows := make(map[Order][]int)
	for index, row := range p.rows {
		freeRows[row.Order] = append(freeRows[row.Order], index)
	}
	// Paid ones go first: if one of two equal rows was removed, the other is not unknown.
	for _, isPaid := range []bool{true, false} {
		for _, paid := range earlier {
			if paid.isPaid() != isPaid {
				continue
			}
			if indices := freeRows[paid.Order]; len(indices) > 0 {
				p.payments[indices[0]], p.ids[indices[0]], freeRows[paid.Order] = paid, decodeRowID(paid.id), indices[1:]
			} else if paid.status != client.StatusExpired {
				p.unmatched = append(p.unmatched, paid)
			}
		}
	}
	for index, paid := range p.payments {
		if paid == nil {
			p.openRows = append(p.openRows, index)
		}
	}
}

// assignIDs gives the open rows of one payee and reference the unused occurrences, in the order of their amounts. All runs of one
// set of rows thus agree on the ids, whichever of each other's payments they have seen.
func (p *plan) assignIDs(id rowID, usedTags map[rowTag]bool, nextAttempts map[rowTag]int) error {
	byAmount := slices.Clone(p.openRows)
	slices.SortStableFunc(byAmount, func(a, b int) int { return cmp.Compare(p.rows[a].Amount, p.rows[b].Amount) })
	nextOccurrences := make(map[Order]int)
	for _, index := range byAmount {
		group := p.rows[index].Order
		group.Amount = 0
		for isUsed := true; isUsed; nextOccurrences[group]++ {
			id.row = computeRowTag(group, nextOccurrences[group])
			isUsed = usedTags[id.row]
		}
		if id.attempt = nextAttempts[id.row]; id.attempt > maxAttempt {
			return fmt.Errorf("line %d was rejected %d times, which is the limit; pay it under another name", p.rows[index].LineNumber, id.attempt)
		}
		usedTags[id.row], p.ids[index] = true, id
	}
	return nil
}

func (p *plan) sumOpenChecksums() (sum checksum) {
	for _, index := range p.openRows {
		sum += computeChecksum(p.ids[index].row, p.rows[index].Amount)
	}
	return sum
}

func (p *plan) listOpenRows() (rows []Row) {
	for _, index := range p.openRows {
		rows = append(rows, p.rows[index])
	}
	return rows
}

// findRow returns the first row whose payment matches, or nil.
func (p *plan) findRow(matches func(*payment) bool) *Row {
	if index := slices.IndexFunc(p.payments, func(paid *payment) bool { return paid != nil && matches(paid) }); index >= 0 {
		return &p.rows[index]
	}
	return nil
}

// checkEdits refuses to pay the payee of an unmatched payment. An edited amount makes a paid row look like a new one, and so
// does a spreadsheet that saves the reference 0042 as 42.
func (p *plan) checkEdits() error {
	unmatchedByPayee := make(map[protocol.Address]*payment)
	for _, paid := range p.unmatched {
		unmatchedByPayee[paid.Payee] = paid
	}
	for _, index := range p.openRows {
		if paid := unmatchedByPayee[p.rows[index].Payee]; paid != nil {
			return fmt.Errorf("line %d: %w: %s", p.rows[index].LineNumber, ErrChangedRow, paid.describeUnmatched())
		}
	}
	return nil
}

func (p *payment) describeUnmatched() string {
	return fmt.Sprintf("transfer %s has the payee %s, the amount %d, the reference %q and the status %s, but no row matches it", p.id, p.Payee, p.Amount, p.Reference, p.status)
}

// findOtherPayment returns an open row that equals a committed debit of another payout, and that debit's id. isOther selects the
// payouts. It is told whether the id proves a row, which a payout without markers needs.
func (p *plan) findOtherPayment(debits []client.Debit, isOther func(tag payoutTag, index protocol.DebitIndex, hasRowID bool) bool) (*Row, rowID) {
	openRows, openTags := make(map[Order]int, len(p.openRows)), make(map[rowTag]bool, len(p.openRows))
	for _, index := range slices.Backward(p.openRows) {
		openRows[p.rows[index].Order], openTags[p.ids[index].row] = index, true
	}
	for _, debit := range debits {
		id := decodeRowID(debit.Transfer.ID)
		if index, isOpen := openRows[getOrder(debit.Transfer)]; isOpen && debit.Result == protocol.ResultCommitted && isOther(id.payout, debit.Index, openTags[id.row]) {
			return &p.rows[index], id
		}
	}
	return nil, rowID{}
}

// checkOtherRecords refuses an open row that equals a transfer of another payout from before a migration.
func (p *plan) checkOtherRecords(others []payerrecord.OtherPayout) error {
	ownIDs, paths := make(map[protocol.TransferID]bool), make(map[Order]string)
	for _, paid := range p.payments {
		if paid != nil && paid.recorded != nil { // One record may be a copy of the other.
			ownIDs[paid.id] = true
		}
	}
	for _, other := range others {
		for _, transfer := range other.Transfers {
			if !ownIDs[transfer.ID] {
				paths[transfer.Contents] = other.Path
			}
		}
	}
	for _, index := range p.openRows {
		if path, isFound := paths[p.rows[index].Order]; isFound {
			return fmt.Errorf("line %d: %w, %q", p.rows[index].LineNumber, ErrOtherPayout, path)
		}
	}
	return nil
}
