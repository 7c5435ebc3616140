package client_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// newOldNetwork returns a network whose block time is delay behind the local clock, so that no block is recent. To a
// client, it equals nodes that replay old blocks at their original speed.
func newOldNetwork(t *testing.T, delay time.Duration) *fixture {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	f := &fixture{t: t, ctx: ctx, Network: apitest.NewNetwork(t, apitest.Options{ClockOffset: -delay, Age: time.Second})}
	f.payer = f.GetAccount(0, 0)
	return f
}

func (f *fixture) freezeNodes(ids ...protocol.ValidatorID) {
	f.Do(func(simulation *querytest.Network) {
		for _, id := range ids {
			simulation.Nodes[id].IsRootFrozen, simulation.Nodes[id].IsShardFrozen = true, true
		}
	})
}

func TestReadFromFrozenNodesFailsAsBehind(t *testing.T) {
	f := newOldNetwork(t, time.Hour)
	var member protocol.ValidatorID
	f.Do(func(simulation *querytest.Network) { member = simulation.GetMembers(0)[0].ID() })
	f.freezeNodes(member)
	f.requireBalance(f.newClient(client.Options{URLs: []string{f.GetURL(member)}, DisableDirect: true, AcceptFrozen: true}), f.payer, initialBalance)

	c := f.newEntryClient(member)
	for name, read := range map[string]func(context.Context) error{
		"balance": func(ctx context.Context) error { _, err := c.GetBalance(ctx, f.payer.Public()); return err },
		"cursor":  func(ctx context.Context) error { _, err := c.GetFeedCursor(ctx); return err },
		"heads":   func(ctx context.Context) error { _, err := c.GetHeads(ctx); return err },
		"blocks":  func(ctx context.Context) error { _, err := c.GetFinalBlocks(ctx, 0, 1); return err },
		"root block": func(ctx context.Context) error {
			return c.CheckRootBlock(ctx, protocol.RootReference{ID: protocol.RootID{1}})
		},
		"epoch": func(ctx context.Context) error { _, err := c.GetCurrentEpoch(ctx); return err },
	} {
		err := read(f.newTimeout(3 * time.Second))
		require.ErrorIs(t, err, receipt.ErrBehind, name)
		require.ErrorIs(t, err, client.ErrStale, name)
	}
}

func TestReadRefusesADelayedReplay(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{11 * time.Second, 30 * time.Second, 60 * time.Second, 90 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			f := newOldNetwork(t, delay)
			_, err := f.newClient(client.Options{}).GetBalance(f.ctx, f.payer.Public())
			require.NoError(t, f.ctx.Err(), "the read has waited for blocks that cannot become recent")
			stale, isStale := errors.AsType[*client.StaleError](err)
			require.True(t, isStale, "error is %v", err)
			require.GreaterOrEqual(t, stale.Age, delay)

			balance := f.requireBalance(f.newClient(client.Options{MaxAge: delay + client.DefaultMaxAge}), f.payer, initialBalance)
			require.WithinDuration(t, time.Now().Add(-delay), balance.Timestamp.Time(), client.DefaultMaxAge)
		})
	}
}

func TestReadAcceptsAClockErrorWithinMaxAge(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{-5 * time.Second, 5 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			f := newOldNetwork(t, delay)
			f.requireBalance(f.newEntryClient(0), f.payer, initialBalance)
			_, err := f.newClient(client.Options{MaxAge: time.Second}).GetHeads(f.ctx)
			require.ErrorIs(t, err, client.ErrStale)
		})
	}
}

// The root's heads are the whole final state, so a shard without new blocks has no newer balance.
func TestBalanceOfAStalledShardIsCurrentUnderAFreshRoot(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, apitest.Options{Age: 15 * time.Second, RunPast: func(simulation *querytest.Network) { simulation.Shards[0].IsFrozen = true }})
	balance, err := apitest.NewClient(t, client.Options{Genesis: network.Genesis}).GetBalance(t.Context(), network.GetAccount(0, 0).Public())
	require.NoError(t, err)
	require.WithinDuration(t, time.Now(), balance.Timestamp.Time(), client.DefaultMaxAge)
	require.Greater(t, balance.Timestamp.Sub(balance.BlockTime), client.DefaultMaxAge)
}

