package client_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

func TestS11PaySpendsCreditThatIsOnlyCommitted(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	c := f.newClient(client.Options{})
	committed, err := c.SubmitAndWait(f.ctx, f.NewTransfer(f.payer, f.payee, 10), client.StatusCommitted)
	require.NoError(t, err)
	require.Equal(t, client.StatusCommitted, committed.Status)

	settled, err := c.Pay(f.ctx, f.payee, f.payer.Public(), initialBalance+10)
	require.NoError(t, err)
	require.Equal(t, client.StatusSettled, settled.Status)
	require.True(t, f.requireBalance(c, f.payee, 0).Exists)
	require.False(t, f.requireBalance(c, f.GetAccount(0, 100), 0).Exists)
	f.requireBalance(f.newClient(client.Options{}), f.payer, 2*initialBalance, settled.Tokens...)
}

func TestUnsuccessfulTransferHasTypedError(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	c := f.newClient(client.Options{})
	paid := f.NewTransfer(f.payer, f.payee, 1)
	for range 2 {
		_, err := c.SubmitAndWait(f.ctx, paid, client.StatusSettled)
		require.NoError(t, err)
	}
	for _, test := range []struct {
		payer    *protocol.SigningKey
		edit     func(*protocol.Transfer)
		expected error
		cause    string
	}{
		{f.payer, func(transfer *protocol.Transfer) { transfer.Payments[0].Amount = initialBalance }, client.ErrRejected, "insufficient funds"},
		{f.payer, func(transfer *protocol.Transfer) { transfer.Payments[0].Amount = 0 }, protocol.ErrZeroAmount, "payment 0"},
		{f.payer, func(transfer *protocol.Transfer) { transfer.Payments[0].Payee = protocol.Address{} }, protocol.ErrSmallOrderPayee, "payment 0"},
		{f.payer, func(transfer *protocol.Transfer) { transfer.ID = paid.ID }, client.ErrConflict, "a different transfer"},
		{f.payee, func(transfer *protocol.Transfer) { transfer.Payer = paid.Payer }, protocol.ErrInvalidSignature, "is not signed by"},
		{f.GetAccount(0, 100), func(transfer *protocol.Transfer) { transfer.AnchorTime -= 58_000 }, client.ErrExpired, "payer account does not exist"},
	} {
		_, err := c.SubmitAndWait(f.ctx, f.NewTransfer(test.payer, f.payee, 2, test.edit), client.StatusSettled)
		require.ErrorIs(t, err, test.expected)
		require.ErrorContains(t, err, test.cause)
	}
	f.requireBalance(c, f.payer, initialBalance-1)
}

func TestTransferFromBeforeTheGenesisIsExpired(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	transfer := f.NewTransfer(f.payer, f.payee, 2, func(transfer *protocol.Transfer) { transfer.AnchorTime = 0 })
	_, err := f.newClient(client.Options{}).SubmitAndWait(f.ctx, transfer, client.StatusSettled)
	require.ErrorIs(t, err, client.ErrExpired)
}

func TestUnknownReportedAsFailedAfterTimeout(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	c := f.newClient(client.Options{})
	f.Do(func(simulation *querytest.Network) { simulation.Shards[0].IsFrozen = true })
	transfer := f.NewTransfer(f.payer, f.payee, 1)
	result, err := c.SubmitAndWait(f.newTimeout(1500*time.Millisecond), transfer, client.StatusSettled)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Equal(t, client.StatusUnknown, result.Status)

	f.Do(func(simulation *querytest.Network) { simulation.Shards[0].IsFrozen = false })
	_, err = c.SubmitAndWait(f.ctx, result.Transfer, client.StatusSettled)
	require.NoError(t, err)
	f.requireBalance(c, f.payee, initialBalance+1)
}

