package ingress_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/compute"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

const maxQueuedPayments = 1 << 14 // Of a shard without a higher proven rate.

// queueFixture is the Queue of shard 0, on the state before the first block.
type queueFixture struct {
	*querytest.Fixture
	host.Host
	compute.Direct
	queue          *ingress.Queue
	controller     *proposer.Controller
	history        proposer.History
	state          *ledger.State
	capacity       int
	refusals       map[protocol.TransferKey]ingress.BusyReason
	signatureCount int // That the queue has verified.

	onReply func(*ingress.Acknowledgement)
}

func newQueueFixture(t *testing.T) *queueFixture {
	f := &queueFixture{Fixture: querytest.NewFixture(t, querytest.Options{AccountCount: 10_000, Bond: 1}), refusals: make(map[protocol.TransferKey]ingress.BusyReason)}
	f.Host, f.state = f.Member.Loop, f.Shards[0].GetState()
	f.history.AddBlock(new(protocol.ShardBlock), f.Elapsed())
	f.startTerm(0)
	return f
}

// startTerm replaces the queue by that of a leader with the estimated paymentRate.
func (f *queueFixture) startTerm(paymentRate int) {
	f.controller = proposer.NewController(&f.Chain.State.Parameters, &f.history, 0, paymentRate)
	f.capacity = f.controller.EstimateCapacity(f.Elapsed() + 4*f.Chain.State.Parameters.RootInterval)
	f.queue = ingress.NewQueue(ingress.QueueConfig{Loop: f, Controller: f.controller, GetRoot: func() *rootchain.State { return f.Chain.State }})
}

func (f *queueFixture) VerifyTransfers(transfers []*protocol.Transfer) []int {
	f.signatureCount += len(transfers)
	return f.Direct.VerifyTransfers(transfers)
}

func (f *queueFixture) Send(message host.Message, _ ...protocol.ValidatorID) {
	if acknowledgement, matches := message.(*ingress.Acknowledgement); matches {
		for _, refusal := range acknowledgement.Refusals {
			f.refusals[refusal.Key] = refusal.Reason
		}
		if f.onReply != nil {
			f.onReply(acknowledgement)
		}
	}
}

// forwardTransfers forwards one transfer of each payer.
func (f *queueFixture) forwardTransfers(payers ...*protocol.SigningKey) (transfers []*protocol.Transfer) {
	for _, payer := range payers {
		transfers = append(transfers, f.NewTransfer(payer, f.Payee, 1))
	}
	for batch := range slices.Chunk(transfers, ingress.MaxBatchTransfers) {
		require.NoError(f.T, f.queue.AddForward(1, &ingress.Forward{Transfers: batch}))
	}
	f.queue.Flush()
	return transfers
}

func (f *queueFixture) buildBlock(maxPayments int) []*protocol.Transfer {
	draft := ledger.Draft{Transfers: f.queue.TakeTransfers(f.state, maxPayments), TakeReplacements: f.queue.TakeReplacements}
	execution, exclusions := f.state.Build(f.Chain.State, draft)
	f.queue.ReturnExclusions(exclusions)
	f.queue.Flush()
	f.state = execution.State
	return execution.Block.Body.Transfers
}

func (f *queueFixture) listPayers(count int) (payers []*protocol.SigningKey) {
	for index := uint64(0); len(payers) < count; index++ {
		if key := protocol.DeriveDevelopmentKey(index); f.state.IsOwner(key.Public()) {
			payers = append(payers, key)
		}
	}
	return payers
}

func TestFloodingPayerDelaysNoOtherPayer(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newQueueFixture(t)
	payers := f.listPayers(100)
	admittedCount := maxQueuedPayments - 2*len(payers[1:])
	flood := f.forwardTransfers(slices.Repeat(payers[:1], maxQueuedPayments+100)...)
	others := f.forwardTransfers(slices.Repeat(payers[1:], 2)...)
	require.Len(t, f.refusals, 100+len(others))
	for _, transfer := range flood[admittedCount:] {
		require.Equal(t, ingress.BusyPayerOverShare, f.refusals[transfer.Key()])
	}
	require.EqualValues(t, admittedCount+len(others), f.queue.ReportLoad().QueuedPayments)
	require.ElementsMatch(t, slices.Concat(others, flood[:256-len(others)]), f.buildBlock(256))
}

