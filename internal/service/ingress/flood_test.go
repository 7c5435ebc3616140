package ingress_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

func TestL3FloodOfUnusableTransfersDisplacesNoForward(t *testing.T) {
	const senderCount = 20
	for name, newFlood := range map[string]func(*queueFixture, []*protocol.SigningKey) []*protocol.Transfer{
		"copies that fill the verification queue": func(f *queueFixture, payers []*protocol.SigningKey) []*protocol.Transfer {
			return slices.Repeat([]*protocol.Transfer{f.NewTransfer(payers[0], f.Payee, 1)}, ingress.MaxBatchTransfers)
		},
		"deposits beyond the limit of a block": func(f *queueFixture, payers []*protocol.SigningKey) (deposits []*protocol.Transfer) {
			for _, payer := range payers {
				deposit := f.NewTransfer(payer, f.Payee, f.Chain.State.Parameters.Bond)
				deposit.Payments[0].Payee = protocol.GetBondAddress()
				deposit.Sign(payer)
				deposits = append(deposits, deposit)
			}
			return deposits
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newQueueFixture(t)
			payers := f.listPayers(2 * proposer.FullBlockPayments)
			flood := newFlood(f, payers[1:])
			for sender := range protocol.ValidatorID(senderCount) {
				require.NoError(t, f.queue.AddForward(2+sender, &ingress.Forward{Transfers: flood}))
			}
			f.buildBlock(1)
			forwarded := f.forwardTransfers(payers[0])
			require.Subset(t, f.buildBlock(proposer.FullBlockPayments), forwarded)
		})
	}
}

// newBatches returns a transfer with protocol.MaxPayees payments for each of payers.
func newBatches(f *querytest.Fixture, payers []*protocol.SigningKey) (batches []*protocol.Transfer) {
	for _, payer := range payers {
		batches = append(batches, f.NewTransfer(payer, payer, 1, func(transfer *protocol.Transfer) {
			transfer.Payments = slices.Repeat(transfer.Payments, protocol.MaxPayees)
		}))
	}
	return batches
}

func TestBatchesOfTheSameClientNeitherDelayNorDisplaceASingleTransfer(t *testing.T) {
	for name, getEntry := range map[string]func(*querytest.Fixture) *querytest.Node{
		"member":     findFollower,
		"non-member": func(f *querytest.Fixture) *querytest.Node { return f.NonMember },
	} {
		t.Run(name, func(t *testing.T) {
			f := querytest.NewFixture(t, querytest.Options{})
			f.World.SetLinkHook(func(hosttest.Packet) hosttest.Link { return hosttest.Link{Delay: 100 * time.Millisecond} })
			flood, batches := f.OpenStream(getEntry(f), ingress.StreamOptions{}), newBatches(f, slices.Repeat([]*protocol.SigningKey{f.Payer}, 520))
			for _, batch := range batches {
				flood.AddTransfers(nil, batch)
			}
			flood.RequireStatuses(batches[len(batches)-1], receipt.StatusBusy)
			var singles []*protocol.Transfer
			for range 10 {
				singles = append(singles, f.NewTransfer(f.GetAccount(0, 1), f.Payee, 1))
			}
			stream, startTime := f.SubmitTransfers(getEntry(f), singles...), f.World.Elapsed()
			stream.RequireStatuses(singles[len(singles)-1], receipt.StatusCommitted)
			require.Less(t, f.World.Elapsed()-startTime, time.Second)
		})
	}
}

func TestLeaderServesASingleTransferBeforeItsSendersBatches(t *testing.T) {
	f := newQueueFixture(t)
	payers := f.listPayers(170)
	for batches := range slices.Chunk(newBatches(f.Fixture, payers[1:]), 4) {
		require.NoError(t, f.queue.AddForward(1, &ingress.Forward{Transfers: batches}))
	}
	forwarded := f.forwardTransfers(payers[0])
	require.Subset(t, f.buildBlock(proposer.FullBlockPayments), forwarded)
	require.LessOrEqual(t, f.signatureCount, 2)
}

