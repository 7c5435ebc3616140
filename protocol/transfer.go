package protocol

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
)

const transferVersion = 1

// Errors of a transfer that is invalid in every state. See also ErrWrongNetwork and ErrAmountOverflow.
var (
	ErrNoPayments       = errors.New("transfer has no payments")
	ErrTooManyPayees    = errors.New("too many payees")
	ErrReferenceTooLong = errors.New("reference is too long")
	ErrZeroAmount       = errors.New("amount is zero")
	ErrSmallOrderPayee  = errors.New("payee is a small-order key, from which anyone could spend")
	ErrIDOutOfWindow    = errors.New("valid_until is outside the window of the dated id")
	ErrInvalidSignature = errors.New("invalid payer signature")
)

// TransferID is chosen by the payer, normally with NewDatedID. Its text form is hexadecimal.
type TransferID [16]byte

const (
	// DatedIDWindow is the length of the range of ValidUntil that a dated id allows. The replay table keeps an outcome
	// for at least that long after its ValidUntil, so no other body with the id is valid after the pruning (S7).
	DatedIDWindow = MaxValidity + time.Second
	// IDNonceSize is the number of bytes that the payer chooses in a dated id.
	IDNonceSize = 7

	datedIDSuffix = "\xd7\xa7\xed\x1d\xc5"
)

// NewDatedID returns an id that is valid only with a ValidUntil in the DatedIDWindow from windowStart, which it
// rounds down to a second. Unlike other ids, it never pays again after its outcome is pruned.
func NewDatedID(nonce [IDNonceSize]byte, windowStart Timestamp) TransferID {
	return TransferID(append(binary.BigEndian.AppendUint32(nonce[:], uint32(windowStart/1000)), datedIDSuffix...))
}

// IDWindow is an inclusive range of ValidUntil.
type IDWindow struct{ First, Last Timestamp }

// GetIDWindow returns the range of ValidUntil of all valid bodies with the transfer's id. Other bodies with an undated
// id have no bound, so the range then holds only the transfer's own.
func (t *Transfer) GetIDWindow() IDWindow {
	if !t.ID.isDated() || t.ID.checkWindow(t.ValidUntil) != nil {
		return IDWindow{t.ValidUntil, t.ValidUntil}
	}
	offset := t.ID.getOffset(t.ValidUntil)
	return IDWindow{t.ValidUntil.Add(-offset), t.ValidUntil.Add(DatedIDWindow - time.Millisecond - offset)}
}

func (id TransferID) isDated() bool { return string(id[len(id)-len(datedIDSuffix):]) == datedIDSuffix }

func (id TransferID) getStartSeconds() uint32 { return binary.BigEndian.Uint32(id[IDNonceSize:]) }

// getOffset returns the time from the start of a dated id to validUntil. It counts seconds modulo 2^32.
func (id TransferID) getOffset(validUntil Timestamp) time.Duration {
	return time.Duration(uint32(validUntil/1000)-id.getStartSeconds())*time.Second + time.Duration(validUntil%1000)*time.Millisecond
}

// checkWindow accepts every validUntil for an id that is not dated.
func (id TransferID) checkWindow(validUntil Timestamp) error {
	if !id.isDated() || id.getOffset(validUntil) < DatedIDWindow {
		return nil
	}
	return fmt.Errorf("%w: valid_until is %d, and id %s allows %v from %d; resolve the earlier transfer with this id before signing one with a new id",
		ErrIDOutOfWindow, validUntil, id, DatedIDWindow, Timestamp(id.getStartSeconds())*1000)
}

// Code implements codec.Value.
func (id *TransferID) Code(c *codec.Codec) { c.Fixed(id[:]) }

// String returns the id in hexadecimal.
func (id TransferID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id TransferID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *TransferID) UnmarshalText(text []byte) error {
	return crypto.DecodeHex(id[:], text, "transfer id")
}

// TransferKey identifies a (payer, id) pair, which gets at most one outcome (S7).
type TransferKey = Hash

// ComputeTransferKey returns the key of the transfer that payer numbered id.
func ComputeTransferKey(payer Address, id TransferID) TransferKey {
	return crypto.Sum(crypto.DomainTransferKey, payer[:], id[:])
}

// Payment is an amount for a payee: an entry of a transfer, or a credit in a stream.
type Payment struct {
	Payee  Address
	Amount Amount
}

// Code implements codec.Value.
func (p *Payment) Code(c *codec.Codec) {
	p.Payee.Code(c)
	codec.Uint(c, &p.Amount)
}

// Transfer is a payer's signed order for one or more payments, which apply atomically.
type Transfer struct {
	Network    NetworkID
	Payer      Address
	ID         TransferID
	ValidUntil Timestamp // The last block time at which the transfer may execute.
	Reference  []byte    // Opaque to the ledger.
	Payments   []Payment
	Signature  [64]byte
}

// Code implements codec.Value.
func (t *Transfer) Code(c *codec.Codec) {
	t.codeBody(c)
	c.Fixed(t.Signature[:])
}