func TestS10LyingNodeCannotDecideATransfer(t *testing.T) {
	// Each lie starts as a claim of expiry with a true proof that the transfer has no outcome yet.
	setStatus := func(status salvorav1.Status) func(*salvorav1.TransferEvent, *protocol.HeaderProof) {
		return func(event *salvorav1.TransferEvent, _ *protocol.HeaderProof) {
			event.Status, event.TransferProof = status, nil
		}
	}
	for name, edit := range map[string]func(*salvorav1.TransferEvent, *protocol.HeaderProof){
		"early absence":    func(*salvorav1.TransferEvent, *protocol.HeaderProof) {},
		"forged time":      func(_ *salvorav1.TransferEvent, final *protocol.HeaderProof) { final.Header.Timestamp += 100_000 },
		"forged root":      func(_ *salvorav1.TransferEvent, final *protocol.HeaderProof) { forgeLaterHeader(final) },
		"invented epoch":   func(_ *salvorav1.TransferEvent, final *protocol.HeaderProof) { forgeLaterHeader(final).Epoch += 5 },
		"malformed event":  func(event *salvorav1.TransferEvent, _ *protocol.HeaderProof) { event.BodyHash = nil },
		"claims rejected":  setStatus(salvorav1.Status_STATUS_REJECTED),
		"claims committed": setStatus(salvorav1.Status_STATUS_COMMITTED),
		"claims settled":   setStatus(salvorav1.Status_STATUS_SETTLED),
		"claims invalid":   setStatus(salvorav1.Status_STATUS_INVALID),
		"claims refused":   setStatus(salvorav1.Status_STATUS_REFUSED),
		"silence":          nil,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, querytest.Options{})
			transfer := f.NewTransfer(f.payer, f.payee, 1)
			var response *salvorav1.SubmitStreamResponse
			if edit != nil {
				f.Do(func(simulation *querytest.Network) {
					final, _ := simulation.Chain.Updates[1].ProveHeader(0, 1)
					absence, err := simulation.Shards[0].Executions[1].State.ProveOutcome(transfer.Payer, transfer.Key())
					require.NoError(t, err)
					event := &salvorav1.TransferEvent{
						BodyHash: new(transfer.BodyHash())[:], Status: salvorav1.Status_STATUS_EXPIRED,
						TransferProof: codec.Encode(&receipt.TransferProof{State: absence}),
					}
					edit(event, final)
					response = &salvorav1.SubmitStreamResponse{Events: []*salvorav1.TransferEvent{event}, HeaderProof: codec.Encode(final)}
				})
			}
			f.overrideStream(response)
			c := f.newEntryClient(0, 1)
			_, err := c.SubmitAndWait(f.ctx, transfer, client.StatusSettled)
			require.NoError(t, err)
			_, wasAsked := f.streamedNodes.Load(protocol.ValidatorID(0))
			require.True(t, wasAsked)
			f.requireBalance(c, f.payee, initialBalance+1)
		})
	}
}

// forgeLaterHeader moves the block time forward, under a root header that includes the result.
func forgeLaterHeader(final *protocol.HeaderProof) *protocol.RootHeader {
	final.Header.Timestamp += 100_000
	tree := merkle.NewTree([]protocol.Hash{final.Header.Hash()})
	final.Path, final.Root.Header.HeadersRoot = tree.Prove(0), tree.Root()
	return &final.Root.Header
}

func TestRefusalIsReportedAndAnotherNodeIsAsked(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	transfer := f.NewTransfer(f.payer, f.payee, 1)
	f.overrideStream(&salvorav1.SubmitStreamResponse{Events: []*salvorav1.TransferEvent{{
		BodyHash: new(transfer.BodyHash())[:], Status: salvorav1.Status_STATUS_BUSY, RetryAfterMs: 1500, Reason: "full\n",
	}}})
	receipts := make(chan client.Receipt, 16)
	f.requestGate.Add(1) // On a slow machine, a hedge could otherwise commit before the refusal arrives.
	require.NoError(t, f.newEntryClient(0, 1).Submit(f.ctx, transfer, func(latest client.Receipt) { receipts <- latest }))
	latest := <-receipts
	f.requestGate.Done()
	require.Equal(t, client.StatusBusy, latest.Status)
	for ; latest.Status != client.StatusCommitted; latest = <-receipts { // Each hedge to validator 0 repeats the refusal.
		require.Equal(t, client.Receipt{Transfer: transfer, Status: client.StatusBusy, Reason: "full"}, latest)
	}
}

func TestOnePendingEventAcknowledgesAWholeCall(t *testing.T) {
	const transferCount = 7000 // Within a payer's first window. Without the acknowledgments, timeouts would resend the oldest few hundred for minutes.
	const procedure = salvorav1connect.LedgerServiceSubmitBatchProcedure
	f := newFixture(t, querytest.Options{})
	hasLastArrived, markArrived := context.WithCancel(f.ctx)
	defer markArrived()
	f.overrides.Store(procedure, connect.NewServerStreamHandlerSimple(procedure,
		func(_ context.Context, request *salvorav1.SubmitStreamRequest, stream *connect.ServerStream[salvorav1.SubmitStreamResponse]) error {
			var transfer protocol.Transfer
			for _, encoding := range slices.Backward(request.GetTransfers()) {
				if codec.Decode(encoding, &transfer) == nil && transfer.Total() == transferCount {
					markArrived()
				}
			}
			event := &salvorav1.TransferEvent{BodyHash: new(transfer.BodyHash())[:], Status: salvorav1.Status_STATUS_PENDING}
			return stream.Send(&salvorav1.SubmitStreamResponse{Events: []*salvorav1.TransferEvent{event}})
		}))
	c, template := f.newEntryClient(0), f.NewTransfer(f.payer, f.payee, 1)
	for amount := range protocol.Amount(transferCount) {
		transfer := *template
		transfer.Payments = []protocol.Payment{{Payee: f.payee.Public(), Amount: amount + 1}}
		require.NoError(t, c.Submit(f.ctx, &transfer, func(client.Receipt) {}))
	}
	<-hasLastArrived.Done()
	require.NoError(t, f.ctx.Err())
}

