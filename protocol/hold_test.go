package protocol_test

import (
	"encoding/hex"
	"slices"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/protocol"
)

// The development accounts of the hold in these tests.
const (
	holdPayer = iota
	holdMerchant
	holdAgent
	holdStranger
)

func getDevelopmentAddress(index uint64) protocol.Address {
	return protocol.DeriveDevelopmentKey(index).Public()
}

// newHoldTransfer returns a valid transfer of kind, for a hold with a voucher key.
func newHoldTransfer(kind protocol.TransferKind) *protocol.Transfer {
	const anchorTime = protocol.Timestamp(1_800_000_000_000)
	merchant := getDevelopmentAddress(holdMerchant)
	terms := protocol.Hold{
		Payer: getDevelopmentAddress(holdPayer), OpenID: protocol.TransferID{2}, OpenTime: anchorTime, Expiry: anchorTime.Add(time.Hour),
		Amount: 1000, ChargeReserve: 4, CaptureKey: merchant, VoucherKey: new(getDevelopmentAddress(holdAgent)), Payees: []protocol.Address{merchant},
	}
	transfer := &protocol.Transfer{
		Network: protocol.NetworkID{1}, Payer: terms.Payer, ID: terms.OpenID, AnchorTime: anchorTime, MaxCharge: 1, Hold: &protocol.HoldAction{Kind: kind, Terms: terms},
	}
	if kind == protocol.KindCapture {
		transfer.Payments = []protocol.Payment{{Payee: merchant, Amount: 200}}
		transfer.Hold.MaxCaptured, transfer.Hold.Voucher = 300, protocol.SignVoucher(protocol.DeriveDevelopmentKey(holdAgent), &terms, 7, 300)
	}
	if transfer.IsSignedByPayer() {
		transfer.Sign(protocol.DeriveDevelopmentKey(holdPayer))
	} else {
		transfer.Sign(protocol.DeriveDevelopmentKey(holdMerchant))
	}
	return transfer
}

func TestHoldsMatchPublishedVectors(t *testing.T) {
	actual := map[string]string{}
	for kind := protocol.KindOpen; kind <= protocol.KindVoid; kind++ {
		transfer := newHoldTransfer(kind)
		require.NoError(t, transfer.Validate(transfer.Network))
		require.NoError(t, transfer.VerifySignature())
		require.Equal(t, transfer, codec.Clone(transfer))
		actual[kind.String()], actual[kind.String()+"_key"] = hex.EncodeToString(codec.Encode(transfer)), transfer.Key().String()
		actual["id"], actual["hash"] = transfer.Hold.Terms.String(), transfer.Hold.Terms.Hash().String()
	}
	actual["voucher"] = newHoldTransfer(protocol.KindCapture).Hold.Voucher.String()
	codectest.RequireVectors(t, "testdata/hold_vectors.json", actual, *updateVectors)
}

func TestHoldIDHasTheTerms(t *testing.T) {
	terms := &newHoldTransfer(protocol.KindOpen).Hold.Terms
	id := terms.String()
	parsed, err := protocol.ParseHold(id)
	require.NoError(t, err)
	require.Equal(t, terms, parsed)
	for length := range len(id) {
		_, err := protocol.ParseHold(id[:length])
		require.ErrorIs(t, err, protocol.ErrInvalidHold, length)
	}
}

