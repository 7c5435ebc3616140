package simulator

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// MaxSeedCount bounds Options.SeedCount.
const MaxSeedCount = 10_000_000

// Options selects consecutive seeds.
type Options struct {
	FirstSeed   uint64
	SeedCount   int
	WorkerCount int
	// HasChanges selects RunChangeSeed.
	HasChanges bool
	// Trace, if not nil, receives the log of the run. It needs a SeedCount of 1.
	Trace io.Writer
	// OnProgress, if not nil, is called after each seed, one call at a time.
	OnProgress func(result Result, finishedCount int)
}

// Failure is a seed that broke an invariant or did not recover.
type Failure struct {
	Seed      uint64 `json:"seed"`
	Violation string `json:"violation"`
}

// Summary adds up the results of several seeds. It does not depend on Options.WorkerCount.
type Summary struct {
	SeedCount int       `json:"seed_count"`
	Failures  []Failure `json:"failures"`
	Passed    bool      `json:"passed"`
	// TraceHash is the sum of the seeds' trace hashes, modulo 2^64.
	TraceHash uint64 `json:"trace_hash,string"`

	SimulatedMillis    int64          `json:"simulated_ms"`
	EpochCount         int            `json:"epoch_count"`
	CompletedMoveCount uint64         `json:"completed_move_count"`
	AbortedMoveCount   uint64         `json:"aborted_move_count"`
	FaultCounts        map[string]int `json:"faults"`
	StatusCounts       map[string]int `json:"transfers"`
	RecoveryP50Millis  int64          `json:"recovery_p50_ms"`
	RecoveryP99Millis  int64          `json:"recovery_p99_ms"`
	RecoveryMaxMillis  int64          `json:"recovery_max_ms"`
	SlowestSeed        uint64         `json:"slowest_seed"` // Has the longest recovery.

	recoveries []recovery
}

type recovery struct {
	seed     uint64
	duration time.Duration
}

// RunSeeds simulates the seeds in parallel. A failed seed is part of the Summary, not an error.
func RunSeeds(ctx context.Context, options Options) (*Summary, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	summary := &Summary{Failures: []Failure{}, FaultCounts: map[string]int{}, StatusCounts: map[string]int{}}
	runSeed := RunSeed
	if options.HasChanges {
		runSeed = RunChangeSeed
	}
	var mutex sync.Mutex
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(options.WorkerCount)
	for index := 0; index < options.SeedCount && groupCtx.Err() == nil; index++ {
		group.Go(func() error {
			result := runSeed(options.FirstSeed+uint64(index), options.Trace)
			mutex.Lock()
			defer mutex.Unlock()
			summary.addResult(result)
			if options.OnProgress != nil {
				options.OnProgress(result, summary.SeedCount)
			}
			return nil
		})
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return nil, fmt.Errorf("stopped after %d of %d seeds: %w", summary.SeedCount, options.SeedCount, err)
	}
	summary.finishSummary()
	return summary, nil
}

func (o *Options) validate() error {
	switch {
	case o.SeedCount < 1 || o.SeedCount > MaxSeedCount:
		return fmt.Errorf("seed count %d is outside the range [1, %d]", o.SeedCount, MaxSeedCount)
	case o.FirstSeed > math.MaxUint64-uint64(o.SeedCount-1):
		return fmt.Errorf("%d seeds from seed %d exceed 64 bits", o.SeedCount, o.FirstSeed)
	case o.WorkerCount < 1:
		return fmt.Errorf("worker count %d is below 1", o.WorkerCount)
	case o.Trace != nil && o.SeedCount > 1:
		return fmt.Errorf("a trace needs a seed count of 1, not %d", o.SeedCount)
	}
	return nil
}

// WriteText writes the summary for a terminal.
func (s *Summary) WriteText(writer io.Writer) error {
	var text strings.Builder
	for _, failure := range s.Failures {
		fmt.Fprintf(&text, "seed %d failed %s\n", failure.Seed, failure.Violation)
	}
	fmt.Fprintf(&text, "seeds: %d passed, %d failed; trace hash %d\n", s.SeedCount-len(s.Failures), len(s.Failures), s.TraceHash)
	fmt.Fprintf(&text, "simulated: %v, %d epochs\n", time.Duration(s.SimulatedMillis)*time.Millisecond, s.EpochCount)
	fmt.Fprintf(&text, "slot moves: %d completed, %d aborted\n", s.CompletedMoveCount, s.AbortedMoveCount)
	fmt.Fprintf(&text, "faults: %s\ntransfers: %s\n", formatCounts(s.FaultCounts), formatCounts(s.StatusCounts))
	fmt.Fprintf(&text, "recovery: p50 %d ms, p99 %d ms, longest %d ms (seed %d)\n",
		s.RecoveryP50Millis, s.RecoveryP99Millis, s.RecoveryMaxMillis, s.SlowestSeed)
	_, err := io.WriteString(writer, text.String())
	return err
}

func formatCounts(counts map[string]int) string {
	var entries []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		entries = append(entries, fmt.Sprint(counts[name], " ", name))
	}
	return cmp.Or(strings.Join(entries, ", "), "none")
}

func (s *Summary) addResult(result Result) {
	s.SeedCount++
	s.TraceHash += result.TraceHash
	s.SimulatedMillis += result.SimulatedTime.Milliseconds()
	s.EpochCount += result.EpochCount
	s.CompletedMoveCount += result.MoveCounts.Completed
	s.AbortedMoveCount += result.MoveCounts.Aborted
	for name, count := range result.FaultCounts {
		s.FaultCounts[name] += count
	}
	for name, count := range result.StatusCounts {
		s.StatusCounts[name] += count
	}
	if result.Violation != nil {
		s.Failures = append(s.Failures, Failure{result.Seed, result.Violation.Error()})
	} else {
		s.recoveries = append(s.recoveries, recovery{result.Seed, result.RecoveryTime})
	}
}

func (s *Summary) finishSummary() {
	s.Passed = len(s.Failures) == 0
	slices.SortFunc(s.Failures, func(left, right Failure) int { return cmp.Compare(left.Seed, right.Seed) })
	slices.SortFunc(s.recoveries, func(left, right recovery) int {
		return cmp.Or(cmp.Compare(left.duration, right.duration), cmp.Compare(left.seed, right.seed))
	})
	if count := len(s.recoveries); count > 0 {
		s.RecoveryP50Millis = s.recoveries[count/2].duration.Milliseconds()
		s.RecoveryP99Millis = s.recoveries[count*99/100].duration.Milliseconds()
		s.RecoveryMaxMillis, s.SlowestSeed = s.recoveries[count-1].duration.Milliseconds(), s.recoveries[count-1].seed
	}
}
