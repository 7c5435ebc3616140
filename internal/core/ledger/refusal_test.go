package ledger_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/protocol"
)

func TestS9UnprovableAndOversizedBodiesAreRefusedByName(t *testing.T) {
	type body = protocol.ShardBody
	listDeliveries := func(source protocol.ShardID, count, laterBatchCount int) (deliveries []*protocol.Delivery) {
		for start := range protocol.Position(count) {
			deliveries = append(deliveries, &protocol.Delivery{
				Source: source, Height: 99, Start: start, Batches: [][]protocol.Payment{{{Amount: 1}}}, LaterBatches: make([]protocol.Hash, laterBatchCount),
			})
		}
		return deliveries
	}
	n := ledgertest.NewNetwork(2, 1, 0)
	for expected, alter := range map[string]func(*body){
		"source 0 is not one of":      func(b *body) { b.Deliveries = listDeliveries(0, 1, 0) },
		"and 0 later batches":         func(b *body) { b.Deliveries = listDeliveries(1, ledger.MaxBlockDeliveries+1, 0) },
		"1 deliveries with 1 credits": func(b *body) { b.Deliveries = listDeliveries(1, 1, ledger.MaxBlockLaterBatches+1) },
		"slot owner 2":                func(b *body) { b.SlotChanges = []protocol.SlotChange{{Owner: 2}} },
		"bytes exceeds the limit": func(b *body) {
			b.SlotImport = &protocol.SlotImport{Records: [protocol.SlotTableCount][]byte{make([]byte, protocol.MaxImportSize), {0}}}
		},
	} {
		block := n.BuildBlock(0).Block
		alter(&block.Body)
		sealPayload(block)
		_, err := n.States[0].Execute(block)
		require.ErrorContains(t, err, expected)
	}
	block := n.BuildBlock(0).Block
	block.Body.Deliveries = listDeliveries(1, 1, 0)
	require.ErrorContains(t, n.States[0].Validate(n.Root, block), "is not a recent final header")
}

func TestS17BlockAppliesOnlyTheSlotChangesOfTheRoot(t *testing.T) {
	f := newMoveFixture(t)
	f.endMove(0)
	block := f.BuildBlock(1).Block
	require.NoError(t, f.States[1].Validate(f.Root, block))
	block.Body.SlotChanges = slices.Clone(block.Body.SlotChanges)
	block.Body.SlotChanges[0].Owner = 1
	require.ErrorContains(t, f.States[1].Validate(f.Root, block), "slot changes")
	f.Root.Slots.Changes, block.Body.SlotChanges = nil, nil
	require.ErrorContains(t, f.States[1].Validate(f.Root, block), "from version 0 to version 1")
}
