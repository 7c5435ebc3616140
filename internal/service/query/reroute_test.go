package query_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

func (f *fixture) proveBalance(node *querytest.Node, key *protocol.SigningKey, after []protocol.Token) *receipt.BalanceProof {
	result, err := awaitResult(f, func(done func(*query.ProvenBalance, error)) {
		node.Service.GetBalance(key.Public(), after, query.MaxTimeout, done)
	})
	require.NoError(f.t, err)
	return result.Proof
}

func TestRequestsFollowAMovingSlotWithoutARefusal(t *testing.T) {
	for entryShard := range protocol.ShardID(3) {
		for delayedShard := range protocol.ShardID(3) {
			t.Run(fmt.Sprintf("entry %d, delayed %d", entryShard, delayedShard), func(t *testing.T) {
				f := newFixture(t, querytest.Options{ValidatorCount: 9, ShardCount: 3, MovesSlots: true})
				for _, node := range f.GetMembers(delayedShard) {
					node.RootDelay = 200 * time.Millisecond
				}
				moved, entry := f.StartMove(), f.GetMembers(entryShard)[0]
				start := f.World.Elapsed()
				debit := f.NewTransfer(moved, f.payee, 3)
				credit := f.NewTransfer(f.payee, moved, 10)
				late := f.NewTransfer(moved, f.payee, 1, setValidity(time.Millisecond))
				stream := f.submitTransfers(entry, debit, credit, late)
				watcher := f.openStream(entry, query.StreamOptions{WatchOnly: true}).addTransfers(nil, debit)

				proof := f.proveBalance(entry, moved, []protocol.Token{{SlotVersion: 1}})
				require.NotZero(t, proof.Final.Header.Shard)
				stream.requireSettled(debit)
				watcher.requireSettled(debit)
				stream.requireSettled(credit)
				stream.requireStatuses(late, receipt.StatusExpired)
				require.Less(t, f.World.Elapsed()-start, 2*time.Second, "a request waited for a retransmission")
				f.requireBalance(entry, moved, protocol.DevelopmentBalance+7)
				require.Empty(t, f.World.GetHandlerErrors())
				f.RunRounds(8)
				for _, node := range f.Nodes {
					require.Zero(t, node.Service.CountEntries())
				}
			})
		}
	}
}

func TestS7NewOwnerProvesAnOutcomeFromBeforeTheMove(t *testing.T) {
	f := newFixture(t, querytest.Options{MovesSlots: true})
	transfers := map[protocol.Address]*protocol.Transfer{}
	for index := range 4 {
		transfer := f.NewTransfer(f.GetAccount(0, index), f.payee, 3)
		f.submitTransfers(f.member, transfer).requireSettled(transfer)
		transfers[transfer.Payer] = transfer
	}
	moved := f.StartMove()
	f.RunRounds(4)
	stream := f.submitTransfers(f.member, transfers[moved.Public()])
	stream.requireSettled(transfers[moved.Public()])
	require.EqualValues(t, 1, stream.reports[0].Final.Header.Shard)
	f.requireBalance(f.member, moved, protocol.DevelopmentBalance-3)
}

func TestS11SessionRefusesAStateWithoutItsWriteAcrossAMove(t *testing.T) {
	f := newFixture(t, querytest.Options{MovesSlots: true})
	moved := f.StartMove()
	formerOwnerProof := f.proveBalance(f.member, moved, nil)
	f.RunRounds(4)
	newOwnerProof := f.proveBalance(f.member, moved, nil)
	credit := f.NewTransfer(f.GetAccount(0, 0), moved, 10)
	tokens := f.submitTransfers(f.member, credit).requireStatuses(credit, receipt.StatusCommitted).Tokens

	for _, stale := range []*receipt.BalanceProof{formerOwnerProof, newOwnerProof} {
		session := receipt.NewSession(2) // It takes shard 0 for the owner.
		session.AddTokens(tokens)
		require.False(t, session.IsOwnerCurrent(moved.Public()))
		_, err := receipt.NewRead(session, moved.Public()).AcceptProof(stale)
		require.ErrorIs(t, err, receipt.ErrBehind)
		_, err = receipt.NewRead(receipt.NewSession(2), moved.Public(), tokens[1]).AcceptProof(stale)
		require.ErrorIs(t, err, receipt.ErrBehind)

		balance, err := receipt.NewRead(session, moved.Public()).AcceptProof(f.proveBalance(f.member, moved, tokens))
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
