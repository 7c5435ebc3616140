package client_test

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// forkFixture is a network that has lost a payment in a revert. Validator 0 of the lost chain is the lying node.
type forkFixture struct {
	*fixture
	live *apitest.Network
	// isLiveChainHidden makes every validator answer from the lost chain.
	isLiveChainHidden atomic.Bool
	// isLiveOutcomeOld makes the honest validators repeat liveOutcome.
	isLiveOutcomeOld atomic.Bool

	commonRoot  protocol.RootReference // Of both chains.
	paid        client.Receipt
	livePaid    client.Receipt                 // Of the live chain's epoch 0, between two other accounts.
	liveOutcome *salvorav1.AwaitStatusResponse // Of livePaid, with a root block of that epoch.
	proof       *client.PaymentProof
	checkpoint  client.Checkpoint
	journal     memoryJournal // It has the payment.
	// Each session has paid or read in the lost chain. Its first entry node is the liar, and its second one is honest.
	sessions []*client.Client
}

// forkShape holds the last epoch of each chain. With a rootSize, the two chains draw different root committees after epoch 0.
type forkShape struct {
	lostEpoch, liveEpoch protocol.Epoch
	rootSize             int
}

// reshuffleUntil returns the root committees of epochs 1 to epoch.
func reshuffleUntil(t *testing.T, network *apitest.Network, epoch protocol.Epoch) (roots [][]protocol.ValidatorID) {
	require.Eventually(t, func() (hasEpoch bool) {
		network.Do(func(simulation *querytest.Network) {
			hasEpoch, roots = simulation.Chain.State.Epoch >= epoch, nil
			simulation.IsReshuffling = !hasEpoch
			for _, transition := range simulation.Transitions {
				roots = append(roots, transition.Next.Members)
			}
		})
		return hasEpoch
	}, time.Minute, 5*time.Millisecond)
	return roots
}

// newForkFixture reverts a network to epoch 0.
func newForkFixture(t *testing.T, shape forkShape) *forkFixture {
	t.Parallel()
	for range 5 {
		if f := drawForkFixture(t, shape); f != nil {
			return f
		}
	}
	require.FailNow(t, "both chains have drawn an equal root committee in each attempt")
	return nil
}

// drawForkFixture returns nil if the chains have an equal root committee after epoch 0, as 1 draw in 70 has.
func drawForkFixture(t *testing.T, shape forkShape) *forkFixture {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	f := &forkFixture{fixture: &fixture{t: t, ctx: ctx}}
	var liveHandler atomic.Pointer[http.Handler]
	var hasStarted atomic.Bool
	f.Network = apitest.NewNetwork(t, apitest.Options{
		Options: querytest.Options{RootSize: shape.rootSize},
		Age:     20 * time.Second, // Three pages of root blocks.
		RunPast: func(simulation *querytest.Network) {
			simulation.RunRounds(3)
			f.commonRoot = simulation.Chain.Updates[2].Block.Header.GetReference()
		},
		WrapHandler: func(id protocol.ValidatorID, next http.Handler) http.Handler {
			if hasStarted.Load() && id == 1 {
				liveHandler.Store(&next)
			}
			if hasStarted.Load() {
				return next
			}
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				handler := next
				if live := liveHandler.Load(); live != nil && id > 0 && !f.isLiveChainHidden.Load() {
					if handler = *live; f.isLiveOutcomeOld.Load() && request.URL.Path == salvorav1connect.LedgerServiceAwaitStatusProcedure {
						handler = connect.NewUnaryHandlerSimple(request.URL.Path, func(context.Context, *salvorav1.AwaitStatusRequest) (*salvorav1.AwaitStatusResponse, error) {
							return f.liveOutcome, nil
						})
					}
				} else if override, found := f.overrides.Load(request.URL.Path); found && id == 0 {
					handler = override.(http.Handler)
				}
				handler.ServeHTTP(writer, request)
			})
		},
	})
	hasStarted.Store(true)
	f.payer, f.payee = f.GetAccount(0, 0), f.GetAccount(1, 0)
	lostRoots := reshuffleUntil(t, f.Network, shape.lostEpoch)
	payerClient := f.newShortAgeClient(0, 1)
	var err error
	f.paid, err = payerClient.Pay(ctx, f.payer, f.payee.Public(), 5)
	require.NoError(t, err)
	f.proof, err = payerClient.ProvePayment(ctx, f.paid.Transfer)
	require.NoError(t, err)
	payer := payerClient.NewPayer(f.payer, client.PayerOptions{Journal: &f.journal})
	_, err = payer.ListDebits(ctx, time.Time{})
	require.NoError(t, errors.Join(err, payer.Close()))
	// The liar repeats an outcome from before the newest root block of each session.
	outcome := f.fetchOutcome(f.paid.Transfer)
	overrideUnary(f.fixture, salvorav1connect.LedgerServiceAwaitStatusProcedure,
		func(context.Context, *salvorav1.AwaitStatusRequest) (*salvorav1.AwaitStatusResponse, error) {
			return outcome, nil
		})
	f.checkpoint, f.sessions = payerClient.GetCheckpoint(), []*client.Client{payerClient}
	for range 2 {
		f.sessions = append(f.sessions, f.newShortAgeClient(0, 1))
		f.requireBalance(f.sessions[len(f.sessions)-1], f.payee, initialBalance+5, f.paid.Tokens...)
	}
	f.live = f.Revert(t)
	f.live.Do(func(simulation *querytest.Network) { simulation.Chain.ReplaceBeaconKey() })
	f.livePaid, err = f.newShortAgeClient(1).Pay(ctx, f.GetAccount(0, 1), f.GetAccount(1, 1).Public(), 7)
	require.NoError(t, err)
	f.liveOutcome = f.fetchOutcome(f.livePaid.Transfer)
	liveRoots := reshuffleUntil(t, f.live, shape.liveEpoch)
	for index := range min(len(lostRoots), len(liveRoots)) {
		if shape.rootSize > 0 && slices.Equal(lostRoots[index], liveRoots[index]) {
			return nil
		}
	}
	time.Sleep(shortMaxAge)
	return f
}

