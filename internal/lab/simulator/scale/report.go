package scale

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/salvora/salvora/internal/command/bench"
	"github.com/salvora/salvora/internal/lab/scorereport"
	"github.com/salvora/salvora/internal/platform/hardware"
	"github.com/salvora/salvora/protocol"
)

// Distribution summarizes a list of values, to one decimal digit. It is zero for an empty list.
type Distribution struct {
	Mean float64 `json:"mean"`
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	Max  float64 `json:"max"`
}

func summarizeValues[T any](items []T, getValue func(T) float64) Distribution {
	if len(items) == 0 {
		return Distribution{}
	}
	roundValue := func(value float64) float64 { return math.Round(10*value) / 10 }
	values, sum := make([]float64, len(items)), 0.0
	for index, item := range items {
		values[index], sum = roundValue(getValue(item)), sum+getValue(item)
	}
	slices.Sort(values)
	count := len(values)
	return Distribution{roundValue(sum / float64(count)), values[count/2], values[count*99/100], values[count-1]}
}

// Rates holds per-second figures, distributed over the validators of one role. Root traffic is
// consensus, submissions and the distribution of final blocks. Bytes exclude framing, TLS and TCP.
type Rates struct {
	RootBlocks           Distribution `json:"root_blocks"`
	RootBytesSent        Distribution `json:"root_bytes_sent"`
	RootBytesReceived    Distribution `json:"root_bytes_received"`
	RootMessagesSent     Distribution `json:"root_messages_sent"`
	RootMessagesReceived Distribution `json:"root_messages_received"`
	OtherBytesSent       Distribution `json:"other_bytes_sent"`
	OtherMessagesSent    Distribution `json:"other_messages_sent"`
	BLSVerifications     Distribution `json:"bls_verifications"`
	CPUMillis            Distribution `json:"cpu_ms"`
}

// ratesRow names a field of Rates.
type ratesRow struct {
	label        string
	distribution *Distribution
}

func (r *Rates) listRows() [counterCount]ratesRow {
	return [...]ratesRow{
		counterRootBlocks:           {"final root blocks", &r.RootBlocks},
		counterRootBytesSent:        {"root bytes sent", &r.RootBytesSent},
		counterRootBytesReceived:    {"root bytes received", &r.RootBytesReceived},
		counterRootMessagesSent:     {"root messages sent", &r.RootMessagesSent},
		counterRootMessagesReceived: {"root messages received", &r.RootMessagesReceived},
		counterOtherBytesSent:       {"other bytes sent", &r.OtherBytesSent},
		counterOtherMessagesSent:    {"other messages sent", &r.OtherMessagesSent},
		counterVerifications:        {"BLS verifications", &r.BLSVerifications},
		counterCPUMillis:            {"CPU ms", &r.CPUMillis},
	}
}

// computeRates skips the usages that are shorter than minDuration, in which one burst sets the rate.
func computeRates(usages []usage, minDuration time.Duration) (rates Rates) {
	usages = slices.DeleteFunc(usages, func(u usage) bool { return u.duration < minDuration })
	for counter, row := range rates.listRows() {
		*row.distribution = summarizeValues(usages, func(u usage) float64 { return float64(u.counters[counter]) / u.duration.Seconds() })
	}
	return rates
}

// Report is the result of a run. Every figure is simulated.
type Report struct {
	ValidatorCount int   `json:"validators"`
	CommitteeCount int   `json:"committees"`
	RootSize       int   `json:"root_size"`
	RoundMS        int64 `json:"round_ms"`

	bench.Latencies
	// Burst describes the transfers of Options.BurstRate, which the other figures exclude.
	Burst          bench.Summary  `json:"burst,omitzero"`
	ReshuffleCount int            `json:"reshuffle_count"`
	RefusalCounts  map[string]int `json:"refusals_by_reason"`
	ResendCount    int            `json:"resend_count"`
	// CPUMillisByClass is per second and validator.
	CPUMillisByClass map[string]Distribution `json:"cpu_ms_by_class"`
	Scores           *scorereport.Report     `json:"scores"`

	RootMembers Rates `json:"root_members"`
	Followers   Rates `json:"followers"` // The validators outside the root committee.
}

