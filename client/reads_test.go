package client_test

import (
	"bytes"
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

func TestStateRunsBackwardsOverLaggingNodes(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	f.Do(func(simulation *querytest.Network) {
		for id, node := range simulation.Nodes {
			node.RootDelay = time.Duration(id) * 30 * time.Millisecond
		}
	})
	c := f.newClient(client.Options{})
	for paid := protocol.Amount(1); paid <= 6; paid++ {
		_, err := c.SubmitAndWait(f.ctx, f.NewTransfer(f.payer, f.payee, 1), client.StatusCommitted)
		require.NoError(t, err)
		f.requireBalance(c, f.payer, initialBalance-paid)
		first := f.requireBalance(c, f.payee, initialBalance+paid)
		require.GreaterOrEqual(t, f.requireBalance(c, f.payee, initialBalance+paid).Height, first.Height)
	}
}

func TestS11ReplayedBalanceProofIsRefused(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	old, err := f.newHonestService().GetBalance(f.ctx, &salvorav1.GetBalanceRequest{Address: protocol.Address(f.payee.Public()).String()})
	require.NoError(t, err)
	writer, reader := f.newEntryClient(0), f.newEntryClient(0)
	paid, err := writer.Pay(f.ctx, f.payer, f.payee.Public(), 1)
	require.NoError(t, err)
	f.requireBalance(reader, f.payee, initialBalance+1)

	old.Balance = "1000001"
	overrideUnary(f, salvorav1connect.LedgerServiceGetBalanceProcedure,
		func(context.Context, *salvorav1.GetBalanceRequest) (*salvorav1.GetBalanceResponse, error) {
			return old, nil
		})
	for _, c := range []*client.Client{writer, reader} {
		_, err := c.GetBalance(f.newTimeout(time.Second), f.payee.Public())
		require.ErrorContains(t, err, "behind")
	}
	f.requireBalance(f.newEntryClient(0, 1), f.payee, initialBalance+1, paid.Tokens...)
	f.requireBalance(f.newEntryClient(0, 1), f.payer, initialBalance-1)
}

// sumState adds the balances and the credits that their destinations have not applied.
func sumState(ctx context.Context, c *client.Client, heads *client.Heads, onChunk func(*client.StateChunk)) (sum protocol.Amount, err error) {
	var accounts client.ChunkReader
	var mutex sync.Mutex
	err = c.DownloadState(ctx, heads, func(shard protocol.ShardID, chunk *client.StateChunk) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, balance := range accounts.ReadAccounts(chunk) {
			sum += balance
		}
		for credit := range chunk.Credits() {
			if credit.Position >= heads.Headers[credit.Destination].Cursors[shard] {
				sum += credit.Amount
			}
		}
		onChunk(chunk)
		return nil
	})
	return sum, err
}

func TestDownloadOutlastsTheRecentStatesUnderLoad(t *testing.T) {
	f := newFixture(t, querytest.Options{AccountCount: 45_000, Round: 150 * time.Millisecond})
	c := f.newClient(client.Options{})
	go func() {
		for f.ctx.Err() == nil && c.Submit(f.ctx, f.NewTransfer(f.payer, f.payee, 1), func(client.Receipt) {}) == nil {
			time.Sleep(5 * time.Millisecond)
		}
	}()
	f.waitUntil(func(simulation *querytest.Network) bool { return simulation.Chain.State.GetHead(1).Cursors[0] > 0 })
	heads, err := c.GetHeads(f.ctx)
	require.NoError(t, err)
	sum, err := sumState(f.ctx, c, heads, func(*client.StateChunk) {
		f.waitUntil(func(simulation *querytest.Network) bool { return simulation.Chain.State.Height > heads.RootHeight+14 })
	})
	require.NoError(t, err)
	require.Equal(t, f.Genesis.Supply, sum)

	heads.Headers[0] = f.Genesis.GetShardHeader(0)
	_, err = sumState(f.ctx, c, heads, func(*client.StateChunk) {})
	require.ErrorIs(t, err, client.ErrPruned)
}

