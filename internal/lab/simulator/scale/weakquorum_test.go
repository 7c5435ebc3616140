package scale

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/hardware"
	"github.com/salvora/salvora/protocol"
)

// Of 21 root members, 3 are weak and have stopped voting. Once 6 others are cut off, the quorum needs them.
// Their CPUs allow about 2.5 blocks/s.
func TestRootKeepsAdvancingWhileItsQuorumNeedsWeakMembers(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	const validatorCount, weakCount, silentCount, seedCount = 21, 3, 6, 3
	options := Options{
		Shape:          genesis.Shape{CommitteeCount: 1, RootSize: validatorCount},
		ValidatorCount: validatorCount, CPUFactor: 2.4, WarmUp: 70 * time.Second,
	}
	for options.Seed = range uint64(seedCount) {
		n, _ := startOnDesktops(t, options, func(id int, limits *hardware.Limits) {
			if id < weakCount {
				require.NoError(t, limits.SetClass("weak"))
			}
		})
		areAllSlow := func() bool {
			return !slices.ContainsFunc(n.machines[:weakCount], func(m *machine) bool { return !m.root.IsSlow })
		}
		require.NoError(t, n.runUntil(t.Context(), areAllSlow, options.WarmUp))
		require.True(t, areAllSlow(), "seed %d", options.Seed)
		for _, m := range n.machines[validatorCount-silentCount:] {
			m.isSilent = true
		}
		require.NoError(t, n.runFor(t.Context(), 10*time.Second))
		countSpareVoters := func() int {
			members := n.getNewestRoot().State.Assignment.Root.Members
			voters := slices.DeleteFunc(slices.Clone(members), func(id protocol.ValidatorID) bool { return n.machines[id].isSilent || n.machines[id].root.IsSlow })
			return len(voters) - protocol.RootQuorum(len(members))
		}
		require.GreaterOrEqual(t, countSpareVoters(), 0, "seed %d: too few members vote again", options.Seed)
		// A new epoch's root may need a member that stopped voting while it was spare. That member resumes only after a stall.
		epoch, spareCount := n.getNewestRoot().State.Epoch, countSpareVoters()
		hasLostNeededVoter := func() bool {
			previousEpoch, previousCount := epoch, spareCount
			epoch, spareCount = n.getNewestRoot().State.Epoch, countSpareVoters()
			return epoch == previousEpoch && spareCount < min(previousCount, 0)
		}
		isLost := false
		startHeight := n.getNewestRoot().State.Height
		require.NoError(t, n.runUntil(t.Context(), func() bool { isLost = isLost || hasLostNeededVoter(); return isLost }, 25*time.Second))
		require.False(t, isLost, "seed %d: a member that the quorum needs has stopped voting", options.Seed)
		require.GreaterOrEqual(t, n.getNewestRoot().State.Height-startHeight, protocol.RootHeight(25), "seed %d", options.Seed)
	}
}
