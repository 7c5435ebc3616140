package payout

import (
	"bytes"
	"encoding/csv"
	"io"
	"strconv"
	"strings"

	"github.com/salvora/salvora/internal/platform/csvtable"
	"github.com/salvora/salvora/protocol"
)

// OutcomesHeader is the first line that WriteOutcomes writes.
const OutcomesHeader = "line,status,transfer_id,to,amount,quoted_reference\n"

// Indexes of the columns of OutcomesHeader. The row's order starts at orderColumn.
const (
	statusColumn = 1
	idColumn     = 2
	orderColumn  = 3
	columnCount  = 6
)

// WriteOutcomes writes the status of each row as CSV. earlier is the file that it replaces, and may be nil. A payment is final, so
// a row whose status this run does not know stays paid if earlier has such a transfer of this payout.
func (r *Report) WriteOutcomes(writer io.Writer, earlier []byte) error {
	table := [][]string{strings.Split(strings.TrimSpace(OutcomesHeader), ",")}
	for index, row := range r.plan.rows {
		paid, id := r.plan.payments[index], ""
		if paid != nil {
			id = paid.id.String()
		}
		table = append(table, []string{
			strconv.Itoa(row.LineNumber), r.getStatus(paid), id, row.Payee.String(), row.Amount.String(), csvtable.QuoteText(row.Reference),
		})
	}
	if r.canLackPayments && r.UnknownCount > 0 {
		r.copyPayments(table[1:], earlier)
	}
	return csv.NewWriter(writer).WriteAll(table)
}

func (r *Report) copyPayments(lines [][]string, earlier []byte) {
	isListed, paidIDs := make(map[string]bool), make(map[[columnCount - orderColumn]string][]string)
	for _, line := range lines {
		isListed[line[idColumn]] = isListed[line[idColumn]] || line[statusColumn] == statusPaid
	}
	reader := csv.NewReader(bytes.NewReader(earlier))
	reader.FieldsPerRecord = columnCount
	earlierLines, _ := reader.ReadAll() // A damaged file proves nothing.
	for _, line := range earlierLines {
		var id protocol.TransferID
		if line[statusColumn] == statusPaid && !isListed[line[idColumn]] && id.UnmarshalText([]byte(line[idColumn])) == nil && decodeRowID(id).payout == r.tag {
			order := [columnCount - orderColumn]string(line[orderColumn:])
			paidIDs[order], isListed[line[idColumn]] = append(paidIDs[order], line[idColumn]), true
		}
	}
	for _, line := range lines {
		if order := [columnCount - orderColumn]string(line[orderColumn:]); line[statusColumn] == statusUnknown && len(paidIDs[order]) > 0 {
			line[statusColumn], line[idColumn], paidIDs[order] = statusPaid, paidIDs[order][0], paidIDs[order][1:]
		}
	}
}
