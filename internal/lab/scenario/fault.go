package scenario

import (
	"errors"
	"fmt"
	"math"
	"time"
)

// Action is the kind of a Fault.
type Action string

// The actions of a Fault.
const (
	ActionKill      Action = "kill"      // SIGKILL
	ActionRestart   Action = "restart"   // kills and starts the targets; without targets, starts all killed validators
	ActionPause     Action = "pause"     // SIGSTOP
	ActionPartition Action = "partition" // cuts the links between the targets and the peers
	ActionHeal      Action = "heal"      // ends every partition and pause
	ActionWipe      Action = "wipe"      // restarts the targets with empty disks
	ActionBackup    Action = "backup"    // copies the targets' disks
	ActionRollback  Action = "rollback"  // restarts every validator that has a backup with that backup
	ActionThrottle  Action = "throttle"  // changes the targets' emulated hardware
	ActionAudit     Action = "audit"     // sums all balances
)

// Fault is one timed action.
type Fault struct {
	At       Duration   `toml:"at"`    // since the start of Epoch, or else of the load
	Delay    Duration   `toml:"delay"` // after At and the previous fault, which may end at an unknown time
	Epoch    uint64     `toml:"epoch"`
	Action   Action     `toml:"action"`
	Targets  *Selector  `toml:"targets"`
	Peers    *Selector  `toml:"peers"` // the other side of a partition; default: all other validators
	Hardware *Throttle  `toml:"hardware"`
	Until    *Condition `toml:"until"`
	// OnSettled delays the action until a spend chain has just proved a transfer from Targets.Committee settled.
	OnSettled bool `toml:"on_settled"`
}

// isRecovery reports whether Limits.ResumeTime is measured from the action.
func (a Action) isRecovery() bool {
	return a == ActionRestart || a == ActionHeal || a == ActionWipe || a == ActionRollback
}

func validateFaults(s *Scenario) error {
	var errs []error
	var previousTime time.Duration
	var previousEpoch uint64
	hasBackup := false
	for index, fault := range s.Faults {
		key := fmt.Sprintf("faults[%d]", index)
		errs = append(errs, checkRange(key+".epoch", fault.Epoch, previousEpoch, math.MaxInt32))
		if fault.Epoch > previousEpoch {
			previousEpoch, previousTime = fault.Epoch, 0
		}
		errs = append(errs, checkRange(key+".at", fault.At.Duration, previousTime, s.Workload.Duration.Duration), fault.validate(key, &s.Cluster))
		errs = append(errs, fault.Hardware.validate(key+".hardware", fault.Action))
		previousTime = fault.At.Duration
		if fault.Action == ActionRollback && !hasBackup {
			errs = append(errs, fmt.Errorf("%s.action is %q, but no unused backup precedes it", key, fault.Action))
		}
		if fault.OnSettled && (fault.Targets == nil || fault.Targets.Committee == nil || s.Workload.SpendChainCount == 0) {
			errs = append(errs, fmt.Errorf("%s.on_settled needs targets.committee and workload.spend_chains", key))
		}
		hasBackup = fault.Action == ActionBackup || hasBackup && fault.Action != ActionRollback
	}
	return errors.Join(errs...)
}

func (f *Fault) validate(key string, shape *Cluster) error {
	err := checkChoice(key+".action", f.Action,
		ActionKill, ActionRestart, ActionPause, ActionPartition, ActionHeal, ActionWipe, ActionBackup, ActionRollback, ActionThrottle, ActionAudit,
		ActionUpgrade, ActionJoin, ActionExit, ActionAwait)
	hasNoTargets := f.Action == ActionHeal || f.Action == ActionRollback || f.Action == ActionAudit || f.Action == ActionJoin || f.Action == ActionAwait
	switch {
	case err != nil:
	case (f.Until != nil) != (f.Action == ActionAwait):
		err = fmt.Errorf("%s.until is required for action %q, and applies to no other", key, ActionAwait)
	case f.Targets != nil && hasNoTargets:
		err = fmt.Errorf("%s.targets does not apply to action %q", key, f.Action)
	case f.Targets != nil:
		err = f.Targets.validate(key+".targets", shape)
	case !hasNoTargets && f.Action != ActionRestart:
		err = fmt.Errorf("%s.targets is required for action %q", key, f.Action)
	}
	switch {
	case f.Peers == nil:
		return err
	case f.Action != ActionPartition:
		return errors.Join(err, fmt.Errorf("%s.peers does not apply to action %q", key, f.Action))
	default:
		return errors.Join(err, f.Peers.validate(key+".peers", shape))
	}
}