func TestBatchGetsItsTurnBesideFloodsThatFillEveryBlock(t *testing.T) {
	f := newQueueFixture(t)
	payers := f.listPayers(9)
	batch := newBatches(f.Fixture, payers[:1])
	require.NoError(t, f.queue.AddForward(1, &ingress.Forward{Transfers: batch}))
	f.forwardTransfers(slices.Repeat(payers[1:], 1000)...)
	var included []*protocol.Transfer
	for range 5 { // Each payer gets 57 payments of a block.
		included = append(included, f.buildBlock(512)...)
	}
	require.Subset(t, included, batch)
}

func TestUnverifiedBacklogOfOnePayerNeitherDelaysNorRefusesOthers(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newQueueFixture(t)
	payers := f.listPayers(2)
	f.forwardTransfers(slices.Repeat(payers[:1], 5*f.capacity)...)
	forwarded := f.forwardTransfers(payers[1])
	require.Contains(t, f.buildBlock(ingress.MaxBatchTransfers), forwarded[0])

	require.NotEmpty(t, f.refusals)
	for _, reason := range f.refusals {
		require.Equal(t, ingress.BusyPayerOverShare, reason)
	}
}

func TestL6BusyPayerTakesWhatOtherPayersLeave(t *testing.T) {
	f := newQueueFixture(t)
	payers := f.listPayers(101)
	flood := f.forwardTransfers(slices.Repeat(payers[:1], f.capacity)...)
	others := f.forwardTransfers(payers[1:]...)
	require.ElementsMatch(t, slices.Concat(others, flood[:900]), f.buildBlock(1000))
	require.Equal(t, flood[900:1900], f.buildBlock(1000))
}

func TestFloodThroughManySendersNeitherDelaysNorRefusesOtherPayers(t *testing.T) {
	f := newQueueFixture(t)
	payers := f.listPayers(300)
	flood := make([]*protocol.Transfer, 0, 50*40)
	for range cap(flood) {
		flood = append(flood, f.NewTransfer(payers[0], f.Payee, 1))
	}
	for sender := range 50 {
		require.NoError(t, f.queue.AddForward(protocol.ValidatorID(2+sender), &ingress.Forward{Transfers: flood[40*sender:][:40]}))
	}
	others := f.forwardTransfers(append(slices.Repeat(payers[1:2], 100), payers[2:]...)...)
	require.Empty(t, f.refusals)
	require.Subset(t, f.buildBlock(1000), others)
}

func TestQueueKeepsSomeOfManyBatchesThatEachExceedTheirShare(t *testing.T) {
	f := newQueueFixture(t)
	require.NoError(t, f.queue.AddForward(1, &ingress.Forward{Transfers: newBatches(f.Fixture, f.listPayers(169))}))
	f.queue.Flush()
	require.Equal(t, maxQueuedPayments, f.queue.CountWaiting())
}

// Anyone can sign a capture that names another's account.
func TestCapturesTakeNoTurnFromThePayerThatTheyName(t *testing.T) {
	f := newQueueFixture(t)
	keys := f.listPayers(2)
	payer, merchant := keys[0], keys[1]
	var forward ingress.Forward
	for range 2 * proposer.FullBlockPayments {
		capture := f.NewTransfer(payer, merchant, 1)
		capture.Hold = &protocol.HoldAction{Kind: protocol.KindCapture, MaxCaptured: 1, Terms: protocol.Hold{
			Payer: payer.Public(), OpenTime: capture.AnchorTime, Amount: 1, Expiry: capture.GetValidUntil(), CaptureKey: merchant.Public(), Payees: []protocol.Address{merchant.Public()},
		}}
		capture.Sign(merchant)
		forward.Transfers = append(forward.Transfers, capture)
	}
	require.NoError(t, f.queue.AddForward(1, &forward))
	own := f.forwardTransfers(payer)
	require.Equal(t, own, f.buildBlock(proposer.FullBlockPayments))
}
