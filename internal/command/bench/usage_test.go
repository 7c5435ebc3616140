package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/service/metrics"
)

func TestUsageOmitsRemoteValidatorsThatStoppedOrRestarted(t *testing.T) {
	start := usageSample{validators: []*metrics.Usage{{CPUSeconds: 1}, {}, {}, {}, {}, nil}}
	end := usageSample{generatorCPUTime: time.Millisecond, validators: []*metrics.Usage{
		{CPUSeconds: 2, SentBytes: 100, ReceivedBytes: 900}, {CPUSeconds: 2, SentBytes: 700, ReceivedBytes: 100}, {CPUSeconds: 3, ReceivedBytes: 200},
		{StartUnixSeconds: 1, CPUSeconds: 50, SentBytes: 9000}, nil, {CPUSeconds: 50},
	}}
	report := Report{Latencies: Latencies{Summary: Summary{Submitted: 200, Settled: 200}, ByPayerCommittee: make([]Summary, 2)}}
	report.measureUsage(start, end, nil)
	expected := Usage{MeasuredValidators: 3, ValidatorCPUSeconds: 6, MemberCPUMicros: 20_000, MedianReceivedBytes: 2, MaxSentBytes: 7, GeneratorCPUMicros: 5}
	require.Equal(t, expected, report.Usage)

	end.isLocal, end.localCPUSeconds = true, 60
	report.measureUsage(start, end, nil)
	expected.MeasuredValidators, expected.ValidatorCPUSeconds, expected.MemberCPUMicros = 6, 60, 100_000
	require.Equal(t, expected, report.Usage)
}

func TestEntryCPUIsTheExcessOverTheOtherValidators(t *testing.T) {
	require.InDelta(t, 200, estimateEntryCPUMicros([]float64{1, 3, 3, 4}, []int{0, 0, 5000, 10_000}), 0)
	require.Zero(t, estimateEntryCPUMicros([]float64{1, 3}, []int{1, 1}))
}
