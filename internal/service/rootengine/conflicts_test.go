package rootengine

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

func (v *testValidator) signProposal(statement simplex.Statement) *simplex.ProposalSignature {
	return &simplex.ProposalSignature{Statement: statement, Signature: v.identity.Sign(statement.GetMessage(v.cluster.network, 0))}
}

func TestS5ConflictingLateVotesAreReportedOnce(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 4})
	signer, target := c.getLeader(1), c.getLeader(2)
	chain := target.engine.instance.chain
	require.True(t, c.RunUntil(func() bool { return chain.GetView() > 10 }, 4*runDuration))
	deliverVote := func(view protocol.View, hash byte) {
		vote := &simplex.Vote{Epoch: chain.Epoch, Statement: simplex.Statement{Kind: protocol.RootNotarize, View: view, Hash: protocol.Hash{hash}}}
		require.NoError(t, target.engine.routeMessage(signer.id, vote, func(*instance) error { return nil }))
	}
	const unusedView = 1000
	deliverVote(1, 1)
	deliverVote(1, 1)
	deliverVote(unusedView, 2)
	require.Empty(t, target.conflictSigners)
	deliverVote(1, 2)
	deliverVote(1, 3)
	require.Equal(t, []protocol.ValidatorID{signer.id}, target.conflictSigners)
}

func TestS5ConflictingProposalAfterANullificationIsReportedOnce(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 7})
	leader, target := c.getLeader(1), c.getLeader(2)
	var first *simplex.Proposal
	leader.isFaulty = true
	leader.interceptSend = func(message host.Message, peers []protocol.ValidatorID) {
		if proposal, isProposal := message.(*simplex.Proposal); isProposal {
			first, peers = cmp.Or(first, proposal), []protocol.ValidatorID{target.id}
		}
		leader.Host.Send(message, peers...)
	}
	i := target.engine.instance
	require.True(t, c.RunUntil(func() bool { return first != nil && i.chain.FinalizedView > first.Block.Header.View }, 3*runDuration))
	for offset := range protocol.Timestamp(3) {
		require.NoError(t, i.handleProposal(leader.id, leader.alterProposal(first, func(header *protocol.RootHeader) { header.Timestamp += offset })))
	}
	require.Equal(t, []protocol.ValidatorID{leader.id}, target.conflictSigners)
}

func TestS5ConflictingProposalsToDisjointMembersAreReported(t *testing.T) {
	for name, test := range map[string]struct {
		recipientCount int
		hasDecoy       bool // An earlier signature for another parent.
	}{"notarized": {1, false}, "nullified": {3, false}, "after a decoy": {3, true}} {
		recipientCount := test.recipientCount
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{memberCount: 7})
			leader := c.getLeader(1)
			leader.isFaulty = true
			leader.interceptSend = func(message host.Message, peers []protocol.ValidatorID) {
				if proposal, isProposal := message.(*simplex.Proposal); isProposal && proposal.Block.Header.View%protocol.RootRunLength == 1 {
					peers = leader.engine.instance.peers
					for _, v := range c.validators {
						if test.hasDecoy && v != leader {
							require.NoError(t, v.engine.instance.chain.CheckConflict(leader.signProposal(simplex.Statement{View: proposal.Block.Header.View})))
						}
					}
					leader.Host.Send(leader.alterProposal(proposal, func(header *protocol.RootHeader) { header.Timestamp++ }), peers[:recipientCount]...)
					peers = peers[recipientCount:]
				}
				leader.Host.Send(message, peers...)
			}
			c.RunFor(2 * runDuration)
			var signers []protocol.ValidatorID
			for _, v := range c.validators {
				if v != leader {
					signers = appendDistinct(signers, v.conflictSigners...)
				}
			}
			require.Equal(t, []protocol.ValidatorID{leader.id}, signers)
		})
	}
}

func TestS5ForgedProposalSignatureNeitherCausesNorHidesAReport(t *testing.T) {
	for forgedHash := range byte(3) {
		c := startCluster(t, clusterOptions{memberCount: 4})
		leader, target := c.getLeader(1), c.getLeader(2)
		leader.dropMessages(func(message host.Message) bool { return message.Kind() == simplex.KindProposal })
		i := target.engine.instance
		require.True(t, c.RunUntil(func() bool { return i.getLeader() == leader.id }, 2*runDuration))
		view := i.chain.GetView()
		forged := &simplex.ProposalSignature{Statement: simplex.Statement{View: view, Hash: protocol.Hash{forgedHash}}}
		signHash := func(hash protocol.Hash) *simplex.ProposalSignature {
			return leader.signProposal(simplex.Statement{View: view, Hash: hash})
		}
		require.ErrorIs(t, i.chain.CheckConflict(forged), protocol.ErrInvalidSignature)
		require.NoError(t, i.chain.CheckConflict(signHash(protocol.Hash{1})))
		if err := i.chain.CheckConflict(forged); forgedHash == 1 {
			require.NoError(t, err, "a second signature of a known hash must cost no verification")
		} else {
			require.ErrorIs(t, err, protocol.ErrInvalidSignature)
		}
		require.Empty(t, target.conflictSigners)
		require.NoError(t, i.chain.CheckConflict(signHash(protocol.Hash{2})))
		require.Equal(t, []protocol.ValidatorID{leader.id}, target.conflictSigners)
	}
}

func TestS5ProposalsAreComparedAfterTheirEpoch(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 4})
	leader, target := c.getLeader(1), c.getLeader(2)
	leader.dropMessages(func(message host.Message) bool { return message.Kind() == simplex.KindProposal })
	i := target.engine.instance
	require.True(t, c.RunUntil(func() bool { return i.getLeader() == leader.id }, 2*runDuration))
	view, next := i.chain.GetView(), *i.config
	next.Epoch++
	target.engine.StartEpoch(next)
	for _, hash := range []protocol.Hash{{1}, {2}} {
		signed := leader.signProposal(simplex.Statement{View: view, Hash: hash})
		require.NoError(t, target.engine.routeMessage(leader.id, signed, nil))
	}
	require.Equal(t, []protocol.ValidatorID{leader.id}, target.conflictSigners)
}

func TestS5ConflictingProposalAfterALaterFinalBlockIsReported(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 7})
	leader, target := c.getLeader(1), c.getLeader(4)
	var first *simplex.Proposal
	leader.isFaulty = true
	leader.interceptSend = func(message host.Message, peers []protocol.ValidatorID) {
		if proposal, isProposal := message.(*simplex.Proposal); isProposal {
			if first = cmp.Or(first, proposal); proposal.Block.Header.View == first.Block.Header.View {
				peers = slices.DeleteFunc(slices.Clone(peers), func(id protocol.ValidatorID) bool { return id == target.id })
			}
		}
		leader.Host.Send(message, peers...)
	}
	i := target.engine.instance
	require.True(t, c.RunUntil(func() bool { return first != nil && i.chain.FinalizedView > first.Block.Header.View }, 3*runDuration))
	leader.Host.Send(leader.alterProposal(first, func(header *protocol.RootHeader) { header.Timestamp++ }), target.id)
	c.RunFor(runDuration)
	var signers []protocol.ValidatorID
	for _, v := range c.validators {
		if v != leader {
			signers = appendDistinct(signers, v.conflictSigners...)
		}
	}
	require.Equal(t, []protocol.ValidatorID{leader.id}, signers)
}
