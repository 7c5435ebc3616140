package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
)

func TestS15OnlyAStoppedValidatorLosesItsSeat(t *testing.T) {
	longtest.SkipIfShort(t)
	const epochDuration, target = 4 * time.Second, 3
	isInbound := func(packet hosttest.Packet) bool { return packet.To == target }
	for name, test := range map[string]struct {
		injectFault    func(*simulation)
		expectedStatus rootchain.MembershipStatus
	}{
		"lags by three epochs": {func(s *simulation) { s.network.addRule(hosttest.Link{Delay: 3 * epochDuration}, isInbound) }, rootchain.Seated},
		"applies no block":     {func(s *simulation) { s.network.addRule(hosttest.BlockedLink(), isInbound) }, rootchain.Seated},
		"is stopped":           {func(s *simulation) { s.machines[target].stopProcess() }, rootchain.Released},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			world := hosttest.NewWorld(1)
			s := &simulation{
				configuration: configuration{shape: shape{10, 2, 10}, epochDuration: epochDuration, creditBacklog: 2, linkDelay: time.Millisecond},
				world:         world, random: world.Random(), logger: newLogger(world, nil), isHealing: true,
			}
			require.NoError(t, s.startNetwork(1))
			world.After(epochDuration, func() { test.injectFault(s) })
			getStatus := func() rootchain.MembershipStatus { return s.chain.GetLatest().Validators[target].Membership.Status }
			isFinished := func() bool { return getStatus() != rootchain.Seated || s.chain.GetLatest().Epoch >= 20 }
			s.runUntil(isFinished, 5*time.Minute)
			require.NoError(t, s.violation)
			require.True(t, isFinished())
			require.Equal(t, test.expectedStatus, getStatus())
		})
	}
}