func TestDownloadSurvivesTheLossOfOnePinnedMember(t *testing.T) {
	f := newFixture(t, querytest.Options{ValidatorCount: 24, AccountCount: 120_000, Round: 150 * time.Millisecond})
	c := f.newClient(client.Options{})
	heads, err := c.GetHeads(f.ctx)
	require.NoError(t, err)
	stopSource := sync.OnceFunc(func() {
		f.waitUntil(func(simulation *querytest.Network) bool { return simulation.Chain.State.Height > heads.RootHeight+14 })
		f.chunkNodes.Range(func(id, _ any) bool {
			f.StopServer(id.(protocol.ValidatorID))
			return false
		})
	})
	sum, err := sumState(f.ctx, c, heads, func(*client.StateChunk) { stopSource() })
	require.NoError(t, err)
	require.Equal(t, f.Genesis.Supply, sum)
}

func TestS4CommitteeCutOffFromTheRootServesOnlyAProvenState(t *testing.T) {
	f := newFixture(t, querytest.Options{ValidatorCount: 16})
	var isolated []*querytest.Node
	var lastHeight protocol.Height
	f.Do(func(simulation *querytest.Network) {
		isolated = simulation.GetMembers(0)
		for _, node := range isolated {
			node.IsRootFrozen = true
		}
		simulation.RunRounds(1)
		simulation.Shards[0].IsFrozen, simulation.IsReshuffling = true, true
		lastHeight = simulation.Chain.State.GetHead(0).Height
		for _, node := range simulation.Nodes {
			node.IsShardFrozen = true // No mover gets the state.
		}
	})
	f.waitUntil(func(simulation *querytest.Network) bool { return simulation.Chain.State.Epoch >= 2 })
	c := f.newClient(client.Options{})
	heads, err := c.GetHeads(f.ctx, receipt.NewHeightToken(0, 0, lastHeight))
	require.NoError(t, err)

	var forged *protocol.HeaderProof
	f.Do(func(simulation *querytest.Network) {
		forged, _ = simulation.Chain.Updates[heads.RootHeight].ProveHeader(0, lastHeight)
	})
	member := salvorav1connect.NewLedgerServiceClient(http.DefaultClient, f.GetURL(isolated[0].ID()))
	for _, cause := range []error{receipt.ErrFutureEpoch, protocol.ErrInvalidProof} {
		_, err = member.PinState(f.ctx, &salvorav1.PinStateRequest{HeaderProof: codec.Encode(forged)})
		require.ErrorContains(t, err, cause.Error())
		forged.Root.Header.Epoch = 0
	}
	_, err = member.GetStateChunk(f.newTimeout(300*time.Millisecond), &salvorav1.GetStateChunkRequest{Height: uint64(lastHeight)})
	require.Error(t, err)

	f.waitUntil(func(simulation *querytest.Network) bool { return simulation.Chain.State.Epoch > heads.Epoch+4 })
	heads.Headers = heads.Headers[:1]
	sum, err := sumState(f.ctx, c, heads, func(*client.StateChunk) {})
	require.NoError(t, err)
	require.Positive(t, sum)
}

