package cli

import (
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

// pageResult is the output of the history and watch commands.
type pageResult struct {
	Events []eventResult       `json:"events"`
	Cursor protocol.FeedCursor `json:"cursor"`

	address protocol.Address
}

type eventResult struct {
	Time     time.Time           `json:"time"`
	Status   string              `json:"status"`
	Received protocol.Amount     `json:"received"`
	Sent     protocol.Amount     `json:"sent"`
	Payer    protocol.Address    `json:"payer"`
	Payees   []protocol.Address  `json:"payees"`
	ID       protocol.TransferID `json:"id"`
	referenceResult
	Shard  protocol.ShardID `json:"shard"`
	Height protocol.Height  `json:"height"`
	Index  int              `json:"index"`
}

type referenceResult struct {
	// Reference has the escapes of a Go string, because the payer chooses it and JSON passes some control characters.
	Reference      string `json:"reference"`
	ReferenceBytes []byte `json:"reference_base64"`
}

func newReferenceResult(reference []byte) referenceResult {
	quoted := strconv.Quote(string(reference))
	return referenceResult{Reference: quoted[1 : len(quoted)-1], ReferenceBytes: append([]byte{}, reference...)}
}

func newPageResult(address protocol.Address, page *client.PaymentPage) *pageResult {
	result := &pageResult{Events: make([]eventResult, len(page.Events)), Cursor: page.Cursor, address: address}
	for index, event := range page.Events {
		transfer := event.Transfer
		result.Events[index] = eventResult{
			Time: event.Timestamp.Time(), Status: event.Status.String(), Received: event.Received, Sent: event.Sent,
			Payer: transfer.Payer, ID: transfer.ID, referenceResult: newReferenceResult(transfer.Reference),
			Shard: event.Shard, Height: event.Offset.GetHeight(), Index: event.Offset.GetIndex(),
		}
		for _, payment := range transfer.Payments {
			result.Events[index].Payees = append(result.Events[index].Payees, payment.Payee)
		}
	}
	return result
}

func (r *pageResult) WriteText(writer io.Writer) error {
	for _, event := range r.Events {
		_, err := fmt.Fprintf(writer, "%s  %s  id %s  reference \"%s\"\n",
			event.Time.Format(time.RFC3339), event.describeEffect(r.address), event.ID, event.Reference)
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *eventResult) describeEffect(address protocol.Address) string {
	payees := fmt.Sprintf("%d payees", len(e.Payees))
	if len(e.Payees) == 1 {
		payees = e.Payees[0].String()
	}
	switch {
	case e.Payer != address:
		return fmt.Sprintf("received %d from %s", e.Received, e.Payer)
	case e.Sent == 0:
		return "rejected transfer to " + payees
	}
	return fmt.Sprintf("sent %d to %s", e.Sent, payees)
}
