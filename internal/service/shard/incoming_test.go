package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

func TestLostAtTheBoundaryMoversVoteWithTheStayers(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, 6*time.Second)
	n.runUntil(func() bool {
		next := n.root.NextAssignment // An assignment can leave every member where it is.
		return n.root.Epoch >= 2 && next != nil && !slices.Equal(next.Shards[0].Members, n.root.Assignment.Shards[0].Members)
	}, time.Minute)
	previous := n.root.Assignment
	firstVoteTimes, movers := map[protocol.BlockReference]time.Duration{}, map[protocol.ValidatorID]bool{}
	filterMessages(n, func(packet hosttest.Packet, vote *shard.Vote) bool {
		if _, found := firstVoteTimes[vote.Block]; !found {
			firstVoteTimes[vote.Block] = n.world.Elapsed()
		}
		if n.root.Epoch > previous.Epoch && !previous.Shards[vote.Block.Shard].HasMember(packet.From) && !movers[packet.From] {
			movers[packet.From] = true
			require.Less(t, n.world.Elapsed()-firstVoteTimes[vote.Block], n.root.Parameters.RootInterval/5, "validator %d", packet.From)
		}
		return false
	})
	n.runUntil(func() bool {
		return n.root.GetHead(0).Epoch > previous.Epoch && n.root.GetHead(1).Epoch > previous.Epoch
	}, time.Minute)
	require.NotEmpty(t, movers, "no mover voted before the first block of its epoch was final")
}

func TestSuccessorProposesBeforeTheClosingBlockIsCertified(t *testing.T) {
	longtest.SkipIfShort(t)
	const voteDelay = 400 * time.Millisecond
	n := startNetwork(t, 9*time.Second)
	closed := n.getTerm()
	var closingTime, successorTime time.Duration
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		if packet.Kind != shard.KindVote {
			return hosttest.DefaultLink()
		}
		var vote shard.Vote
		require.NoError(t, codec.Decode(packet.Payload, &vote))
		if vote.Block.Shard == 0 && vote.Block.Term == closed.Number {
			closingTime = n.world.Elapsed()
		} else if vote.Block.Shard == 0 && successorTime == 0 {
			successorTime = n.world.Elapsed()
			require.Less(t, successorTime-closingTime, voteDelay/2)
		}
		return hosttest.Link{Delay: voteDelay}
	})
	n.runUntil(func() bool { return n.root.GetHead(0).Term.GetIndex() > closed.GetIndex() }, 10*time.Second)
}
