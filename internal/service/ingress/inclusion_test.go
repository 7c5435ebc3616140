package ingress

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/protocol"
)

// monitorFixture is the inclusionMonitor of a member of shard 0.
type monitorFixture struct {
	*ledgertest.Network
	*inclusionMonitor
	world *hosttest.World
}

func newMonitorFixture() *monitorFixture {
	n, world := ledgertest.NewNetwork(2, 1, 0), hosttest.NewWorld(1)
	signers := rootchaintest.NewNetwork(1, 8, n.Genesis.Parameters)
	signers.Genesis.Shards = n.Genesis.Shards
	n.Genesis = signers.Genesis
	root := rootchaintest.NewChain(signers).State
	n.BindGenesis()
	loop := world.StartNode(0).NewLoop()
	view := query.New(query.Config{Loop: loop, Network: root.Network, Parameters: root.Parameters})
	config := Config{Loop: loop, Network: root.Network, Parameters: root.Parameters, View: view}
	New(config) // It observes view.
	view.ObserveRoot(&rootchain.Update{State: root})
	f := &monitorFixture{n, &inclusionMonitor{environment: &environment{config}}, world}
	f.startTerm(root.Shards[0].Term.Committee, false)
	return f
}

func (f *monitorFixture) addExecution(execution *ledger.Execution) {
	f.world.RunFor(f.Parameters.BlockInterval)
	f.addBlock(ProposedBlock{State: execution.State, Block: execution.Block, View: f.getRoot(), ArrivalTime: f.Loop.Elapsed()})
}

// addPayments adds a block with count payments of the first account.
func (f *monitorFixture) addPayments(count int) {
	payer, transfers := f.Accounts[0][0], make([]*protocol.Transfer, count)
	for index := range transfers {
		transfers[index] = f.NewTransfer(payer, payer.Address, 1)
	}
	f.addExecution(f.CommitBlock(0, transfers...))
}

// Every second block stages a credit for the payer, which the next one drops. A transfer that needs the credit is then
// inadmissible either before or after each block, so an honest leader includes it in none.
func TestL3TransferThatAwaitsCreditsIsNotPassedOver(t *testing.T) {
	for amount, expected := range map[protocol.Amount]bool{1: true, protocol.DevelopmentBalance + 1: false} {
		f := newMonitorFixture()
		payer, funder := f.Accounts[0][0], f.Accounts[1][0]
		transfer := f.NewTransfer(payer, funder.Address, amount)
		for index := range 4 * maxRecentBlocks {
			var draft ledger.Draft
			if index%2 == 0 {
				source := f.BuildBlock(1, f.NewTransfer(funder, payer.Address, 1))
				delivery, _ := source.State.GetDelivery(0, 0, 1)
				draft.Staged = []*protocol.StagedDelivery{{Delivery: *delivery, Term: source.Block.Header.Term, OutboxRoot: source.Block.Header.OutboxRoot}}
			} else {
				f.CommitBlock(1)
			}
			execution, _ := f.States[0].Build(f.Root, draft)
			require.Len(t, execution.Block.Body.Staged, len(draft.Staged))
			f.FinalizeBlock(execution)
			f.addExecution(execution)
			require.Equal(t, expected, f.isPassedOver(transfer), "amount %d", amount)
		}
	}
}

// A lagging member forwards a transfer whose payer does not exist yet, and the leader refuses it.
func TestL3TransferOfANewPayerIsPassedOverFromTheFifthBlock(t *testing.T) {
	f := newMonitorFixture()
	funder, key := f.Accounts[0][0], ledgertest.FindAccount(f.getRoot().Slots.SlotTable, 0, 100)
	transfer := ledgertest.SignTransfer(f.getRoot().Network, key, 1, f.Root.Timestamp.Add(ledgertest.MaxValidity), protocol.Payment{Payee: funder.Address, Amount: 1})
	f.addPayments(0)
	f.addExecution(f.CommitBlock(0, f.NewTransfer(funder, key.Public(), 1)))
	for delay, expected := range []bool{false, false, false, false, false, true} {
		require.Equal(t, expected, f.isPassedOver(transfer), "delay %d", delay)
		f.addPayments(0)
	}
}

func TestL3OnlyALargeBlockExemptsThePayersBacklog(t *testing.T) {
	for count, expected := range map[int]bool{1: true, proposer.FullBlockPayments/2 - 1: true, proposer.FullBlockPayments / 2: false} {
		f := newMonitorFixture()
		f.addPayments(count)
		payer := f.Accounts[0][0]
		transfer := f.NewTransfer(payer, payer.Address, 1)
		require.Equal(t, expected, !f.isQueued(transfer, f.Loop.Elapsed()) && f.isPassedOver(transfer), "%d payments", count)
	}
}

// addReport adds a block with served and queueAgeMillis, one LeaderTimeout after the previous one.
func (f *monitorFixture) addReport(served *protocol.Transfer, queueAgeMillis uint32) {
	block := &protocol.ShardBlock{Body: protocol.ShardBody{Transfers: []*protocol.Transfer{served}}}
	block.Header.Load.QueueAgeMillis = queueAgeMillis
	f.world.RunFor(f.Parameters.LeaderTimeout)
	f.addBlock(ProposedBlock{State: f.States[0], Block: block, View: f.getRoot(), ArrivalTime: f.Loop.Elapsed()})
}

