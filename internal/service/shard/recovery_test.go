package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/probe"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// A member answers probes slowly in the first epoch. In the second, it is fast, and misses the messages of its shard for 5 s.
func TestMemberThatIsFastAgainVotesWithinTheEpoch(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, longEpoch)
	n.runUntil(func() bool { return n.root.NextAssignment != nil }, 10*time.Second)
	// The first leader may have probed member before the hook is set. The other two of epoch 0 outweigh it, unless member is one of them.
	record := n.root.Shards[0]
	leaders := []protocol.ValidatorID{record.Term.Leader, record.Successors[0].Leader, record.Successors[1].Leader}
	var member protocol.ValidatorID
	for _, id := range record.Term.Committee.Members {
		if n.root.NextAssignment.Shards[0].HasMember(id) && !slices.Contains(leaders, id) {
			member = id
		}
	}
	var resumeTime time.Duration // 0 while the member is slow.
	voteCount := 0
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		link, isChallenge := hosttest.DefaultLink(), packet.Kind == new(probe.Response).Kind() && len(packet.Payload) > 100
		switch {
		case packet.To == member && packet.Kind >= host.KindBaseShard && n.world.Elapsed() < resumeTime:
			return hosttest.BlockedLink()
		case isChallenge && packet.From == member && resumeTime == 0:
			link.Delay += 300 * time.Millisecond
		case isChallenge:
			link.Delay += 5 * time.Millisecond
		case packet.From == member && packet.Kind == shard.KindVote && resumeTime > 0 && n.world.Elapsed() > resumeTime:
			voteCount++
		}
		return link
	})
	forwardLoad := func() {
		transfers := make([]*protocol.Transfer, 15)
		for index := range transfers {
			transfers[index] = n.newTransfer()
		}
		n.forwardTransfer(transfers...)
		n.world.RunFor(100 * time.Millisecond)
	}
	for n.world.RunFor(longEpoch / 2); n.root.Epoch == 0; {
		forwardLoad()
	}
	require.True(t, n.root.IsTooWeak(member, 0))

	for resumeTime = n.world.Elapsed() + 5*time.Second; voteCount <= protocol.MaxPipelineDepth; forwardLoad() {
		require.Less(t, n.world.Elapsed()-resumeTime, longEpoch/2, "the member casts no votes")
	}
}