func TestS10BulkDataIsVerified(t *testing.T) {
	f := newFixture(t, querytest.Options{Round: 200 * time.Millisecond})
	honest := f.newHonestService()
	oldHeads, err := honest.GetHeads(f.ctx, &salvorav1.GetHeadsRequest{})
	require.NoError(t, err)
	paid, err := f.newEntryClient(1).Pay(f.ctx, f.payer, f.payee.Public(), 1)
	require.NoError(t, err)
	f.waitUntil(func(simulation *querytest.Network) bool { return simulation.Chain.State.Height > 6 })

	overrideUnary(f, salvorav1connect.LedgerServiceGetHeadsProcedure, func(
		ctx context.Context, request *salvorav1.GetHeadsRequest,
	) (*salvorav1.GetHeadsResponse, error) {
		response, err := honest.GetHeads(ctx, request)
		if err == nil {
			response.Heads[0] = oldHeads.GetHeads()[0]
		}
		return response, err
	})
	overrideUnary(f, salvorav1connect.LedgerServiceGetStateChunkProcedure, func(
		ctx context.Context, request *salvorav1.GetStateChunkRequest,
	) (*salvorav1.GetStateChunkResponse, error) {
		request.Index = 0
		return honest.GetStateChunk(ctx, request)
	})
	overrideUnary(f, salvorav1connect.LedgerServiceGetFinalBlocksProcedure, func(
		ctx context.Context, request *salvorav1.GetFinalBlocksRequest,
	) (*salvorav1.GetFinalBlocksResponse, error) {
		response, err := honest.GetFinalBlocks(ctx, request)
		for index, block := range response.GetBlocks() {
			response.Blocks[index] = bytes.Replace(block, paid.Transfer.ID[:], make([]byte, len(paid.Transfer.ID)), 1)
		}
		return response, err
	})

	heads, err := f.newEntryClient(0, 1).GetHeads(f.ctx)
	require.NoError(t, err)
	sum, err := sumState(f.ctx, f.newEntryClient(0, 1), heads, func(*client.StateChunk) {})
	require.NoError(t, err)
	require.Equal(t, f.Genesis.Supply, sum)

	blocks, err := f.newEntryClient(0, 1).GetFinalBlocks(f.ctx, 0, 1)
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(blocks), 6)
	require.Equal(t, []*protocol.Transfer{paid.Transfer}, blocks[paid.Height-1].Body.Transfers)
	blocks, err = f.newEntryClient(1).GetFinalBlocks(f.ctx, 1, 1<<40)
	require.NoError(t, err)
	require.Empty(t, blocks)
}

func TestNetworkStatusSkipsStoppedNode(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	f.StopServer(0)
	_, err := f.newEntryClient(0).GetNetworkStatus(f.newTimeout(300*time.Millisecond), false)
	require.ErrorContains(t, err, f.GetURL(0))

	status, err := f.newEntryClient(0, 1).GetNetworkStatus(f.ctx, true)
	require.NoError(t, err)
	require.True(t, status.GetReady())
	require.Contains(t, status.GetShards()[status.GetCommittee()].GetMembers(), uint32(1))
	require.Len(t, status.GetAssignmentHashes(), 1)
	require.Equal(t, f.GetURL(7), status.GetValidators()[7].GetApiUrl())
}

func TestNewNamesTheInvalidOption(t *testing.T) {
	genesis := querytest.NewNetwork(t, querytest.Options{}).Chain.Genesis
	for cause, options := range map[string]client.Options{
		"Genesis option is required":   {},
		"invalid genesis":              {Genesis: new(protocol.Genesis)},
		"URLs option is empty":         {Genesis: genesis},
		`"node.invalid:80" is not`:     {Genesis: genesis, URLs: []string{"node.invalid:80"}},
		"MaxPending option is -1":      {Genesis: genesis, MaxPending: -1},
		"checkpoint has network id":    {Genesis: genesis, Checkpoint: new(client.Checkpoint)},
		"root committee has 0 members": {Genesis: genesis, Checkpoint: &client.Checkpoint{Network: genesis.NetworkID()}},
	} {
		_, err := client.New(options)
		require.ErrorContains(t, err, cause)
	}
}

func TestNetworkStatusHasNoControlCharacters(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	const text = "a\x1b[2J\n\tb"
	overrideUnary(f, salvorav1connect.LedgerServiceGetNetworkStatusProcedure,
		func(context.Context, *salvorav1.GetNetworkStatusRequest) (*salvorav1.GetNetworkStatusResponse, error) {
			return &salvorav1.GetNetworkStatusResponse{
				Problems: []string{text}, Repairs: []string{text}, Health: []*salvorav1.CommitteeHealth{{Condition: text}},
			}, nil
		})
	status, err := f.newEntryClient(0).GetNetworkStatus(f.ctx, false)
	require.NoError(t, err)
	for _, actual := range []string{status.GetProblems()[0], status.GetRepairs()[0], status.GetHealth()[0].GetCondition()} {
		require.Equal(t, "a[2Jb", actual)
	}
}
