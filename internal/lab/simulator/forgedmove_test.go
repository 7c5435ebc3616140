package simulator

import (
	"flag"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/adversary"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/protocol"
)

// fullForgerySeedCount suffices for every kind of forgery.
const fullForgerySeedCount = 40

var forgerySeedCount = flag.Uint64("forgery-seeds", 6, "number of seeds for each forging behavior; from 40, every kind of forgery must occur")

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
	longtest.SkipIfShort(t)
	t.Parallel()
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
			counts := map[string]int{}
			var moveCounts rootchain.MoveCounts
			for seed := uint64(1); seed <= *forgerySeedCount; seed++ {
				result := runForgedMoves(seed, behavior)
				require.NoError(t, result.Violation, "seed %d", seed)
				for _, kind := range expectedKinds {
					counts[kind] += result.FaultCounts["forged "+kind]
				}
				moveCounts.Completed += result.MoveCounts.Completed
				moveCounts.Aborted += result.MoveCounts.Aborted
			}
			t.Logf("moves %+v, forgeries %v", moveCounts, counts)
			require.Positive(t, moveCounts.Completed)
			require.Positive(t, slices.Max(slices.Collect(maps.Values(counts))))
			for kind, count := range counts {
				require.True(t, count > 0 || *forgerySeedCount < fullForgerySeedCount, "forgery %q has not occurred", kind)
			}
		})
	}
}
