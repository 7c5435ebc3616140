package ledger_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

type shardPair struct{ source, destination protocol.ShardID }

// ledgerModel runs a Network beside a plain map implementation of the rules in the package comment.
type ledgerModel struct {
	network   *ledgertest.Network
	addresses []protocol.Address
	// Every transfer and delivery stays available, so that leaders are offered stale and repeated ones.
	transfers  []*protocol.Transfer
	deliveries []*protocol.Delivery

	balances    map[protocol.Address]protocol.Amount
	debitCounts map[protocol.Address]protocol.DebitIndex
	executed    map[protocol.TransferKey]bool
	streams     map[shardPair][]protocol.Payment
}

func newLedgerModel(t *rapid.T) *ledgerModel {
	fee := rapid.SampledFrom([]protocol.Amount{0, 1, initialBalance / 8}).Draw(t, "fee")
	m := &ledgerModel{
		network:     ledgertest.NewNetwork(rapid.SampledFrom([]int{3, 2, 4, 1}).Draw(t, "shardCount"), 2, fee),
		balances:    map[protocol.Address]protocol.Amount{},
		debitCounts: map[protocol.Address]protocol.DebitIndex{},
		executed:    map[protocol.TransferKey]bool{},
		streams:     map[shardPair][]protocol.Payment{},
	}
	for _, account := range slices.Concat(m.network.Accounts...) {
		m.addresses, m.balances[account.Address] = append(m.addresses, account.Address), initialBalance
	}
	m.addresses = append(m.addresses, newAddress(1), newAddress(2), newAddress(3))
	return m
}

func (m *ledgerModel) drawShard(t *rapid.T) protocol.ShardID {
	return protocol.ShardID(rapid.IntRange(0, len(m.network.States)-1).Draw(t, "shard"))
}

func drawSubset[T any](t *rapid.T, items []T) []T {
	return rapid.Permutation(items).Draw(t, "order")[rapid.IntRange(0, len(items)).Draw(t, "dropCount"):]
}

func (m *ledgerModel) submitTransfers(t *rapid.T) {
	addresses := rapid.SampledFrom(m.addresses)
	for range rapid.IntRange(1, 6).Draw(t, "transferCount") {
		payer := ledgertest.Account{Key: m.network.Accounts[0][0].Key, Address: addresses.Draw(t, "payer")}
		amounts := rapid.SampledFrom([]protocol.Amount{1, initialBalance / 3, max(1, m.balances[payer.Address]), 1 << 60})
		payments := make([]protocol.Payment, rapid.IntRange(1, 3).Draw(t, "payeeCount"))
		for index := range payments {
			payments[index] = protocol.Payment{Payee: addresses.Draw(t, "payee"), Amount: amounts.Draw(t, "amount")}
		}
		transfer := m.network.NewBatch(payer, payments...)
		fee := m.getFee(transfer)
		transfer.MaxCharge = rapid.SampledFrom([]protocol.Amount{fee, protocol.MaxAmount, max(fee, 1) - 1}).Draw(t, "maxCharge")
		m.transfers = append(m.transfers, transfer)
	}
}

func (m *ledgerModel) advanceRoot(t *rapid.T) {
	m.network.Root.AddBlock(time.Duration(rapid.IntRange(0, 20).Draw(t, "seconds")) * time.Second)
	m.network.Root.Busy = map[protocol.ShardID]bool{m.drawShard(t): rapid.Bool().Draw(t, "busy")}
}

func (m *ledgerModel) restoreSnapshot(t *rapid.T) {
	state := &m.network.States[m.drawShard(t)]
	*state = importChunks(t, m.network.Config, (*state).Header(), encodeChunks(*state))
}

// commitBlock builds two competing blocks, and finalizes the first.
func (m *ledgerModel) commitBlock(t *rapid.T) {
	n, shard := m.network, m.drawShard(t)
	m.deliveries = append(m.deliveries, n.GetDeliveries(shard)...)
	parent := n.States[shard]
	draft := ledger.Draft{Deliveries: drawSubset(t, m.deliveries), Transfers: drawSubset(t, m.transfers)}
	execution, _ := parent.Build(n.Root, draft)
	parent.Build(n.Root, ledger.Draft{Deliveries: m.deliveries, Transfers: m.transfers})
	require.NoError(t, verifyBlock(parent, n.Root, codec.Clone(execution.Block)))

	for source, cursor := range execution.Block.Header.Cursors {
		for _, credit := range m.streams[shardPair{protocol.ShardID(source), shard}][parent.Header().Cursors[source]:cursor] {
			m.balances[credit.Payee] += credit.Amount
		}
	}
	var expected protocol.ShardBody
	for _, transfer := range draft.Transfers {
		if m.isAdmissible(shard, transfer) {
			expected.Transfers = append(expected.Transfers, transfer)
			m.debitCounts[transfer.Payer]++
			expected.Debits = append(expected.Debits, protocol.Debit{
				Result: m.applyTransfer(parent.Header(), transfer), Index: m.debitCounts[transfer.Payer], Fee: m.getFee(transfer),
			})
		}
	}
	require.Equal(t, expected.Transfers, execution.Block.Body.Transfers)
	require.Equal(t, expected.Debits, execution.Block.Body.Debits)
	n.FinalizeBlock(execution)
	m.auditShards(t)
}

