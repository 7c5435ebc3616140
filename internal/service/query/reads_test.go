package query_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

const initialBalance = protocol.DevelopmentBalance

func TestS11ReadWaitsForCreditOrFailsAsBehind(t *testing.T) {
	querytest.RunOnBothNodes(t, func(t *testing.T, f *querytest.Fixture, node *querytest.Node) {
		f.Shards[1].IsFrozen = true
		transfer := f.NewTransfer(f.Payer, f.Payee, 3)
		tokens := f.SubmitTransfers(node, transfer).RequireStatuses(transfer, receipt.StatusCommitted).Tokens
		f.RequireBalance(node, f.Payer, initialBalance-3, tokens...)
		_, err := f.ReadBalance(node, f.Payee, tokens...)
		require.ErrorIs(t, err, receipt.ErrBehind)

		f.World.After(time.Second, func() { f.Shards[1].IsFrozen = false })
		f.RequireBalance(node, f.Payee, initialBalance+3, tokens...)
	})
}

func TestS6NodeThatIsNotCaughtUpDoesNotAnswerFromItsState(t *testing.T) {
	for name, injectFault := range map[string]func(*querytest.Node){
		"unsynced":     func(node *querytest.Node) { node.IsUnsynced = true },
		"shard behind": func(node *querytest.Node) { node.IsShardFrozen = true },
	} {
		t.Run(name, func(t *testing.T) {
			f := querytest.NewFixture(t, querytest.Options{})
			injectFault(f.Member)
			require.NoError(t, f.Shards[0].QueueTransfer(f.NewTransfer(f.Payer, f.Payee, 4)))
			f.RunRounds(1)
			f.RequireBalance(f.Member, f.Payer, initialBalance-4)

			for _, other := range f.GetMembers(0)[1:] {
				other.Crash()
			}
			for _, node := range []*querytest.Node{f.Member, f.NonMember} {
				_, err := f.ReadBalance(node, f.Payer)
				require.ErrorIs(t, err, query.ErrUnavailable)
			}
		})
	}
}

func TestRouterFindsTheOnlyWorkingMember(t *testing.T) {
	for name, injectFault := range map[string]func(*querytest.Node){
		"crashed":    func(node *querytest.Node) { node.Crash() },
		"stale root": func(node *querytest.Node) { node.IsRootFrozen = true },
		"forged balance": func(node *querytest.Node) {
			node.EditMessage = func(message host.Message) host.Message {
				if response, matches := message.(*query.Response); matches && response.Balance != nil {
					response.Balance.State.Summary.StreamsRoot[0]++
				}
				return message
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			for working := range 4 {
				f := querytest.NewFixture(t, querytest.Options{})
				for index, member := range f.GetMembers(0) {
					if index != working {
						injectFault(member)
					}
				}
				require.NoError(t, f.Shards[0].QueueTransfer(f.NewTransfer(f.Payer, f.Payee, 4)))
				f.RunRounds(1)
				f.RequireBalance(f.NonMember, f.Payer, initialBalance-4)

				start := f.World.Elapsed()
				f.RequireBalance(f.NonMember, f.Payer, initialBalance-4)
				require.Less(t, f.World.Elapsed()-start, 25*time.Millisecond, "the second read took more than one round trip")
			}
		})
	}
}

func TestReadsDoNotStarvePayments(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{})
	var err error
	for err == nil {
		f.Member.Service.GetBalance(query.Caller{}, f.Payer.Public(), []protocol.Token{{Position: 1 << 40}}, query.MaxTimeout,
			func(_ *query.ProvenBalance, readErr error) { err = readErr })
	}
	require.ErrorIs(t, err, query.ErrBusy)
	transfer := f.NewTransfer(f.Payer, f.Payee, 1)
	f.SubmitTransfers(f.Member, transfer).RequireSettled(transfer)
}

