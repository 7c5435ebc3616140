package scale

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/hardware"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
)

const limitedID = 7

// startLimitedNetwork starts an idle network in which only validator limitedID has a CPU limit.
func startLimitedNetwork(t *testing.T, cores float64) *network {
	options := Options{Shape: genesis.Shape{CommitteeCount: 2, EpochDuration: 5 * time.Second}, ValidatorCount: 12, Seed: 1}
	initial, err := genesis.NewDevelopmentContext(t.Context(), genesis.Options{
		Seed: options.Seed, ValidatorCount: options.ValidatorCount, Parameters: options.GetParameters(options.ValidatorCount),
		Timestamp: hosttest.StartTime, AccountCount: defaultAccountsPerCommittee,
	})
	require.NoError(t, err)
	limits := hardware.Profile{Network: hardware.WAN}.AssignLimits(options.ValidatorCount, options.Seed)
	limits[limitedID].CPUCores = cores
	n := newNetwork(options, limits)
	require.NoError(t, n.startValidators(t.Context(), initial))
	return n
}

func TestS15ValidatorThatCannotFollowTheRootKeepsItsTrust(t *testing.T) {
	longtest.SkipIfShort(t)
	const epochCount = 17
	n := startLimitedNetwork(t, 0.002)
	for range epochCount {
		require.NoError(t, n.runFor(t.Context(), n.options.EpochDuration))
		root := n.getNewestRoot().State
		require.Equal(t, reputation.MaxTrust, root.Validators[limitedID].Trust, "epoch %d", root.Epoch)
		require.Equal(t, rootchain.Seated, root.Validators[limitedID].Membership.Status, "epoch %d", root.Epoch)
	}
	require.Positive(t, n.getNewestRoot().State.GetLastHeartbeat(limitedID).Time)
}

func TestS15ValidatorWhoseRootLoopHangsIsReleased(t *testing.T) {
	longtest.SkipIfShort(t)
	const epochCount = 20
	n := startLimitedNetwork(t, 2)
	require.NoError(t, n.runFor(t.Context(), 2*n.options.EpochDuration))
	m := n.machines[limitedID]
	m.rootLoop.Post(func() { m.processor.addWork(time.Hour) })
	require.NoError(t, n.runFor(t.Context(), epochCount*n.options.EpochDuration))
	require.Equal(t, rootchain.Released, n.getNewestRoot().State.Validators[limitedID].Membership.Status)
}
