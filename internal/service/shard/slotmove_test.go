package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

func (n *network) newTransferFrom(payer *protocol.SigningKey) *protocol.Transfer {
	transfer := n.newTransfer()
	transfer.Payer, transfer.Payments[0].Amount = payer.Public(), max(n.root.Parameters.AccountPrice, 1)
	transfer.Sign(payer)
	return transfer
}

// startMove loads shard 0 until a move starts, and returns an account in one of its slots.
func startMove(t *testing.T, adjustments ...func(*protocol.Parameters)) (*network, *protocol.SigningKey) {
	n := startNetwork(t, longEpoch, append(adjustments, func(parameters *protocol.Parameters) {
		parameters.MaxEpochMoves, parameters.MinHotRate, parameters.LoadWindow = 1, 0, time.Second
	})...)
	var payers []*protocol.SigningKey
	for index := range uint64(accountCount) {
		if key := protocol.DeriveDevelopmentKey(index); n.root.Slots.GetOwner(key.Public()) == 0 {
			payers = append(payers, key)
		}
	}
	for !n.world.RunUntil(func() bool { return len(n.root.Slots.Moves) > 0 }, 500*time.Millisecond) {
		require.Less(t, n.world.Elapsed(), longEpoch)
		for _, payer := range payers {
			n.forwardTransfer(n.newTransferFrom(payer))
		}
	}
	return n, payers[slices.IndexFunc(payers, func(key *protocol.SigningKey) bool {
		return slices.Contains(n.root.Slots.Moves[0].Slots, protocol.Address(key.Public()).Slot())
	})]
}

func TestPaymentToAFrozenSlotExecutesInTheFirstBlockAfterTheMove(t *testing.T) {
	n, moved := startMove(t)
	n.runUntil(func() bool { return n.root.Slots.GetFreezeHeight() > 0 }, 10*time.Second)
	n.world.RunFor(n.root.Parameters.RootInterval / 10)
	index := 0
	for n.root.Slots.IsFrozen(protocol.Address(ledgertest.FindAccount(n.root.Slots.SlotTable, 0, index).Public()).Slot()) {
		index++
	}
	payer, payment := ledgertest.FindAccount(n.root.Slots.SlotTable, 0, index), protocol.Payment{Payee: moved.Public(), Amount: 1}
	transfer := ledgertest.SignTransfer(n.root.Network, payer, 0, n.world.Now().Add(ledgertest.MaxValidity), payment)
	n.forwardTransfer(transfer) // Only once.
	n.runUntil(func() bool { return n.final[0].Header().Slots.Version > 0 }, 3*time.Second)
	_, isExecuted := n.final[0].GetOutcome(transfer.Payer, transfer.Key())
	require.True(t, isExecuted)
}

func TestMoveCompletesDespiteForgedAndLostCopies(t *testing.T) {
	n, moved := startMove(t)
	move, forger := n.root.Slots.Moves[0], n.getFollower()
	forged, _ := n.final[0].Build(n.root, ledger.Draft{Term: n.getTerm().Number, Transfers: []*protocol.Transfer{n.newTransferFrom(moved)}})
	push := &shard.SlotPush{Destination: 1, StartHeight: move.StartHeight}
	push.Copy, _ = forged.State.CopySlots(move.Slots)
	push.Copy.Header.Height, push.Copy.Header.RootHeight = 1000, 1000
	hasLost := map[bool]bool{} // One copy before the freeze, and one after it.
	filterMessages(n, func(_ hosttest.Packet, sent *shard.SlotPush) (isLost bool) {
		if isFrozen := len(sent.Copy.Header.Slots.Exports) > 0; sent.Copy.Header.Height < 1000 {
			isLost, hasLost[isFrozen] = !hasLost[isFrozen], true
		}
		return isLost
	})
	for !n.world.RunUntil(func() bool { return len(n.root.Slots.Moves) == 0 }, n.root.Parameters.RootInterval/2) {
		n.world.SendMessage(forger, n.root.Shards[1].Term.Leader, push)
	}
	require.Len(t, hasLost, 2)
	require.Equal(t, rootchain.MoveCounts{Completed: 1}, n.root.MoveCounts)
}
