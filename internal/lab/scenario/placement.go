package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/salvora/salvora/internal/command/bench"
	"github.com/salvora/salvora/internal/platform/realtime"
)

// Placement spreads a scenario's validators over several machines, as the same fields of
// cluster.Options do. The zero value runs them all on this machine.
//
// The machines exchange no commands. Each one follows the scenario's timeline from LoadTime, resolves
// the selectors with the same seed, and applies each fault to its own validators.
type Placement struct {
	Hosts     []string
	HostIndex int // -1 on the machine that runs the load.
	BasePort  int
	// LoadAddress is where the load machine listens for the others. With it, the machines agree on GenesisTime, and
	// LoadTime is only a lower bound.
	LoadAddress string
	GenesisTime time.Time
	LoadTime    time.Time // default: as soon as the validators are ready
}

// IsValidatorHost reports whether this machine calls RunPart rather than Run.
func (p Placement) IsValidatorHost() bool { return len(p.Hosts) > 0 && p.HostIndex >= 0 }

func (p Placement) validate(s *Scenario) error {
	needsProcesses := s.Limits.MaxMemoryMiB > 0 || s.Limits.MaxGrowth > 0 || s.Limits.Handover != HandoverLimits{} ||
		slices.ContainsFunc(s.Faults, func(fault Fault) bool { return fault.Action != ActionAudit })
	if len(p.Hosts) == 0 || p.LoadAddress != "" {
		return nil
	}
	if p.GenesisTime.IsZero() {
		return errors.New("several machines need a load address or a genesis time")
	}
	if s.Limits.MaxPenaltyDelay.Duration > 0 {
		return errors.New("on several machines, limits.max_penalty_delay needs a load address")
	}
	if needsProcesses && p.LoadTime.IsZero() {
		return errors.New("on several machines, limits.max_memory_mib, limits.max_growth, limits.handover and every fault but audit need a load time or a load address")
	}
	return nil
}

// RunPart starts this machine's validators of s. With a load address or a load time, it applies their part of each
// fault. With a load address, it stops them when the load machine has finished; otherwise it leaves them running.
// The report covers only those validators.
func RunPart(ctx context.Context, s *Scenario, placement Placement, directory string, progress io.Writer) (_ *Report, err error) {
	ctx, cancel := context.WithCancel(ctx) // Closes the barrier.
	defer cancel()
	r, report := newRunner(s, placement), &Report{Report: &bench.Report{Passed: true}}
	if err := r.startCluster(ctx, directory, progress); err != nil || placement.LoadTime.IsZero() && len(r.barrier) == 0 {
		return report, err
	}
	if len(r.barrier) > 0 {
		defer func() { err = errors.Join(err, r.cluster.Kill(r.cluster.ListLocal()...)) }()
	}
	loadTime, err := r.selectLoadTime()
	if err != nil {
		return nil, err
	}
	if lateness := time.Since(loadTime); lateness > 0 {
		return nil, fmt.Errorf("the validators were ready %v after the load time", lateness.Round(time.Millisecond))
	}
	realtime.Sleep(ctx, time.Until(loadTime))
	r.monitor.pollValidators(ctx)

	var tasks sync.WaitGroup
	r.startLocalTasks(ctx, &tasks, loadTime, report)
	realtime.Sleep(ctx, time.Until(loadTime.Add(s.Workload.Duration.Duration)))
	tasks.Wait()
	r.checkProcesses(report)
	s.Limits.checkGrowth(report)
	if len(r.barrier) == 0 {
		r.checkHandovers(report, []string{r.readEventLog(report)})
		s.Limits.checkMemory(report)
		return report, context.Cause(ctx)
	}
	if err := r.barrier.sendValue(partResult{report.Violations, r.readEventLog(report), report.PeakMemoryMiB}); err != nil {
		return nil, err
	}
	_, _ = receiveValues[bool](r.barrier) // Returns when the load machine closes the connection.
	return report, context.Cause(ctx)
}
