package ledger_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/protocol"
)

func proveBalance(t require.TestingT, state *ledger.State, address protocol.Address) *protocol.StateProof {
	proof, err := state.ProveBalance(address)
	require.NoError(t, err)
	return codec.Clone(proof)
}

func TestGenesisStateRefusesBadInput(t *testing.T) {
	n := ledgertest.NewNetwork(2, 0, 0)
	for expected, test := range map[string]struct {
		shard    protocol.ShardID
		accounts []protocol.Payment
	}{
		"shard count":        {2, nil},
		"belongs to shard 1": {0, newPayments(n, 1, 1, 1)},
		"duplicate":          {0, slices.Repeat(newPayments(n, 0, 1, 1), 100)},
		"overflows":          {0, newPayments(n, 0, 2, 1<<63)},
	} {
		_, err := ledger.NewGenesisState(n.Genesis.Parameters, test.shard, test.accounts)
		require.ErrorContains(t, err, expected)
	}
}

func TestLargeStateStaysWithinHeapBudget(t *testing.T) {
	longtest.SkipIfShort(t)
	heapStart := measureLiveHeap()
	n, _ := newLargeNetwork(t, 1, largeAccountCount)
	require.Less(t, measureLiveHeap()-heapStart, 50_000_000)
	runtime.KeepAlive(n)
}

func TestS10ForgedStateProofIsRefused(t *testing.T) {
	n, accounts := newLargeNetwork(t, 2, 500)
	payer, stale := accounts[0].Payee, n.States[0]
	transfer := n.NewTransfer(ledgertest.Account{Key: n.Accounts[0][0].Key, Address: payer}, newAddress(1), 1)
	state := n.CommitBlock(0, transfer).State
	header, valid := state.Header(), proveBalance(t, state, payer)
	requireRefusal := func(proof *protocol.StateProof, address protocol.Address, expected error) {
		t.Helper()
		_, _, err := proof.VerifyAccount(header, address)
		require.ErrorIs(t, err, expected)
	}
	requireRefusal(proveBalance(t, stale, payer), payer, protocol.ErrInvalidProof)
	requireRefusal(&protocol.StateProof{}, payer, protocol.ErrInvalidProof)

	otherLeaf := proveBalance(t, state, accounts[1].Payee)
	otherLeaf.Slot = valid.Slot
	requireRefusal(otherLeaf, payer, protocol.ErrInvalidProof)

	_, _, err := valid.VerifyOutcome(header, payer, transfer.Key())
	require.ErrorIs(t, err, protocol.ErrInvalidProof, "absence from the account table passes as an absent outcome")

	data := codec.Encode(valid)
	for offset := range data {
		altered, proof := slices.Clone(data), new(protocol.StateProof)
		altered[offset] ^= 1 << (offset % 8)
		if codec.Decode(altered, proof) == nil {
			requireRefusal(proof, payer, protocol.ErrInvalidProof)
		}
	}
}

func TestS7AbsenceFromAnotherShardProvesNothing(t *testing.T) {
	n := ledgertest.NewNetwork(2, 1, 0)
	transfer, state := newTransferBetween(n, 1, 0, 1), n.States[0]
	_, err := state.ProveOutcome(transfer.Payer, transfer.Key())
	require.ErrorIs(t, err, protocol.ErrSlotNotOwned)

	// The adjacent slot belongs to shard 0, and its leaf is the one that would hold the payer's slot.
	var number uint64
	for newAddress(number).Slot() != transfer.Payer.Slot()^1 {
		number++
	}
	proof, err := state.ProveOutcome(newAddress(number), transfer.Key())
	require.NoError(t, err)
	_, _, err = proof.VerifyOutcome(state.Header(), transfer.Payer, transfer.Key())
	require.ErrorIs(t, err, protocol.ErrSlotNotOwned)
}

func FuzzDecodeStateProof(f *testing.F) {
	n := newActiveNetwork()
	codectest.Fuzz(f, proveBalance(f, n.States[0], n.Accounts[0][0].Address))
}
