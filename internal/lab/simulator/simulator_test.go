package simulator

import (
	"context"
	"io"
	"math"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
)

const quickSeedCount = 32

func TestPromisesHoldUnderEveryFaultKind(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	summary, err := RunSeeds(t.Context(), Options{FirstSeed: 1, SeedCount: quickSeedCount, WorkerCount: 4})
	require.NoError(t, err)
	require.Empty(t, summary.Failures)
	require.Equal(t, quickSeedCount, summary.SeedCount)
	require.Zero(t, summary.FaultCounts["operator-resume"], "runs that did not recover unaided")
	expectedFaults := []string{"twin", "adversary", "join", "exit"}
	for _, kind := range listFaultKinds() {
		expectedFaults = append(expectedFaults, kind.name)
	}
	for _, name := range expectedFaults {
		require.Positive(t, summary.FaultCounts[name], name)
	}
	for _, status := range []string{"settled", "rejected", "expired", "conflict"} {
		require.Positive(t, summary.StatusCounts[status], status)
	}
}

func TestBlocksThatOnlySuspendedValidatorsStoredAreChecked(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	const seed = 9700105 // All root members once lost power here, while they were suspended and had stored a block.
	var trace strings.Builder
	require.NoError(t, RunSeed(seed, &trace).Violation)
	heights := regexp.MustCompile(`msg="root block is final" state="height (\d+),`).FindAllStringSubmatch(trace.String(), -1)
	require.NotEmpty(t, heights)
	for index, match := range heights {
		require.Equal(t, strconv.Itoa(index+1), match[1])
	}
}

func TestOneSeedGivesOneTrace(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	const seedCount = 3
	traceHashes := map[uint64]bool{}
	for seed := range uint64(seedCount) {
		var firstTrace, secondTrace strings.Builder
		first := RunSeed(seed, &firstTrace)
		require.Equal(t, first, RunSeed(seed, &secondTrace))
		require.Equal(t, firstTrace.String(), secondTrace.String())
		require.Contains(t, firstTrace.String(), "root block is final")
		traceHashes[first.TraceHash] = true
	}
	require.Len(t, traceHashes, seedCount)
	require.Contains(t, traceHashes, RunSeed(0, nil).TraceHash, "tracing changed the run")
}

func TestRunSeedsRefusesInvalidOptions(t *testing.T) {
	for expected, options := range map[string]Options{
		"seed count 0 is outside":   {WorkerCount: 1},
		"exceed 64 bits":            {FirstSeed: math.MaxUint64, SeedCount: 2, WorkerCount: 1},
		"worker count 0":            {SeedCount: 1},
		"a seed count of 1, not 20": {SeedCount: 20, WorkerCount: 1, Trace: io.Discard},
	} {
		_, err := RunSeeds(t.Context(), options)
		require.ErrorContains(t, err, expected)
	}
}

func TestRunSeedsStopsOnCancellation(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := RunSeeds(ctx, Options{SeedCount: MaxSeedCount, WorkerCount: 1})
	require.ErrorIs(t, err, context.Canceled)
}

func BenchmarkRunSeed(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		require.NoError(b, RunSeed(seed, nil).Violation)
	}
}

func BenchmarkRunChangeSeed(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		require.NoError(b, RunChangeSeed(seed, nil).Violation)
	}
}