func TestStateLeasesAreBoundedAndExpire(t *testing.T) {
	querytest.RunOnBothNodes(t, func(t *testing.T, f *querytest.Fixture, node *querytest.Node) {
		readChunk := func(height protocol.Height, index uint32) error {
			data, err := querytest.AwaitResult(f, func(done func([]byte, error)) { node.Service.GetStateChunk(query.Caller{}, 0, height, index, done) })
			if err == nil {
				_, err = ledger.DecodeChunk(f.Shards[0].Executions[height].State.Header(), data)
			}
			return err
		}
		require.NoError(t, readChunk(2, 0))
		f.IsReshuffling = true
		f.RunRounds(160)
		f.IsReshuffling = false
		require.NoError(t, readChunk(2, 1), "the lease did not outlast the reshuffles")
		require.ErrorIs(t, readChunk(3, 0), query.ErrPruned)
		require.ErrorIs(t, readChunk(f.Chain.State.GetHead(0).Height, 1000), query.ErrOutOfRange)

		for range 20 {
			require.NoError(t, readChunk(f.Chain.State.GetHead(0).Height+1, 0))
		}
		f.RunRounds(1)
		for _, other := range f.Nodes {
			require.LessOrEqual(t, other.Service.CountEntries(), 2)
		}
		f.World.RunFor(61 * time.Second)
		for _, other := range f.Nodes {
			require.Zero(t, other.Service.CountEntries())
		}
	})
}

func getProblems(t *testing.T, node *querytest.Node) string {
	health, err := node.Service.GetHealth()
	require.NoError(t, err)
	return strings.Join(health.Problems, "\n")
}

func TestLightValidatorIsReadyWithoutItsShard(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{})
	f.Member.IsShardFrozen = true
	f.RunRounds(40)
	f.Member.Service.ObserveLight(1, true)
	require.Contains(t, getProblems(t, f.Member), "of shard 0")
	f.Member.Service.ObserveLight(0, true)
	health, err := f.Member.Service.GetHealth()
	require.NoError(t, err)
	require.Empty(t, health.Problems)
	require.True(t, health.IsLight)
	require.False(t, health.IsCaughtUp, "clients would prefer it for that shard")
	f.Member.Service.ObserveLight(0, false)
	require.Contains(t, getProblems(t, f.Member), "of shard 0")
}

func TestValidatorThatFollowsInBatchesIsLight(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{})
	f.Member.IsSlow = true
	f.RunRounds(1)
	health, err := f.Member.Service.GetHealth()
	require.NoError(t, err)
	require.Empty(t, health.Problems)
	require.True(t, health.IsLight)
	f.Member.IsRootFrozen = true
	f.RunRounds(25)
	require.Contains(t, getProblems(t, f.Member), "the root chain is stalled")
}

func TestFalseHealth(t *testing.T) {
	for problem, setFault := range map[string]func(f *querytest.Fixture, isActive bool){
		"committee 1 is stalled":          func(f *querytest.Fixture, isActive bool) { f.Shards[1].IsFrozen = isActive },
		"the root chain is stalled":       func(f *querytest.Fixture, isActive bool) { f.Member.IsRootFrozen = isActive },
		"catching up with the root chain": func(f *querytest.Fixture, isActive bool) { f.Member.IsUnsynced = isActive },
		"abstains":                        func(f *querytest.Fixture, isActive bool) { f.Member.IsAbstaining = isActive },
		"of shard 0":                      func(f *querytest.Fixture, isActive bool) { f.Member.IsShardFrozen = isActive },
	} {
		t.Run(problem, func(t *testing.T) {
			f := querytest.NewFixture(t, querytest.Options{})
			require.Empty(t, getProblems(t, f.Member))
			setFault(f, true)
			f.RunRounds(25)
			require.Contains(t, getProblems(t, f.Member), problem)
			setFault(f, false)
			f.RunRounds(1)
			require.Empty(t, getProblems(t, f.Member))
		})
	}
}

func TestFalseHealthBeforeEveryShardHasABlock(t *testing.T) {
	network := querytest.NewNetwork(t, querytest.Options{})
	node := network.GetMembers(0)[0]
	require.Contains(t, getProblems(t, node), "catching up")
	network.Shards[1].IsFrozen = true
	network.RunRounds(2)
	require.Equal(t, "committee 1 has not finalized a block since this validator started", getProblems(t, node))
	network.Shards[1].IsFrozen = false
	network.RunRounds(1)
	require.Empty(t, getProblems(t, node))
}
