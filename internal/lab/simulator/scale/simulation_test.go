package scale

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/platform/hardware"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
)

func newOptions() Options {
	return Options{
		Shape:          genesis.Shape{CommitteeCount: 3, RootSize: 13, EpochDuration: 8 * time.Second},
		ValidatorCount: 24, Hardware: hardware.Mixed, Rate: 10, Duration: 8 * time.Second, Seed: 1,
	}
}

func TestRunSettlesEveryTransferAndIsRepeatable(t *testing.T) {
	report, err := Run(t.Context(), newOptions())
	require.NoError(t, err)
	require.Equal(t, []int{80, 80}, []int{report.Submitted, report.Settled})
	require.Positive(t, report.ReshuffleCount)
	require.Greater(t, report.SettleMS.P50, report.CommitMS.P50)
	require.Positive(t, report.Followers.RootBytesReceived.P50)
	require.Greater(t, report.RootMembers.RootMessagesSent.P50, report.Followers.RootMessagesSent.P50)

	repeated, err := Run(t.Context(), newOptions())
	require.NoError(t, err)
	require.Equal(t, report, repeated)
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	for cause, edit := range map[string]func(*Options){
		"duration is 0s":            func(o *Options) { o.Duration = 0 },
		"rate is 0":                 func(o *Options) { o.Rate = 0 },
		"rate is 10000000":          func(o *Options) { o.Rate = maxTransferCount },
		`hardware profile is "wan"`: func(o *Options) { o.Hardware = hardware.WAN },
		"validator count -1":        func(o *Options) { o.ValidatorCount = -1 },
		"shard count -1":            func(o *Options) { o.CommitteeCount = -1 },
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
	l.transmitMessage(1, 10*segmentSize, recordEnd("large"))
	l.transmitMessage(1, segmentSize, recordEnd("same peer"))
	l.transmitMessage(2, segmentSize, recordEnd("other peer"))
	world.RunFor(time.Second)
	require.Equal(t, map[string]int64{"other peer": 2, "large": 11, "same peer": 12}, endTimes)
}

func TestProcessorQueuesWorkAtItsCoreLimit(t *testing.T) {
	p := processor{world: hosttest.NewWorld(1), cores: 0.5}
	require.Equal(t, 2*time.Millisecond, p.addWork(time.Millisecond))
	p.world.RunFor(time.Millisecond)
	require.Equal(t, 3*time.Millisecond, p.addWork(time.Millisecond))
}
