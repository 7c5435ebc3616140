package scale

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/hardware"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
)

func TestS15ValidatorThatCannotFollowTheRootKeepsItsTrust(t *testing.T) {
	const slowID, epochCount, minTrust = 7, 17, reputation.Trust(8000)
	options := Options{Shape: genesis.Shape{CommitteeCount: 2, EpochDuration: 5 * time.Second}, ValidatorCount: 12, Seed: 1}
	initial, err := genesis.NewDevelopmentContext(t.Context(), genesis.Options{
		Seed: options.Seed, ValidatorCount: options.ValidatorCount, Parameters: options.GetParameters(options.ValidatorCount),
		Timestamp: hosttest.StartTime, AccountCount: defaultAccountsPerCommittee,
	})
	require.NoError(t, err)
	limits := hardware.Profile{Network: hardware.WAN}.AssignLimits(options.ValidatorCount, options.Seed)
	limits[slowID].CPUCores = 0.002
	n := newNetwork(options, limits)
	require.NoError(t, n.startValidators(t.Context(), initial))
	for range epochCount {
		require.NoError(t, n.runFor(t.Context(), options.EpochDuration))
		root := n.getNewestRoot().State
		require.GreaterOrEqual(t, root.Validators[slowID].Trust, minTrust, "epoch %d", root.Epoch)
		require.Equal(t, rootchain.Seated, root.Validators[slowID].Membership.Status, "epoch %d", root.Epoch)
	}
	require.Positive(t, n.getNewestRoot().State.Validators[slowID].Membership.HeartbeatTime)
}
