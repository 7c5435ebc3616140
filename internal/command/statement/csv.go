package statement

import (
	"encoding/csv"
	"fmt"
	"io"
	"math/big"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/platform/csvtable"
	"github.com/salvora/salvora/protocol"
)

// Header is the first line of every statement.
const Header = "time,type,counterparty,received,sent,fee,account_price,balance,reference,id,shard,height,index\n"

// row is one payment, or the only row of another entry.
type row struct {
	kind, counterparty                string
	received, sent, fee, accountPrice protocol.Amount
}

// WriteCSV writes the opening balance, a row for each payment and payout, and the closing balance.
func (s *Statement) WriteCSV(output io.Writer) error {
	if _, err := io.WriteString(output, Header); err != nil {
		return err
	}
	writer, balance := csv.NewWriter(output), new(big.Int).Set(s.Opening)
	writeBalance := func(timestamp protocol.Timestamp, kind string) {
		_ = writer.Write([]string{formatTime(timestamp), kind, "", "", "", "", "", balance.String(), "", "", "", "", ""}) // Error returns a failure.
	}
	writeBalance(s.From, "opening")
	for _, entry := range s.Entries {
		reference, id, index := "", "", entry.Offset.GetIndex()
		if entry.Payment == nil {
			index -= protocol.FirstPayoutIndex
		} else { // The payer chooses both.
			reference, id = csvtable.QuoteText(string(entry.Payment.Transfer.Reference)), csvtable.QuoteText(entry.Payment.Transfer.ID.String())
		}
		for _, r := range s.listRows(entry) {
			balance.Add(balance, new(big.Int).SetUint64(uint64(r.received)))
			balance.Sub(balance, new(big.Int).SetUint64(uint64(r.sent+r.fee+r.accountPrice)))
			_ = writer.Write([]string{
				formatTime(entry.Timestamp), r.kind, r.counterparty, r.received.String(), r.sent.String(), r.fee.String(), r.accountPrice.String(),
				balance.String(), reference, id, fmt.Sprint(entry.Shard), fmt.Sprint(entry.Offset.GetHeight()), fmt.Sprint(index),
			})
		}
	}
	writeBalance(s.To, "closing")
	writer.Flush()
	return writer.Error()
}

// listRows puts the charges of a transfer into its first row.
func (s *Statement) listRows(entry Entry) (rows []row) {
	event := entry.Payment
	switch {
	case event == nil:
		return []row{{kind: "payout", received: protocol.Amount(entry.Balance.Uint64())}}
	case event.Transfer.Payer != s.Address:
		return []row{{kind: "received", counterparty: event.Transfer.Payer.String(), received: event.Received}}
	case len(event.Transfer.Payments) == 0: // Held funds stay in the balance until a capture sends them.
		kind := "hold_" + event.Transfer.GetKind().String()
		if event.Status != client.StatusCommitted {
			kind = "rejected"
		}
		return []row{{kind: kind, counterparty: event.Transfer.Hold.Terms.CaptureKey.String(), fee: event.Fee}}
	}
	for _, payment := range event.Transfer.Payments {
		next := row{kind: "rejected", counterparty: payment.Payee.String()}
		if event.Status == client.StatusCommitted {
			if next.kind, next.sent = "sent", payment.Amount; payment.Payee == s.Address {
				next.received = payment.Amount
			}
		}
		rows = append(rows, next)
	}
	rows[0].fee, rows[0].accountPrice = event.Fee, event.AccountPrice
	return rows
}
