package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/internal/service/statesync"
	"github.com/salvora/salvora/protocol"
)

// No download of shard 0 ends until it is throttled. Its demand is then three times the throttled rate, and every member
// waits for some transfers, which would end the term of a leader that lowered its rate on its own.
func TestThrottledLeaderLimitsItsRateAndKeepsItsTerm(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	const epochDuration, loadDuration, stepDuration = 12 * time.Second, 6 * time.Second, 250 * time.Millisecond
	// With all members reshuffled in each epoch, most draws leave shard 0 without a quorum of holders.
	n := startNetwork(t, epochDuration, func(parameters *protocol.Parameters) { parameters.CohortCount = 1 })
	voteCount := 0
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		var request statesync.ChunkRequest
		if packet.Kind == statesync.KindChunkRequest && codec.Decode(packet.Payload, &request) == nil && request.Shard == 0 {
			return hosttest.BlockedLink()
		}
		if packet.Kind == shard.KindTimeoutVote {
			voteCount++
		}
		return hosttest.DefaultLink()
	})
	n.runUntil(func() bool {
		return n.root.Timestamp.Sub(n.root.EpochStart) >= 5*epochDuration-loadDuration
	}, 12*epochDuration)
	runLoad := func(duration time.Duration) (paymentCount int) {
		payee := n.findAccount(1).Public()
		startBalance, _ := n.final[1].GetBalance(payee)
		for range int(duration / stepDuration) {
			transfers := make([]*protocol.Transfer, proposer.FullBlockPayments)
			for index := range transfers {
				transfers[index] = n.newTransfer()
			}
			n.forwardTransfer(transfers...)
			n.shareTransfer(n.getFollower(), 0, n.newTransfer())
			n.world.RunFor(stepDuration)
		}
		balance, _ := n.final[1].GetBalance(payee)
		return int(balance - startBalance)
	}
	epoch := n.root.Epoch
	fullCount := runLoad(loadDuration)
	runLoad(time.Second)
	require.True(t, n.root.IsThrottled(0))
	voteCount = 0
	throttledCount := runLoad(loadDuration)
	require.Less(t, throttledCount, fullCount*2/3)
	require.GreaterOrEqual(t, throttledCount, proposer.FullBlockPayments*int(loadDuration/n.root.Parameters.IdleBlockInterval-1))
	require.Zero(t, voteCount)

	n.world.SetLinkHook(nil)
	n.runUntil(func() bool { return n.root.Epoch > epoch }, epochDuration)
	require.False(t, n.root.IsStalled(0))
}