func TestReadLeavesAStaleNodeWithAnyMaxAge(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, apitest.Options{Age: 15 * time.Second, RunPast: func(simulation *querytest.Network) {
		simulation.RunRounds(2)
		simulation.Nodes[0].IsRootFrozen = true
	}})
	for _, acceptsFrozen := range []bool{false, true} {
		options := client.Options{Genesis: network.Genesis, URLs: []string{network.GetURL(0), network.GetURL(1)}, DisableDirect: true, AcceptFrozen: acceptsFrozen}
		heads, err := apitest.NewClient(t, options).GetHeads(t.Context())
		require.NoError(t, err)
		require.WithinDuration(t, time.Now(), heads.Timestamp.Time(), client.DefaultMaxAge)
	}
	c := apitest.NewClient(t, client.Options{Genesis: network.Genesis, URLs: []string{network.GetURL(0), network.GetURL(1)}, DisableDirect: true})
	status, err := c.GetNetworkStatus(t.Context(), false)
	require.NoError(t, err)
	require.NoError(t, c.CheckAge(protocol.Timestamp(status.GetRootTimestampMs())))
}

func TestReadRefusesOldBlocksThatAdvanceAtTheirOriginalSpeed(t *testing.T) {
	f := newOldNetwork(t, time.Hour)
	_, err := f.newEntryClient(0).GetBalance(f.newTimeout(6*time.Second), f.payer.Public())
	require.ErrorIs(t, err, client.ErrStale)
	require.ErrorContains(t, err, "the local clock is ahead")
}

func TestReadInAHaltNeedsAMaxAge(t *testing.T) {
	f := newOldNetwork(t, time.Hour)
	f.freezeNodes(0, 1, 2, 3, 4, 5, 6, 7)
	_, err := f.newClient(client.Options{}).GetBalance(f.newTimeout(3*time.Second), f.payer.Public())
	require.ErrorIs(t, err, client.ErrStale)
	f.requireBalance(f.newClient(client.Options{MaxAge: 2 * time.Hour}), f.payer, initialBalance)
	f.requireBalance(f.newClient(client.Options{AcceptFrozen: true}), f.payer, initialBalance)
}

// Three of eight members stand for a faulty fifth and those that are cut off with the client.
func TestReadFailsInAHaltThatOnlyFaultyAndCutOffMembersConfirm(t *testing.T) {
	f := newOldNetwork(t, time.Hour)
	var reachable []protocol.ValidatorID
	f.Do(func(simulation *querytest.Network) {
		for _, member := range simulation.GetMembers(0)[:3] {
			reachable = append(reachable, member.ID())
		}
	})
	f.freezeNodes(reachable...)
	for id := range protocol.ValidatorID(len(f.Genesis.Validators)) {
		if !slices.Contains(reachable, id) {
			f.StopServer(id)
		}
	}
	_, err := f.newClient(client.Options{}).GetBalance(f.newTimeout(30*time.Second), f.payer.Public())
	require.ErrorIs(t, err, client.ErrStale)
}

func TestConcurrentReadDoesNotMakeAnOldAnswerRecent(t *testing.T) {
	const procedure = salvorav1connect.LedgerServiceGetBalanceProcedure
	f := newFixture(t, querytest.Options{})
	old, err := f.newHonestService().GetBalance(f.ctx, &salvorav1.GetBalanceRequest{Address: protocol.Address(f.payee.Public()).String()})
	require.NoError(t, err)
	_, err = f.newEntryClient(1).Pay(f.ctx, f.payer, f.payee.Public(), 5)
	require.NoError(t, err)
	time.Sleep(3 * time.Second)

	c := f.newShortAgeClient(0)
	var replay sync.Once
	overrideUnary(f, procedure, func(ctx context.Context, request *salvorav1.GetBalanceRequest) (response *salvorav1.GetBalanceResponse, err error) {
		replay.Do(func() {
			_, err = c.GetHeads(ctx)
			response = old
		})
		if response != nil {
			return response, err
		}
		return f.newHonestService().GetBalance(ctx, request)
	})
	f.requireBalance(c, f.payee, initialBalance+5)
}

func TestClockThatIsBehindMakesNoFrozenNodeFresh(t *testing.T) {
	f := newOldNetwork(t, -time.Hour)
	f.freezeNodes(0)
	_, err := f.newEntryClient(0).GetFeedCursor(f.newTimeout(3 * time.Second))
	require.ErrorIs(t, err, client.ErrStale)
	require.ErrorContains(t, err, "the local clock is wrong")
}