func TestL3ClaimedQueueExemptsNoTransferUntilItExpires(t *testing.T) {
	f := newMonitorFixture()
	f.addPayments(0)
	sendTime := f.Loop.Elapsed()
	for range protocol.ExecutionWindow / f.Parameters.LeaderTimeout {
		f.addReport(newWeightedTransfer(1, proposer.FullBlockPayments), 1000)
	}
	knownbug.Expect(t, "claimed-queue", knownbug.Checks{
		Fixed: func(t testing.TB) { require.False(t, f.isQueued(newWeightedTransfer(1, 1), sendTime)) },
		Bound: func(t testing.TB) {
			require.False(t, f.isQueued(newWeightedTransfer(2, 1), sendTime), "an unserved signer")
		},
	})
}

// The leader claims a queue in all blocks but the one that takes a hold's grace step.
func TestS30OneBlockWithoutAQueueEndsTheExemptionsOfOlderTransfers(t *testing.T) {
	for name, served := range map[string]*protocol.Transfer{
		"served signer":     newWeightedTransfer(1, proposer.FullBlockPayments),
		"behind heavy ones": newWeightedTransfer(2, 2*proposer.FullBlockPayments),
	} {
		f := newMonitorFixture()
		f.addPayments(0)
		waiting, sendTime := newWeightedTransfer(1, served.GetWeight()), f.Loop.Elapsed()
		for index, queueAgeMillis := range []uint32{0, 1000, 0, 1000} { // The first block may precede the arrival of waiting.
			f.addReport(served, queueAgeMillis)
			require.Equal(t, index < 2, f.isQueued(waiting, sendTime), "%s, block %d", name, index)
		}
	}
}

func TestL5LimitDoublesWithLateTermsAndFallsWithTimelyService(t *testing.T) {
	f := newMonitorFixture()
	requireFactor := func(factor time.Duration) {
		t.Helper()
		require.False(t, f.isLate(factor*f.getBaseLimit()-1))
		require.True(t, f.isLate(factor*f.getBaseLimit()))
	}
	for _, factor := range []time.Duration{1, 1, 2, 4, 8, 16, 32, 32} {
		f.capacity = 100_000
		f.addPayments(proposer.FullBlockPayments)
		f.world.RunFor(f.Parameters.LeaderTimeout)
		requireFactor(factor)
		f.startTerm(f.getRoot().Shards[0].Term.Committee, true)
	}
	f.capacity = 100_000
	f.addPayments(0)
	requireFactor(maxSpareFactor)
	for range 2 * f.Parameters.LeaderTimeout / f.Parameters.BlockInterval {
		f.addPayments(0)
	}
	requireFactor(1)
}

func TestL5BlocksNearTheCapacityRaiseTheLimitUntilTheNextTermHasStarted(t *testing.T) {
	for capacity, isSaturated := range map[int]bool{3000: true, 3500: false} {
		f := newMonitorFixture()
		f.capacity = capacity
		for range maxRecentBlocks {
			f.addPayments(int(2200 * f.Parameters.BlockInterval / time.Second))
		}
		require.True(t, f.isLate(saturationFactor*f.getBaseLimit()))
		f.startTerm(f.getRoot().Shards[0].Term.Committee, false)
		f.capacity = capacity
		for range maxRecentBlocks {
			require.Equal(t, !isSaturated, f.isLate(saturationFactor*f.getBaseLimit()-1), "capacity %d", capacity)
			f.addPayments(0)
		}
		f.world.RunFor(2 * f.Parameters.LeaderTimeout)
		require.True(t, f.isLate(f.getBaseLimit()))
	}
}

func TestL3FullPipelineExemptsOnlyTheBacklogOfAGap(t *testing.T) {
	for gap, isLate := range map[time.Duration]bool{0: true, time.Second: false} {
		f := newMonitorFixture()
		f.addPayments(0)
		f.world.RunFor(gap + f.Parameters.BlockInterval)
		block := f.recent[0].ProposedBlock
		block.ArrivalTime, block.BlockedTime = f.Loop.Elapsed(), f.Loop.Elapsed()
		f.addBlock(block)
		require.Equal(t, isLate, f.isLate(f.getBaseLimit()), "gap %v", gap)
	}
}

func TestL3SuccessorIsNotLateByTheWaitForItsPredecessor(t *testing.T) {
	f := newMonitorFixture()
	f.world.RunFor(2 * time.Second)
	f.observePredecessor(f.Loop.Elapsed())
	f.addPayments(0)
	require.False(t, f.isLate(2*time.Second))
	f.world.RunFor(f.getBaseLimit())
	f.addPayments(0)
	require.True(t, f.isLate(2*time.Second))
}

func TestL5FullBlocksAfterATakeoverRaiseTheLimitForTwoLeaderTimeouts(t *testing.T) {
	f := newMonitorFixture()
	f.capacity = 100_000
	f.observeTakeover()
	for _, isLate := range []bool{false, true} {
		f.world.RunFor(3 * f.Parameters.LeaderTimeout / 2)
		f.addPayments(proposer.FullBlockPayments)
		require.Equal(t, isLate, f.isLate(3*f.getBaseLimit()))
	}
}
