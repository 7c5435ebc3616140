package client_test

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"math"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// lateTransfers were decided so long ago that the replay table has pruned them.
type lateTransfers struct{ paid, rejected, unsent, conflicting *protocol.Transfer }

// prunedAge exceeds the grace time and two sweeps of the replay table, at rounds of lateRound.
const (
	lateRound = 250 * time.Millisecond
	prunedAge = ledger.ReplayGraceTime + 50*time.Second
)

func runLateTransfers(t *testing.T, simulation *querytest.Network, payer *protocol.SigningKey) (late lateTransfers) {
	payee := simulation.GetAccount(1, 0)
	shorten := func(transfer *protocol.Transfer) {
		transfer.AnchorTime = protocol.GetAnchorTime(simulation.Chain.State.Timestamp.Add(time.Second))
	}
	late.paid, late.unsent = simulation.NewTransfer(payer, payee, 5, shorten), simulation.NewTransfer(payer, payee, 6, shorten)
	late.rejected = simulation.NewTransfer(payer, payee, 2*initialBalance, shorten)
	late.conflicting = simulation.NewTransfer(payer, payee, 7, shorten, func(transfer *protocol.Transfer) { transfer.ID = late.paid.ID })
	require.NoError(t, errors.Join(simulation.Shards[0].QueueTransfer(late.paid), simulation.Shards[0].QueueTransfer(late.rejected)))
	simulation.RunRounds(2)
	return late
}

func requireLateOutcomes(t *testing.T, c *client.Client, late lateTransfers) {
	t.Helper()
	for transfer, expected := range map[*protocol.Transfer]error{
		late.paid: nil, late.rejected: client.ErrRejected, late.unsent: client.ErrExpired, late.conflicting: client.ErrConflict,
	} {
		_, err := c.AwaitOutcome(t.Context(), transfer)
		require.ErrorIs(t, err, expected)
		_, err = c.SubmitAndWait(t.Context(), transfer, client.StatusSettled)
		require.ErrorIs(t, err, expected)
	}
}

func TestPrunedTransfersGetOutcomesAndProofsFromTheArchive(t *testing.T) {
	t.Parallel()
	var late lateTransfers
	var checkpoint client.Checkpoint
	var requestCount, refusedFrom atomic.Int64
	network := apitest.NewNetwork(t, apitest.Options{
		Options: querytest.Options{Round: lateRound}, Age: prunedAge + 20*time.Second,
		RunPast: func(simulation *querytest.Network) {
			simulation.IsReshuffling = true
			simulation.RunRounds(80)
			late = runLateTransfers(t, simulation, simulation.GetAccount(0, 0))
			root := simulation.Chain.State
			checkpoint = client.Checkpoint{Network: root.Network, Epoch: root.Epoch, Committee: *root.Assignment.Root}
		},
		WrapHandler: func(_ protocol.ValidatorID, next http.Handler) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				isSegment := request.URL.Path == salvorav1connect.ArchiveServiceGetSegmentProcedure
				if isSegment && requestCount.Add(1) >= cmp.Or(refusedFrom.Load(), math.MaxInt64) {
					_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeNotFound, errors.New("pruned")))
					return
				}
				next.ServeHTTP(writer, request)
			})
		},
	})
	c := apitest.NewClient(t, client.Options{Genesis: network.Genesis})
	genesis := c.GetCheckpoint()
	requireLateOutcomes(t, c, late)
	downloadCount := requestCount.Load()
	require.Greater(t, downloadCount, int64(1))

	proof, err := c.ProvePayment(t.Context(), late.paid)
	require.NoError(t, err)
	require.Equal(t, downloadCount, requestCount.Load(), "look-ups share their segments")
	transfer, _, err := client.VerifyPayment(proof, genesis)
	require.NoError(t, err)
	require.Equal(t, late.paid, transfer)
	for _, unpaid := range []*protocol.Transfer{late.rejected, late.unsent, late.conflicting} {
		proof.Transfer = codec.Encode(unpaid)
		_, _, err = client.VerifyPayment(proof, genesis)
		require.ErrorIs(t, err, protocol.ErrInvalidProof)
	}

	requireLateOutcomes(t, apitest.NewClient(t, client.Options{Genesis: network.Genesis, Checkpoint: &checkpoint}), late)
	requireLateOutcomes(t, apitest.NewClient(t, client.Options{Genesis: network.Genesis, Checkpoint: new(c.GetCheckpoint())}), late)

	refusedFrom.Store(requestCount.Load() + 2) // Only the newest segment of the validity period is left.
	c = apitest.NewClient(t, client.Options{Genesis: network.Genesis})
	_, err = c.AwaitOutcome(t.Context(), late.unsent)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	result, err := c.SubmitAndWait(t.Context(), late.unsent, client.StatusSettled)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.Equal(t, client.StatusPruned, result.Status)
}

// runLateTransfersBeforeAMove returns the transfers of a payer whose slot then leaves shard 0.
func runLateTransfersBeforeAMove(t *testing.T, simulation *querytest.Network) lateTransfers {
	byPayer := make(map[protocol.Address]lateTransfers)
	for index := range 4 {
		payer := simulation.GetAccount(0, index)
		byPayer[payer.Public()] = runLateTransfers(t, simulation, payer)
	}
	return byPayer[simulation.StartMove().Public()]
}

func TestPrunedTransfersAreFoundInThePayersFormerShard(t *testing.T) {
	t.Parallel()
	var late lateTransfers
	network := apitest.NewNetwork(t, apitest.Options{
		Options: querytest.Options{Round: lateRound, MovesSlots: true}, Age: prunedAge,
		RunPast: func(simulation *querytest.Network) { late = runLateTransfersBeforeAMove(t, simulation) },
	})
	c := apitest.NewClient(t, client.Options{Genesis: network.Genesis})
	balance, err := c.GetBalance(t.Context(), late.paid.Payer)
	require.NoError(t, err)
	require.EqualValues(t, 1, balance.Shard)
	requireLateOutcomes(t, c, late)
}

// After a migration, every transfer of the earlier network is absent from the new one, also a paid one.
func TestTransferOfAnotherNetworkIsNeverExpired(t *testing.T) {
	t.Parallel()
	var network *apitest.Network
	earlierID := protocol.NetworkID{1, 2, 3, 4}
	network = apitest.NewNetwork(t, apitest.Options{WrapHandler: func(_ protocol.ValidatorID, next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == salvorav1connect.LedgerServiceAwaitStatusProcedure { // The node ignores the network id.
				body, _ := io.ReadAll(request.Body)
				request.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(body, earlierID[:], new(network.Genesis.NetworkID())[:])))
			}
			next.ServeHTTP(writer, request)
		})
	}})
	payer := protocol.DeriveDevelopmentKey(0).Public()
	transfer := &protocol.Transfer{Network: earlierID, Payer: payer, AnchorTime: protocol.GetAnchorTime(network.Genesis.Timestamp - 1), Payments: []protocol.Payment{{Payee: payer, Amount: 1}}}
	_, err := apitest.NewClient(t, client.Options{Genesis: network.Genesis}).AwaitOutcome(t.Context(), transfer)
	require.NotErrorIs(t, err, client.ErrExpired)
	require.ErrorIs(t, err, protocol.ErrWrongNetwork)
}
