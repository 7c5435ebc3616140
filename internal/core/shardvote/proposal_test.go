package shardvote_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/shardvote"
	"github.com/salvora/salvora/protocol"
)

// startHandover returns the successor.
func (f *fixture) startHandover() *rootchain.Term {
	f.State.Shards[0].IsHandoverDue = true
	return f.State.Shards[0].GetNewestTerm()
}

// proposeChild has the leader of term propose an empty block on parent.
func (f *fixture) proposeChild(parent *ledger.State, term rootchain.Term) (*ledger.State, error) {
	execution, _ := parent.Build(f.State, ledger.Draft{Term: term.Number, Closing: f.State.Shards[0].MustClose(term.GetIndex())})
	signature := f.NewSigner(term.Leader).SignShardProposal(execution.Block.Header.Reference())
	proposal, err := shardvote.AuthenticateProposal(f.State, execution.Block, nil, signature)
	if err != nil {
		return nil, err
	}
	return f.voter.VoteOnProposal(parent, proposal, f)
}

func TestS1ProposalNeedsTheLeaderOfAnOpenTerm(t *testing.T) {
	f := newFixture(t)
	_, err := f.proposeChild(f.states[0], rootchain.Term{Number: f.getTerm().Number, Leader: f.getTerm().Leader ^ 1})
	require.ErrorContains(t, err, "signature is not from leader")
	_, err = f.proposeChild(f.states[0], rootchain.Term{Number: f.getTerm().Number - 1, Leader: f.getTerm().Leader})
	require.ErrorContains(t, err, "is not open")
	require.Empty(t, f.votes)
}

func TestS6VotesStayWithinThePipeline(t *testing.T) {
	f := newFixture(t)
	parent, err := f.proposeChild(f.states[0], *f.getTerm())
	for range protocol.MaxPipelineDepth {
		require.NoError(t, err)
		parent, err = f.proposeChild(parent, *f.getTerm())
	}
	require.ErrorContains(t, err, "above the final head")
}

// The root can record none of the refused blocks, and their certificates would make members blame it for the stall.
func TestS1BlockFollowsOnlyAParentThatTheRootCanRecord(t *testing.T) {
	f := newFixture(t)
	requireVote := func(parent *ledger.State, term *rootchain.Term) *ledger.State {
		state, err := f.proposeChild(parent, *term)
		require.NoError(t, err)
		return state
	}
	requireRefusal := func(parent *ledger.State, term *rootchain.Term) {
		_, err := f.proposeChild(parent, *term)
		require.ErrorContains(t, err, "cannot follow")
	}
	ordinary := requireVote(f.states[0], f.getTerm())
	successor := f.startHandover()
	closing := requireVote(ordinary, f.getTerm())
	requireRefusal(closing, f.getTerm())
	requireRefusal(requireVote(closing, successor), f.getTerm())

	f.endTerm()
	requireRefusal(closing, f.getTerm())
	requireRefusal(ordinary, &f.State.Shards[0].Successors[0])
	requireVote(requireVote(f.states[0], f.getTerm()), &f.State.Shards[0].Successors[0])
}

func TestS1ChildOfASiblingOfTheHeadGetsNoVote(t *testing.T) {
	f := newFixture(t)
	sibling, err := f.proposeChild(f.states[0], *f.getTerm())
	require.NoError(t, err)
	head := *sibling.Header()
	head.StateRoot[0]++
	f.State.Shards[0].Head, f.State.Shards[0].HeadHash = &head, head.Hash()
	_, err = f.proposeChild(sibling, *f.getTerm())
	require.ErrorContains(t, err, "cannot follow")
}

func TestS1LateSampleVoteNeedsASeatValidSignaturesAndNoEarlierVote(t *testing.T) {
	f := newFixture(t)
	voteOnSample := func(block *protocol.ShardBlock, committee *protocol.Committee) {
		f.voter.VoteOnFinalSample(&rootchain.ShardRecord{Term: rootchain.Term{Number: f.getTerm().Number, OpenHeight: f.getTerm().OpenHeight, Committee: committee}, Samples: []rootchain.Sample{{Block: block.Header.Reference(), Committee: committee}}}, block)
	}
	valid := f.buildBlock(f.State, 0, ledger.Draft{}).Block
	forged := *valid.Body.Transfers[0]
	forged.Signature[0]++
	voteOnSample(f.buildBlock(f.State, 0, ledger.Draft{Transfers: []*protocol.Transfer{&forged}}).Block, f.getTerm().Committee)
	voteOnSample(valid, f.State.Shards[1].Term.Committee)
	require.Empty(t, f.votes)
	for range 2 {
		voteOnSample(valid, f.getTerm().Committee)
		require.Len(t, f.votes, 1)
	}
}

func TestS1OnlyAnOwnProposalSkipsValidation(t *testing.T) {
	f := newFixture(t)
	require.Panics(t, func() { f.voter.VoteOnOwnBlock(f.getTerm(), f.buildBlock(f.State, 0, ledger.Draft{}), f) })
}
