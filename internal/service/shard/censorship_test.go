package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

func newTestDetector() (*ledgertest.Network, *censorshipDetector) {
	n := ledgertest.NewNetwork(2, 1, 0)
	signers := rootchaintest.NewNetwork(1, 8, n.Genesis.Parameters)
	signers.Genesis.Shards = n.Genesis.Shards
	n.Genesis = signers.Genesis
	root := rootchaintest.NewChain(signers).State
	n.BindGenesis()
	loop := hosttest.NewWorld(1).StartNode(0).NewLoop()
	return n, newCensorshipDetector(&environment{Config: Config{Loop: loop}, network: root.Network, parameters: &root.Parameters, root: root}, 0)
}

// Every second block stages a credit for the payer, which the next one drops. A transfer that needs the credit is then
// inadmissible either before or after each block, so an honest leader includes it in none.
func TestL3TransferThatAwaitsCreditsIsNotPassedOver(t *testing.T) {
	for amount, isTimeoutExpected := range map[protocol.Amount]bool{1: true, protocol.DevelopmentBalance + 1: false} {
		n, detector := newTestDetector()
		payer, funder := n.Accounts[0][0], n.Accounts[1][0]
		transfer, hasTimeout := n.NewTransfer(payer, funder.Address, amount), false
		for index := range 4 * backlogTicks {
			var draft ledger.Draft
			if index%2 == 0 {
				source := n.BuildBlock(1, n.NewTransfer(funder, payer.Address, 1))
				delivery, _ := source.State.GetDelivery(0, 0, 1)
				draft.Staged = []*protocol.StagedDelivery{{Delivery: *delivery, Term: source.Block.Header.Term, OutboxRoot: source.Block.Header.OutboxRoot}}
			} else {
				n.CommitBlock(1)
			}
			execution, _ := n.States[0].Build(n.Root, draft)
			require.Len(t, execution.Block.Body.Staged, len(draft.Staged))
			n.FinalizeBlock(execution)
			detector.observeTick()
			detector.reportOverdue(transfer, true)
			hasTimeout = detector.observeBlock(detector.root, execution.Block, execution.State) != timeoutReason{} || hasTimeout
		}
		require.Equal(t, isTimeoutExpected, hasTimeout, "amount %d", amount)
	}
}

// A lagging member forwards transfers whose payers do not exist yet, and the leader refuses them. The member checks
// each one delay blocks after the block that creates its payer.
func TestL3TransferOfANewPayerIsPassedOverFromTheFifthBlock(t *testing.T) {
	for delay, isTimeoutExpected := range []bool{false, false, false, false, false, true} {
		n, detector := newTestDetector()
		funder, hasTimeout := n.Accounts[0][0], false
		var transfers []*protocol.Transfer
		for index := range 4 * backlogTicks {
			key := ledgertest.FindAccount(detector.root.Slots.SlotTable, 0, 100+index)
			transfers = append(transfers, ledgertest.SignTransfer(detector.network, key, 1, n.Root.Timestamp.Add(ledgertest.MaxValidity), protocol.Payment{Payee: funder.Address, Amount: 1}))
			execution := n.CommitBlock(0, n.NewTransfer(funder, key.Public(), 1))
			if detector.observeTick(); index > delay {
				detector.reportOverdue(transfers[index-delay], false)
			}
			hasTimeout = detector.observeBlock(detector.root, execution.Block, execution.State) != timeoutReason{} || hasTimeout
		}
		require.Equal(t, isTimeoutExpected, hasTimeout, "delay %d", delay)
	}
}

// Every second block has a transfer of the payer, as after an honest refusal of its excess.
func TestL3ServedPayerExcusesOnlyARefusedTransfer(t *testing.T) {
	for _, isIgnored := range []bool{false, true} {
		n, detector := newTestDetector()
		payer, hasTimeout := n.Accounts[0][0], false
		omitted := n.NewTransfer(payer, payer.Address, 1)
		for index := range 4 * backlogTicks {
			var transfers []*protocol.Transfer
			if index%2 == 0 {
				transfers = append(transfers, n.NewTransfer(payer, payer.Address, 1))
			}
			execution := n.CommitBlock(0, transfers...)
			detector.observeTick()
			detector.reportOverdue(omitted, isIgnored)
			hasTimeout = detector.observeBlock(detector.root, execution.Block, execution.State) != timeoutReason{} || hasTimeout
		}
		require.Equal(t, isIgnored, hasTimeout)
	}
}