func (f *forkFixture) fetchOutcome(transfer *protocol.Transfer) *salvorav1.AwaitStatusResponse {
	outcome, err := f.newHonestService().AwaitStatus(f.ctx, &salvorav1.AwaitStatusRequest{
		Form: &salvorav1.AwaitStatusRequest_EncodedTransfer{EncodedTransfer: codec.Encode(transfer)}, WaitFor: salvorav1.Status_STATUS_COMMITTED,
	})
	require.NoError(f.t, err)
	return outcome
}

// runForkTest covers a lost chain within one epoch, one whose committees retire those of the live chain, and chains whose
// committees differ.
func runForkTest(t *testing.T, test func(*testing.T, *forkFixture)) {
	t.Parallel()
	for name, shape := range map[string]forkShape{
		"same epoch":                     {},
		"one epoch":                      {lostEpoch: 1},
		"five epochs":                    {lostEpoch: 5},
		"same root in a later epoch":     {lostEpoch: 2, liveEpoch: 5},
		"other root in the same epoch":   {lostEpoch: 1, liveEpoch: 1, rootSize: 4},
		"other root in an earlier epoch": {lostEpoch: 5, liveEpoch: 2, rootSize: 4},
		"other root in a later epoch":    {lostEpoch: 2, liveEpoch: 5, rootSize: 4},
	} {
		t.Run(name, func(t *testing.T) { test(t, newForkFixture(t, shape)) })
	}
}

func TestS25TokenAndProofOfALostChainAreForked(t *testing.T) {
	runForkTest(t, func(t *testing.T, f *forkFixture) {
		c := f.newShortAgeClient(0, 1)
		_, err := c.GetBalance(f.ctx, f.payee.Public(), f.paid.Tokens...)
		require.ErrorIs(t, err, client.ErrForked)
		_, err = c.GetHeads(f.ctx, f.paid.Tokens...)
		require.ErrorIs(t, err, client.ErrForked)
		_, err = c.CheckPayment(f.ctx, f.proof)
		require.ErrorIs(t, err, client.ErrForked)
		transfer, err := c.NewTransfer(f.payee, nil, protocol.Payment{Payee: f.payer.Public(), Amount: 1})
		require.NoError(t, err)
		_, err = c.SubmitAndWait(f.ctx, transfer, client.StatusCommitted, f.paid.Tokens...)
		require.ErrorIs(t, err, client.ErrForked)

		// Another client's token says nothing about this client's chain.
		require.NoError(t, c.CheckRootBlock(f.ctx, f.commonRoot))
		f.requireBalance(c, f.payee, initialBalance)
	})
}

func TestS25OrderJournalOfALostChainIsForked(t *testing.T) {
	f := newForkFixture(t, forkShape{})
	payer := f.newShortAgeClient(0, 1).NewPayer(f.payer, client.PayerOptions{Journal: &f.journal})
	result, err := payer.PayOrder(f.ctx, client.Order{ID: f.paid.Transfer.ID, Payments: f.paid.Transfer.Payments}, client.StatusCommitted)
	require.ErrorIs(t, err, client.ErrForked)
	require.Equal(t, client.StatusUnknown, result.Status)
}

