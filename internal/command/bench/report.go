package bench

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/audit"
)

const (
	// WindowDuration is the span of scheduled send times that one element of Report.Windows covers.
	WindowDuration = 10 * time.Second
	// minFailureLatency is the least latency counted for an expired or unresolved transfer, so that a
	// short validity or drain timeout cannot improve a percentile.
	minFailureLatency = client.DefaultValidity
)

// Summary describes a group of transfers. Latencies start at the scheduled send time. A rejection counts
// toward the commit latency only.
type Summary struct {
	Submitted  int `json:"submitted"`
	Settled    int `json:"settled"`
	Rejected   int `json:"rejected"`
	Expired    int `json:"expired"`
	Unresolved int `json:"unresolved"`
	// Busy counts the transfers that got that answer at least once, whatever their outcome.
	Busy int `json:"busy"`

	CommitP50Millis float64 `json:"commit_p50_ms"`
	CommitP99Millis float64 `json:"commit_p99_ms"`
	SettleP50Millis float64 `json:"settle_p50_ms"`
	SettleP99Millis float64 `json:"settle_p99_ms"`
	SettleMaxMillis float64 `json:"settle_max_ms"`
}

// Latencies holds the figures that follow from the outcomes of a schedule.
type Latencies struct {
	Summary
	// ElapsedSeconds runs from offset 0 to the last settlement, or to the last scheduled send if that is later.
	ElapsedSeconds   float64 `json:"elapsed_seconds"`
	SettledPerSecond float64 `json:"settled_per_second"`
	// WorstCommitteeSettleP99Millis is the maximum over ByPayerCommittee and ByPayeeCommittee.
	WorstCommitteeSettleP99Millis float64 `json:"worst_committee_settle_p99_ms"`

	ReshuffleImpact ReshuffleImpact `json:"reshuffle_impact"`

	ByPayerCommittee []Summary `json:"by_payer_committee"`
	ByPayeeCommittee []Summary `json:"by_payee_committee"`
	Windows          []Summary `json:"windows"`
	Outcomes         []Outcome `json:"-"` // By row.
}

// Report is the result of a run.
type Report struct {
	Latencies
	ReshuffleCount int `json:"reshuffle_count"`
	// SendLagP99Millis is the part of the latencies that the load generator caused by sending late.
	SendLagP99Millis float64 `json:"send_lag_p99_ms"`

	Usage

	Audit      *audit.Report `json:"audit"` // After the load; nil if that audit could not finish.
	Violations []string      `json:"violations"`
	Passed     bool          `json:"passed"`
}

// SummarizeOutcomes returns the figures of a run whose epochs switched at the ascending switchOffsets.
func SummarizeOutcomes(schedule Schedule, outcomes []Outcome, shardCount int, switchOffsets []time.Duration) Latencies {
	report := buildReport(schedule, outcomes, shardCount)
	report.measureReshuffles(schedule, switchOffsets)
	return report.Latencies
}

func buildReport(schedule Schedule, outcomes []Outcome, shardCount int) *Report {
	elapsed := schedule.getDuration()
	report := &Report{Latencies: Latencies{Outcomes: outcomes}, Violations: []string{}, Passed: true}
	var groupings sync.WaitGroup
	groupings.Go(func() { report.Summary = summarizeGroups(outcomes, 1, func(int) int { return 0 })[0] })
	groupings.Go(func() {
		report.ByPayerCommittee = summarizeGroups(outcomes, shardCount, func(row int) int { return int(outcomes[row].PayerShard) })
	})
	groupings.Go(func() {
		report.ByPayeeCommittee = summarizeGroups(outcomes, shardCount, func(row int) int { return int(outcomes[row].PayeeShard) })
	})
	report.Windows = summarizeWindows(schedule, outcomes, WindowDuration)
	groupings.Wait()
	for _, committee := range slices.Concat(report.ByPayerCommittee, report.ByPayeeCommittee) {
		report.WorstCommitteeSettleP99Millis = max(report.WorstCommitteeSettleP99Millis, committee.SettleP99Millis)
	}
	for row, result := range outcomes {
		if result.Status == client.StatusSettled {
			elapsed = max(elapsed, schedule[row].Offset+result.EndLatency)
		}
	}
	report.ElapsedSeconds = roundFigure(elapsed.Seconds())
	if elapsed > 0 {
		report.SettledPerSecond = roundFigure(float64(report.Settled) / elapsed.Seconds())
	}
	return report
}

