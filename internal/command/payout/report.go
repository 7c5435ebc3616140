package payout

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/client/verifier"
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
	// EarlierCount is the part of PaidCount whose transfers another run signed.
	EarlierCount int             `json:"paid_earlier"`
	UnpaidCount  int             `json:"unpaid"`
	UnknownCount int             `json:"unknown"`
	PaidAmount   protocol.Amount `json:"paid_amount"`
	// MaxCharge is the sum of the signed limits of the payout's fees and account prices.
	MaxCharge protocol.Amount `json:"max_charge"`
	// Tokens make a read reflect every row. They are set once all are paid.
	Tokens []protocol.Token `json:"tokens,omitempty"`

	plan      *plan
	ambiguity ambiguity
	tag       payoutTag
	// canLackPayments tells that an outcomes file can know more: the run has not read the ledger, or has emptied that file since.
	canLackPayments bool
}

// ambiguity tells which statuses in the plan may be untrue of the file's rows, and so are reported as unknown.
type ambiguity struct{ ofPaidRows, ofUnpaidRows bool }

// NewUnknownReport returns the report of a run that has not read the ledger.
func NewUnknownReport(rows []Row, name string) *Report {
	return newReport(newEmptyPlan(rows), computePayoutTag(name), ambiguity{ofUnpaidRows: true}, true)
}

func isUnpaid(paid *payment) bool { return getRowStatus(paid) == statusUnpaid }

func (r *Report) getStatus(paid *payment) string {
	status := getRowStatus(paid)
	if status == statusPaid && r.ambiguity.ofPaidRows || status == statusUnpaid && r.ambiguity.ofUnpaidRows {
		return statusUnknown
	}
	return status
}

// getRowStatus calls a conflict unknown, because the payee has got another amount for the row.
func getRowStatus(paid *payment) string {
	switch {
	case paid == nil:
		return statusUnpaid
	case paid.isPaid():
		return statusPaid
	case paid.status == client.StatusUnknown || paid.status == client.StatusConflict:
		return statusUnknown
	}
	return statusUnpaid
}

func newReport(p *plan, tag payoutTag, ambiguous ambiguity, canLackPayments bool) *Report {
	report := &Report{RowCount: len(p.rows), plan: p, ambiguity: ambiguous, tag: tag, canLackPayments: canLackPayments}
	for index, paid := range p.payments {
		switch report.getStatus(paid) {
		case statusUnpaid:
			report.UnpaidCount++
		case statusUnknown:
			report.UnknownCount++
		default:
			report.PaidCount++
			report.PaidAmount = addSaturating(report.PaidAmount, p.rows[index].Amount)
			if paid.isEarlier {
				report.EarlierCount++
			}
		}
	}
	return report
}

// WriteText writes the counts for a terminal.
func (r *Report) WriteText(writer io.Writer) error {
	_, err := fmt.Fprintf(writer, "Rows: %d\nPaid: %d (%d by this run, %d by earlier runs)\nPaid amount: %d\nCharge: at most %d\nUnpaid: %d\nUnknown: %d\n",
		r.RowCount, r.PaidCount, r.PaidCount-r.EarlierCount, r.EarlierCount, r.PaidAmount, r.MaxCharge, r.UnpaidCount, r.UnknownCount)
	if err == nil && len(r.Tokens) > 0 {
		_, err = fmt.Fprintf(writer, "Read tokens: %s\n", strings.Join(verifier.FormatTokens(r.Tokens), ","))
	}
	return err
}

// checkOutcomes names the rows whose outcome is unknown, or else those whose transfer has failed.
func (p *plan) checkOutcomes() error {
	if lines, first := p.listLines(func(paid *payment) bool { return paid.status == client.StatusUnknown }); first != nil {
		return unknownOutcomeError{fmt.Errorf("the outcome of %s is unknown; transfer %s: %w", lines, first.id, first.cause)}
	}
	if lines, first := p.listLines(func(paid *payment) bool { return !paid.isPaid() }); first != nil {
		return fmt.Errorf("%s failed; transfer %s: %w", lines, first.id, first.cause)
	}
	return nil
}

// listLines describes the rows whose payment matches, and returns the first such payment.
func (p *plan) listLines(matches func(*payment) bool) (description string, first *payment) {
	var lines []string
	for index, paid := range p.payments {
		if paid != nil && matches(paid) {
			lines, first = append(lines, strconv.Itoa(p.rows[index].LineNumber)), cmp.Or(first, paid)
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

// unknownOutcomeError matches client.ErrOutcomeUnknown without repeating its text.
type unknownOutcomeError struct{ error }

func (e unknownOutcomeError) Unwrap() []error { return []error{client.ErrOutcomeUnknown, e.error} }