func TestS30InvalidHoldTransfers(t *testing.T) {
	stranger := getDevelopmentAddress(holdStranger)
	for _, test := range []struct {
		kind     protocol.TransferKind
		alter    func(*protocol.Transfer)
		expected string
	}{
		{protocol.KindOpen, func(t *protocol.Transfer) { t.ID[0]++ }, "expected those of the transfer"},
		{protocol.KindOpen, func(t *protocol.Transfer) { t.AnchorTime++ }, "expected those of the transfer"},
		{protocol.KindOpen, func(t *protocol.Transfer) { t.Payer = stranger }, "expected that of the transfer"},
		{protocol.KindOpen, func(t *protocol.Transfer) { t.Hold.Kind = protocol.KindPayment }, "unknown transfer kind"},
		{protocol.KindOpen, func(t *protocol.Transfer) { t.Hold.Terms.Amount = 0 }, "amount is zero"},
		{protocol.KindOpen, func(t *protocol.Transfer) { t.Hold.Terms.Amount = protocol.MaxAmount }, "charge reserve"},
		{protocol.KindOpen, func(t *protocol.Transfer) { t.Hold.Terms.Expiry = t.AnchorTime }, "expiry"},
		{protocol.KindOpen, func(t *protocol.Transfer) { t.Hold.Terms.Expiry = t.AnchorTime.Add(protocol.MaxHoldDuration) + 1 }, "expiry"},
		{protocol.KindOpen, func(t *protocol.Transfer) { t.Hold.Terms.Payees = nil }, "0 payees"},
		{protocol.KindOpen, func(t *protocol.Transfer) { t.Hold.Terms.Payees[0] = protocol.GetBondAddress() }, "bond address"},
		{protocol.KindOpen, func(t *protocol.Transfer) { t.Hold.Terms.Payees[0] = protocol.Address{} }, "small-order key"},
		{protocol.KindOpen, func(t *protocol.Transfer) {
			t.Hold.Terms.Payees = slices.Repeat([]protocol.Address{stranger}, protocol.MaxHoldPayees+1)
		}, "payees, expected 1 to"},
		{protocol.KindVoid, func(t *protocol.Transfer) { t.Hold.Kind++ }, "unknown transfer kind"},
		{protocol.KindOpen, func(t *protocol.Transfer) { t.Hold.Terms.CaptureKey = protocol.Address{} }, "small order"},
		{protocol.KindOpen, func(t *protocol.Transfer) { t.Hold.Terms.VoucherKey = &protocol.Address{} }, "small order"},
		{protocol.KindVoid, func(t *protocol.Transfer) { t.Payments = []protocol.Payment{{Payee: stranger, Amount: 1}} }, "fields of a capture"},
		{protocol.KindCapture, func(t *protocol.Transfer) { t.Payments = nil }, "no payments"},
		{protocol.KindCapture, func(t *protocol.Transfer) { t.Payments[0].Amount = 0 }, "amount is zero"},
		{protocol.KindCapture, func(t *protocol.Transfer) { t.Payments = slices.Repeat(t.Payments, protocol.MaxHoldPayees+1) }, "too many payees"},
		{protocol.KindCapture, func(t *protocol.Transfer) { t.Payments[0].Payee = stranger }, "not one of its payees"},
		{protocol.KindCapture, func(t *protocol.Transfer) { t.Payments[0].Amount = 301 }, "expected at most 300"},
		{protocol.KindCapture, func(t *protocol.Transfer) { t.Hold.MaxCaptured++ }, "expected at least max_captured"},
		{protocol.KindCapture, func(t *protocol.Transfer) { t.Hold.Voucher = nil }, "invalid voucher"},
		{protocol.KindCapture, func(t *protocol.Transfer) { t.Hold.Terms.VoucherKey = nil }, "invalid voucher"},
	} {
		transfer := newHoldTransfer(test.kind)
		test.alter(transfer)
		require.ErrorContains(t, transfer.Validate(transfer.Network), test.expected)
	}
}

func TestS30CaptureNeedsItsKeyAndItsVoucher(t *testing.T) {
	transfers := []*protocol.Transfer{newHoldTransfer(protocol.KindCapture)}
	for _, forge := range []func(*protocol.HoldAction) (signer uint64){
		func(*protocol.HoldAction) uint64 { return holdPayer },
		func(*protocol.HoldAction) uint64 { return holdAgent },
		func(a *protocol.HoldAction) uint64 { a.Voucher.Amount++; return holdMerchant },
		func(a *protocol.HoldAction) uint64 { a.Voucher.Sequence++; return holdStranger },
		func(a *protocol.HoldAction) uint64 { a.Terms.OpenID[0]++; return holdMerchant },
	} {
		forged := newHoldTransfer(protocol.KindCapture)
		forged.Sign(protocol.DeriveDevelopmentKey(forge(forged.Hold)))
		require.Error(t, forged.VerifySignature())
		transfers = append(transfers, forged, newHoldTransfer(protocol.KindVoid))
	}
	require.Equal(t, []int{1, 3, 5, 7, 9}, protocol.VerifySignatures(transfers))
}

func TestHoldsDoNotEnlargeAPayment(t *testing.T) {
	require.LessOrEqual(t, unsafe.Sizeof(protocol.Transfer{}), uintptr(208), "the next size class of the allocator has 224 bytes")
}

func TestWeightBoundsTheSizeOfACapture(t *testing.T) {
	transfer := newHoldTransfer(protocol.KindCapture)
	transfer.Reference = make([]byte, protocol.MaxReferenceSize)
	for count := 1; count <= protocol.MaxHoldPayees; count++ {
		transfer.Hold.Terms.Payees = make([]protocol.Address, count)
		require.LessOrEqual(t, codec.MeasureSize(transfer)+64, 256*transfer.GetWeight(), "with 64 bytes for longer integers")
	}
}

func TestS30HoldWithoutAVoucherKeyHasNoValidVoucher(t *testing.T) {
	action := newHoldTransfer(protocol.KindCapture).Hold
	require.NoError(t, action.Voucher.VerifySignature(&action.Terms))
	action.Terms.VoucherKey = nil
	require.ErrorContains(t, action.Voucher.VerifySignature(&action.Terms), "has no voucher key")
}