func TestParallelSendsBounceThroughReshufflesAndFailures(t *testing.T) {
	const transferCount = 10_000
	f := newFixture(t, querytest.Options{ValidatorCount: 16, Round: 100 * time.Millisecond})
	transfers := make([]*protocol.Transfer, transferCount)
	for index := range transfers {
		transfers[index] = f.NewTransfer(f.payer, f.payee, 1)
	}
	transfers = append(transfers, transfers[:100]...)
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(transfers), func(a, b int) { transfers[a], transfers[b] = transfers[b], transfers[a] })
	f.Do(func(simulation *querytest.Network) { simulation.IsReshuffling = true })

	c, histories := f.newClient(client.Options{}), make(chan []client.Status, len(transfers))
	for index, transfer := range transfers {
		var history []client.Status
		require.NoError(t, c.Submit(f.ctx, transfer, func(latest client.Receipt) {
			if latest.Status != client.StatusBusy || len(history) > 0 { // A leader that lacks CPU time fills its queue.
				history = append(history, latest.Status)
			}
			if latest.Done {
				histories <- history
			}
		}))
		if index%100 == 0 {
			time.Sleep(40 * time.Millisecond)
		}
		if index == transferCount/3 {
			stopCount := 0
			f.streamedNodes.Range(func(id, _ any) bool {
				f.StopServer(id.(protocol.ValidatorID))
				stopCount++
				return stopCount < 4
			})
		}
	}
	for range transfers {
		require.Equal(t, []client.Status{client.StatusCommitted, client.StatusSettled}, <-histories)
	}
	f.requireBalance(c, f.payee, initialBalance+transferCount)

	checkpoint := c.GetCheckpoint()
	require.Positive(t, checkpoint.Epoch)
	f.requireBalance(f.newClient(client.Options{Checkpoint: &checkpoint}), f.payer, initialBalance-transferCount)
}

func TestS7ReplayScanSeparatesExpiredFromCommittedTransfers(t *testing.T) {
	const transferCount = 12_000
	f := newFixture(t, querytest.Options{Round: 100 * time.Millisecond})
	expected := make(map[*protocol.Transfer]client.Status)
	f.Do(func(simulation *querytest.Network) {
		for index := range transferCount {
			transfer := simulation.NewTransfer(f.payer, f.payee, 1, func(transfer *protocol.Transfer) { transfer.AnchorTime -= 59_700 })
			expected[transfer] = client.StatusExpired
			if index%4 == 0 {
				expected[transfer] = client.StatusSettled
				require.NoError(t, simulation.Shards[0].QueueTransfer(transfer))
			}
		}
	})
	f.overrideStream(nil) // Only a scan of the replay table can decide the transfers.
	c, receipts := f.newEntryClient(0), make(chan client.Receipt, transferCount)
	for transfer := range expected {
		require.NoError(t, c.Submit(f.ctx, transfer, func(latest client.Receipt) {
			if latest.Done {
				receipts <- latest
			}
		}))
	}
	for range transferCount {
		result := <-receipts
		require.Equal(t, expected[result.Transfer], result.Status)
	}
}

func TestClientSendsDirectlyToCurrentMembers(t *testing.T) {
	f := newFixture(t, querytest.Options{ValidatorCount: 12, ShardCount: 4})
	c := f.newClient(client.Options{URLs: []string{f.GetURL(0)}})
	var members []*querytest.Node
	for range 2 {
		f.waitUntil(func(simulation *querytest.Network) bool {
			simulation.IsReshuffling = slices.Equal(members, simulation.GetMembers(0))
			return !simulation.IsReshuffling && simulation.Chain.State.NextAssignment == nil
		})
		f.Do(func(simulation *querytest.Network) { members = simulation.GetMembers(0) })
		for _, member := range members {
			for hasStream := false; !hasStream; _, hasStream = f.streamedNodes.Load(member.ID()) {
				_, err := c.Pay(f.ctx, f.payer, f.payer.Public(), 1)
				require.NoError(t, err)
			}
		}
	}
}

func TestPendingTransfersAreBoundedAndEndAtClose(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	f.Do(func(simulation *querytest.Network) { simulation.Shards[0].IsFrozen = true })
	c := f.newClient(client.Options{MaxPending: 2})
	var errs []error
	submitTransfer := func() error {
		return c.Submit(f.ctx, f.NewTransfer(f.payer, f.payee, 1), func(latest client.Receipt) { errs = append(errs, latest.Err) })
	}
	require.NoError(t, submitTransfer())
	require.NoError(t, submitTransfer())
	require.ErrorIs(t, submitTransfer(), client.ErrTooManyPending)
	c.Close()
	require.Equal(t, []error{client.ErrClosed, client.ErrClosed}, errs)
	require.ErrorIs(t, submitTransfer(), client.ErrClosed)
	_, err := c.GetBalance(f.ctx, f.payer.Public())
	require.ErrorIs(t, err, client.ErrClosed)
}
