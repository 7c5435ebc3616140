package scale

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/hardware"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
)

func newOptions() Options {
	return Options{
		Shape:          genesis.Shape{CommitteeCount: 3, RootSize: 13, EpochDuration: 8 * time.Second},
		ValidatorCount: 24, Hardware: hardware.Mixed, Rate: 10, Duration: 8 * time.Second, Seed: 1,
		Workload: "uniform", WarmUp: 10 * time.Second, DrainTimeout: 10 * time.Second,
	}
}

func TestRunSettlesEveryTransferAndIsRepeatable(t *testing.T) {
	longtest.SkipIfShort(t)
	report, err := Run(t.Context(), newOptions())
	require.NoError(t, err)
	require.Equal(t, []int{80, 80}, []int{report.Submitted, report.Settled})
	require.Positive(t, report.ReshuffleCount)
	require.Greater(t, report.SettleP50Millis, report.CommitP50Millis)
	require.Positive(t, report.Followers.RootBytesReceived.P50)
	require.Greater(t, report.RootMembers.RootMessagesSent.P50, report.Followers.RootMessagesSent.P50)

	repeated, err := Run(t.Context(), newOptions())
	require.NoError(t, err)
	require.Equal(t, report, repeated)
}

func TestFaultDelaysPaymentsAndLosesNone(t *testing.T) {
	longtest.SkipIfShort(t)
	const pauseDuration = 5 * time.Second
	options := newOptions()
	options.Hardware, options.LossPercent, options.Faults = "", 0.5, []string{"pause:committee-1@2s+" + pauseDuration.String(), "kill:leader-0@1s"}
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, report.Submitted, report.Settled)
	require.Greater(t, report.ByPayerCommittee[1].SettleMaxMillis, float64(pauseDuration.Milliseconds()))
}

// The first transfers wait for the whole outage.
func TestPaymentsSettleWithin10SecondsOfARebootOfAllMachines(t *testing.T) {
	longtest.SkipIfShort(t)
	const downtime = 8 * time.Second
	options := newOptions()
	options.Duration, options.DrainTimeout, options.Faults = 14*time.Second, 20*time.Second, []string{"kill:8%@1s", "reboot:all@1s+" + downtime.String()}
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, report.Submitted, report.Settled)
	require.Greater(t, report.SettleMaxMillis, float64(downtime.Milliseconds()))
	require.Less(t, report.SettleMaxMillis, float64((downtime + 10*time.Second).Milliseconds()))
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	for cause, edit := range map[string]func(*Options){
		"duration is 0s":             func(o *Options) { o.Duration = 0 },
		"rate is 0":                  func(o *Options) { o.Rate = 0 },
		"rate is 20000000":           func(o *Options) { o.Rate = maxTransferCount },
		`hardware profile is "wan"`:  func(o *Options) { o.Hardware = hardware.WAN },
		"validator count -1":         func(o *Options) { o.ValidatorCount = -1 },
		`fault is "kill:1%@1s+1s"`:   func(o *Options) { o.Faults = []string{"kill:1%@1s+1s"} },
		`fault target is "leader-3"`: func(o *Options) { o.Faults = []string{"kill:leader-3@1s"} },
		"round trip is 1ms":          func(o *Options) { o.RoundTrip = time.Millisecond },
		"shard count -1":             func(o *Options) { o.CommitteeCount = -1 },
	} {
		options := newOptions()
		edit(&options)
		_, err := Run(t.Context(), options)
		require.ErrorContains(t, err, cause)
	}
}

func TestRunStopsWhenCanceled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	options := newOptions()
	options.OnProgress = func(time.Duration) { cancel() }
	_, err := Run(ctx, options)
	require.ErrorIs(t, err, context.Canceled)
}

func TestConnectionsShareTheBandwidthOfALink(t *testing.T) {
	world := hosttest.NewWorld(1)
	l, endTimes := newLink(world, 8*segmentSize), map[string]int64{} // One segment in each microsecond.
	recordEnd := func(name string) func() { return func() { endTimes[name] = world.Elapsed().Microseconds() } }
	l.transmitMessage(1, transmission{10 * segmentSize, 1, recordEnd("large")})
	l.transmitMessage(1, transmission{segmentSize, 1, recordEnd("same peer")})
	l.transmitMessage(2, transmission{segmentSize, 1, recordEnd("other peer")})
	world.RunFor(time.Second)
	require.Equal(t, map[string]int64{"other peer": 2, "large": 11, "same peer": 12}, endTimes)
}

func TestThreadsShareTheProcessor(t *testing.T) {
	p, endTimes := &processor{world: hosttest.NewWorld(1), cores: 0.5, costFactor: 1}, map[string]time.Duration{}
	runWork := func(owner *thread, name string, cost time.Duration) {
		owner.runCallback(func() { p.runAfterWork(cost, func() { endTimes[name] = p.world.Elapsed() }) })
	}
	first := &thread{processor: p}
	runWork(first, "long", 10*timeSlice)
	runWork(first, "same thread", timeSlice)
	runWork(&thread{processor: p}, "other thread", timeSlice)
	p.world.RunFor(time.Second)
	require.Equal(t, map[string]time.Duration{"other thread": 4 * timeSlice, "long": 22 * timeSlice, "same thread": 24 * timeSlice}, endTimes)
}

const testRoundTrip = 100 * time.Millisecond

func TestIdleConnectionRepeatsSlowStart(t *testing.T) {
	world := hosttest.NewWorld(1)
	sender := newTCPSender(newLink(world, 0), 1, testRoundTrip, 0)
	measureMessage := func(idleTime time.Duration) time.Duration {
		world.RunFor(idleTime)
		start, isSent := world.Elapsed(), false
		sender.sendMessage(transmission{(1 + 2 + 4) * initialWindow * segmentSize, 0, func() { isSent = true }})
		world.RunUntil(func() bool { return isSent }, time.Minute)
		return world.Elapsed() - start
	}
	require.Equal(t, 2*testRoundTrip, measureMessage(0))
	require.Zero(t, measureMessage(testRoundTrip))
	require.Equal(t, 2*testRoundTrip, measureMessage(time.Minute))
}

func TestLossLimitsThroughputAndKeepsOrder(t *testing.T) {
	world, sentCount := hosttest.NewWorld(1), 0
	sender := newTCPSender(newLink(world, 1000), 1, testRoundTrip, 0.005)
	const messageSize, backlogLength = 12_500, 100
	var sendMessage func(index int)
	sendMessage = func(index int) {
		sender.sendMessage(transmission{messageSize, 0, func() {
			require.Equal(t, sentCount, index)
			sentCount++
			world.After(0, func() { sendMessage(index + backlogLength) })
		}})
	}
	for index := range backlogLength {
		sendMessage(index)
	}
	world.RunFor(100 * time.Second)
	sentBefore := sentCount
	world.RunFor(100 * time.Second)
	require.InDelta(t, 2, float64(8*messageSize*(sentCount-sentBefore))/100e6, 0.6, "Mbit/s, expected as by the Mathis formula")
}

func BenchmarkSmallNetworkAtFullLoad(b *testing.B) {
	options := newOptions()
	options.Shape, options.ValidatorCount = genesis.Shape{CommitteeCount: 4, EpochDuration: 30 * time.Second}, 100
	options.Workload, options.Rate, options.Duration = "retail", 6000, 20*time.Second
	for b.Loop() {
		_, err := Run(b.Context(), options)
		require.NoError(b, err)
	}
}
