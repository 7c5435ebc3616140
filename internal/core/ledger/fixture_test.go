package ledger_test

import (
	"encoding/binary"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/protocol"
)

const initialBalance = protocol.DevelopmentBalance

// newTransferBetween returns a transfer between the first accounts of two shards.
func newTransferBetween(n *ledgertest.Network, source, destination protocol.ShardID, amount protocol.Amount) *protocol.Transfer {
	return n.NewTransfer(n.Accounts[source][0], n.Accounts[destination][0].Address, amount)
}

func newBatches(n *ledgertest.Network, payer ledgertest.Account, payments []protocol.Payment) (transfers []*protocol.Transfer) {
	for batch := range slices.Chunk(payments, protocol.MaxPayees) {
		transfers = append(transfers, n.NewBatch(payer, batch...))
	}
	return transfers
}

// sealPayload makes the header commit to an altered body.
func sealPayload(block *protocol.ShardBlock) {
	block.Body.WitnessHash = protocol.HashWitnesses(block.Body.Transfers)
	block.Header.PayloadRoot, block.Header.PayloadSize = block.Body.ComputeHashAndSize()
	block.Header.TransferCount = uint32(len(block.Body.Transfers))
}

// appendTransfer adds transfer to block without any check, as a faulty leader would.
func appendTransfer(block *protocol.ShardBlock, transfer *protocol.Transfer) *protocol.ShardBlock {
	block.Body.Transfers = append(block.Body.Transfers, transfer)
	block.Body.Debits = append(block.Body.Debits, protocol.Debit{})
	sealPayload(block)
	return block
}

// verifyBlock runs a voter's ledger checks.
func verifyBlock(parent *ledger.State, view ledger.RootView, block *protocol.ShardBlock) error {
	if err := parent.Validate(view, block); err != nil {
		return err
	}
	execution, err := parent.Execute(block)
	if err != nil {
		return err
	}
	return parent.ValidateLeaves(block, execution)
}

// requireInadmissible checks that admission, a leader and a voter of shard 0 all refuse transfer, and
// that the attempt leaves no trace in the leader's block.
func requireInadmissible(t *testing.T, n *ledgertest.Network, transfer *protocol.Transfer, expected error) {
	t.Helper()
	state := n.States[0]
	require.ErrorIs(t, state.CheckAdmission(n.Root, transfer), expected)
	empty, _ := state.Build(n.Root, ledger.Draft{})
	execution, exclusions := state.Build(n.Root, ledger.Draft{Transfers: []*protocol.Transfer{transfer}})
	require.Len(t, exclusions, 1)
	require.ErrorIs(t, exclusions[0].Err, expected)
	require.Equal(t, empty.Block, execution.Block)
	require.ErrorIs(t, verifyBlock(state, n.Root, state.CompleteUnchecked(appendTransfer(empty.Block, transfer))), expected)
}

func requireBalance(t require.TestingT, n *ledgertest.Network, address protocol.Address, expected protocol.Amount) {
	balance, _ := n.States[n.Root.Slots.GetOwner(address)].GetBalance(address)
	require.Equal(t, expected, balance)
}

// newLargeNetwork returns a network whose shard 0 holds accountCount accounts without keys.
func newLargeNetwork(tb testing.TB, shardCount, accountCount int) (*ledgertest.Network, []protocol.Payment) {
	n := ledgertest.NewNetwork(shardCount, 1, 0)
	accounts := newPayments(n, 0, accountCount, protocol.DevelopmentBalance)
	state, err := ledger.NewGenesisState(n.Genesis.Parameters, 0, accounts)
	require.NoError(tb, err)
	n.States[0], n.Genesis.Shards[0] = state, state.Roots()
	n.BindGenesis()
	return n, accounts
}

// newPayments returns payments of amount to count distinct addresses of shard.
func newPayments(n *ledgertest.Network, shard protocol.ShardID, count int, amount protocol.Amount) []protocol.Payment {
	payments := make([]protocol.Payment, 0, count)
	for number := uint64(0); len(payments) < count; number++ {
		if address := newAddress(number); n.Root.Slots.GetOwner(address) == shard {
			payments = append(payments, protocol.Payment{Payee: address, Amount: amount})
		}
	}
	return payments
}

func newAddress(number uint64) (address protocol.Address) {
	binary.BigEndian.PutUint64(address[:], number+1) // The zero address has small order.
	return address
}

func measureLiveHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func listResults(body protocol.ShardBody) (results []protocol.Result) {
	for _, debit := range body.Debits {
		results = append(results, debit.Result)
	}
	return results
}

// listChargedTransfers returns the indices of the transfers that have paid an account price.
func listChargedTransfers(body protocol.ShardBody) (indices []uint32) {
	for index, debit := range body.Debits {
		if debit.AccountPrice > 0 {
			indices = append(indices, uint32(index))
		}
	}
	return indices
}
