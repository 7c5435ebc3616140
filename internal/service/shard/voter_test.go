package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/core/shardvote"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

const slowMember, fastMember = 0, 1

func newRootWithSlowMember() *rootchain.State {
	const memberCount = 10
	root := schedule.NewGenesisState(rootchaintest.NewNetwork(1, memberCount, protocol.DefaultParameters(memberCount, 1, time.Minute)).Genesis)
	for id := range root.Validators {
		root.Validators[id].Capacity = 2000
	}
	root.Validators[slowMember].Capacity = 500
	return root
}

func TestL4StarvedMemberDeclinesNoProposalOfTheNextLeader(t *testing.T) {
	root := newRootWithSlowMember()
	record := root.Shards[0]
	v := &voter{environment: &environment{self: slowMember, root: root}, Voter: new(shardvote.Voter)}
	for range trialBlockCount {
		v.observeFinalBlock(record, &protocol.ShardHeader{Term: record.Term.Number})
	}
	require.True(t, v.isTooSlow(record))
	record.Term = record.Successors[0]
	require.False(t, v.isTooSlow(record))
	v.observeFinalBlock(record, &protocol.ShardHeader{Term: record.Term.Number})
	require.False(t, v.isTooSlow(record))
}

func TestBlocksOfACatchUpAreNoMissedVotes(t *testing.T) {
	root := newRootWithSlowMember()
	record := root.Shards[0]
	record.Head = &protocol.ShardHeader{Height: 3 * trialBlockCount}
	v := &voter{environment: &environment{self: slowMember, root: root}, Voter: new(shardvote.Voter)}
	for height := range record.Head.Height + trialBlockCount {
		require.False(t, v.isTooSlow(record), "before height %d", height)
		v.observeFinalBlock(record, &protocol.ShardHeader{Epoch: record.Term.Epoch, Term: record.Term.Number, Height: height})
	}
	require.True(t, v.isTooSlow(record))
}

func TestOnlyASlowNonCandidateDeclinesProposalsAndRetries(t *testing.T) {
	root := newRootWithSlowMember()
	record := root.Shards[0]
	listDecisions := func(self protocol.ValidatorID) (decisions []bool) {
		v := &voter{environment: &environment{self: self, root: root}, Voter: new(shardvote.Voter)}
		for range 2 * trialPeriod {
			decisions = append(decisions, v.isTooSlow(record))
			v.observeFinalBlock(record, &protocol.ShardHeader{Epoch: record.Term.Epoch, Term: record.Term.Number})
		}
		return decisions
	}
	require.NotContains(t, listDecisions(fastMember), true)
	decisions := listDecisions(slowMember)
	for _, start := range []int{0, trialPeriod} {
		require.NotContains(t, decisions[start:start+trialBlockCount], true)
		require.True(t, decisions[start+trialBlockCount])
	}
}
