package adversary_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
)

// Every block of such a leader lacks some transfer that a member forwarded over 500 ms before the block arrived.
func TestL3DistantLeaderKeepsItsTrust(t *testing.T) {
	for _, payerCount := range []int{8, 512} {
		t.Run(strconv.Itoa(payerCount), func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, options{validatorCount: 14, accountCount: 512, epochDuration: 24 * time.Second})
			n.runUntil(func() bool { return n.getTerm().Number > 1 }, 2*startupDuration)
			leader, startTime := n.getTerm().Leader, n.world.Elapsed()
			n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
				if packet.From == leader && packet.To != leader { // A sudden delay would look like silence.
					return hosttest.Link{Delay: min((n.world.Elapsed()-startTime)/2, 650*time.Millisecond)}
				}
				return hosttest.DefaultLink()
			})
			for index := range 1000 {
				n.submitPayment(n.accounts[index%payerCount])
				n.world.RunFor(5 * time.Millisecond)
			}
			n.world.SetLinkHook(func(hosttest.Packet) hosttest.Link { return hosttest.DefaultLink() })
			n.runUntil(func() bool { return n.getRoot().Epoch == 1 }, time.Minute)
			require.Equal(t, reputation.MaxTrust, n.getRoot().Validators[leader].Trust)
		})
	}
}
