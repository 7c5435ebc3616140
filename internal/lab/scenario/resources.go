package scenario

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/internal/service/archive"
)

const (
	resourceSampleCount       = 233             // A prime, so that samples do not stay at one phase of the epoch.
	minResourceSampleInterval = 4 * time.Second // A sample costs a validator a few milliseconds.
	archiveResolutionMiB      = 1               // The archive grows by whole segments.
	memorySampleInterval      = 250 * time.Millisecond
)

// Spread summarizes one quantity over several validators or events.
type Spread struct {
	Mean    float64 `json:"mean"`
	Median  float64 `json:"median"`
	Maximum float64 `json:"max"`
}

// Resources holds, by the name of each resource, its use by this machine's validators at equal intervals.
type Resources map[string][]Spread

func computeSpread(values []float64) Spread {
	if len(values) == 0 {
		return Spread{}
	}
	sorted, sum := slices.Sorted(slices.Values(values)), 0.0
	for _, value := range sorted {
		sum += value
	}
	return Spread{Mean: sum / float64(len(sorted)), Median: sorted[len(sorted)/2], Maximum: sorted[len(sorted)-1]}
}

// repeatDuringLoad calls takeSample at each multiple of interval after loadStart, until the load ends.
func (r *runner) repeatDuringLoad(ctx context.Context, loadStart time.Time, interval time.Duration, takeSample func(context.Context)) {
	ctx, cancel := context.WithDeadline(ctx, loadStart.Add(r.scenario.Workload.Duration.Duration))
	defer cancel()
	for realtime.Sleep(ctx, interval-time.Since(loadStart)%interval) {
		takeSample(ctx)
	}
}

// measurePeakMemory returns the largest resident set of an honest validator during the load, in MiB.
// It returns 0 at once if the scenario sets no limit on it.
func (r *runner) measurePeakMemory(ctx context.Context, loadStart time.Time) (peakMiB int) {
	if r.scenario.Limits.MaxMemoryMiB == 0 {
		return 0
	}
	r.repeatDuringLoad(ctx, loadStart, memorySampleInterval, func(context.Context) {
		for _, index := range subtractIndices(r.cluster.ListLocal(), r.attackers) {
			peakMiB = max(peakMiB, int(r.cluster.Validators[index].MeasureResidentMiB()))
		}
	})
	return peakMiB
}

// sampleResources returns at the end of the load, or at once if the scenario does not limit growth.
func (r *runner) sampleResources(ctx context.Context, loadStart time.Time) Resources {
	if r.scenario.Limits.MaxGrowth == 0 || len(r.cluster.ListLocal()) == 0 {
		return nil
	}
	resources := Resources{}
	interval := max(r.scenario.Workload.Duration.Duration/resourceSampleCount, minResourceSampleInterval)
	r.repeatDuringLoad(ctx, loadStart, interval, func(ctx context.Context) {
		for name, values := range r.measureLocalUsage(ctx) {
			resources[name] = append(resources[name], computeSpread(values))
		}
	})
	return resources
}

// measureLocalUsage omits a validator that does not answer in time. checkProcesses reports a crash.
func (r *runner) measureLocalUsage(ctx context.Context) map[string][]float64 {
	indices := r.injector.filterLocal(r.monitor.listHonest())
	usages := make([]map[string]float64, len(indices))
	var requests sync.WaitGroup
	for position, index := range indices {
		requests.Go(func() { usages[position], _ = r.cluster.Validators[index].MeasureUsage(ctx) })
	}
	requests.Wait()
	values := make(map[string][]float64)
	for _, usage := range usages {
		for name, value := range usage {
			values[name] = append(values[name], value)
		}
	}
	return values
}

// checkGrowth compares the last quarter of the load with the second; the first is the warm-up. It checks
// the mean validator, and also the largest, which shows a leak in a single process.
func (l *Limits) checkGrowth(report *Report) {
	if report.Resources != nil && len(report.Resources) == 0 {
		report.addViolation("limits.max_growth is %v, but no validator could be sampled", l.MaxGrowth)
	}
	for _, name := range slices.Sorted(maps.Keys(report.Resources)) {
		samples := report.Resources[name]
		quarter := len(samples) / 4
		if quarter == 0 {
			report.addViolation("limits.max_growth is %v, but %s has %d samples, expected at least 4", l.MaxGrowth, name, len(samples))
			continue
		}
		if name == cluster.ArchiveUsageName {
			l.checkArchiveGrowth(report, samples)
			continue
		}
		var early, late Spread
		for index, sample := range samples[quarter : 2*quarter] {
			later := samples[len(samples)-quarter+index]
			early.Mean, early.Maximum = early.Mean+sample.Mean, early.Maximum+sample.Maximum
			late.Mean, late.Maximum = late.Mean+later.Mean, late.Maximum+later.Maximum
		}
		if late.Mean > l.MaxGrowth*early.Mean || late.Maximum > l.MaxGrowth*early.Maximum {
			report.addViolation("limits.max_growth is %v, but %s grew by a factor of %.2f in the mean and %.2f at the maximum",
				l.MaxGrowth, name, late.Mean/early.Mean, late.Maximum/early.Maximum)
		}
	}
}

// checkArchiveGrowth requires that the block archive, which fills for a day, grows at a steady rate and stops at its
// size limit. samples has at least 4 elements.
func (l *Limits) checkArchiveGrowth(report *Report, samples []Spread) {
	quarter, last := len(samples)/4, len(samples)-1
	early, late := samples[2*quarter].Mean-samples[quarter].Mean, samples[last].Mean-samples[last-quarter].Mean
	if late > max(l.MaxGrowth*early, early+archiveResolutionMiB) {
		report.addViolation("limits.max_growth is %v, but %s grew by %.1f in the second quarter and by %.1f in the last",
			l.MaxGrowth, cluster.ArchiveUsageName, early, late)
	}
	const limitMiB = archive.DevelopmentMaxBytes >> 20
	if index := slices.IndexFunc(samples, func(sample Spread) bool { return sample.Maximum > l.MaxGrowth*limitMiB }); index >= 0 {
		report.addViolation("limits.max_growth is %v, but %s reached %.0f with a max_archive_mib of %d",
			l.MaxGrowth, cluster.ArchiveUsageName, samples[index].Maximum, limitMiB)
	}
}
