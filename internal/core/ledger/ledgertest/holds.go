package ledgertest

import (
	"time"

	"github.com/salvora/salvora/protocol"
)

// NewOpen returns a signed transfer that opens a hold with terms. It fills in the fields that identify the hold, and an
// expiry in an hour unless terms has one.
func (n *Network) NewOpen(payer Account, terms protocol.Hold) *protocol.Transfer {
	transfer := n.NewBatch(payer)
	terms.Payer, terms.OpenID, terms.OpenTime = transfer.Payer, transfer.ID, transfer.AnchorTime
	if terms.Expiry == 0 {
		terms.Expiry = n.Root.Timestamp.Add(time.Hour)
	}
	transfer.Hold = &protocol.HoldAction{Kind: protocol.KindOpen, Terms: terms}
	transfer.Sign(payer.Key)
	return transfer
}

// NewHoldTransfer returns a capture or a void that signer has signed, with an unused id.
func (n *Network) NewHoldTransfer(signer Account, action protocol.HoldAction, payments ...protocol.Payment) *protocol.Transfer {
	transfer := n.NewBatch(signer, payments...)
	transfer.Payer, transfer.Hold = action.Terms.Payer, &action
	transfer.Sign(signer.Key)
	return transfer
}
