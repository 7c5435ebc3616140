package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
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
	longtest.SkipIfShort(t)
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
	longtest.SkipIfShort(t)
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

// Each slot has the accounts of one among 300 million.
func TestLargeSlotMovesWithFewCompleteCopies(t *testing.T) {
	longtest.SkipIfShort(t)
	const slotAccountCount, payerCount = 300_000_000 / protocol.SlotCount, 3
	parameters := protocol.DefaultParameters(validatorCount, 2, time.Hour)
	parameters.BeaconSize, parameters.MaxEpochMoves, parameters.MinHotRate, parameters.LoadWindow = 5, 1, 0, time.Second
	development, err := genesis.NewDevelopment(genesis.Options{
		Seed: 1, ValidatorCount: validatorCount, AccountCount: accountCount, Timestamp: hosttest.StartTime, Parameters: parameters,
	})
	require.NoError(t, err)
	var payers []*protocol.SigningKey
	var slots []protocol.Slot
	for index := range payerCount {
		payer := ledgertest.FindAccount(protocol.NewSlotTable(2), 0, index)
		payers, slots = append(payers, payer), append(slots, protocol.Address(payer.Public()).Slot())
	}
	development.States[0] = ledgertest.AddEmptyAccounts(development.States[0], development.Genesis, slotAccountCount, slots...)
	development.Genesis.Shards[0] = development.States[0].Roots()
	for index, state := range development.States {
		development.States[index] = state.BindGenesis(development.Genesis)
	}
	n := startDevelopmentNetwork(t, 1, development)
	countsByKind := map[bool]int{}
	filterMessages(n, func(_ hosttest.Packet, sent *shard.SlotPush) bool {
		countsByKind[codec.MeasureSize(sent) > 1<<20]++
		return false
	})
	var freezeBlockCount protocol.RootHeight
	for n.root.MoveCounts == (rootchain.MoveCounts{}) {
		require.Less(t, n.world.Elapsed(), time.Minute)
		for _, payer := range payers {
			n.forwardTransfer(n.newTransferFrom(payer))
		}
		if n.world.RunFor(parameters.RootInterval); n.root.Slots.GetFreezeHeight() > 0 {
			freezeBlockCount++
		}
	}
	t.Logf("done after %v, with %d frozen rounds and %v copies", n.world.Elapsed(), freezeBlockCount, countsByKind)
	require.Equal(t, rootchain.MoveCounts{Completed: 1}, n.root.MoveCounts)
	require.Less(t, 2*countsByKind[true], countsByKind[false])
	n.world.RunFor(time.Second)
	require.Greater(t, n.final[1].CountRecords(protocol.TableAccounts), slotAccountCount)
	require.Less(t, n.final[0].CountRecords(protocol.TableAccounts), payerCount*slotAccountCount)
}
