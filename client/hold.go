package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/protocol"
)

// DefaultReservedCaptures is the number of captures to every payee whose fees a hold reserves by default.
const DefaultReservedCaptures = 8

// Errors of CaptureHold and VoidHold, after which nothing was sent.
var (
	ErrHoldNotOpen  = errors.New("the hold is not open")
	ErrHoldExceeded = errors.New("the capture exceeds the hold")
)

// HoldOptions describes a new hold. docs/holds.md has the rules.
type HoldOptions struct {
	Amount   protocol.Amount
	Payees   []protocol.Address
	Duration time.Duration
	// CaptureKey signs the captures and the void. The default is the first payee.
	CaptureKey *protocol.Address
	// VoucherKey, if set, must sign for every amount that is captured.
	VoucherKey *protocol.Address
	// ChargeReserve pays the charges of captures. The default is the fees of DefaultReservedCaptures.
	ChargeReserve *protocol.Amount
	Reference     []byte
}

// Capture describes the payments from a hold, which apply atomically.
type Capture struct {
	Payments []protocol.Payment
	// IsFinal releases the rest of the hold.
	IsFinal bool
	// Voucher is required if the hold has a voucher key.
	Voucher *protocol.Voucher
	// MaxCaptured bounds the total of all captures after this one. With the total that it should reach, a repetition cannot
	// pay twice. The default is the amount of Voucher, or else of the hold.
	MaxCaptured protocol.Amount
	// MaxCharge bounds the fees and account prices, which the hold pays. The default is the fees alone.
	MaxCharge protocol.Amount
	Reference []byte
}

// HoldState is a verified read of a hold. It is not open before its opening, nor after its last capture, its void or its release.
type HoldState struct {
	protocol.HoldRecord
	// Payer is the payer's account at the same root block.
	Payer Balance
}

// GetHold reads hold as GetBalance reads an account.
func (c *Client) GetHold(ctx context.Context, hold *protocol.Hold, after ...protocol.Token) (HoldState, error) {
	if err := hold.Validate(); err != nil {
		return HoldState{}, err
	}
	balance, err := c.reader.ReadAccount(ctx, hold.Payer, hold, after)
	return HoldState{balance.Hold, balance}, err
}

// NewOpen is NewTransfer for the transfer that opens a hold. Its Hold.Terms identify the hold.
func (c *Client) NewOpen(key *protocol.SigningKey, options HoldOptions) (*protocol.Transfer, error) {
	if len(options.Payees) == 0 || options.Duration < time.Millisecond || options.Duration > maxHoldDuration {
		return nil, fmt.Errorf("%w: %d payees and a duration of %s, expected at least 1 and from 1ms to %s",
			protocol.ErrInvalidHold, len(options.Payees), options.Duration, maxHoldDuration)
	}
	c.verifier.AwaitPrices()
	transfer := &protocol.Transfer{Network: c.network, Payer: key.Public(), Reference: slices.Clone(options.Reference)}
	now, err := c.setOwnFields(transfer, 1, c.GetFees(1))
	if err != nil {
		return nil, err
	}
	terms := protocol.Hold{
		Payer: transfer.Payer, OpenID: transfer.ID, OpenTime: transfer.AnchorTime, Expiry: now.Add(options.Duration), Amount: options.Amount,
		ChargeReserve: *cmp.Or(options.ChargeReserve, new(c.GetFees(DefaultReservedCaptures*len(options.Payees)))),
		CaptureKey:    *cmp.Or(options.CaptureKey, &options.Payees[0]), Payees: slices.Clone(options.Payees),
	}
	if options.VoucherKey != nil {
		terms.VoucherKey = new(*options.VoucherKey)
	}
	transfer.Hold = &protocol.HoldAction{Kind: protocol.KindOpen, Terms: terms}
	return transfer, c.signHoldTransfer(key, transfer)
}

// maxHoldDuration leaves room for an anchor before the present.
const maxHoldDuration = protocol.MaxHoldDuration - 24*time.Hour

// NewCapture is NewTransfer for a capture. key must be the hold's capture key.
func (c *Client) NewCapture(key *protocol.SigningKey, hold *protocol.Hold, capture Capture) (*protocol.Transfer, error) {
	c.verifier.AwaitPrices()
	transfer, fees := c.newHoldTransfer(protocol.KindCapture, hold), c.GetFees(len(capture.Payments))
	transfer.Payments, transfer.Reference = slices.Clone(capture.Payments), slices.Clone(capture.Reference)
	transfer.Hold.IsFinal, transfer.Hold.Voucher, transfer.Hold.MaxCaptured = capture.IsFinal, capture.Voucher, capture.getMaxCaptured(hold)
	if capture.Voucher != nil {
		if err := capture.Voucher.VerifySignature(hold); err != nil {
			return nil, err
		}
	}
	if _, err := c.setOwnFields(transfer, len(capture.Payments), cmp.Or(capture.MaxCharge, fees)); err != nil {
		return nil, err
	}
	return transfer, c.signHoldTransfer(key, transfer)
}

func (c *Capture) getMaxCaptured(hold *protocol.Hold) protocol.Amount {
	if c.Voucher != nil {
		return cmp.Or(c.MaxCaptured, c.Voucher.Amount)
	}
	return cmp.Or(c.MaxCaptured, hold.Amount)
}

