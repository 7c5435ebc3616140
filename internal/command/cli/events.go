package cli

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

// pageResult is the output of the history and watch commands.
type pageResult struct {
	Events         []eventResult          `json:"events"`
	Payouts        []treasuryPayoutResult `json:"payouts"`
	OpeningBalance *protocol.Amount       `json:"opening_balance,omitempty"`
	Cursor         protocol.FeedCursor    `json:"cursor"`
	// IsBalanceChecked is set on the last page of a history that is proved complete.
	IsBalanceChecked bool `json:"balance_checked,omitempty"`
	// BeforeMigration is set on the last page of a history. The opening balance includes its events.
	BeforeMigration *pageResult `json:"before_migration,omitempty"`
	// MissingBlocks is set only for the networks before a migration.
	MissingBlocks []missingBlocksResult `json:"missing_blocks,omitempty"`
	// MissingNetworks lists those of them of which no file was found.
	MissingNetworks []protocol.NetworkID `json:"missing_networks,omitempty"`
	// TruncatedNetworks lists those of them whose validators' data ends before their last root block.
	TruncatedNetworks []truncatedNetworkResult `json:"truncated_networks,omitempty"`

	address protocol.Address
}

type eventResult struct {
	Time         time.Time           `json:"time"`
	Status       string              `json:"status"`
	Received     protocol.Amount     `json:"received"`
	Sent         protocol.Amount     `json:"sent"`
	Fee          protocol.Amount     `json:"fee"`
	AccountPrice protocol.Amount     `json:"account_price"`
	Payer        protocol.Address    `json:"payer"`
	Payees       []protocol.Address  `json:"payees"`
	ID           protocol.TransferID `json:"id"`
	// DebitIndex counts the transfers of Payer. Formats 1 to 3 have none.
	DebitIndex protocol.DebitIndex `json:"debit_index,omitzero"`
	// Kind and Hold are set for an open, a capture or a void.
	Kind string         `json:"kind,omitempty"`
	Hold *protocol.Hold `json:"hold,omitempty"`
	referenceResult
	Shard  protocol.ShardID `json:"shard"`
	Height protocol.Height  `json:"height"`
	Index  int              `json:"index"`
}

type treasuryPayoutResult struct {
	Time     time.Time        `json:"time"`
	Received protocol.Amount  `json:"received"`
	Shard    protocol.ShardID `json:"shard"`
	Height   protocol.Height  `json:"height"`
	Index    int              `json:"index"`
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
			Fee: event.Fee, AccountPrice: event.AccountPrice,
			Payer: transfer.Payer, ID: transfer.ID, DebitIndex: event.DebitIndex, referenceResult: newReferenceResult(transfer.Reference),
			Shard: event.Shard, Height: event.Offset.GetHeight(), Index: event.Offset.GetIndex(),
		}
		if transfer.Hold != nil {
			result.Events[index].Kind, result.Events[index].Hold = transfer.Hold.Kind.String(), &transfer.Hold.Terms
			result.Events[index].Payees = []protocol.Address{}
		}
		for _, payment := range transfer.Payments {
			result.Events[index].Payees = append(result.Events[index].Payees, payment.Payee)
		}
	}
	result.Payouts, result.OpeningBalance = make([]treasuryPayoutResult, len(page.Payouts)), page.OpeningBalance
	for index, payout := range page.Payouts {
		result.Payouts[index] = treasuryPayoutResult{
			payout.Timestamp.Time(), payout.Amount, payout.Shard, payout.Offset.GetHeight(), payout.Offset.GetIndex() - protocol.FirstPayoutIndex,
		}
	}
	return result
}

func (r *pageResult) WriteText(writer io.Writer) error {
	var text strings.Builder
	for _, event := range r.Events {
		fmt.Fprintf(&text, "%s  %s  id %s  reference \"%s\"\n", event.Time.Format(time.RFC3339), event.describeEffect(r.address), event.ID, event.Reference)
	}
	for _, payout := range r.Payouts {
		fmt.Fprintf(&text, "%s  received %d from the treasury as a reward or a returned bond\n", payout.Time.Format(time.RFC3339), payout.Received)
	}
	for _, missing := range r.MissingBlocks {
		fmt.Fprintf(&text, "Not shown, because no file holds them: %s\n", missing)
	}
	if r.OpeningBalance != nil {
		fmt.Fprintf(&text, "Opening balance: %d\n", *r.OpeningBalance)
	}
	if r.BeforeMigration != nil {
		text.WriteString("Before the migration:\n")
		_ = r.BeforeMigration.WriteText(&text) // A strings.Builder does not fail.
	}
	_, err := io.WriteString(writer, text.String())
	return err
}

func (e *eventResult) describeEffect(address protocol.Address) string {
	payees := fmt.Sprintf("%d payees", len(e.Payees))
	if len(e.Payees) == 1 {
		if payees = e.Payees[0].String(); e.Payees[0] == protocol.GetBondAddress() {
			payees = "the treasury as a bond"
		}
	}
	if len(e.Payees) == 0 {
		payees = fmt.Sprintf("a hold of %d for %s", e.Hold.Amount, e.Hold.CaptureKey)
	}
	if e.Fee > 0 {
		payees += fmt.Sprintf("  fee %d", e.Fee)
	}
	if e.AccountPrice > 0 {
		payees += fmt.Sprintf("  account price %d", e.AccountPrice)
	}
	switch {
	case e.Payer != address:
		return fmt.Sprintf("received %d from %s", e.Received, e.Payer)
	case len(e.Payees) == 0:
		return fmt.Sprintf("%s %s of %s", e.Status, e.Kind, payees)
	case e.Sent == 0:
		return "rejected transfer to " + payees
	case e.Hold != nil:
		return fmt.Sprintf("sent %d from a hold to %s", e.Sent, payees)
	}
	return fmt.Sprintf("sent %d to %s", e.Sent, payees)
}
