package payout

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"unicode/utf8"

	"github.com/salvora/salvora/internal/legacy/payerrecord"
	"github.com/salvora/salvora/internal/platform/csvtable"
	"github.com/salvora/salvora/protocol"
)

const (
	maxRows      = 100_000
	maxFileBytes = 64 << 20
)

var referenceSynonyms = regexp.MustCompile(`(^|_)(r[eé]f(\b|_|s|[eé]?r)|memo|message|purpose|description)`)

// Order is what a row asks for. Rows with equal orders are separate payments.
type Order = payerrecord.Contents

// Row is one payment of a payout file.
type Row struct {
	Order
	LineNumber int
}

func listOrders(rows []Row) []Order {
	orders := make([]Order, len(rows))
	for index, row := range rows {
		orders[index] = row.Order
	}
	return orders
}

// ReadRows parses CSV with the columns to, amount and optionally reference, and validates every row.
func ReadRows(reader io.Reader) (rows []Row, err error) {
	schema := csvtable.Schema{
		Columns: []string{"to", "amount", "reference"}, OptionalCount: 1, Synonyms: referenceSynonyms, IsRow: containsAddress, MaxBytes: maxFileBytes,
	}
	err = schema.ReadRows(reader, func(lineNumber int, cells []string) error {
		if len(rows) == maxRows {
			return fmt.Errorf("the file exceeds the limit of %d payments", maxRows)
		}
		order, err := parseOrder(cells[0], cells[1], cells[2])
		rows = append(rows, Row{Order: order, LineNumber: lineNumber})
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(rows) == 0 {
		return nil, errors.New("the file has no payments")
	}
	return rows, nil
}

func containsAddress(fields []string) bool {
	return slices.ContainsFunc(fields, func(field string) bool {
		_, err := protocol.ParseAddress(field)
		return err == nil
	})
}

func parseOrder(payeeText, amountText, reference string) (Order, error) {
	payee, err := protocol.ParseAddress(payeeText)
	if err != nil {
		return Order{}, fmt.Errorf("column to: %w", err)
	}
	amount, err := csvtable.ParseInteger(amountText)
	if err != nil {
		return Order{}, fmt.Errorf("column amount: %w", err)
	}
	if !utf8.ValidString(reference) {
		return Order{}, fmt.Errorf("column reference: %.40q is not UTF-8; save the file with that encoding", reference)
	}
	payment := protocol.Payment{Payee: payee, Amount: protocol.Amount(amount)}
	transfer := protocol.Transfer{Reference: []byte(reference), Payments: []protocol.Payment{payment}}
	return Order{Payment: payment, Reference: reference}, transfer.Validate(transfer.Network)
}