// NewVoid is NewTransfer for the transfer that releases the rest of a hold. key must be the hold's capture key.
func (c *Client) NewVoid(key *protocol.SigningKey, hold *protocol.Hold) (*protocol.Transfer, error) {
	transfer := c.newHoldTransfer(protocol.KindVoid, hold)
	if _, err := c.setOwnFields(transfer, 0, 0); err != nil {
		return nil, err
	}
	return transfer, c.signHoldTransfer(key, transfer)
}

func (c *Client) newHoldTransfer(kind protocol.TransferKind, hold *protocol.Hold) *protocol.Transfer {
	return &protocol.Transfer{Network: c.network, Payer: hold.Payer, Hold: &protocol.HoldAction{Kind: kind, Terms: *hold}}
}

func (c *Client) signHoldTransfer(key *protocol.SigningKey, transfer *protocol.Transfer) error {
	if signer := protocol.Address(key.Public()); signer != transfer.GetSigner() {
		return fmt.Errorf("the key is that of %s, expected the hold's capture key %s", signer, transfer.GetSigner())
	}
	if err := transfer.Validate(c.network); err != nil {
		return err
	}
	transfer.Sign(key)
	return nil
}

// OpenHold opens a hold and waits until that is committed. The errors are those of SubmitAndWait. The hold is nil only if
// nothing was sent. Its String is the id for the payee.
func (c *Client) OpenHold(ctx context.Context, key *protocol.SigningKey, options HoldOptions, after ...protocol.Token) (*protocol.Hold, Receipt, error) {
	if _, err := c.GetBalance(ctx, key.Public(), after...); err != nil { // It proves the block time, and the payer's shard.
		return nil, Receipt{Status: StatusUnknown}, err
	}
	transfer, err := c.NewOpen(key, options)
	if err != nil {
		return nil, Receipt{Status: StatusInvalid}, err
	}
	result, err := c.submitInSession(ctx, transfer, StatusCommitted)
	return &transfer.Hold.Terms, result, err
}

// CaptureHold pays from hold and waits until the payments are settled. The errors are ErrHoldNotOpen, ErrHoldExceeded,
// a ChargeError, and those of SubmitAndWait. A capture that loses a race for the funds ends with ErrExpired.
func (c *Client) CaptureHold(ctx context.Context, key *protocol.SigningKey, hold *protocol.Hold, capture Capture, after ...protocol.Token) (Receipt, error) {
	state, err := c.readOpenHold(ctx, hold, after)
	if err == nil {
		capture.MaxCharge, err = c.GetLimitedCharge(ctx, cmp.Or(capture.MaxCharge, c.GetFees(len(capture.Payments))), capture.Payments...)
	}
	if err != nil {
		return Receipt{Status: StatusUnknown}, err
	}
	total := (&protocol.Transfer{Payments: capture.Payments}).Total()
	if limit := state.GetCaptureLimit(hold, capture.getMaxCaptured(hold), capture.MaxCharge); total > limit {
		return Receipt{Status: StatusUnknown}, fmt.Errorf("%w: the payments total %d, expected at most %d after captures of %d",
			ErrHoldExceeded, total, limit, hold.Amount-state.Remaining)
	}
	transfer, err := c.NewCapture(key, hold, capture)
	if err != nil {
		return Receipt{Status: StatusInvalid}, err
	}
	return c.submitInSession(ctx, transfer, StatusSettled)
}

// VoidHold releases the rest of hold and waits until that is committed. The errors are ErrHoldNotOpen and those of SubmitAndWait.
func (c *Client) VoidHold(ctx context.Context, key *protocol.SigningKey, hold *protocol.Hold, after ...protocol.Token) (Receipt, error) {
	if _, err := c.readOpenHold(ctx, hold, after); err != nil {
		return Receipt{Status: StatusUnknown}, err
	}
	transfer, err := c.NewVoid(key, hold)
	if err != nil {
		return Receipt{Status: StatusInvalid}, err
	}
	return c.submitInSession(ctx, transfer, StatusCommitted)
}

// AwaitHold is GetHold for a hold that another client may just have opened. While the hold is absent and its open has
// not expired, it reads again, up to a root block from after the call.
func (c *Client) AwaitHold(ctx context.Context, hold *protocol.Hold, after ...protocol.Token) (HoldState, error) {
	callTime := protocol.NewTimestamp(time.Now())
	state, err := c.GetHold(ctx, hold, after...)
	for range maxHoldReads {
		if err != nil || state.IsOpen() || state.Payer.Timestamp > callTime || state.Payer.BlockTime > hold.OpenTime.Add(protocol.ExecutionWindow) {
			break
		}
		state, err = c.GetHold(ctx, hold, c.reader.GetRootToken(state.Payer.RootHeight+1))
	}
	return state, err
}

// maxHoldReads bounds the root blocks for which AwaitHold waits if the local clock is ahead.
const maxHoldReads = 8

func (c *Client) readOpenHold(ctx context.Context, hold *protocol.Hold, after []protocol.Token) (HoldState, error) {
	state, err := c.AwaitHold(ctx, hold, after...)
	if err == nil && !state.IsOpen() {
		err = fmt.Errorf("%w as of %s: it is fully captured, voided or released, or its open has not executed on this network",
			ErrHoldNotOpen, state.Payer.Timestamp.Time().Format(time.RFC3339))
	}
	return state, err
}
