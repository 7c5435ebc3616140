package shardvote_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/core/shardvote"
	"github.com/salvora/salvora/internal/platform/crypto/cryptotest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/compute"
	"github.com/salvora/salvora/protocol"
)

// fixture holds the Voter of the leader of shard 0, in a term that was published after it caught up.
type fixture struct {
	*rootchaintest.Chain
	states  []*ledger.State
	barrier shardvote.RestartBarrier
	voter   *shardvote.Voter

	votes        []shardvote.Vote
	isDiskFaulty bool
}

func newFixture(t *testing.T) *fixture {
	development, err := genesis.NewDevelopment(genesis.Options{
		ValidatorCount: 8, AccountCount: 16, Timestamp: hosttest.StartTime, Parameters: protocol.DefaultParameters(8, 2, time.Minute),
	})
	require.NoError(t, err)
	network := &rootchaintest.Network{Genesis: development.Genesis, BLS: cryptotest.NewFastBLS()}
	for _, keys := range development.Keys {
		network.IdentityKeys, network.VotingKeys = append(network.IdentityKeys, keys.Identity), append(network.VotingKeys, keys.Voting)
	}
	f := &fixture{Chain: rootchaintest.NewChain(network), states: development.States}
	f.restartValidator()
	f.endTerm()
	f.voter = shardvote.NewVoter(f.NewSigner(f.getTerm().Leader), &f.barrier, compute.Direct{}, func(vote shardvote.Vote, _ protocol.ValidatorID) {
		f.votes = append(f.votes, vote)
	})
	return f
}

// Stage implements shardvote.Store.
func (f *fixture) Stage(*ledger.Execution) bool { return !f.isDiskFaulty }

func (f *fixture) getTerm() *rootchain.Term { return &f.State.Shards[0].Term }

func (f *fixture) restartValidator() {
	f.barrier = shardvote.RestartBarrier{}
	f.barrier.ObserveRoot(f.Commit(&protocol.RootBody{}))
}

// endTerm stands in for the root's deadline, and gives the same leader the new term.
func (f *fixture) endTerm() {
	f.Commit(&protocol.RootBody{})
	record := *f.State.Shards[0]
	record.IsHandoverDue, record.Successors = false, slices.Clone(record.Successors)
	republish := func(term *rootchain.Term) {
		term.Number += protocol.NewTermNumber(rootchain.SuccessorCount+1, 0)
		term.OpenHeight = f.State.Height
	}
	republish(&record.Term)
	for index := range record.Successors {
		republish(&record.Successors[index])
	}
	f.State.Shards[0] = &record
}

// buildBlock returns the first block of shard, with a payment to the other shard.
func (f *fixture) buildBlock(view ledger.RootView, shard protocol.ShardID, draft ledger.Draft) *ledger.Execution {
	payer, payee := ledgertest.FindAccount(f.State.Slots.SlotTable, shard, 0), ledgertest.FindAccount(f.State.Slots.SlotTable, 1-shard, 0)
	transfer := ledgertest.SignTransfer(f.State.Network, payer, 1, f.State.Timestamp.Add(time.Minute), protocol.Payment{Payee: payee.Public(), Amount: 1})
	draft.Term, draft.Transfers = f.State.Shards[shard].Term.Number, append(draft.Transfers, transfer)
	execution, _ := f.states[shard].Build(view, draft)
	return execution
}

func (f *fixture) proposeBlock(execution *ledger.Execution) error {
	signature := f.NewSigner(f.getTerm().Leader).SignShardProposal(execution.Block.Header.Reference())
	proposal, err := shardvote.AuthenticateProposal(f.State, execution.Block, nil, signature)
	if err == nil {
		_, err = f.voter.VoteOnProposal(f.states[0], proposal, f)
	}
	return err
}

