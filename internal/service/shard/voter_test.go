package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/core/shardvote"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

func TestOnlyASlowNonCandidateDeclinesProposalsAndRetries(t *testing.T) {
	const memberCount, slowMember, fastMember = 10, 0, 1
	root := schedule.NewGenesisState(rootchaintest.NewNetwork(1, memberCount, protocol.DefaultParameters(memberCount, 1, time.Minute)).Genesis)
	for id := range root.Validators {
		root.Validators[id].Capacity = 2000
	}
	root.Validators[slowMember].Capacity = 500
	record := root.Shards[0]
	listDecisions := func(self protocol.ValidatorID) (decisions []bool) {
		v := &voter{environment: &environment{self: self, root: root}, Voter: new(shardvote.Voter)}
		for range 2 * trialPeriod {
			decisions = append(decisions, v.isTooSlow(record))
			v.observeFinalBlock(record, &protocol.ShardHeader{Epoch: record.Term.Epoch})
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
