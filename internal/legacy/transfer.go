package legacy

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

const (
	// TransferVersion is the first byte of an encoded Transfer.
	TransferVersion = 1

	maxValidity      = 120 * time.Second
	maxPayees        = 256
	maxReferenceSize = 32

	// A dated id is a nonce, the start of its window in seconds modulo 2^32, and datedIDSuffix.
	datedIDNonceSize = 7
	datedIDSuffix    = "\xd7\xa7\xed\x1d\xc5"
	datedIDWindow    = maxValidity + time.Second
)

// Transfer is the signed transfer of formats 1 to 3.
type Transfer struct {
	Network    protocol.NetworkID
	Payer      protocol.Address
	ID         protocol.TransferID
	ValidUntil protocol.Timestamp // The last block time at which the transfer could execute.
	Reference  []byte
	Payments   []protocol.Payment
	Signature  [64]byte
}

// Code implements codec.Value.
func (t *Transfer) Code(c *codec.Codec) {
	t.codeBody(c)
	c.Fixed(t.Signature[:])
}

func (t *Transfer) codeBody(c *codec.Codec) {
	c.Version("transfer", TransferVersion)
	c.Fixed(t.Network[:])
	c.Fixed(t.Payer[:])
	c.Fixed(t.ID[:])
	codec.Uint(c, &t.ValidUntil)
	c.Bytes(&t.Reference, maxReferenceSize)
	codec.ListFunc(c, &t.Payments, maxPayees, codePayment)
}

func codePayment(c *codec.Codec, payment *protocol.Payment) {
	c.Fixed(payment.Payee[:])
	codec.Uint(c, &payment.Amount)
}

// BodyHash returns the hash that the payer has signed.
func (t *Transfer) BodyHash() protocol.Hash {
	return crypto.SumEncoding(crypto.DomainTransferBody, t.codeBody)
}

// Sign sets Signature.
func (t *Transfer) Sign(key *protocol.SigningKey) { t.Signature = key.Sign(new(t.BodyHash())[:]) }

// VerifySignature checks the payer's signature.
func (t *Transfer) VerifySignature() error {
	if hash := t.BodyHash(); !crypto.VerifySignature(t.Payer, hash[:], t.Signature) {
		return fmt.Errorf("%w: transfer %s is not signed by %s", protocol.ErrInvalidSignature, t.ID, t.Payer)
	}
	return nil
}

// Total returns the sum of the payments, without fees. It saturates.
func (t *Transfer) Total() protocol.Amount { return (&protocol.Transfer{Payments: t.Payments}).Total() }

// Describe returns the transfer's fields that depend on no format.
func (t *Transfer) Describe() *export.Transfer {
	return &export.Transfer{
		Network: t.Network, Payer: t.Payer, ID: t.ID, Reference: t.Reference, Payments: t.Payments,
		BodyHash: t.BodyHash(), ValidUntil: t.ValidUntil, IDWindow: t.getIDWindow(), MaxValidity: maxValidity,
	}
}

// getIDWindow returns the range of ValidUntil that a dated id of format 3 allows. Any other id gets the transfer's own.
func (t *Transfer) getIDWindow() export.Period {
	seconds := uint32(t.ValidUntil/1000) - binary.BigEndian.Uint32(t.ID[datedIDNonceSize:])
	offset := time.Duration(seconds)*time.Second + time.Duration(t.ValidUntil%1000)*time.Millisecond
	if string(t.ID[len(t.ID)-len(datedIDSuffix):]) != datedIDSuffix || offset >= datedIDWindow {
		return export.Period{First: t.ValidUntil, Last: t.ValidUntil}
	}
	return export.Period{First: t.ValidUntil.Add(-offset), Last: t.ValidUntil.Add(datedIDWindow - time.Millisecond - offset)}
}

func (t *Transfer) computeKey() protocol.Hash {
	return crypto.Sum(crypto.DomainTransferKey, t.Payer[:], t.ID[:])
}

func readTransfer(r *reader) *Transfer {
	r.readVersion(TransferVersion)
	return readTransferFields(r, protocol.NetworkID(r.readFixed(networkIDSize)))
}

func readTransferFields(r *reader, network protocol.NetworkID) *Transfer {
	return &Transfer{
		Network: network, Payer: r.readAddress(), ID: protocol.TransferID(r.readFixed(16)), ValidUntil: protocol.Timestamp(r.readUint()),
		Reference: r.readBytes(), Payments: readList(r, readPayment), Signature: [64]byte(r.readFixed(64)),
	}
}
