package bench

import (
	"context"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/platform/hardware"
	"github.com/salvora/salvora/internal/service/metrics"
)

// Usage is what the load cost. A member's figure for each transfer divides by the transfers that the mean
// committee executed.
type Usage struct {
	// MeasuredValidators is all validators of a local cluster. With several machines, it is those that ran
	// from the start of the load to its end. The byte counts always cover only the latter.
	MeasuredValidators  int     `json:"measured_validators"`
	ValidatorCPUSeconds float64 `json:"validator_cpu_seconds"`
	MemberCPUMicros     float64 `json:"cpu_us_per_transfer_per_member"`
	// The byte counts cover all traffic between validators, and none with clients.
	MedianReceivedBytes float64 `json:"median_received_bytes_per_transfer"`
	MaxSentBytes        float64 `json:"max_sent_bytes_per_transfer"`
	GeneratorCPUMicros  float64 `json:"generator_cpu_us_per_transfer"`
	// EntryCPUMicros is an estimate, made only in ModeWallet, that needs validators of equal speed.
	EntryCPUMicros float64 `json:"entry_cpu_us_per_payment,omitzero"`
}

// usageSample holds the totals at one instant.
type usageSample struct {
	validators []*metrics.Usage
	urls       map[int]string // Of the APIs of validators, by index.
	// localCPUSeconds includes processes that were killed. It is set only if isLocal.
	localCPUSeconds  float64
	isLocal          bool
	generatorCPUTime time.Duration
}

func sampleUsage(ctx context.Context, c *cluster.Cluster) (sample usageSample, err error) {
	sample.validators, sample.urls = c.QueryUsage(ctx), make(map[int]string)
	for index := range c.Validators {
		sample.urls[index] = c.Validators[index].APIURL
	}
	sample.generatorCPUTime = hardware.GetProcessCPUTime()
	if sample.isLocal = len(c.ListLocal()) == len(c.Validators); sample.isLocal {
		sample.localCPUSeconds, err = c.GetCPUSeconds()
	}
	return sample, err
}

// measureUsage sets Usage from the samples around the load.
func (r *Report) measureUsage(start, end usageSample, callsByURL map[string]int) {
	var cpuSeconds float64
	var sentBytes, receivedBytes, validatorSeconds []float64
	var callCounts []int
	for index, first := range start.validators {
		if last := end.validators[index]; first != nil && last != nil && first.StartUnixSeconds == last.StartUnixSeconds {
			cpuSeconds += last.CPUSeconds - first.CPUSeconds
			validatorSeconds, callCounts = append(validatorSeconds, last.CPUSeconds-first.CPUSeconds), append(callCounts, callsByURL[end.urls[index]])
			sentBytes, receivedBytes = append(sentBytes, last.SentBytes-first.SentBytes), append(receivedBytes, last.ReceivedBytes-first.ReceivedBytes)
		}
	}
	r.MeasuredValidators, r.EntryCPUMicros = len(sentBytes), estimateEntryCPUMicros(validatorSeconds, callCounts)
	if end.isLocal {
		cpuSeconds, r.MeasuredValidators = max(end.localCPUSeconds-start.localCPUSeconds, 0), len(end.validators)
	}
	r.ValidatorCPUSeconds = roundFigure(cpuSeconds)
	r.GeneratorCPUMicros = roundFigure(float64((end.generatorCPUTime - start.generatorCPUTime).Microseconds()) / float64(r.Submitted))
	if transferCount := float64(r.Settled+r.Rejected) / float64(len(r.ByPayerCommittee)); transferCount > 0 {
		r.MemberCPUMicros = roundFigure(cpuSeconds * 1e6 / float64(max(r.MeasuredValidators, 1)) / transferCount)
		slices.Sort(receivedBytes)
		if len(receivedBytes) > 0 {
			r.MedianReceivedBytes = roundFigure(receivedBytes[len(receivedBytes)/2] / transferCount)
			r.MaxSentBytes = roundFigure(slices.Max(sentBytes) / transferCount)
		}
	}
}
