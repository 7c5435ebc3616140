package ingress_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

func proveBalance(f *querytest.Fixture, node *querytest.Node, key *protocol.SigningKey, after []protocol.Token) *receipt.BalanceProof {
	result, err := querytest.AwaitResult(f, func(done func(*query.ProvenBalance, error)) {
		node.Service.GetBalance(query.Caller{}, key.Public(), after, query.MaxTimeout, done)
	})
	require.NoError(f.T, err)
	return result.Proof
}

func TestRequestsFollowAMovingSlotWithoutARefusal(t *testing.T) {
	for entryShard := range protocol.ShardID(3) {
		for delayedShard := range protocol.ShardID(3) {
			t.Run(fmt.Sprintf("entry %d, delayed %d", entryShard, delayedShard), func(t *testing.T) {
				f := querytest.NewFixture(t, querytest.Options{ValidatorCount: 9, ShardCount: 3, MovesSlots: true})
				for _, node := range f.GetMembers(delayedShard) {
					node.RootDelay = 200 * time.Millisecond
				}
				moved, entry := f.StartMove(), f.GetMembers(entryShard)[0]
				start := f.World.Elapsed()
				debit := f.NewTransfer(moved, f.Payee, 3)
				credit := f.NewTransfer(f.Payee, moved, 10)
				late := f.NewTransfer(moved, f.Payee, 1, querytest.SetValidity(time.Millisecond))
				stream := f.SubmitTransfers(entry, debit, credit, late)
				watcher := f.OpenStream(entry, ingress.StreamOptions{WatchOnly: true}).AddTransfers(nil, debit)

				proof := proveBalance(f, entry, moved, []protocol.Token{{SlotVersion: 1}})
				require.NotZero(t, proof.Final.Header.Shard)
				stream.RequireSettled(debit)
				watcher.RequireSettled(debit)
				stream.RequireSettled(credit)
				stream.RequireStatuses(late, receipt.StatusExpired)
				require.Less(t, f.World.Elapsed()-start, 2*time.Second, "a request waited for a retransmission")
				f.RequireBalance(entry, moved, protocol.DevelopmentBalance+7)
				require.Empty(t, f.World.GetHandlerErrors())
				f.RunRounds(8)
				for _, node := range f.Nodes {
					require.Zero(t, node.Ingress.CountEntries())
				}
			})
		}
	}
}

func TestS7NewOwnerProvesAnOutcomeFromBeforeTheMove(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{MovesSlots: true})
	transfers := map[protocol.Address]*protocol.Transfer{}
	for index := range 4 {
		transfer := f.NewTransfer(f.GetAccount(0, index), f.Payee, 3)
		f.SubmitTransfers(f.Member, transfer).RequireSettled(transfer)
		transfers[transfer.Payer] = transfer
	}
	moved := f.StartMove()
	f.RunRounds(4)
	stream := f.SubmitTransfers(f.Member, transfers[moved.Public()])
	stream.RequireSettled(transfers[moved.Public()])
	require.EqualValues(t, 1, stream.Reports[0].Final.Header.Shard)
	f.RequireBalance(f.Member, moved, protocol.DevelopmentBalance-3)
}

func TestS11SessionRefusesAStateWithoutItsWriteAcrossAMove(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{MovesSlots: true})
	moved := f.StartMove()
	formerOwnerProof := proveBalance(f, f.Member, moved, nil)
	f.RunRounds(4)
	newOwnerProof := proveBalance(f, f.Member, moved, nil)
	credit := f.NewTransfer(f.GetAccount(0, 0), moved, 10)
	tokens := f.SubmitTransfers(f.Member, credit).RequireStatuses(credit, receipt.StatusCommitted).Tokens

	for _, stale := range []*receipt.BalanceProof{formerOwnerProof, newOwnerProof} {
		session := receipt.NewSession(2) // It takes shard 0 for the owner.
		session.AddTokens(tokens)
		require.False(t, session.IsOwnerCurrent(moved.Public()))
		_, err := receipt.NewRead(session, moved.Public()).AcceptProof(stale)
		require.ErrorIs(t, err, receipt.ErrBehind)
		_, err = receipt.NewRead(receipt.NewSession(2), moved.Public(), tokens[1]).AcceptProof(stale)
		require.ErrorIs(t, err, receipt.ErrBehind)

		balance, err := receipt.NewRead(session, moved.Public()).AcceptProof(proveBalance(f, f.Member, moved, tokens))
		require.NoError(t, err)
		require.EqualValues(t, protocol.DevelopmentBalance+10, balance.Amount)
		require.EqualValues(t, 1, session.GetOwner(moved.Public()))
		require.True(t, session.IsOwnerCurrent(moved.Public()))
	}

	session := receipt.NewSession(2)
	earlierRead := receipt.NewRead(session, moved.Public())
	_, err := receipt.NewRead(session, moved.Public()).AcceptProof(newOwnerProof)
	require.NoError(t, err)
	_, err = earlierRead.AcceptProof(formerOwnerProof)
	require.ErrorIs(t, err, receipt.ErrBehind)
}

func TestMemberWhoseStateLacksTheMovedSlotDoesNotRefuseItsPayers(t *testing.T) {
	f := querytest.NewFixture(t, querytest.Options{MovesSlots: true})
	lagging := f.NonMember
	var freezeAtMove func()
	freezeAtMove = func() {
		if lagging.IsShardFrozen = len(f.Chain.State.Slots.Moves) > 0; !lagging.IsShardFrozen {
			f.World.After(time.Millisecond, freezeAtMove)
		}
	}
	freezeAtMove()
	moved := f.StartMove()
	f.WaitUntil(func() bool { return lagging.Service.GetUpdate().State.Slots.Version > 0 })
	state, _ := lagging.Service.GetCurrentState(1)
	_, hasAccount := state.GetBalance(moved.Public())
	require.False(t, hasAccount)
	transfer := f.NewTransfer(moved, f.Payee, 3)
	f.SubmitTransfers(lagging, transfer).RequireSettled(transfer)
}
