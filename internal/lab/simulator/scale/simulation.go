// Package scale owns the fault-free simulation of full-size networks. It runs production validators
// under the network profile wan, and reports their traffic and the latency of payments. Votes use a
// stand-in for BLS, and only the work that processor lists takes time. docs/simulator.md has its results.
package scale

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/platform/hardware"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
)

const (
	// warmUpRounds, in root intervals, outlasts the views in which a starting root abstains (S6).
	warmUpRounds = 24
	// scoredEpoch is an epoch by which enough leaders have measured every capacity. With limited
	// bandwidth the load waits for it, for up to maxWarmUpEpochs epoch durations.
	scoredEpoch     = 5
	maxWarmUpEpochs = 10
	// drainTimeout bounds the wait for the transfers that are open when the load ends.
	drainTimeout = 10 * time.Second
	// accountsPerCommittee is small, because every member holds its own copy of the changed state.
	accountsPerCommittee = 100
	// maxTransferCount bounds the transfers of one run, which are scheduled before it starts.
	maxTransferCount = 10_000_000
)

// Options describes one run. Equal options give equal reports, on any number of cores.
type Options struct {
	genesis.Shape
	ValidatorCount int
	Hardware       string        // The profile whose bandwidths and CPU limits apply, or empty for no limits.
	Rate           int           // Transfers per second, between uniformly drawn accounts.
	Duration       time.Duration // Of the load and of the traffic measurement.
	Seed           uint64
	// OnProgress, if set, is called after each simulated second.
	OnProgress func(elapsed time.Duration)
}

func (o *Options) validateLoad() error {
	switch {
	case o.Duration < time.Second:
		return fmt.Errorf("duration is %v, expected at least 1s", o.Duration)
	case o.Rate < 1 || float64(o.Rate)*o.Duration.Seconds() > maxTransferCount:
		return fmt.Errorf("rate is %d for %v, expected at least 1 and at most %d transfers in total", o.Rate, o.Duration, maxTransferCount)
	}
	return nil
}

// Run simulates a network from its genesis.
func Run(ctx context.Context, options Options) (*Report, error) {
	profile := hardware.Profile{Hardware: options.Hardware, Network: hardware.WAN}
	if err := cmp.Or(profile.Validate(), options.validateLoad()); err != nil {
		return nil, err
	}
	parameters := options.GetParameters(options.ValidatorCount)
	initial, err := genesis.NewDevelopmentContext(ctx, genesis.Options{
		Seed: options.Seed, ValidatorCount: options.ValidatorCount, Parameters: parameters, Timestamp: hosttest.StartTime,
		AccountCount: uint64(max(parameters.ShardCount, 0)) * accountsPerCommittee,
	})
	if err != nil {
		return nil, err
	}
	n := newNetwork(options, profile.AssignLimits(options.ValidatorCount, options.Seed))
	if err := n.startValidators(ctx, initial); err != nil {
		return nil, err
	}
	isWarm := func() bool {
		return n.elapsed >= warmUpRounds*parameters.RootInterval && (options.Hardware == "" || n.getEpoch() >= scoredEpoch)
	}
	if err := n.runUntil(ctx, isWarm, warmUpRounds*parameters.RootInterval+maxWarmUpEpochs*parameters.EpochDuration); err != nil {
		return nil, err
	}
	startEpoch, submittedCount := n.getEpoch(), scheduleTransfers(n.machines, initial.Genesis, options)
	n.setMeasuring(true)
	if err := n.runFor(ctx, options.Duration); err != nil {
		return nil, err
	}
	n.setMeasuring(false)
	if err := n.runUntil(ctx, func() bool { return countSettled(n.machines) == submittedCount }, drainTimeout); err != nil {
		return nil, err
	}
	report := buildReport(options, parameters, n.machines)
	report.Submitted, report.ReshuffleCount = submittedCount, int(n.getEpoch()-startEpoch)
	return report, nil
}