func TestQueueRefusesPayersBeyondItsDelayTargetBeforeVerification(t *testing.T) {
	f := newQueueFixture(t)
	payers := f.listPayers(f.capacity + 1)
	f.forwardTransfers(payers[2:]...)
	forged := f.NewTransfer(payers[0], f.Payee, 1)
	forged.Signature[0]++
	require.NoError(t, f.queue.AddForward(1, &ingress.Forward{Transfers: []*protocol.Transfer{forged}}))
	// The backlog of sender 1 causes no refusal for sender 2.
	require.NoError(t, f.queue.AddForward(2, &ingress.Forward{Transfers: []*protocol.Transfer{f.NewTransfer(payers[0], f.Payee, 1)}}))
	f.queue.Flush()
	require.Equal(t, map[protocol.TransferKey]ingress.BusyReason{forged.Key(): ingress.BusyOverloaded}, f.refusals)
	require.Zero(t, f.signatureCount)
}

func TestL3HeldTransferDoesNotBlockAnotherWithItsID(t *testing.T) {
	f := newQueueFixture(t)
	payer := f.listPayers(1)[0]
	executable := f.NewTransfer(payer, f.Payee, 1)
	held := *executable
	held.AnchorTime = held.AnchorTime.Add(time.Hour)
	held.Sign(payer)
	require.NoError(t, f.queue.AddForward(1, &ingress.Forward{Transfers: []*protocol.Transfer{&held, executable}}))
	require.Equal(t, []*protocol.Transfer{executable}, f.buildBlock(256))
	require.True(t, f.queue.HasTransfers())
}

func TestL6NewLeaderDrainsABacklogInFullBlocks(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newQueueFixture(t)
	backlog := f.forwardTransfers(slices.Repeat(f.listPayers(1), 2*f.capacity)...)
	for expected := range slices.Chunk(backlog, ingress.MaxBatchTransfers) {
		f.World.RunFor(500 * time.Millisecond)
		require.Equal(t, expected, f.buildBlock(len(expected)))
	}
	require.Empty(t, f.refusals)
}

// Members that lag resend the transfers of earlier blocks, at a handover or after a timeout.
func TestL6DuplicatesOfEarlierBlocksTakeNoShareOfABacklog(t *testing.T) {
	const blockLimit, copyCount = proposer.FullBlockPayments, 4 * proposer.FullBlockPayments
	for _, isNewTerm := range []bool{true, false} {
		f := newQueueFixture(t)
		payers := f.listPayers(copyCount + 2*blockLimit)
		copies := f.forwardTransfers(payers[:copyCount]...)
		require.Len(t, f.buildBlock(copyCount), copyCount)
		if isNewTerm {
			f.startTerm(0)
		}
		for batch := range slices.Chunk(copies, ingress.MaxBatchTransfers) {
			require.NoError(t, f.queue.AddForward(1, &ingress.Forward{Transfers: batch}))
		}
		backlog := f.forwardTransfers(payers[copyCount:]...)
		if !isNewTerm {
			require.Empty(t, f.buildBlock(blockLimit), "a leader searches its queue only after a block has had duplicates")
		}
		f.signatureCount = 0
		require.ElementsMatch(t, backlog, slices.Concat(f.buildBlock(blockLimit), f.buildBlock(blockLimit)))
		require.Equal(t, len(backlog), f.signatureCount)
	}
}

func TestL6BacklogOfAStallIsAdmittedAndServedOldestFirst(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newQueueFixture(t)
	f.World.RunFor(20 * time.Second)
	backlog := f.forwardTransfers(slices.Repeat(f.listPayers(64), 3*f.capacity/64)...)
	require.Empty(t, f.refusals)
	for expected := range slices.Chunk(backlog, 1024) {
		require.Equal(t, expected, f.buildBlock(1024))
	}
}

