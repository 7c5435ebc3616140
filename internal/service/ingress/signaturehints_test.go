package ingress

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/service/compute"
	"github.com/salvora/salvora/protocol"
)

// labelingEngine names the first transfer of a pair in its hint, on any processor.
type labelingEngine struct {
	compute.Direct
	t         *testing.T
	hintCount int // That it has verified with.
}

func (*labelingEngine) ComputeHints(transfers []*protocol.Transfer, getBodyHash func(int) *protocol.Hash) (hints protocol.SignatureHints) {
	for index := 0; index < len(transfers); index += 2 {
		hints = append(hints, crypto.SignatureHint(*getBodyHash(index)))
	}
	return hints
}

func (e *labelingEngine) VerifyHinted(transfers []*protocol.Transfer, hints protocol.SignatureHints) []int {
	for index, hint := range hints {
		require.Equal(e.t, transfers[2*index].BodyHash(), protocol.Hash(hint))
	}
	e.hintCount += len(hints)
	return e.Direct.VerifyHinted(transfers, hints)
}

func newHintedForward(version protocol.Version, transferCount int) *Forward {
	var entries []*entry
	key := protocol.DeriveDevelopmentKey(0)
	for index := range transferCount {
		transfer := &protocol.Transfer{Payer: key.Public(), Payments: []protocol.Payment{{Amount: protocol.Amount(index + 1)}}}
		transfer.Sign(key)
		entries = append(entries, &entry{Subject: receipt.NewSubject(transfer), transfer: transfer})
	}
	return &Forward{Transfers: listTransfers(entries), Hints: computeHints(new(labelingEngine), version, entries)}
}

func TestForwardHasNoTrailingBytesBeforeVersion5(t *testing.T) {
	forward := newHintedForward(protocol.Version5-1, 21)
	forward.RefusedCount = 7
	encoded := codec.Encode(forward)
	require.EqualValues(t, forward.RefusedCount, encoded[len(encoded)-1])
}

func TestForwardHasOneHintForEachPairOrNone(t *testing.T) {
	forward := newHintedForward(protocol.Version5, 21)
	require.Len(t, forward.Hints, 11)
	require.Equal(t, forward.Hints, codec.Clone(&Relay{Forward: *forward}).Forward.Hints)
	forward.Hints = forward.Hints[1:]
	require.ErrorContains(t, codec.Decode(codec.Encode(forward), new(Forward)), "10 hints for 21 transfers")
	require.ErrorContains(t, codec.Decode(append(codec.Encode(new(Forward)), 0), new(Forward)), "0 hints for 0 transfers")
}

// The leader drops all transfers of a sender that has forged one, so a wrong index would punish an honest member.
func TestHintsOfSeparatedPairsBlameNoOtherTransfer(t *testing.T) {
	forward := newHintedForward(protocol.Version5, 41)
	var items []queuedTransfer
	for index, transfer := range forward.Transfers {
		if index != 0 && index != 11 {
			items = append(items, queuedTransfer{Transfer: transfer, hint: forward.getHint(index)})
		}
	}
	expected := []int{0, 2, 9, 10, len(items) - 1}
	for _, index := range expected {
		items[index].Signature[0]++
	}
	engine := &labelingEngine{t: t}
	require.Equal(t, expected, slices.Sorted(slices.Values(verifyQueuedTransfers(engine, items))))
	require.Equal(t, 18, engine.hintCount)
}