// The worker has read the journal before the lost chain's record was appended, and appends a newer one of the live chain.
func TestS25RecordOfTheLiveChainHidesNoLostOneInASharedJournal(t *testing.T) {
	f := newForkFixture(t, forkShape{})
	var workerJournal memoryJournal
	worker := f.newShortAgeClient(0, 1).NewPayer(f.payer, client.PayerOptions{Journal: &workerJournal})
	_, err := worker.PayOrder(f.ctx, client.Order{ID: client.ComputeOrderID("live"), Payments: f.paid.Transfer.Payments}, client.StatusCommitted)
	require.NoError(t, errors.Join(err, worker.Close()))
	require.NotEmpty(t, workerJournal.records)
	f.journal.records = append(f.journal.records, workerJournal.records...)

	payer := f.newShortAgeClient(0, 1).NewPayer(f.payer, client.PayerOptions{Journal: &f.journal})
	_, err = payer.PayOrder(f.ctx, client.Order{ID: f.paid.Transfer.ID, Payments: f.paid.Transfer.Payments}, client.StatusCommitted)
	require.ErrorIs(t, err, client.ErrForked)
}

func TestS25SessionAndCheckpointOfALostChainAreForked(t *testing.T) {
	runForkTest(t, func(t *testing.T, f *forkFixture) {
		_, err := f.sessions[0].GetBalance(f.ctx, f.payee.Public())
		require.ErrorIs(t, err, client.ErrForked)
		_, err = f.sessions[0].Pay(f.ctx, f.payer, f.payee.Public(), 1)
		require.ErrorIs(t, err, client.ErrForked, "a forked client stays closed")

		_, err = f.sessions[1].AwaitOutcome(f.ctx, f.paid.Transfer)
		require.ErrorIs(t, err, client.ErrForked, "the lying node has hidden the fork by repeating the lost outcome")

		_, err = f.sessions[2].SubmitAndWait(f.ctx, f.live.NewTransfer(f.payer, f.payee, 1), client.StatusCommitted)
		require.ErrorIs(t, err, client.ErrForked)

		resumed := f.newEntryClientWith(client.Options{Checkpoint: &f.checkpoint, MaxAge: shortMaxAge}, []protocol.ValidatorID{0, 1})
		_, err = resumed.GetHeads(f.ctx)
		require.ErrorIs(t, err, client.ErrForked)
	})
}

// The liar also leads the light client through the lost chain's epochs.
func TestS25NodeThatReplaysALostChainNeitherForksNorMisleadsANewClient(t *testing.T) {
	runForkTest(t, func(t *testing.T, f *forkFixture) {
		c := f.newShortAgeClient(0, 1)
		for range 2 { // Before and after the client has a root block.
			result, err := c.AwaitOutcome(f.newTimeout(2*time.Second), f.paid.Transfer)
			require.ErrorIs(t, err, client.ErrOutcomeUnknown)
			require.NotErrorIs(t, err, client.ErrForked)
			require.Equal(t, client.StatusUnknown, result.Status)
			f.requireBalance(c, f.payee, initialBalance)
		}
	})
}