func TestS23InadmissibleTransferBlocksNothingAndIsBusyAfterOneSecond(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newQueueFixture(t)
	funded, unfunded := f.GetAccount(0, 6000), f.GetAccount(0, 6001)
	transfers := f.forwardTransfers(unfunded, funded, f.Payer)
	require.Equal(t, transfers[2:], f.buildBlock(len(transfers)))

	require.NoError(t, f.queue.AddForward(1, &ingress.Forward{Transfers: []*protocol.Transfer{f.NewTransfer(f.Payer, funded, 5)}}))
	f.World.RunFor(900 * time.Millisecond)
	require.Len(t, f.buildBlock(1), 1)
	require.Equal(t, transfers[1:2], f.buildBlock(1))
	require.Empty(t, f.refusals)

	f.World.RunFor(100 * time.Millisecond)
	require.Empty(t, f.buildBlock(1))
	require.Equal(t, map[protocol.TransferKey]ingress.BusyReason{transfers[0].Key(): ingress.BusyNotExecutable}, f.refusals)
	require.False(t, f.queue.HasTransfers())
}

func TestQueueOfAShardWithoutAProvenRateIsBounded(t *testing.T) {
	longtest.SkipIfShort(t)
	const paymentRate = 10_000
	f := newQueueFixture(t)
	f.startTerm(paymentRate)
	f.forwardTransfers(slices.Repeat(f.listPayers(100), 200)...)
	require.Equal(t, maxQueuedPayments, f.queue.CountWaiting())
	require.Len(t, f.refusals, 100*200-maxQueuedPayments)
}

// The estimated capacity grows during a stall. Sender 1 fills the queue with one payer before the others arrive.
func TestFullQueueRefusesOnlyTheHeaviestPayerOfTheHeaviestSender(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newQueueFixture(t)
	f.World.RunFor(10 * time.Second)
	payers := f.listPayers(100)
	flood := f.forwardTransfers(slices.Repeat(payers[:1], maxQueuedPayments)...)
	require.Empty(t, f.refusals)

	others := f.forwardTransfers(payers[1:]...)
	copied := f.NewTransfer(payers[0], f.Payee, 1)
	require.NoError(t, f.queue.AddForward(2, &ingress.Forward{Transfers: []*protocol.Transfer{copied}}))
	f.queue.Flush()
	expected := make(map[protocol.TransferKey]ingress.BusyReason)
	for _, transfer := range flood[len(flood)-len(payers):] {
		expected[transfer.Key()] = ingress.BusyPayerOverShare
	}
	require.Equal(t, expected, f.refusals)
	require.Equal(t, maxQueuedPayments, f.queue.CountWaiting())
	require.Subset(t, f.buildBlock(256), others)
}

func TestStalledQueueIsBoundedForManyPayersAndLargeTransfers(t *testing.T) {
	longtest.SkipIfShort(t)
	const senderCount = 8
	f := newQueueFixture(t)
	f.World.RunFor(30 * time.Second)
	payers, sentCount := f.listPayers(4000), 0
	for sender := range protocol.ValidatorID(senderCount) {
		for batch := range slices.Chunk(payers, ingress.MaxBatchTransfers) {
			var forward ingress.Forward
			for index, payer := range batch {
				transfer := f.NewTransfer(payer, f.Payee, 1)
				if index == 0 {
					transfer.Payments = slices.Repeat(transfer.Payments, protocol.MaxPayees)
					transfer.Sign(payer)
				}
				forward.Transfers, sentCount = append(forward.Transfers, transfer), sentCount+len(transfer.Payments)
			}
			require.NoError(t, f.queue.AddForward(sender, &forward))
			f.queue.Flush()
			require.LessOrEqual(t, f.queue.CountWaiting(), maxQueuedPayments)
			require.GreaterOrEqual(t, f.queue.CountWaiting(), min(sentCount, maxQueuedPayments-protocol.MaxPayees))
		}
	}
}

