package protocol

import (
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
)

const transferVersion = 2

// Errors of a transfer that is invalid in every state. See also ErrWrongNetwork and ErrAmountOverflow.
var (
	ErrNoPayments       = errors.New("transfer has no payments")
	ErrTooManyPayees    = errors.New("too many payees")
	ErrReferenceTooLong = errors.New("reference is too long")
	ErrZeroAmount       = errors.New("amount is zero")
	ErrSmallOrderPayee  = errors.New("payee is a small-order key, from which anyone could spend")
	ErrUnknownKind      = errors.New("unknown transfer kind")
	ErrInvalidSignature = errors.New("invalid payer signature")
)

// TransferID is an idempotency key that the payer chooses. Of the transfers with one payer and id whose anchor times
// differ by at most ExecutionWindow, at most one executes (S7). The ledger forgets an id after that, so a payer that
// signs it with a later anchor must first check its debits. Its text form is hexadecimal.
type TransferID [16]byte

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

// WithoutSignature returns a copy of t that names the same body, and that nobody can submit.
func (t *Transfer) WithoutSignature() *Transfer {
	unsigned := *t
	clear(unsigned.Signature[:])
	return &unsigned
}

// TransferKind selects the fields of a transfer that follow MaxCharge, and the rule that executes it.
type TransferKind uint8

// The kinds of transfers. The capture key of the hold signs the last two.
const (
	KindPayment TransferKind = iota // Moves each of Transfer.Payments from the payer to its payee.
	KindOpen                        // Reserves the funds of a Hold.
	KindCapture                     // Pays Transfer.Payments from a Hold.
	KindVoid                        // Releases the rest of a Hold.
)

// String returns "payment", "open", "capture" or "void".
func (k TransferKind) String() string {
	if k > KindVoid {
		return fmt.Sprintf("TransferKind(%d)", uint8(k))
	}
	return [...]string{"payment", "open", "capture", "void"}[k]
}

// Transfer is a signed order that debits one payer. Its payments apply atomically. An open and a void have none.
type Transfer struct {
	Network NetworkID
	Payer   Address
	ID      TransferID
	// AnchorTime is the first block time at which the transfer may execute. GetValidUntil returns the last.
	AnchorTime Timestamp
	Hold       *HoldAction // Nil for KindPayment.
	// MaxCharge is the most that fees and account prices may cost. No block admits a transfer that would cost more.
	MaxCharge Amount
	Reference []byte // Opaque to the ledger.
	Payments  []Payment
	Signature [64]byte
	// Witness is not signed, and Code omits it. Only validators set it.
	Witness *Witness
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
	codec.Uint(c, &t.AnchorTime)
	kind := t.GetKind()
	codec.Enum(c, &kind, KindVoid)
	codec.Uint(c, &t.MaxCharge)
	c.Bytes(&t.Reference, MaxReferenceSize)
	codec.ListInto(c, &t.Payments, paymentStorage, MaxPayees, func(c *codec.Codec, payment *Payment) { payment.Code(c) })
	if kind != KindPayment {
		t.codeHoldAction(c, kind)
	} else if c.IsDecoding() {
		t.Hold = nil
	}
}

// GetKind returns the rule that executes the transfer.
func (t *Transfer) GetKind() TransferKind {
	if t.Hold == nil {
		return KindPayment
	}
	return t.Hold.Kind
}

// IsSignedByPayer reports whether the transfer is the payer's own, and not a capture or a void.
func (t *Transfer) IsSignedByPayer() bool { return t.GetKind() < KindCapture }

// GetSigner returns the key that must have signed the transfer.
func (t *Transfer) GetSigner() Address {
	if t.IsSignedByPayer() {
		return t.Payer
	}
	return t.Hold.Terms.CaptureKey
}

// IsDeposit reports whether the first payment is to GetBondAddress.
func (t *Transfer) IsDeposit() bool { return len(t.Payments) > 0 && t.Payments[0].IsDeposit() }

// GetValidUntil returns the last block time at which the transfer may execute.
func (t *Transfer) GetValidUntil() Timestamp { return t.AnchorTime.Add(ExecutionWindow) }

// GetAnchorTime returns the Transfer.AnchorTime of a transfer that may execute up to validUntil.
func GetAnchorTime(validUntil Timestamp) Timestamp { return validUntil.Add(-ExecutionWindow) }

// Key returns the transfer's key in the replay table. A capture key has ids of its own, so it and the payer cannot use up
// each other's.
func (t *Transfer) Key() TransferKey {
	if t.IsSignedByPayer() {
		return ComputeTransferKey(t.Payer, t.ID)
	}
	return crypto.Sum(crypto.DomainTransferKey, t.Payer[:], t.ID[:], t.Hold.Terms.CaptureKey[:])
}

// QueueKey stores the result of Key in destination by the time hasher is flushed.
func (t *Transfer) QueueKey(hasher *crypto.BatchHasher, destination *TransferKey) {
	if !t.IsSignedByPayer() {
		*destination = t.Key()
		return
	}
	var fields [len(t.Payer) + len(t.ID)]byte
	copy(fields[copy(fields[:], t.Payer[:]):], t.ID[:])
	hasher.QueueSum(destination, crypto.DomainTransferKey, fields[:])
}

// BodyHash returns the hash of every field but Signature. It is the message that GetSigner signs.
func (t *Transfer) BodyHash() Hash { return crypto.SumEncoding(crypto.DomainTransferBody, t.codeBody) }

// Sign sets Signature. It is valid only if GetSigner is the public key of key.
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
	if t.Hold != nil {
		if err := t.validateHoldAction(); err != nil {
			return err
		}
	}
	switch {
	case len(t.Payments) == 0 && t.Hold == nil:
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
	return nil
}

// VerifySignature checks the signature of the transfer, and that of its voucher. VerifySignatures is faster for many transfers.
func (t *Transfer) VerifySignature() error {
	if hash := t.BodyHash(); !crypto.VerifySignature(t.GetSigner(), hash[:], t.Signature) {
		return fmt.Errorf("%w: transfer %s is not signed by %s", ErrInvalidSignature, t.ID, t.GetSigner())
	}
	if voucher := t.getVoucher(); voucher != nil {
		return voucher.VerifySignature(&t.Hold.Terms)
	}
	return nil
}

// VerifySignatures returns, in ascending order, the indices of the transfers that fail VerifySignature.
func VerifySignatures(transfers []*Transfer) (invalidIndices []int) {
	return SignatureBatch{Transfers: transfers, BodyHashes: ComputeBodyHashes(transfers)}.Verify()
}

// ComputeBodyHashes returns the BodyHash of each transfer, faster than one call for each.
func ComputeBodyHashes(transfers []*Transfer) []Hash {
	hashes := make([]Hash, len(transfers))
	crypto.SumEncodings(crypto.DomainTransferBody, hashes, func(c *codec.Codec, index int) { transfers[index].codeBody(c) })
	return hashes
}
