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
	Hosts       []string
	HostIndex   int // -1 on the machine that runs the load.
	BasePort    int
	GenesisTime time.Time
	LoadTime    time.Time // default: as soon as the validators are ready
}

// IsValidatorHost reports whether this machine calls RunPart rather than Run.
func (p Placement) IsValidatorHost() bool { return len(p.Hosts) > 0 && p.HostIndex >= 0 }

func (p Placement) validate(s *Scenario) error {
	needsProcesses := s.Limits.MaxMemoryMiB > 0 || s.Limits.MaxGrowth > 0 || s.Limits.Handover != HandoverLimits{} ||
		slices.ContainsFunc(s.Faults, func(fault Fault) bool { return fault.Action != ActionAudit })
	if len(p.Hosts) > 0 && needsProcesses && p.LoadTime.IsZero() {
		return errors.New("on several machines, limits.max_memory_mib, limits.max_growth, limits.handover and every fault but audit need a load time")
	}
	return nil
}

// RunPart starts this machine's validators of s, and leaves them running. With a load time, it applies
// their part of each fault and returns at the end of the load. The report covers only those validators.
func RunPart(ctx context.Context, s *Scenario, placement Placement, directory string, progress io.Writer) (*Report, error) {
	r, report := newRunner(s, placement), &Report{Report: &bench.Report{Passed: true}}
	if err := r.startCluster(ctx, directory, progress); err != nil || placement.LoadTime.IsZero() {
		return report, err
	}
	if lateness := time.Since(placement.LoadTime); lateness > 0 {
		return nil, fmt.Errorf("the validators were ready %v after the load time", lateness.Round(time.Millisecond))
	}
	realtime.Sleep(ctx, time.Until(placement.LoadTime))
	r.monitor.pollValidators(ctx)

	var tasks sync.WaitGroup
	r.startLocalTasks(ctx, &tasks, placement.LoadTime, report)
	realtime.Sleep(ctx, time.Until(placement.LoadTime.Add(s.Workload.Duration.Duration)))
	tasks.Wait()
	r.checkProcesses(report)
	r.checkHandovers(report)
	s.Limits.checkMemory(report)
	s.Limits.checkGrowth(report)
	return report, context.Cause(ctx)
}
