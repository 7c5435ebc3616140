package adversary_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/protocol"
)

// Every block of such a leader lacks some transfer that a member forwarded over 500 ms before the block arrived.
func TestL3DistantLeaderKeepsItsTrust(t *testing.T) {
	for _, payerCount := range []int{8, 512} {
		t.Run(strconv.Itoa(payerCount), func(t *testing.T) {
			t.Parallel()
			isFromLeader := func(packet hosttest.Packet, leader protocol.ValidatorID) bool { return packet.From == leader }
			require.Equal(t, reputation.MaxTrust, measureLeaderTrust(t, payerCount, 650*time.Millisecond, isFromLeader))
		})
	}
}

func TestLeaderOfDistantMembersKeepsItsTrust(t *testing.T) {
	t.Parallel()
	trust := measureLeaderTrust(t, 512, 1200*time.Millisecond, func(packet hosttest.Packet, leader protocol.ValidatorID) bool {
		return packet.To == leader && packet.Kind == new(ingress.Forward).Kind()
	})
	require.Equal(t, reputation.MaxTrust, trust)
}

func TestL3LeaderKeepsItsTrustIfItsMembersSendLate(t *testing.T) {
	for _, delay := range []time.Duration{600 * time.Millisecond, 900 * time.Millisecond, 1200 * time.Millisecond} {
		for _, payerCount := range []int{8, 512} {
			t.Run(fmt.Sprint(delay, "/", payerCount), func(t *testing.T) {
				t.Parallel()
				require.Equal(t, reputation.MaxTrust, measureLeaderTrust(t, payerCount, delay, func(packet hosttest.Packet, leader protocol.ValidatorID) bool {
					return packet.To == leader && packet.Kind >= host.KindBaseShard || packet.Kind == new(ingress.Relay).Kind()
				}))
			})
		}
	}
}

func TestLeaderKeepsItsTrustIfForwardsAreSlowerThanVotes(t *testing.T) {
	t.Parallel()
	forwardCount := 0
	trust := measureLeaderTrust(t, 512, 2500*time.Millisecond, func(packet hosttest.Packet, _ protocol.ValidatorID) bool {
		if packet.Kind != new(ingress.Forward).Kind() {
			return false
		}
		forwardCount++
		return forwardCount > 400 // After the leader has served some.
	})
	require.Equal(t, reputation.MaxTrust, trust)
}

// measureLeaderTrust returns an honest leader's trust after an epoch in which some packets were delayed for 5 s of load.
// No timeout lowers trust, so it also requires that the delay costs each validator the work share of one failed term at most.
func measureLeaderTrust(t *testing.T, payerCount int, delay time.Duration, isDelayed func(hosttest.Packet, protocol.ValidatorID) bool) reputation.Trust {
	n := startNetwork(t, options{validatorCount: 14, accountCount: 512, epochDuration: 24 * time.Second})
	n.awaitSecondTerm()
	leader, startTime := n.getTerm().Leader, n.world.Elapsed()
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		if packet.From != packet.To && isDelayed(packet, leader) { // A sudden delay would look like silence.
			return hosttest.Link{Delay: min((n.world.Elapsed()-startTime)/2, delay)}
		}
		return hosttest.DefaultLink()
	})
	for index := range 1000 {
		n.submitPayment(n.accounts[index%payerCount])
		n.world.RunFor(5 * time.Millisecond)
	}
	n.world.SetLinkHook(func(hosttest.Packet) hosttest.Link { return hosttest.DefaultLink() })
	n.runUntil(func() bool { return n.getRoot().Epoch == 1 }, time.Minute)
	for id, validator := range n.getRoot().Validators {
		failedTerms := n.getRoot().Evidence.GetEvidence(protocol.ValidatorID(id)).FailedTerms
		require.LessOrEqual(t, int(failedTerms), 1, "validator %d", id)
		require.Equal(t, failedTerms == 0, validator.WorkShare == reputation.MaxTrust, "validator %d has work share %d", id, validator.WorkShare)
	}
	return n.getRoot().Validators[leader].Trust
}
