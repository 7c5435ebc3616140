package simulator

import (
	"flag"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/adversary"
	"github.com/salvora/salvora/protocol"
)

var minForgerySeedCount = flag.Uint64("forgery-seeds", 2, "least number of seeds for each forging behavior")

// runForgedMoves has two attackers, which hold up to 2 of the 5 seats of a committee, beside the faults that seed draws.
func runForgedMoves(seed uint64, behavior string) Result {
	s := newSimulation(seed, nil)
	s.configuration = configuration{
		shape: shape{10, 2, 7}, epochDuration: 8 * time.Second, faultDuration: 60 * time.Second, loadWindow: 500 * time.Millisecond,
		fee: s.fee, creditBacklog: s.creditBacklog, linkDelay: s.linkDelay, backgroundDelay: s.backgroundDelay,
		accountPrice: accountPrice, behaviors: []string{behavior}, adversaries: []protocol.ValidatorID{0, 1},
	}
	if seed%8 == 0 { // A third shard doubles the cost.
		s.shape = shape{15, 3, 15}
	}
	return s.runPhases(seed)
}

func TestS17ForgeriesDuringMovesBreakNoPromise(t *testing.T) {
	const maxSeed = 60
	for behavior, expectedKinds := range map[string][]string{
		adversary.ForgeSlotFields:    {"body", "header: version", "header: import report", "header: export report", "header: loads"},
		adversary.ForgeSlotMap:       {"early change", "early freeze", "early seal", "ignored freeze", "omitted change", "false owner"},
		adversary.ForgeSlotRecords:   {"imported account", "imported replay record", "imported slot record", "signed copy"},
		adversary.ForgeSlotWitnesses: {"witness before the move", "witness of another shard"},
		adversary.ForgeSlotHeaders: {
			"proposed header without a certificate", "proposed header with another's certificate", "proposed implied certificate of a false child",
			"proposed implied certificate of a genuine header", "proposed implied certificate of another term", "submitted implied certificate of a false child",
		},
	} {
		t.Run(behavior, func(t *testing.T) {
			t.Parallel()
			counts, seed := map[string]int{}, uint64(1)
			for ; len(expectedKinds) > 0 || counts["completed moves"] == 0 || seed <= *minForgerySeedCount; seed++ {
				require.LessOrEqual(t, seed, max(maxSeed, *minForgerySeedCount), "missing forgeries %q", expectedKinds)
				result := runForgedMoves(seed, behavior)
				require.NoError(t, result.Violation, "seed %d", seed)
				maps.DeleteFunc(result.FaultCounts, func(kind string, _ int) bool { return !strings.HasPrefix(kind, "forged ") })
				for kind, count := range result.FaultCounts {
					counts[kind] += count
				}
				counts["completed moves"] += int(result.MoveCounts.Completed)
				counts["aborted moves"] += int(result.MoveCounts.Aborted)
				expectedKinds = slices.DeleteFunc(expectedKinds, func(kind string) bool { return counts["forged "+kind] > 0 })
			}
			t.Logf("%d seeds: %v", seed-1, counts)
		})
	}
}