func TestS25EpochStateOfALostChainIsRefused(t *testing.T) {
	f := newForkFixture(t, forkShape{lostEpoch: 1})
	_, err := f.newShortAgeClient(0, 1).GetEpochState(f.newTimeout(2*time.Second), 1)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

// runLostTransitionTest passes test a new client whose first node has led it through the lost chain's epochs.
func runLostTransitionTest(t *testing.T, test func(*testing.T, *forkFixture, *client.Client)) {
	t.Parallel()
	for name, rootSize := range map[string]int{"same root": 0, "other root": 4} {
		t.Run(name, func(t *testing.T) {
			f := newForkFixture(t, forkShape{lostEpoch: 1, liveEpoch: 2, rootSize: rootSize})
			c := f.newShortAgeClient(0, 1)
			f.isLiveChainHidden.Store(true)
			_, err := c.AwaitOutcome(f.newTimeout(time.Second), f.paid.Transfer)
			require.ErrorIs(t, err, client.ErrOutcomeUnknown)
			f.isLiveChainHidden.Store(false)
			test(t, f, c)
		})
	}
}

func TestS25ClientThatFollowedALostChainVerifiesLiveEpochStates(t *testing.T) {
	runLostTransitionTest(t, func(t *testing.T, f *forkFixture, c *client.Client) {
		f.requireBalance(c, f.payee, initialBalance)
		for _, epoch := range []protocol.Epoch{1, 2} {
			_, err := c.GetEpochState(f.newTimeout(10*time.Second), epoch)
			require.NoError(t, err)
		}
	})
}

func TestS25ClientThatFollowedALostChainVerifiesAnOldLiveProof(t *testing.T) {
	runLostTransitionTest(t, func(t *testing.T, f *forkFixture, c *client.Client) {
		f.isLiveOutcomeOld.Store(true)
		_, err := c.ProvePayment(f.newTimeout(10*time.Second), f.livePaid.Transfer)
		require.NoError(t, err)
	})
}

func TestS25CheckpointHoldsNoCommitteeOfALostChain(t *testing.T) {
	runLostTransitionTest(t, func(t *testing.T, f *forkFixture, c *client.Client) {
		require.Zero(t, c.GetCheckpoint().Epoch)
		f.requireBalance(f.newEntryClientWith(client.Options{Checkpoint: new(c.GetCheckpoint())}, []protocol.ValidatorID{1}), f.payee, initialBalance)
	})
}

func TestS25FalseAncestorsCauseNoFork(t *testing.T) {
	const procedure = salvorav1connect.LedgerServiceGetRootAncestorsProcedure
	f := newFixture(t, querytest.Options{Round: time.Second}) // A read then leaves validator 0 only after 6 s.
	paid, err := f.newEntryClient(1).Pay(f.ctx, f.payer, f.payee.Public(), 5)
	require.NoError(t, err)
	for name, falsify := range map[string]func(*salvorav1.GetRootAncestorsRequest, *protocol.AncestorProof) error{
		"claim": func(*salvorav1.GetRootAncestorsRequest, *protocol.AncestorProof) error {
			return connect.NewError(connect.CodeDataLoss, protocol.ErrForked)
		},
		"hash": func(_ *salvorav1.GetRootAncestorsRequest, proof *protocol.AncestorProof) error {
			proof.Hash[0]++
			return nil
		},
		"height": func(request *salvorav1.GetRootAncestorsRequest, proof *protocol.AncestorProof) error {
			request.Heights[0]--
			response, err := f.newHonestService().GetRootAncestors(f.ctx, request)
			return errors.Join(err, codec.Decode(response.GetProofs()[0], proof))
		},
	} {
		var lieCount atomic.Int64
		overrideUnary(f, procedure, func(ctx context.Context, request *salvorav1.GetRootAncestorsRequest) (*salvorav1.GetRootAncestorsResponse, error) {
			lieCount.Add(1)
			var proof protocol.AncestorProof
			response, err := f.newHonestService().GetRootAncestors(ctx, request)
			if err == nil {
				err = errors.Join(codec.Decode(response.GetProofs()[0], &proof), falsify(request, &proof))
				response.Proofs[0] = codec.Encode(&proof)
			}
			return response, err
		})
		f.waitUntil(func(simulation *querytest.Network) bool { return simulation.Chain.State.Height > paid.RootHeight+2 })
		f.requireBalance(f.newEntryClient(0, 1), f.payee, initialBalance+5, paid.Tokens...)
		require.NotZero(t, lieCount.Load(), name)
	}
}

func TestAncestryCostsAtMostOneRequestForEachRootBlock(t *testing.T) {
	const procedure, transferCount = salvorav1connect.LedgerServiceGetRootAncestorsProcedure, 2000
	f := newFixture(t, querytest.Options{})
	var requestCount atomic.Int64
	overrideUnary(f, procedure, func(ctx context.Context, request *salvorav1.GetRootAncestorsRequest) (*salvorav1.GetRootAncestorsResponse, error) {
		requestCount.Add(1)
		return f.newHonestService().GetRootAncestors(ctx, request)
	})
	c := f.newEntryClient(0)
	first := f.requireBalance(c, f.payer, initialBalance)
	receipts := make(chan client.Receipt, transferCount)
	for range transferCount {
		require.NoError(t, c.Submit(f.ctx, f.NewTransfer(f.payer, f.payee, 1), func(latest client.Receipt) {
			if latest.Done {
				receipts <- latest
			}
		}, first.GetToken()))
	}
	for range transferCount {
		require.Equal(t, client.StatusSettled, (<-receipts).Status)
	}
	require.Less(t, requestCount.Load(), int64(transferCount/20))
}
