package scale

import (
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"
	"time"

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
	ReshuffleCount int   `json:"reshuffle_count"`

	Submitted int          `json:"submitted"`
	Settled   int          `json:"settled"`
	CommitMS  Distribution `json:"commit_ms"`
	SettleMS  Distribution `json:"settle_ms"` // Of the settled transfers.

	RootMembers Rates `json:"root_members"`
	Followers   Rates `json:"followers"` // The validators outside the root committee.
}

func buildReport(options Options, parameters protocol.Parameters, machines []*machine) *Report {
	var commits, settlements []time.Duration
	var members, followers []usage
	for _, m := range machines {
		commits, settlements = append(commits, m.client.commitLatencies...), append(settlements, m.client.settleLatencies...)
		members, followers = append(members, m.memberUsage), append(followers, m.followerUsage)
	}
	convertToMilliseconds := func(latency time.Duration) float64 { return float64(latency.Milliseconds()) }
	minDuration := min(options.Duration, parameters.EpochDuration) / 2
	return &Report{
		ValidatorCount: len(machines), CommitteeCount: parameters.ShardCount, RootSize: parameters.RootSize,
		RoundMS: parameters.RootInterval.Milliseconds(), Settled: len(settlements),
		CommitMS: summarizeValues(commits, convertToMilliseconds), SettleMS: summarizeValues(settlements, convertToMilliseconds),
		RootMembers: computeRates(members, minDuration), Followers: computeRates(followers, minDuration),
	}
}

// WriteText writes the report as a table.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	writeRow := func(label string, d Distribution) {
		fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%.1f\t%.1f\n", label, d.Mean, d.P50, d.P99, d.Max)
	}
	fmt.Fprintf(table, "Simulated %d validators, %d committees, a root of %d and %d ms rounds; stand-in BLS, no block execution time\n",
		r.ValidatorCount, r.CommitteeCount, r.RootSize, r.RoundMS)
	fmt.Fprintf(table, "Settled %d of %d transfers; reshuffles: %d\n\tMean\tp50\tp99\tMax\n", r.Settled, r.Submitted, r.ReshuffleCount)
	writeRow("Committed after, ms", r.CommitMS)
	writeRow("Settled after, ms", r.SettleMS)
	for _, row := range r.RootMembers.listRows() {
		writeRow("Root member: "+row.label+"/s", *row.distribution)
	}
	for _, row := range r.Followers.listRows() {
		writeRow("Follower: "+row.label+"/s", *row.distribution)
	}
	return table.Flush()
}
