// Package wallet owns payments that survive a crash of the payer's program. The signed transfer is durable
// in a record file before it is sent, so a retry sends the same bytes, which execute at most once (S7).
package wallet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

// Payment is a signed transfer and its record file.
type Payment struct {
	// IsResumed tells that the record file existed, so the transfer may have been sent before.
	IsResumed bool

	path     string
	transfer *protocol.Transfer
	result   *Result // Nil until final.
}

// OpenPayment stores transfer in a new record file at path. If the file exists, it returns the payment
// in it instead, which may differ from transfer only in id, validity, signature, and in being for one of networks.
func OpenPayment(path string, transfer *protocol.Transfer, networks ...protocol.NetworkID) (*Payment, error) {
	payment := &Payment{path: path, transfer: transfer}
	err := payment.createRecord()
	if payment.IsResumed = errors.Is(err, fs.ErrExist); payment.IsResumed {
		err = payment.readRecord()
	}
	if err != nil {
		return nil, fmt.Errorf("payment record %s: %w", path, err)
	}
	stored := payment.transfer
	if stored.Network != transfer.Network && !slices.Contains(networks, stored.Network) || stored.Payer != transfer.Payer ||
		!slices.Equal(stored.Payments, transfer.Payments) || !bytes.Equal(stored.Reference, transfer.Reference) {
		return nil, fmt.Errorf("%w: payment record %s holds a transfer with another network, payer, payee, amount or reference", ErrNotPaid, path)
	}
	return payment, nil
}

// GetPath returns the path of the record file.
func (p *Payment) GetPath() string { return p.path }

// GetTransfer returns the transfer in the record.
func (p *Payment) GetTransfer() *protocol.Transfer { return p.transfer }

// Complete sends the transfer until it is settled, has failed, or ctx ends, unless the record has a final
// result already. Check the Result even if there is an error, which only means that it was not recorded.
func (p *Payment) Complete(ctx context.Context, ledger *Ledger, after ...protocol.Token) (*Result, error) {
	if p.result != nil {
		return p.result, nil
	}
	receipt, err := ledger.SubmitAndWait(ctx, p.transfer, client.StatusSettled, after...)
	result := newResult(receipt, err)
	if !result.IsFinal {
		return result, nil
	}
	// The ledger prunes outcomes, so only the record can answer a much later retry.
	p.result = result
	return result, p.writeRecord()
}
