package payout

import (
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

// maxListedLines bounds the line numbers in an error.
const maxListedLines = 10

// Statuses of a row.
const (
	statusPaid    = "paid"
	statusUnpaid  = "unpaid"
	statusUnknown = "unknown"
)

// Report counts the rows of a file by status.
type Report struct {
	RowCount  int `json:"rows"`
	PaidCount int `json:"paid"`
	// EarlierCount is the part of PaidCount whose transfers an earlier run signed.
	EarlierCount int             `json:"paid_earlier"`
	UnpaidCount  int             `json:"unpaid"`
	UnknownCount int             `json:"unknown"`
	PaidAmount   protocol.Amount `json:"paid_amount"`

	matching  *matching
	ambiguity ambiguity
}

// ambiguity tells which statuses in the record may be untrue of the file's rows, and so are reported as unknown.
type ambiguity struct{ ofPaidRows, ofUnpaidRows bool }

// IsRefused reports a run that signed nothing because the file is ambiguous. It knows less than earlier runs did.
func (r *Report) IsRefused() bool {
	return r.ambiguity.ofUnpaidRows && !slices.ContainsFunc(r.matching.attempts, func(a *attempt) bool { return a != nil && !a.isResumed })
}

func (r *Report) getStatus(a *attempt) string {
	status := getRowStatus(a)
	if status == statusPaid && r.ambiguity.ofPaidRows || status == statusUnpaid && r.ambiguity.ofUnpaidRows {
		return statusUnknown
	}
	return status
}

func getRowStatus(a *attempt) string {
	switch {
	case a == nil || a.hasFailed():
		return statusUnpaid
	case a.isPaid():
		return statusPaid
	}
	return statusUnknown
}

func newReport(m *matching, ambiguous ambiguity) *Report {
	report := &Report{RowCount: len(m.rows), matching: m, ambiguity: ambiguous}
	for index, a := range m.attempts {
		switch report.getStatus(a) {
		case statusUnpaid:
			report.UnpaidCount++
		case statusUnknown:
			report.UnknownCount++
		default:
			report.PaidCount++
			report.PaidAmount += min(m.rows[index].Amount, protocol.MaxAmount-report.PaidAmount)
			if a.isResumed {
				report.EarlierCount++
			}
		}
	}
	return report
}

// WriteText writes the counts for a terminal.
func (r *Report) WriteText(writer io.Writer) error {
	_, err := fmt.Fprintf(writer, "Rows: %d\nPaid: %d (%d by this run, %d by earlier runs)\nPaid amount: %d\nUnpaid: %d\nUnknown: %d\n",
		r.RowCount, r.PaidCount, r.PaidCount-r.EarlierCount, r.EarlierCount, r.PaidAmount, r.UnpaidCount, r.UnknownCount)
	return err
}

// OutcomesHeader is the first line that WriteOutcomes writes.
const OutcomesHeader = "line,status,transfer_id,to,amount,quoted_reference\n"

// WriteOutcomes writes the status of each row as CSV.
func (r *Report) WriteOutcomes(writer io.Writer) error {
	table := [][]string{strings.Split(strings.TrimSpace(OutcomesHeader), ",")}
	for index, row := range r.matching.rows {
		a, id := r.matching.attempts[index], ""
		if a != nil {
			id = a.transfer.ID.String()
		}
		table = append(table, []string{
			strconv.Itoa(row.LineNumber), r.getStatus(a), id, row.Payee.String(), row.Amount.String(), quoteReference(row.Reference),
		})
	}
	return csv.NewWriter(writer).WriteAll(table)
}

// quoteReference returns a Go string literal, which a spreadsheet takes for neither a formula, a number nor a
// date. It has no semicolon, at which a spreadsheet may start a new cell.
func quoteReference(reference string) string {
	return strings.ReplaceAll(strconv.Quote(reference), ";", `\x3b`)
}

// checkOutcomes names the rows whose outcome is unknown, or else those whose transfer has failed.
func (m *matching) checkOutcomes() error {
	if lines, first := m.listLines(statusUnknown); first != nil {
		text := fmt.Sprintf("%s may or may not be paid; %s", lines, first.describeOutcome())
		if first.status == client.StatusPruned {
			text += "\nIf no archive or gateway has the outcome, ask the payees, and pay only the unpaid rows from another file, with --new and a new --record"
		}
		return unknownOutcomeError(text)
	}
	if lines, first := m.listLines(statusUnpaid); first != nil {
		return fmt.Errorf("%s failed; %s", lines, first.describeOutcome())
	}
	return nil
}

// listLines describes the rows that have an attempt and status, and returns the first attempt.
func (m *matching) listLines(status string) (description string, first *attempt) {
	var lines []string
	for index, a := range m.attempts {
		if a != nil && getRowStatus(a) == status {
			lines = append(lines, strconv.Itoa(m.rows[index].LineNumber))
			if first == nil {
				first = a
			}
		}
	}
	if len(lines) == 1 {
		return "line " + lines[0], first
	}
	description = "lines " + strings.Join(lines[:min(len(lines), maxListedLines)], ", ")
	if len(lines) > maxListedLines {
		description += fmt.Sprintf(" and %d more", len(lines)-maxListedLines)
	}
	return description, first
}

func (a *attempt) describeOutcome() string {
	if a.cause == nil {
		return fmt.Sprintf("transfer %s is %s", a.transfer.ID, a.status)
	}
	return fmt.Sprintf("transfer %s: %v", a.transfer.ID, a.cause)
}

// unknownOutcomeError matches client.ErrOutcomeUnknown without repeating its text.
type unknownOutcomeError string

func (e unknownOutcomeError) Error() string { return string(e) }

func (unknownOutcomeError) Unwrap() error { return client.ErrOutcomeUnknown }