// FilterRows returns the counts and latencies of the rows of schedule that match isIncluded.
func (r *Report) FilterRows(schedule Schedule, isIncluded func(*Entry, *Outcome) bool) *Report {
	var entries Schedule
	var outcomes []Outcome
	for row := range schedule {
		if isIncluded(&schedule[row], &r.Outcomes[row]) {
			entries, outcomes = append(entries, schedule[row]), append(outcomes, r.Outcomes[row])
		}
	}
	return buildReport(entries, outcomes, len(r.ByPayerCommittee))
}

// addViolations records the results of checks; nil is a check that passed.
func (r *Report) addViolations(results ...error) {
	for _, err := range results {
		if err != nil {
			r.Violations, r.Passed = append(r.Violations, err.Error()), false
		}
	}
}

// summarizeWindows groups by scheduled time. A window includes its end, so 60 s make six of 10 s.
func summarizeWindows(schedule Schedule, outcomes []Outcome, duration time.Duration) []Summary {
	getWindow := func(offset time.Duration) int { return int((offset - 1) / duration) }
	return summarizeGroups(outcomes, getWindow(schedule.getDuration())+1, func(row int) int { return getWindow(schedule[row].Offset) })
}

func summarizeGroups(outcomes []Outcome, groupCount int, getGroup func(row int) int) []Summary {
	groups, sizes := make([]sampleGroup, groupCount), make([]int, groupCount)
	for row := range outcomes {
		sizes[getGroup(row)]++
	}
	for index, size := range sizes {
		groups[index] = sampleGroup{commitLatencies: make(latencySamples, 0, size), settleLatencies: make(latencySamples, 0, size)}
	}
	for row := range outcomes {
		groups[getGroup(row)].addOutcome(&outcomes[row])
	}
	summaries := make([]Summary, groupCount)
	for index := range groups {
		summaries[index] = groups[index].computeSummary()
	}
	return summaries
}

// sampleGroup keeps every latency of a group, so its percentiles are exact.
type sampleGroup struct {
	counts                           Summary
	commitLatencies, settleLatencies latencySamples
}

func (g *sampleGroup) addOutcome(result *Outcome) {
	failureLatency := max(result.EndLatency, minFailureLatency)
	g.counts.Submitted++
	if result.WasBusy {
		g.counts.Busy++
	}
	if result.isExecuted() {
		g.commitLatencies = append(g.commitLatencies, result.CommitLatency)
	} else {
		g.commitLatencies = append(g.commitLatencies, failureLatency)
	}
	switch result.Status {
	case client.StatusSettled:
		g.counts.Settled++
		g.settleLatencies = append(g.settleLatencies, result.EndLatency)
	case client.StatusRejected:
		g.counts.Rejected++
	case client.StatusExpired:
		g.counts.Expired++
		g.settleLatencies = append(g.settleLatencies, failureLatency)
	default:
		g.counts.Unresolved++
		g.settleLatencies = append(g.settleLatencies, failureLatency)
	}
}

func (g *sampleGroup) computeSummary() Summary {
	summary := g.counts
	summary.CommitP50Millis = g.commitLatencies.computePercentileMillis(50)
	summary.CommitP99Millis = g.commitLatencies.computePercentileMillis(99)
	summary.SettleP50Millis = g.settleLatencies.computePercentileMillis(50)
	summary.SettleP99Millis = g.settleLatencies.computePercentileMillis(99)
	summary.SettleMaxMillis = g.settleLatencies.computePercentileMillis(100)
	return summary
}

func roundFigure(value float64) float64 { return math.Round(value*1000) / 1000 }