func TestFloodingPayerGetsWhatOthersLeaveOfASlowLeadersBacklog(t *testing.T) {
	f := newQueueFixture(t)
	f.history.AddBlock(new(protocol.ShardBlock), f.Elapsed()+time.Second/2) // Halves the estimated capacity.
	payers := f.listPayers(100)
	admittedCount := 4*f.capacity/2 - 2*len(payers[1:])
	flood := f.forwardTransfers(slices.Repeat(payers[:1], admittedCount+100)...)
	others := f.forwardTransfers(slices.Repeat(payers[1:], 2)...)
	require.Len(t, f.refusals, 100)
	require.Equal(t, ingress.BusyPayerOverShare, f.refusals[flood[admittedCount].Key()])
	require.EqualValues(t, admittedCount+len(others), f.queue.ReportLoad().QueuedPayments)
	require.ElementsMatch(t, slices.Concat(others, flood[:256-len(others)]), f.buildBlock(256))
}

func TestManyFloodingPayersOfAFastLeaderMakeNoOtherPayerBusy(t *testing.T) {
	longtest.SkipIfShort(t)
	const paymentRate, senderCount = 60_000, 4
	for _, payeeCount := range []int{16, protocol.MaxPayees} {
		f := newQueueFixture(t)
		f.startTerm(paymentRate)
		payers := f.listPayers(101)
		addPayees := func(transfer *protocol.Transfer) { transfer.Payments = slices.Repeat(transfer.Payments, payeeCount) }
		for range 6 {
			for sender := range protocol.ValidatorID(senderCount) {
				flood := ingress.Forward{Origin: sender}
				for _, payer := range slices.Repeat(payers[1:], max(64/payeeCount, 1)) {
					flood.Transfers = append(flood.Transfers, f.NewTransfer(payer, f.Payee, 1, addPayees))
				}
				require.NoError(t, f.queue.AddForward(sender, &flood))
				other := f.forwardTransfers(payers[0])[0]
				require.Equal(t, ingress.NotBusy, f.refusals[other.Key()], "%d payees", payeeCount)
				require.LessOrEqual(t, f.queue.CountWaiting(), maxQueuedPayments)
			}
			f.buildBlock(f.controller.GetSizeLimit())
		}
		require.NotEmpty(t, f.refusals)
	}
}

func TestQueueHoldsTwoSecondsOfTheProvenRate(t *testing.T) {
	const paymentRate = 16_000
	f := newQueueFixture(t)
	transfer, interval := f.NewTransfer(f.Payer, f.Payee, 1), 250*time.Millisecond
	for index := range time.Duration(2 * protocol.MaxPipelineDepth) {
		block := &protocol.ShardBlock{Header: protocol.ShardHeader{Timestamp: f.Now().Add(index * interval)}}
		block.Body.Transfers = slices.Repeat([]*protocol.Transfer{transfer}, paymentRate/4)
		f.history.AddBlock(block, f.Elapsed())
	}
	f.startTerm(0)
	for range 40 {
		require.NoError(t, f.queue.AddForward(1, &ingress.Forward{Transfers: slices.Repeat([]*protocol.Transfer{transfer}, 1000)}))
	}
	f.queue.Flush()
	require.InDelta(t, 2*paymentRate, f.queue.CountWaiting(), 100)
}

func TestForgerLosesItsTransfersAndTheRestOfTheTerm(t *testing.T) {
	f := newQueueFixture(t)
	payers := f.listPayers(2)
	forged := f.NewTransfer(payers[0], f.Payee, 1)
	forged.Signature[0]++
	forward := &ingress.Forward{Origin: 2, Transfers: append([]*protocol.Transfer{f.NewTransfer(payers[1], f.Payee, 1)}, slices.Repeat([]*protocol.Transfer{forged}, 1000)...)}
	require.NoError(t, f.queue.AddForward(2, forward))
	honest := f.forwardTransfers(payers[0])
	require.Equal(t, honest, f.buildBlock(256))
	require.False(t, f.queue.HasTransfers())
	require.ErrorIs(t, f.queue.AddForward(2, forward), protocol.ErrInvalidSignature)
}
