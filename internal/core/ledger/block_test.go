package ledger_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

func TestS1AlteredBlockIsRefusedWithFieldName(t *testing.T) {
	n := newActiveNetwork()
	parent, valid := n.States[0], n.BuildBlock(0, newTransferBetween(n, 0, 1, 5)).Block
	for expected, alter := range map[string]func(*protocol.ShardBlock){
		"network":                     func(b *protocol.ShardBlock) { b.Header.Network[0]++ },
		"shard is":                    func(b *protocol.ShardBlock) { b.Header.Shard = 900 },
		": height is":                 func(b *protocol.ShardBlock) { b.Header.Height++ },
		"parent":                      func(b *protocol.ShardBlock) { b.Header.Parent[0]++ },
		"root height":                 func(b *protocol.ShardBlock) { b.Header.RootHeight++ },
		"root id":                     func(b *protocol.ShardBlock) { b.Header.RootID[0]++ },
		"incarnation":                 func(b *protocol.ShardBlock) { b.Header.Incarnation[0]++ },
		"timestamp":                   func(b *protocol.ShardBlock) { b.Header.Timestamp++ },
		"payload":                     func(b *protocol.ShardBlock) { b.Body.Transfers[0].Signature[0]++ },
		"outcome root":                func(b *protocol.ShardBlock) { b.Header.OutcomeRoot[0]++ },
		"state root":                  func(b *protocol.ShardBlock) { b.Header.StateRoot[0]++ },
		"outbox root":                 func(b *protocol.ShardBlock) { b.Header.OutboxRoot[0]++ },
		"fees":                        func(b *protocol.ShardBlock) { b.Header.Fees++ },
		"claims hash":                 func(b *protocol.ShardBlock) { b.Header.ClaimsHash[0]++ },
		"transfer burst":              func(b *protocol.ShardBlock) { b.Header.TransferBurst++ },
		"slot version":                func(b *protocol.ShardBlock) { b.Header.Slots.Version++ },
		"export reports":              func(b *protocol.ShardBlock) { b.Header.Slots.Exports = []protocol.ExportReport{{}} },
		"next rule set":               func(b *protocol.ShardBlock) { b.Header.NextRules.Version++ },
		"size of the slots":           func(b *protocol.ShardBlock) { b.Header.Slots.SizeKiB++ },
		"inactive shard count":        func(b *protocol.ShardBlock) { b.Header.Slots.InactiveCount = len(b.Header.Sent) },
		"log size":                    func(b *protocol.ShardBlock) { b.Header.LogSize++ },
		"sent[1]":                     func(b *protocol.ShardBlock) { b.Header.Sent[1]++ },
		"length of cursors":           func(b *protocol.ShardBlock) { b.Header.Cursors = nil },
		"debits[0] is {insufficient":  func(b *protocol.ShardBlock) { b.Body.Debits[0].Result++; sealPayload(b) },
		"debits[0] is {committed 77 ": func(b *protocol.ShardBlock) { b.Body.Debits[0].Index = 77; sealPayload(b) },
		" 77 0}, expected":            func(b *protocol.ShardBlock) { b.Body.Debits[0].Fee = 77; sealPayload(b) },
		"acknowledged[2]":             func(b *protocol.ShardBlock) { b.Body.Acknowledged[2]++; sealPayload(b) },
		"length of acknowledged":      func(b *protocol.ShardBlock) { b.Body.Acknowledged = nil; sealPayload(b) },
	} {
		block := codec.Clone(valid)
		alter(block)
		err := verifyBlock(parent, n.Root, block)
		require.ErrorIs(t, err, ledger.ErrInvalidBlock, expected)
		require.ErrorContains(t, err, expected)
	}
	require.NoError(t, verifyBlock(parent, n.Root, valid))

	earlier, lower := codec.Clone(valid), codec.Clone(valid)
	earlier.Header.Timestamp, lower.Header.RootHeight = parent.Header().Timestamp-1, parent.Header().RootHeight-1
	for _, block := range []*protocol.ShardBlock{earlier, lower} {
		_, err := parent.Execute(block)
		require.ErrorContains(t, err, "precedes the parent's")
	}
	inactive := codec.Clone(valid)
	inactive.Header.Slots.InactiveCount = len(inactive.Header.Sent)
	_, err := parent.Execute(inactive)
	require.ErrorContains(t, err, "shards are inactive")
}

func TestOversizedSlotChangesCostNoExecutionAndNoLongError(t *testing.T) {
	n := ledgertest.NewNetwork(2, 1, 0)
	block, change := n.BuildBlock(0).Block, protocol.SlotChange{}
	for slot := range protocol.Slot(protocol.SlotCount) {
		change.Slots = append(change.Slots, slot)
	}
	block.Body.SlotChanges = slices.Repeat([]protocol.SlotChange{change}, 3)
	sealPayload(block)
	require.Less(t, len(n.States[0].Validate(n.Root, block).Error()), 200)
	_, err := n.States[0].Execute(block)
	require.ErrorContains(t, err, "list over 4096 slots")
}

func TestBodyAtEveryLimitFitsInPayload(t *testing.T) {
	payment := protocol.Payment{Payee: protocol.Address{2}, Amount: protocol.MaxAmount}
	body := protocol.ShardBody{
		Deliveries: slices.Repeat([]*protocol.Delivery{{
			Source: protocol.MaxShards, Height: math.MaxUint64, Start: math.MaxUint64,
			Batches:      slices.Repeat([][]protocol.Payment{{payment}}, protocol.MaxBlockCredits/ledger.MaxBlockDeliveries),
			LaterBatches: make([]protocol.Hash, ledger.MaxBlockLaterBatches/ledger.MaxBlockDeliveries),
			Path:         merkle.NewTree(make([]protocol.Hash, protocol.MaxShards)).Prove(protocol.MaxShards - 1),
		}}, ledger.MaxBlockDeliveries),
		Transfers: slices.Repeat([]*protocol.Transfer{{
			AnchorTime: math.MaxUint64, MaxCharge: protocol.MaxAmount, Reference: make([]byte, protocol.MaxReferenceSize), Payments: []protocol.Payment{payment},
		}}, protocol.MaxBlockPayments),
		WitnessHash:  new(protocol.Hash),
		Debits:       slices.Repeat([]protocol.Debit{{Index: math.MaxUint64, Fee: protocol.MaxAmount, AccountPrice: protocol.MaxAmount}}, protocol.MaxBlockPayments),
		Acknowledged: slices.Repeat([]protocol.Position{math.MaxUint64}, protocol.MaxShards),
	}
	require.Less(t, len(codec.Encode(&body)), protocol.MaxPayloadSize)
}
