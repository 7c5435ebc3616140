package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

func TestUnboundedGrowthStalledShardForgetsVotesOfEndedTerms(t *testing.T) {
	v := &voter{}
	record := &rootchain.ShardRecord{Head: &protocol.ShardHeader{Height: 5}}
	for term := range protocol.TermNumber(100) {
		record.Term.Number = term
		vote := &castVote{Vote: Vote{Block: protocol.BlockReference{Term: term, Height: 6}}}
		v.votes = append(v.votes, vote)
		v.reportOmittedVotes(record)
		require.Equal(t, []*castVote{vote}, v.votes)
	}
}
