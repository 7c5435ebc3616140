package protocol_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

func newPayments(count int, amount protocol.Amount) []protocol.Payment {
	return slices.Repeat([]protocol.Payment{{Payee: protocol.Address{2}, Amount: amount}}, count)
}

func TestTransferAtEveryLimitIsValid(t *testing.T) {
	transfer := newExampleTransfer()
	transfer.Reference = make([]byte, protocol.MaxReferenceSize)
	transfer.Payments = newPayments(protocol.MaxPayees, 1)
	transfer.Payments[0].Amount = protocol.MaxAmount - (protocol.MaxPayees - 1)
	require.NoError(t, transfer.Validate(getExampleNetwork()))
	require.Equal(t, protocol.MaxAmount, transfer.Total())

	decoded := new(protocol.Transfer)
	require.NoError(t, codec.Decode(codec.Encode(transfer), decoded))
	require.Equal(t, transfer, decoded)
}

func TestTransferTotalSaturates(t *testing.T) {
	require.Equal(t, protocol.Amount(15), (&protocol.Transfer{Payments: newPayments(3, 5)}).Total())
	require.Equal(t, protocol.MaxAmount, (&protocol.Transfer{Payments: newPayments(2, 1<<63)}).Total())
}

func TestTransferValidationNamesCause(t *testing.T) {
	for _, test := range []struct {
		alter    func(*protocol.Transfer)
		expected error
		text     string
	}{
		{func(t *protocol.Transfer) { t.Network[0] = 0xcc }, protocol.ErrWrongNetwork, "network id is cc00"},
		{func(t *protocol.Transfer) { t.Payments = nil }, protocol.ErrNoPayments, "no payments"},
		{func(t *protocol.Transfer) { t.Payments = newPayments(257, 1) }, protocol.ErrTooManyPayees, "257 exceed the limit of 256"},
		{func(t *protocol.Transfer) { t.Reference = make([]byte, 33) }, protocol.ErrReferenceTooLong, "33 bytes"},
		{func(t *protocol.Transfer) { t.Payments = append(t.Payments, protocol.Payment{}) }, protocol.ErrZeroAmount, "payment 1"},
		{func(t *protocol.Transfer) { t.Payments = newPayments(3, 1<<63) }, protocol.ErrAmountOverflow, "payments 0 to 1"},
	} {
		transfer := newExampleTransfer()
		test.alter(transfer)
		err := transfer.Validate(getExampleNetwork())
		require.ErrorIs(t, err, test.expected)
		require.ErrorContains(t, err, test.text)
	}
}

func TestMalformedOrOversizedTransferDoesNotDecode(t *testing.T) {
	valid := codec.Encode(newExampleTransfer())
	for expected, data := range map[string][]byte{
		"transfer version is 1, expected 2":     slices.Concat([]byte{1}, valid[1:]),
		"input ends inside a field of 64 bytes": valid[:len(valid)-1],
		"1 trailing bytes":                      slices.Concat(valid, []byte{0}),
		"length 33 exceeds the limit of 32":     codec.Encode(&protocol.Transfer{Reference: make([]byte, 33)}),
		"length 257 exceeds the limit of 256":   codec.Encode(&protocol.Transfer{Payments: newPayments(257, 1)}),
	} {
		err := codec.Decode(data, new(protocol.Transfer))
		require.ErrorIs(t, err, codec.ErrMalformed)
		require.ErrorContains(t, err, expected)
	}
}

func TestTransferSignatureCoversEveryField(t *testing.T) {
	valid := newExampleTransfer()
	require.NoError(t, valid.VerifySignature())
	for name, alter := range map[string]func(*protocol.Transfer){
		"network":       func(t *protocol.Transfer) { t.Network[0]++ },
		"payer":         func(t *protocol.Transfer) { t.Payer = t.Payments[0].Payee },
		"id":            func(t *protocol.Transfer) { t.ID[15]++ },
		"anchor time":   func(t *protocol.Transfer) { t.AnchorTime++ },
		"max charge":    func(t *protocol.Transfer) { t.MaxCharge++ },
		"reference":     func(t *protocol.Transfer) { t.Reference = nil },
		"payee":         func(t *protocol.Transfer) { t.Payments[0].Payee[0]++ },
		"amount":        func(t *protocol.Transfer) { t.Payments[0].Amount++ },
		"payment count": func(t *protocol.Transfer) { t.Payments = append(t.Payments, t.Payments[0]) },
		"signer":        func(t *protocol.Transfer) { t.Sign(protocol.DeriveDevelopmentKey(1)) },
	} {
		altered := newExampleTransfer()
		alter(altered)
		require.ErrorIs(t, altered.VerifySignature(), protocol.ErrInvalidSignature, name)
		require.Equal(t, []int{1}, protocol.VerifySignatures([]*protocol.Transfer{valid, altered, valid}), name)
	}
}

func TestS7TransferKeyDependsOnlyOnPayerAndID(t *testing.T) {
	transfer := newExampleTransfer()
	require.Equal(t, transfer.Key(), (&protocol.Transfer{Payer: transfer.Payer, ID: transfer.ID}).Key())
	require.NotEqual(t, transfer.Key(), protocol.ComputeTransferKey(transfer.Payer, protocol.TransferID{}))
	require.NotEqual(t, transfer.Key(), protocol.ComputeTransferKey(protocol.Address{}, transfer.ID))
}

func BenchmarkTransfer(b *testing.B) {
	transfer, outcome := newExampleTransfer(), newExampleOutcome()
	encoding := codec.Encode(transfer)
	for name, run := range map[string]func(){
		"key":          func() { transfer.Key() },
		"slot":         func() { transfer.Payer.Slot() },
		"body_hash":    func() { transfer.BodyHash() },
		"outcome_hash": func() { local := *outcome; local.Hash() },
		"encode":       func() { codec.WithEncoding(transfer.Code, func([]byte) {}) },
		"decode":       func() { _ = codec.Decode(encoding, new(protocol.Transfer)) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				run()
			}
		})
	}
}
