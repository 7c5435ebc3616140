package protocol

import (
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
)

// Limits on a hold.
const (
	// MaxHoldPayees bounds Hold.Payees, and the payments of a capture.
	MaxHoldPayees = 16
	// MaxHoldDuration bounds the time from Hold.OpenTime to Hold.Expiry, for which a lost capture key locks funds.
	MaxHoldDuration = 366 * 24 * time.Hour
)

const (
	holdVersion   = 1
	holdPrefix    = "hold_"
	voucherPrefix = "voucher_"
)

// Errors of a hold, and of a transfer that no state of its hold admits.
var (
	ErrInvalidHold    = errors.New("invalid hold")
	ErrInvalidVoucher = errors.New("invalid voucher")
)

// Hold is the terms under which a payer has reserved funds (S30). The state keeps only their hash, so each transfer that
// names a hold carries them. The text form is the hold's id, and contains them too. They name no network, so a hold
// and its vouchers stay valid after a move to a new genesis. It is immutable.
type Hold struct {
	Payer Address
	// OpenID and OpenTime are the ID and AnchorTime of the transfer that opens the hold. That executes at most once, so
	// a closed hold never reopens.
	OpenID   TransferID
	OpenTime Timestamp
	// Expiry is the block time before which only CaptureKey can release the funds.
	Expiry Timestamp
	// Amount is the most that captures may take.
	Amount Amount
	// ChargeReserve is held as well, and pays the fees and account prices of captures. Any further charge counts as captured.
	ChargeReserve Amount
	// CaptureKey signs captures and the void.
	CaptureKey Address
	// VoucherKey, if set, limits the captured total to the amount of a Voucher.
	VoucherKey *Address
	// Payees are the only accounts that captures may pay.
	Payees []Address
}

// Code implements codec.Value.
func (h *Hold) Code(c *codec.Codec) {
	c.Version("hold", holdVersion)
	h.Payer.Code(c)
	h.codeOwnFields(c)
}

// codeOwnFields omits the payer, which a transfer shares with its hold.
func (h *Hold) codeOwnFields(c *codec.Codec) {
	h.OpenID.Code(c)
	codec.Uint(c, &h.OpenTime)
	codec.Uint(c, &h.Expiry)
	codec.Uint(c, &h.Amount)
	codec.Uint(c, &h.ChargeReserve)
	h.CaptureKey.Code(c)
	codec.Optional(c, &h.VoucherKey)
	codec.List(c, &h.Payees, MaxHoldPayees)
}

// Hash identifies the hold in the state and in vouchers.
func (h *Hold) Hash() Hash { return crypto.SumEncoding(crypto.DomainHold, h.Code) }

// String returns the hold's id.
func (h *Hold) String() string { return formatPrefixed(holdPrefix, h) }

// MarshalText implements encoding.TextMarshaler.
func (h *Hold) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hold) UnmarshalText(text []byte) error {
	if err := parsePrefixed(holdPrefix, text, h); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidHold, err)
	}
	return h.Validate()
}

func formatPrefixed(prefix string, value codec.Value) string {
	return prefix + base64.RawURLEncoding.EncodeToString(codec.Encode(value))
}

func parsePrefixed(prefix string, text []byte, value codec.Value) error {
	encoded, hasPrefix := strings.CutPrefix(strings.TrimSpace(string(text)), prefix)
	if !hasPrefix {
		return fmt.Errorf("%.20q does not start with %q", text, prefix)
	}
	data, err := base64.RawURLEncoding.Strict().DecodeString(encoded)
	if err == nil {
		err = codec.Decode(data, value)
	}
	if err != nil {
		return fmt.Errorf("the text that starts with %.20q is truncated or altered: %w", text, err)
	}
	return nil
}

// ParseHold returns the terms in a hold's id.
func ParseHold(id string) (*Hold, error) {
	hold := new(Hold)
	if err := hold.UnmarshalText([]byte(id)); err != nil {
		return nil, err
	}
	return hold, nil
}

