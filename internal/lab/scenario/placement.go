package scenario

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"
)

// Placement spreads a scenario's validators over several machines, as the same fields of
// cluster.Options do. The zero value runs them all on this machine.
type Placement struct {
	Hosts       []string
	HostIndex   int // -1 on the machine that runs the load.
	GenesisTime time.Time
}

// IsValidatorHost reports whether this machine calls StartPart rather than Run.
func (p Placement) IsValidatorHost() bool { return len(p.Hosts) > 0 && p.HostIndex >= 0 }

func (p Placement) validate(s *Scenario) error {
	needsProcesses := s.Limits.MaxMemoryMiB > 0 || slices.ContainsFunc(s.Faults, func(fault Fault) bool { return fault.Action != ActionAudit })
	if len(p.Hosts) > 0 && needsProcesses {
		return errors.New("limits.max_memory_mib and every fault but audit need all validators on one machine")
	}
	return nil
}

// StartPart starts this machine's validators of s, and leaves them running.
func StartPart(ctx context.Context, s *Scenario, placement Placement, directory string, progress io.Writer) error {
	return newRunner(s, placement).startCluster(ctx, directory, progress)
}

// waitForRemoteValidators follows the shards while it waits, because the first blocks can be pruned
// before the last machine is ready.
func (r *runner) waitForRemoteValidators(ctx context.Context) error {
	if len(r.placement.Hosts) == 0 {
		return nil
	}
	var followers sync.WaitGroup
	defer followers.Wait()
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	r.followShards(ctx, &followers)
	return r.cluster.WaitReady(ctx, r.monitor.listHonest()...)
}