func (m *ledgerModel) getFee(transfer *protocol.Transfer) protocol.Amount {
	return m.network.Config.Parameters.Fee * protocol.Amount(len(transfer.Payments))
}

func (m *ledgerModel) isAdmissible(shard protocol.ShardID, transfer *protocol.Transfer) bool {
	slots, root := m.network.Root.Slots, m.network.Root
	balance, exists := m.balances[transfer.Payer]
	return exists && slots.GetOwner(transfer.Payer) == shard && balance >= m.getFee(transfer) &&
		transfer.MaxCharge >= m.getFee(transfer) && !m.executed[transfer.Key()] && transfer.GetValidUntil() >= root.Timestamp &&
		!slices.ContainsFunc(transfer.Payments, func(payment protocol.Payment) bool {
			return slots.GetOwner(payment.Payee) != shard && root.Busy[slots.GetOwner(payment.Payee)]
		})
}

func (m *ledgerModel) applyTransfer(parent *protocol.ShardHeader, transfer *protocol.Transfer) protocol.Result {
	m.executed[transfer.Key()] = true
	m.balances[transfer.Payer] -= m.getFee(transfer)
	if m.balances[transfer.Payer] < transfer.Total() {
		return protocol.ResultInsufficientFunds
	}
	m.balances[transfer.Payer] -= transfer.Total()
	for _, payment := range transfer.Payments {
		pair := shardPair{parent.Shard, m.network.Root.Slots.GetOwner(payment.Payee)}
		batch := m.streams[pair][parent.Sent[pair.destination]:]
		switch index := slices.IndexFunc(batch, func(credit protocol.Payment) bool { return credit.Payee == payment.Payee }); {
		case pair.source == pair.destination:
			m.balances[payment.Payee] += payment.Amount
		case index >= 0:
			batch[index].Amount += payment.Amount
		default:
			m.streams[pair] = append(m.streams[pair], payment)
		}
	}
	return protocol.ResultCommitted
}

// auditShards sums the snapshots of all shards (P2), and compares each proved balance with the model.
func (m *ledgerModel) auditShards(t *rapid.T) {
	n, sum := m.network, protocol.Amount(0)
	var accounts ledger.ChunkReader
	audited := map[protocol.AccountKey]protocol.Amount{}
	for source, state := range n.States {
		sum += state.Header().Fees
		for _, data := range encodeChunks(state) {
			chunk := decodeChunk(t, state.Header(), data)
			maps.Insert(audited, accounts.ReadAccounts(chunk))
			for credit := range chunk.Credits() {
				if credit.Position >= n.Root.GetHead(credit.Destination).Cursors[source] {
					sum += credit.Amount
				}
			}
		}
	}
	require.Len(t, audited, len(m.balances))
	for _, address := range m.addresses {
		state := n.States[n.Root.Slots.GetOwner(address)]
		account, exists, err := proveBalance(t, state, address).VerifyAccount(state.Header(), address)
		require.NoError(t, err)
		expectedBalance, expectedExists := m.balances[address]
		require.Equal(t, protocol.Account{Balance: expectedBalance, DebitCount: m.debitCounts[address]}, account)
		require.Equal(t, expectedExists, exists)
		require.LessOrEqual(t, account.Balance, n.Genesis.Supply)
		sum += audited[address.AccountKey()]
	}
	require.Equal(t, n.Genesis.Supply, sum)
}

func TestP2SupplyIsConservedAcrossShards(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newLedgerModel(t)
		t.Repeat(map[string]func(*rapid.T){
			"submit transfers": m.submitTransfers,
			"advance root":     m.advanceRoot,
			"restore snapshot": m.restoreSnapshot,
			"commit block":     m.commitBlock,
		})
	})
}