func TestS1InvalidBlockGetsNoVote(t *testing.T) {
	for name, buildBlock := range map[string]func(*fixture) *ledger.Execution{
		"credit from a block that the root never recorded": func(f *fixture) *ledger.Execution {
			source, fork := f.buildBlock(f.State, 1, ledger.Draft{}), *f.Chain
			fork.Commit(&protocol.RootBody{Headers: []*protocol.CertifiedHeader{source.Block.Certify(&f.Certify(&source.Block.Header).Certificate)}})
			f.Commit(&protocol.RootBody{})
			delivery, _ := source.State.GetDelivery(0, 0, 1)
			execution := f.buildBlock(fork.State, 0, ledger.Draft{Deliveries: []*protocol.Delivery{delivery}})
			require.EqualValues(t, 1, execution.Block.Header.Cursors[1])
			return execution
		},
		"forged payer signature": func(f *fixture) *ledger.Execution {
			forged := *f.buildBlock(f.State, 0, ledger.Draft{}).Block.Body.Transfers[0]
			forged.Signature[0]++
			return f.buildBlock(f.State, 0, ledger.Draft{Transfers: []*protocol.Transfer{&forged}})
		},
		"false state root": func(f *fixture) *ledger.Execution {
			execution := f.buildBlock(f.State, 0, ledger.Draft{})
			execution.Block.Header.StateRoot[0]++
			return execution
		},
		"wrong epoch":                 func(f *fixture) *ledger.Execution { return f.buildBlock(f.State, 0, ledger.Draft{Epoch: 1}) },
		"closing without a successor": func(f *fixture) *ledger.Execution { return f.buildBlock(f.State, 0, ledger.Draft{Closing: true}) },
	} {
		f := newFixture(t)
		require.Error(t, f.proposeBlock(buildBlock(f)), name)
		require.Empty(t, f.votes, name)
		require.NoError(t, f.proposeBlock(f.buildBlock(f.State, 0, ledger.Draft{})), name)
		require.Len(t, f.votes, 1, name)
	}
}

func TestS1BlockThatIsNotDurableGetsNoVote(t *testing.T) {
	f := newFixture(t)
	f.isDiskFaulty = true
	require.NoError(t, f.proposeBlock(f.buildBlock(f.State, 0, ledger.Draft{})))
	require.Empty(t, f.votes)
}

func TestS6OneVoteForEachTermAndHeight(t *testing.T) {
	f := newFixture(t)
	f.restartValidator()
	require.NoError(t, f.proposeBlock(f.buildBlock(f.State, 0, ledger.Draft{})))
	require.Empty(t, f.votes, "the earlier process may have voted")
	f.endTerm()
	for range 2 {
		f.Commit(&protocol.RootBody{})
		require.NoError(t, f.proposeBlock(f.buildBlock(f.State, 0, ledger.Draft{})))
		require.Len(t, f.votes, 1)
	}
}

// No root block is needed for that, so a committee whose members have all restarted does not wait for a deadline.
func TestS6RestartedMemberVotesOnlyInAnAttemptThatStartsAfterItCaughtUp(t *testing.T) {
	f := newFixture(t)
	f.restartValidator()
	syncedHeight := f.State.Height
	f.Commit(&protocol.RootBody{})
	for _, term := range []*rootchain.Term{f.getTerm(), &f.State.Shards[0].Successors[0]} {
		f.votes = nil
		_, err := f.proposeChild(f.states[0], *term.NewAttempt(syncedHeight))
		require.NoError(t, err)
		require.Empty(t, f.votes, "the earlier process may have voted")
		_, err = f.proposeChild(f.states[0], *term.NewAttempt(syncedHeight + 2))
		require.ErrorContains(t, err, "precedes the start of its attempt")
		_, err = f.proposeChild(f.states[0], *term.NewAttempt(syncedHeight + 1))
		require.NoError(t, err)
		require.Len(t, f.votes, 1)
	}
}

func TestL3TimedOutTermGetsNoVote(t *testing.T) {
	f := newFixture(t)
	f.voter.EndTerm(f.getTerm().GetIndex())
	parent, err := f.proposeChild(f.states[0], *f.getTerm())
	require.NoError(t, err)
	require.Empty(t, f.votes)
	_, err = f.proposeChild(parent, f.State.Shards[0].Successors[0])
	require.NoError(t, err)
	require.Len(t, f.votes, 1)
}

func TestS6LeaderSignsNoConflictingProposal(t *testing.T) {
	f := newFixture(t)
	signAt := func(height protocol.Height) func() {
		return func() {
			f.voter.SignProposal(f.getTerm(), protocol.BlockReference{Term: f.getTerm().Number, Height: height})
		}
	}
	otherLeader, otherNumber := *f.getTerm(), *f.getTerm()
	otherLeader.Leader++
	otherNumber.Number++
	for _, other := range []rootchain.Term{otherLeader, otherNumber} {
		require.Panics(t, func() { f.voter.SignProposal(&other, protocol.BlockReference{Term: f.getTerm().Number, Height: 1}) })
	}
	require.NotPanics(t, signAt(1))
	require.Panics(t, signAt(1))
	f.restartValidator()
	require.Panics(t, signAt(2))
}

func TestUnboundedGrowthStalledShardForgetsVotesOfEndedTerms(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.proposeBlock(f.buildBlock(f.State, 0, ledger.Draft{})))
	for _, expected := range []bool{true, false} {
		f.voter.PruneVotes(f.State.Shards[0])
		_, isKept := f.voter.FindVote(f.votes[0].Block)
		require.Equal(t, expected, isKept)
		f.endTerm()
	}
}
