package scale

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/hardware"
)

// After their capacities are measured, all members but the leader become too slow for the load. No successor could do better.
func TestL3SaturatedMembersKeepTheirLeader(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	options := newOptions()
	options.Shape = genesis.Shape{CommitteeCount: 1, RootSize: 4, EpochDuration: 20 * time.Second}
	options.ValidatorCount, options.Rate, options.CPUFactor = 7, 2500, 2.4
	options.WarmUp, options.Duration, options.DrainTimeout = 48*time.Second, 10*time.Second, 0
	for options.Seed = range uint64(3) {
		n, initial := startOnDesktops(t, options, func(int, *hardware.Limits) {})
		term := n.getNewestRoot().State.Shards[0].Term
		for _, m := range n.machines {
			if m.id != term.Leader {
				m.processor.cores = 0.12
			}
		}
		schedule, err := options.generateSchedule(initial.DevelopmentAccountCount)
		require.NoError(t, err)
		report, err := runLoad(t.Context(), n, initial, schedule, nil)
		require.NoError(t, err)
		require.Positive(t, report.Settled)
		require.Less(t, report.Settled, report.Submitted*2/3, "seed %d does not saturate the members", options.Seed)
		require.Equal(t, term.GetIndex(), n.getNewestRoot().State.Shards[0].Term.GetIndex(), "seed %d", options.Seed)
	}
}
