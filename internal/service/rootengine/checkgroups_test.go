package rootengine

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

// groupedMemberCount is the smallest root with check groups that divides evenly.
const groupedMemberCount = 261

// listGroup returns the members that have checked the part at index of their latest block.
func (c *cluster) listGroup(index int) []*testValidator {
	return slices.DeleteFunc(slices.Clone(c.validators), func(v *testValidator) bool { return v.checkedPart.Count == 0 || v.checkedPart.Index != index })
}

func TestS3ForgeryNeedsTheQuorumOfItsCheckGroup(t *testing.T) {
	longtest.SkipIfShort(t)
	c := startCluster(t, clusterOptions{memberCount: groupedMemberCount})
	leader, group := c.getLeader(0), c.listGroup(0)
	// With these cheaters, the groups that do not check the seed are more than a root quorum.
	for _, v := range group[:protocol.CheckQuorum(groupedMemberCount/3)-2] {
		v.skipsChecks = true
	}
	leader.isFaulty, leader.forgedSeed = true, new(crypto.BLSSignature)
	view := leader.getSignedView(protocol.RootPropose) + 1
	c.RunFor(2 * testTimeout)
	voteCount := 0
	for _, v := range c.validators {
		if v.hasVoted(protocol.RootNotarize, view) {
			voteCount++
		}
		require.False(t, v.hasVoted(protocol.RootFinalize, view))
	}
	require.Greater(t, voteCount, protocol.RootQuorum(groupedMemberCount))
	c.requireProgress(2, 3*time.Second)
}

func TestS3NotarizationWithoutTheQuorumOfACheckGroupIsRefused(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: groupedMemberCount})
	group, chain := c.listGroup(0), c.validators[0].engine.instance.chain
	if leader := c.getLeader(0); len(group) < groupedMemberCount/3 { // It checks no block of its own.
		group = append(group, leader)
	}
	statement := simplex.Statement{Kind: protocol.RootNotarize, View: chain.GetView() + 1, Hash: protocol.Hash{1}}
	importSignedByAllBut := func(absent []*testValidator) error {
		certificate := &simplex.Certificate{Statement: statement, Votes: protocol.Certificate{Signers: protocol.NewBitmap(groupedMemberCount)}}
		var signatures []crypto.BLSSignature
		for seat, v := range c.validators {
			if !slices.Contains(absent, v) {
				certificate.Votes.Signers.Set(seat)
				signatures = append(signatures, c.bls.Sign(v.key, statement.GetMessage(c.network, 0)))
			}
		}
		certificate.Votes.Signature, _ = c.bls.Aggregate(signatures)
		_, err := chain.ImportCertificates([]*simplex.Certificate{certificate})
		return err
	}
	quorum := protocol.CheckQuorum(len(group))
	require.ErrorContains(t, importSignedByAllBut(group[quorum-1:]), "check group")
	require.NoError(t, importSignedByAllBut(group[quorum:]))
}

// The other groups are a root quorum with the valid votes of this one, which are one too few.
func TestS3InvalidVotesCompleteNoCheckGroup(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: groupedMemberCount})
	leader, group := c.getLeader(0), c.listGroup(0)
	if len(group) < groupedMemberCount/3 {
		group = append(group, leader)
	}
	c.isBlocked = func(packet hosttest.Packet) bool { return packet.Kind == simplex.KindVote }
	chain := leader.engine.instance.chain
	require.True(t, c.RunUntil(func() bool { return chain.GetProposal() != nil }, testTimeout))
	statement, tally := chain.GetProposal().Header.GetStatement(protocol.RootNotarize), simplex.NewTally(chain)
	addVote := func(v, signer *testValidator) *simplex.Certificate {
		_, certificate, err := tally.AddVote(v.id, &simplex.Vote{Statement: statement, Signature: c.bls.Sign(signer.key, statement.GetMessage(c.network, 0))})
		require.NoError(t, err)
		return certificate
	}
	quorum := protocol.CheckQuorum(len(group))
	for _, v := range c.validators {
		if !slices.Contains(group[quorum-1:], v) {
			require.Nil(t, addVote(v, v))
		}
	}
	require.Nil(t, addVote(group[quorum-1], group[0]))
	require.NotNil(t, addVote(group[quorum], group[quorum]))
}

func TestRootWithOneAbsentCheckGroupContinuesWithTheNextDraw(t *testing.T) {
	longtest.SkipIfShort(t)
	c := startCluster(t, clusterOptions{memberCount: groupedMemberCount})
	group := c.listGroup(1)
	// The first validators lead and collect.
	for _, v := range group[len(group)/2:] {
		v.node.Crash()
	}
	c.RunFor(testInterval)
	run := c.validators[0].engine.instance.getRun()
	c.requireProgress(4, 4*time.Second)
	require.Equal(t, run+1, c.validators[0].engine.instance.getRun())
}

func (v *testValidator) hasVoted(kind protocol.RootVoteKind, view protocol.View) bool {
	return slices.ContainsFunc(v.votes[epochRun{run: view.GetRun()}], func(vote simplex.Statement) bool { return vote.Kind == kind && vote.View == view })
}
