package scenario

import (
	"context"
	"errors"
	"io"
	"slices"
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