func (t *Transfer) codeBody(c *codec.Codec) {
	c.Version("transfer", transferVersion)
	t.Network.Code(c)
	t.codeOwnFields(c, nil)
}

// codeOwnFields codes the part of the body that differs between the transfers of a block. Decoded
// payments are stored in paymentStorage if they fit.
func (t *Transfer) codeOwnFields(c *codec.Codec, paymentStorage []Payment) {
	t.Payer.Code(c)
	t.ID.Code(c)
	codec.Uint(c, &t.ValidUntil)
	c.Bytes(&t.Reference, MaxReferenceSize)
	codec.ListInto(c, &t.Payments, paymentStorage, MaxPayees, func(c *codec.Codec, payment *Payment) { payment.Code(c) })
}

// Key returns the transfer's key in the replay table.
func (t *Transfer) Key() TransferKey { return ComputeTransferKey(t.Payer, t.ID) }

// QueueKey stores the result of Key in destination by the time hasher is flushed.
func (t *Transfer) QueueKey(hasher *crypto.BatchHasher, destination *TransferKey) {
	var fields [len(t.Payer) + len(t.ID)]byte
	copy(fields[copy(fields[:], t.Payer[:]):], t.ID[:])
	hasher.QueueSum(destination, crypto.DomainTransferKey, fields[:])
}

// BodyHash returns the hash of every field but Signature. It is the message that the payer signs.
func (t *Transfer) BodyHash() Hash { return crypto.SumEncoding(crypto.DomainTransferBody, t.codeBody) }

// Sign sets Signature. It is valid only if Payer is the public key of key.
func (t *Transfer) Sign(key *SigningKey) {
	hash := t.BodyHash()
	t.Signature = key.Sign(hash[:])
}

// Total returns the sum of the payments, without fees. It saturates for a transfer that fails Validate.
func (t *Transfer) Total() (total Amount) {
	for index := range t.Payments {
		total += min(t.Payments[index].Amount, MaxAmount-total)
	}
	return total
}

// Validate checks everything that needs neither the state, the time nor the signature.
func (t *Transfer) Validate(network NetworkID) error {
	if err := network.checkMatch(t.Network); err != nil {
		return err
	}
	switch {
	case len(t.Payments) == 0:
		return ErrNoPayments
	case len(t.Payments) > MaxPayees:
		return fmt.Errorf("%w: %d exceed the limit of %d", ErrTooManyPayees, len(t.Payments), MaxPayees)
	case len(t.Reference) > MaxReferenceSize:
		return fmt.Errorf("%w: %d bytes exceed the limit of %d", ErrReferenceTooLong, len(t.Reference), MaxReferenceSize)
	}
	remaining := MaxAmount
	for index := range t.Payments {
		amount := t.Payments[index].Amount
		if amount == 0 {
			return fmt.Errorf("payment %d: %w", index, ErrZeroAmount)
		}
		if crypto.HasSmallOrder(t.Payments[index].Payee) {
			return fmt.Errorf("payment %d to %s: %w", index, t.Payments[index].Payee, ErrSmallOrderPayee)
		}
		if amount > remaining {
			return fmt.Errorf("sum of payments 0 to %d: %w", index, ErrAmountOverflow)
		}
		remaining -= amount
	}
	return t.ID.checkWindow(t.ValidUntil)
}

// VerifySignature checks the payer's signature. VerifySignatures is faster for many transfers.
func (t *Transfer) VerifySignature() error {
	if hash := t.BodyHash(); !crypto.VerifySignature(t.Payer, hash[:], t.Signature) {
		return fmt.Errorf("%w: transfer %s is not signed by %s", ErrInvalidSignature, t.ID, t.Payer)
	}
	return nil
}

// VerifySignatures returns, in ascending order, the indices of the transfers that fail VerifySignature.
func VerifySignatures(transfers []*Transfer) (invalidIndices []int) {
	return verifyHashedTransfers(transfers, ComputeBodyHashes(transfers))
}

// ComputeBodyHashes returns the BodyHash of each transfer, faster than one call for each.
func ComputeBodyHashes(transfers []*Transfer) []Hash {
	hashes := make([]Hash, len(transfers))
	crypto.SumEncodings(crypto.DomainTransferBody, hashes, func(c *codec.Codec, index int) { transfers[index].codeBody(c) })
	return hashes
}

// signatureBuffers recycles buffers. It carries no state from one use to the next.
var signatureBuffers = sync.Pool{New: func() any { return new([]crypto.SignedHash) }}

func verifyHashedTransfers(transfers []*Transfer, bodyHashes []Hash) (invalidIndices []int) {
	entries := signatureBuffers.Get().(*[]crypto.SignedHash)
	defer signatureBuffers.Put(entries)
	*entries = slices.Grow((*entries)[:0], len(transfers))
	for index, transfer := range transfers {
		*entries = append(*entries, crypto.SignedHash{PublicKey: transfer.Payer, Message: bodyHashes[index], Signature: transfer.Signature})
	}
	return crypto.VerifyBatch(*entries)
}
