package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
)

func TestSyncKeepsTheQueueOfASlowDownlinkShort(t *testing.T) {
	longtest.SkipIfShort(t)
	const bytesPerSecond = 150_000
	n := newTestNetwork(t, 1, 21, 20, largeAccountCount)
	members, joiner := n.validators[:20], n.validators[20]
	n.payloadSize = 48 << 10
	n.runEpochs(2, 60, members...)
	var busyUntil, maxDelay time.Duration
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		if packet.To != joiner.id {
			return hosttest.DefaultLink()
		}
		now := n.world.Elapsed()
		busyUntil = max(busyUntil, now) + time.Duration(len(packet.Payload))*time.Second/bytesPerSecond
		maxDelay = max(maxDelay, busyUntil-now)
		return hosttest.Link{Delay: busyUntil - now}
	})
	start := n.world.Elapsed()
	joiner.openChain()
	n.requireSynced(2*time.Minute, joiner)
	t.Logf("synced after %v with a longest queue of %v", n.world.Elapsed()-start, maxDelay)
	require.Less(t, maxDelay, 2*time.Second)
}
