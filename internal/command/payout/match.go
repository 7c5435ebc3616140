package payout

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/salvora/salvora/protocol"
)

// Errors of a file that the record leaves ambiguous.
var (
	ErrChangedRow  = errors.New("the row may be an edit of an earlier payment")
	ErrChangedFile = errors.New("the file's rows have changed since this row was paid")
	ErrOtherFile   = errors.New("the row equals a payment of another file")
)

// matching pairs rows with the attempts that have not failed. It compares only orders, so it survives a
// change of the file's format, row order or line numbers.
type matching struct {
	rows     []Row
	attempts []*attempt // By row; nil for a row that needs a new transfer.
	// unmatched holds the attempts whose rows were removed or changed.
	unmatched []*attempt
}

func matchRows(rows []Row, recorded []*attempt) *matching {
	m := &matching{rows: rows, attempts: make([]*attempt, len(rows))}
	freeRows := make(map[Order][]int)
	for index, row := range rows {
		freeRows[row.Order] = append(freeRows[row.Order], index)
	}
	// Paid attempts go first: if one of two equal rows was removed, the unresolved one must not be resent.
	for _, isPaid := range []bool{true, false} {
		for _, a := range recorded {
			if a.hasFailed() || a.isPaid() != isPaid {
				continue
			}
			if indices := freeRows[a.getOrder()]; len(indices) > 0 {
				m.attempts[indices[0]], freeRows[a.getOrder()] = a, indices[1:]
			} else {
				m.unmatched = append(m.unmatched, a)
			}
		}
	}
	return m
}

// listWithdrawnOrders returns the orders that have more attempts than rows. Any of those attempts may be paid
// already, so none of them may be resent.
func (m *matching) listWithdrawnOrders() map[Order]bool {
	orders := make(map[Order]bool)
	for _, a := range m.unmatched {
		orders[a.getOrder()] = true
	}
	return orders
}

func (m *matching) listOpenRows() (indices []int) {
	for index, a := range m.attempts {
		if a == nil {
			indices = append(indices, index)
		}
	}
	return indices
}

// checkFileName refuses a row that matches a payment of another file: it may be a copy, or next month's.
func (m *matching) checkFileName(fileName string) error {
	aliases := map[string]bool{fileName: true}
	for index, a := range m.attempts {
		if a == nil || aliases[string(a.group.fileName)] {
			continue
		}
		if !isSameFile(string(a.group.fileName), fileName) {
			return fmt.Errorf("line %d: %w, %q", m.rows[index].LineNumber, ErrOtherFile, a.group.fileName)
		}
		aliases[string(a.group.fileName)] = true
	}
	return nil
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

// checkEdits refuses to pay the payee of an unmatched attempt. A spreadsheet that saves reference 0042 as 42
// makes a paid row look like a new one.
func (m *matching) checkEdits() error {
	unmatchedByPayee := make(map[protocol.Address]*attempt)
	for _, a := range m.unmatched {
		unmatchedByPayee[a.getOrder().Payee] = a
	}
	for _, index := range m.listOpenRows() {
		if a := unmatchedByPayee[m.rows[index].Payee]; a != nil {
			return fmt.Errorf("line %d: %w: transfer %s of %q has this payee, amount %d, reference %q and status %s, but no row matches it",
				m.rows[index].LineNumber, ErrChangedRow, a.transfer.ID, a.group.fileName, a.transfer.Total(), a.transfer.Reference, a.status)
		}
	}
	return nil
}

// hashOrders returns a digest of the orders of rows that does not depend on their sequence.
func hashOrders(rows []Row) protocol.Hash {
	lines := make([]string, len(rows))
	for index, row := range rows {
		lines[index] = fmt.Sprintf("%x %d %q\n", row.Payee[:], row.Amount, row.Reference)
	}
	slices.Sort(lines)
	return sha256.Sum256([]byte(strings.Join(lines, "")))
}

// checkRowsHash refuses a file with paid rows that differs from the one of their latest run: it may be a
// correction, or the next period's payout to the same people.
func (m *matching) checkRowsHash(recorded []*attempt, rowsHash protocol.Hash) error {
	paidIndex := slices.IndexFunc(m.attempts, func(a *attempt) bool { return a != nil && a.isPaid() })
	if paidIndex < 0 {
		return nil
	}
	orders := make(map[Order]bool)
	for _, row := range m.rows {
		orders[row.Order] = true
	}
	var latest *group
	for _, a := range recorded {
		if orders[a.getOrder()] {
			latest = a.group
		}
	}
	isUnchanged := latest.rowsHash == rowsHash
	if latest.version < groupVersion { // Only a complete payout ends with a partial group that is paid.
		isUnchanged = len(m.listOpenRows()) == 0 || len(latest.attempts) == groupSize || !latest.isPaid()
	}
	if isUnchanged {
		return nil
	}
	return fmt.Errorf("line %d: %w", m.rows[paidIndex].LineNumber, ErrChangedFile)
}