func buildReport(options Options, parameters protocol.Parameters, machines []*machine) *Report {
	var members, followers []usage
	cpuMillis := map[string][]float64{}
	for _, m := range machines {
		members, followers = append(members, m.memberUsage), append(followers, m.followerUsage)
		total := m.memberUsage.counters[counterCPUMillis] + m.followerUsage.counters[counterCPUMillis]
		cpuMillis[m.class] = append(cpuMillis[m.class], float64(total)/options.Duration.Seconds())
	}
	minDuration := min(options.Duration, parameters.EpochDuration) / 2
	report := &Report{
		ValidatorCount: len(machines), CommitteeCount: parameters.ShardCount, RootSize: parameters.GetRootSize(len(machines)),
		RoundMS: parameters.RootInterval.Milliseconds(), CPUMillisByClass: map[string]Distribution{},
		RootMembers: computeRates(members, minDuration), Followers: computeRates(followers, minDuration),
	}
	for _, class := range hardware.ListClasses() {
		report.CPUMillisByClass[class.Limits.Class] = summarizeValues(cpuMillis[class.Limits.Class], func(value float64) float64 { return value })
	}
	return report
}

// WriteText writes the report as a table.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	writeRow := func(label string, d Distribution) {
		fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%.1f\t%.1f\n", label, d.Mean, d.P50, d.P99, d.Max)
	}
	fmt.Fprintf(table, "Simulated %d validators, %d committees, a root of %d and %d ms rounds; stand-in BLS\n",
		r.ValidatorCount, r.CommitteeCount, r.RootSize, r.RoundMS)
	fmt.Fprintf(table, "Settled %d of %d transfers; expired %d, rejected %d, unresolved %d; resends %d; reshuffles at %v s\n",
		r.Settled, r.Submitted, r.Expired, r.Rejected, r.Unresolved, r.ResendCount, r.ReshuffleImpact.SwitchSeconds)
	for _, reason := range slices.Sorted(maps.Keys(r.RefusalCounts)) {
		fmt.Fprintf(table, "Refused %d times: %s\n", r.RefusalCounts[reason], reason)
	}
	fmt.Fprintf(table, "Committed after, ms: p50 %.0f, p99 %.0f\n", r.CommitP50Millis, r.CommitP99Millis)
	fmt.Fprintf(table, "Settled after, ms: p50 %.0f, p99 %.0f, max %.0f; worst committee's p99 %.0f\n",
		r.SettleP50Millis, r.SettleP99Millis, r.SettleMaxMillis, r.WorstCommitteeSettleP99Millis)
	if b := r.Burst; b.Submitted > 0 {
		fmt.Fprintf(table, "Burst: settled %d of %d, expired %d; p99 %.0f ms\n", b.Settled, b.Submitted, b.Expired, b.SettleP99Millis)
	}
	fmt.Fprintf(table, "Reshuffles invisible: %t; %s\n", r.ReshuffleImpact.IsInvisible, r.ReshuffleImpact.FormatFigures())
	fmt.Fprintln(table, r.Scores)
	fmt.Fprintf(table, "p99 by %v window, ms:", bench.WindowDuration)
	for _, window := range r.Windows {
		fmt.Fprintf(table, " %.0f", window.SettleP99Millis)
	}
	fmt.Fprintf(table, "\np99 by second, ms: %.0f\nSettled by second: %.0f\n\tMean\tp50\tp99\tMax\n",
		r.ReshuffleImpact.SettleP99MillisBySecond, r.ReshuffleImpact.SettledBySecond)
	for _, class := range hardware.ListClasses() {
		writeRow("Class "+class.Limits.Class+": CPU ms/s", r.CPUMillisByClass[class.Limits.Class])
	}
	for _, row := range r.RootMembers.listRows() {
		writeRow("Root member: "+row.label+"/s", *row.distribution)
	}
	for _, row := range r.Followers.listRows() {
		writeRow("Follower: "+row.label+"/s", *row.distribution)
	}
	return table.Flush()
}
