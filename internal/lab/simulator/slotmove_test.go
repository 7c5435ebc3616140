package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
)

func TestS17PromisesHoldWithACrashAndAPartitionAtEachStepOfAMove(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	const maxSeed = 500
	const maxAbortSeed = 2000 // About one seed in 240 aborts a move.
	var missing []faultKind
	for _, step := range []moveStep{stepCopy, stepFreeze, stepSeal, stepChange} {
		missing = append(missing, listMoveFaultKinds(step)...)
	}
	var completedCount, abortedCount uint64
	for seed := uint64(quickSeedCount + 1); len(missing) > 0 || completedCount == 0 || abortedCount == 0; seed++ {
		require.Less(t, seed, uint64(maxAbortSeed), "%d completed moves, no aborted move", completedCount)
		if len(missing) > 0 || completedCount == 0 {
			require.Less(t, seed, uint64(maxSeed), "%d completed moves, missing faults %v", completedCount, missing)
		}
		if c := drawConfiguration(seed, hosttest.NewWorld(seed).Random()); c.loadWindow == 0 || c.shape != (shape{9, 3, 7}) || c.faultDuration > 30*time.Second {
			continue // The other seeds have few moves for their cost.
		}
		result := RunSeed(seed, nil)
		require.NoError(t, result.Violation, "seed %d", seed)
		require.Zero(t, result.FaultCounts["operator-resume"], "seed %d needed validator resume", seed)
		missing = slices.DeleteFunc(missing, func(kind faultKind) bool { return result.FaultCounts[kind.name] > 0 })
		completedCount, abortedCount = completedCount+result.MoveCounts.Completed, abortedCount+result.MoveCounts.Aborted
	}
}
