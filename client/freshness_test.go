package client_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/lab/knownbug"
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
		"epoch":   func(ctx context.Context) error { _, err := c.GetCurrentEpoch(ctx); return err },
	} {
		err := read(f.newTimeout(3 * time.Second))
		require.ErrorIs(t, err, receipt.ErrBehind, name)
		require.ErrorIs(t, err, client.ErrFrozen, name)
	}
}

func TestReadSucceedsWithAClockThatIsAhead(t *testing.T) {
	f := newOldNetwork(t, 80*time.Second)
	f.requireBalance(f.newEntryClient(0), f.payer, initialBalance)
}

func TestReadRefusesOldBlocksThatAdvanceAtTheirOriginalSpeed(t *testing.T) {
	f := newOldNetwork(t, time.Hour)
	_, err := f.newEntryClient(0).GetBalance(f.newTimeout(6*time.Second), f.payer.Public())
	require.ErrorIs(t, err, client.ErrFrozen)
	require.ErrorContains(t, err, "check the local clock")
}

func TestReadSucceedsWithAnyClockIfRootMembersConfirmTheHeight(t *testing.T) {
	f := newOldNetwork(t, time.Hour)
	f.requireBalance(f.newClient(client.Options{}), f.payer, initialBalance)
}

func TestReadSucceedsInAHaltThatRootMembersConfirm(t *testing.T) {
	f := newOldNetwork(t, time.Hour)
	f.freezeNodes(0, 1, 2, 3, 4, 5, 6, 7)
	f.requireBalance(f.newClient(client.Options{}), f.payer, initialBalance)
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
	knownbug.Expect(t, "N31", func(t testing.TB) { require.Error(t, err) })
}

func TestConcurrentReadDoesNotMakeAnOldAnswerRecent(t *testing.T) {
	const procedure = salvorav1connect.LedgerServiceGetBalanceProcedure
	f := newFixture(t, querytest.Options{})
	old, err := f.newHonestService().GetBalance(f.ctx, &salvorav1.GetBalanceRequest{Address: protocol.Address(f.payee.Public()).String()})
	require.NoError(t, err)
	_, err = f.newEntryClient(1).Pay(f.ctx, f.payer, f.payee.Public(), 5)
	require.NoError(t, err)
	time.Sleep(3 * time.Second) // old is recent for 2 s.

	c := f.newEntryClient(0)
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
	require.ErrorIs(t, err, client.ErrFrozen)
}

func TestReadSucceedsWithAClockThatIsBehind(t *testing.T) {
	f := newOldNetwork(t, -time.Hour)
	f.requireBalance(f.newEntryClient(0), f.payer, initialBalance)
}