// Validate checks everything that needs no state.
func (h *Hold) Validate() error {
	switch {
	case h.Amount == 0:
		return fmt.Errorf("%w: %w", ErrInvalidHold, ErrZeroAmount)
	case h.ChargeReserve > MaxAmount-h.Amount:
		return fmt.Errorf("%w: sum of the amount and the charge reserve: %w", ErrInvalidHold, ErrAmountOverflow)
	case h.Expiry <= h.OpenTime || uint64(h.Expiry-h.OpenTime) > uint64(MaxHoldDuration.Milliseconds()):
		return fmt.Errorf("%w: expiry is %d, expected at most %s after the opening at %d", ErrInvalidHold, h.Expiry, MaxHoldDuration, h.OpenTime)
	case len(h.Payees) == 0 || len(h.Payees) > MaxHoldPayees:
		return fmt.Errorf("%w: %d payees, expected 1 to %d", ErrInvalidHold, len(h.Payees), MaxHoldPayees)
	case crypto.HasSmallOrder(h.CaptureKey) || h.VoucherKey != nil && crypto.HasSmallOrder(*h.VoucherKey):
		return fmt.Errorf("%w: the capture key or the voucher key has small order, so anyone could sign with it", ErrInvalidHold)
	}
	for _, payee := range h.Payees {
		if crypto.HasSmallOrder(payee) || payee == GetBondAddress() {
			return fmt.Errorf("%w: payee %s is a small-order key or the bond address", ErrInvalidHold, payee)
		}
	}
	return nil
}

// Voucher lets the captures of one hold take Amount in total. A later one replaces it, and need not reach the ledger.
type Voucher struct {
	// Sequence lets a recipient refuse a repeated or reordered voucher. The ledger ignores it.
	Sequence  uint64
	Amount    Amount
	Signature [64]byte
}

// Code implements codec.Value.
func (v *Voucher) Code(c *codec.Codec) {
	v.codeBody(c)
	c.Fixed(v.Signature[:])
}

// String returns the text form, which does not name the hold.
func (v *Voucher) String() string { return formatPrefixed(voucherPrefix, v) }

// MarshalText implements encoding.TextMarshaler.
func (v *Voucher) MarshalText() ([]byte, error) { return []byte(v.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (v *Voucher) UnmarshalText(text []byte) error {
	if err := parsePrefixed(voucherPrefix, text, v); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidVoucher, err)
	}
	return nil
}

func (v *Voucher) codeBody(c *codec.Codec) {
	codec.Uint(c, &v.Sequence)
	codec.Uint(c, &v.Amount)
}

func (v *Voucher) computeMessage(holdHash Hash) Hash {
	return crypto.SumEncoding(crypto.DomainVoucher, func(c *codec.Codec) {
		holdHash.Code(c)
		v.codeBody(c)
	})
}

// SignVoucher returns a voucher for hold. It is valid only if hold.VoucherKey is the public key of key.
func SignVoucher(key *SigningKey, hold *Hold, sequence uint64, amount Amount) *Voucher {
	voucher := &Voucher{Sequence: sequence, Amount: amount}
	message := voucher.computeMessage(hold.Hash())
	voucher.Signature = key.Sign(message[:])
	return voucher
}

// VerifySignature checks that the voucher key of hold has signed v for that hold.
func (v *Voucher) VerifySignature(hold *Hold) error {
	if hold.VoucherKey == nil {
		return fmt.Errorf("%w: the hold has no voucher key", ErrInvalidVoucher)
	}
	if message := v.computeMessage(hold.Hash()); !crypto.VerifySignature(*hold.VoucherKey, message[:], v.Signature) {
		return fmt.Errorf("%w: %s has not signed the amount %d for this hold", ErrInvalidVoucher, *hold.VoucherKey, v.Amount)
	}
	return nil
}

// HoldAction is the part of a transfer that opens, captures or voids a hold. It is immutable.
type HoldAction struct {
	Kind  TransferKind
	Terms Hold

	// Only KindCapture has the other fields.

	// MaxCaptured bounds the captured total after this capture. Two captures that both raise the total to their
	// MaxCaptured exclude each other, so a signer can repeat one whose outcome it has lost.
	MaxCaptured Amount
	// IsFinal closes the hold, and releases the rest.
	IsFinal bool
	// Voucher is set exactly if Terms.VoucherKey is. Its amount is at least MaxCaptured.
	Voucher *Voucher
}

