package client

import (
	"crypto/rand"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// NewTransfer returns a signed transfer with a random id, valid for DefaultValidity, that may cost only its fees. To survive a crash
// without paying twice, store it before submitting it. Until the client has verified a recent block, the call
// waits a few seconds for one: the anchor follows block time, and a local clock beyond Options.MaxAge of it gives ErrStale.
func (c *Client) NewTransfer(key *protocol.SigningKey, reference []byte, payments ...protocol.Payment) (*protocol.Transfer, error) {
	c.verifier.AwaitPrices()
	return c.NewTransferWithCharge(key, c.GetFees(len(payments)), reference, payments...)
}

// NewTransferWithCharge is NewTransfer for a transfer that may cost maxCharge, such as the result of GetRequiredCharge.
// If that exceeds the fees, the transfer is anchored at the present and so valid for protocol.ExecutionWindow: a faulty
// leader could prove a payee absent at any time from the anchor on (S23).
func (c *Client) NewTransferWithCharge(
	key *protocol.SigningKey, maxCharge protocol.Amount, reference []byte, payments ...protocol.Payment,
) (*protocol.Transfer, error) {
	transfer := &protocol.Transfer{Network: c.network, Payer: key.Public(), Reference: slices.Clone(reference), Payments: slices.Clone(payments)}
	if err := transfer.Validate(c.network); err != nil {
		return nil, err
	}
	if _, err := c.setOwnFields(transfer, len(payments), maxCharge); err != nil {
		return nil, err
	}
	transfer.Sign(key)
	return transfer, nil
}

// setOwnFields gives a new transfer that costs feeCount fees its id, anchor and MaxCharge. It returns the block time.
func (c *Client) setOwnFields(transfer *protocol.Transfer, feeCount int, maxCharge protocol.Amount) (protocol.Timestamp, error) {
	if fees := c.GetRules().Fee * protocol.Amount(feeCount); maxCharge < fees {
		return 0, &ChargeError{Required: fees, Limit: maxCharge}
	}
	now, err := c.verifier.GetSigningTime()
	if err != nil {
		return 0, err
	}
	transfer.AnchorTime, transfer.MaxCharge = protocol.GetAnchorTime(now.Add(DefaultValidity)), maxCharge
	if maxCharge > c.GetFees(feeCount) {
		transfer.AnchorTime = now
	}
	rand.Read(transfer.ID[:])
	return now, nil
}