// codeHoldAction codes the fields that kind selects.
func (t *Transfer) codeHoldAction(c *codec.Codec, kind TransferKind) {
	if c.IsDecoding() {
		t.Hold = &HoldAction{Kind: kind, Terms: Hold{Payer: t.Payer}}
	}
	action := t.Hold
	if action.Terms.codeOwnFields(c); kind == KindCapture {
		codec.Uint(c, &action.MaxCaptured)
		c.Bool(&action.IsFinal)
		codec.Optional(c, &action.Voucher)
	}
}

// validateHoldAction is the part of Validate for a transfer with Hold.
func (t *Transfer) validateHoldAction() error {
	action, terms := t.Hold, &t.Hold.Terms
	switch {
	case action.Kind == KindPayment || action.Kind > KindVoid:
		return fmt.Errorf("%w %d", ErrUnknownKind, action.Kind)
	case terms.Payer != t.Payer:
		return fmt.Errorf("%w: its payer is %s, expected that of the transfer", ErrInvalidHold, terms.Payer)
	case action.Kind == KindOpen && (terms.OpenID != t.ID || terms.OpenTime != t.AnchorTime):
		return fmt.Errorf("%w: it names id %s and anchor time %d, expected those of the transfer", ErrInvalidHold, terms.OpenID, terms.OpenTime)
	case action.Kind != KindCapture && (len(t.Payments) > 0 || action.MaxCaptured > 0 || action.IsFinal || action.Voucher != nil):
		return fmt.Errorf("%w: a transfer of kind %s has the fields of a capture", ErrInvalidHold, action.Kind)
	}
	if err := terms.Validate(); err != nil || action.Kind != KindCapture {
		return err
	}
	return t.validateCapture()
}

func (t *Transfer) validateCapture() error {
	action, terms := t.Hold, &t.Hold.Terms
	switch {
	case len(t.Payments) == 0:
		return ErrNoPayments
	case len(t.Payments) > MaxHoldPayees:
		return fmt.Errorf("%w: %d exceed a capture's limit of %d", ErrTooManyPayees, len(t.Payments), MaxHoldPayees)
	case (action.Voucher == nil) != (terms.VoucherKey == nil):
		return fmt.Errorf("%w: a capture needs one exactly if its hold has a voucher key", ErrInvalidVoucher)
	case action.Voucher != nil && action.Voucher.Amount < action.MaxCaptured:
		return fmt.Errorf("%w: its amount is %d, expected at least max_captured %d", ErrInvalidVoucher, action.Voucher.Amount, action.MaxCaptured)
	case t.Total() > min(action.MaxCaptured, terms.Amount):
		return fmt.Errorf("%w: the payments total %d, expected at most %d", ErrInvalidHold, t.Total(), min(action.MaxCaptured, terms.Amount))
	}
	for index, payment := range t.Payments {
		if !slices.Contains(terms.Payees, payment.Payee) {
			return fmt.Errorf("%w: payment %d is to %s, which is not one of its payees", ErrInvalidHold, index, payment.Payee)
		}
	}
	return nil
}

// getVoucher returns nil unless t has a voucher and a key that could have signed it. Validate refuses one without a key.
func (t *Transfer) getVoucher() *Voucher {
	if t.Hold == nil || t.Hold.Terms.VoucherKey == nil {
		return nil
	}
	return t.Hold.Voucher
}

// appendVoucherSignatures appends an entry for each voucher of transfers, and returns the indices of their transfers.
func appendVoucherSignatures(entries []crypto.SignedHash, transfers []*Transfer) (_ []crypto.SignedHash, transferIndices []int) {
	for index, transfer := range transfers {
		if voucher := transfer.getVoucher(); voucher != nil {
			terms := &transfer.Hold.Terms
			entries = append(entries, crypto.SignedHash{PublicKey: *terms.VoucherKey, Message: voucher.computeMessage(terms.Hash()), Signature: voucher.Signature})
			transferIndices = append(transferIndices, index)
		}
	}
	return entries, transferIndices
}
