package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/audit"
	"github.com/salvora/salvora/internal/platform/realtime"
)

// auditTimeout bounds an audit that no recovery follows.
const auditTimeout = 2 * time.Minute

// timeline applies the faults of a scenario, each at its time.
type timeline struct {
	faults             []Fault
	loadStart, loadEnd time.Time
	random             *rand.Rand
	injector           *injector
	monitor            *monitor
	settlements        settlementTrigger
	skipsAudits        bool // on a machine that does not run the load
}

// runFaults returns a result for each fault that was due before ctx ended. Audits run concurrently with
// later faults.
func (t *timeline) runFaults(ctx context.Context) []FaultResult {
	results := make([]FaultResult, len(t.faults))
	var background sync.WaitGroup
	defer background.Wait()
	var epochs epochClock
	loadContext, cancel := context.WithDeadline(ctx, t.loadEnd)
	defer cancel()
	if len(t.faults) > 0 && t.faults[len(t.faults)-1].Epoch > 0 {
		background.Go(func() { epochs.watchEpochs(loadContext, t.monitor) })
	}
	for index, fault := range t.faults {
		var timingErr error
		if fault.Epoch > 0 {
			timingErr = epochs.waitUntilDue(loadContext, &fault)
		} else if !realtime.Sleep(ctx, time.Until(t.loadStart.Add(fault.At.Duration))) {
			return results[:index]
		}
		if fault.Delay.Duration > 0 && !realtime.Sleep(ctx, fault.Delay.Duration) {
			return results[:index]
		}
		result := &results[index]
		result.Action, result.StartMillis = fault.Action, t.getElapsedMillis()
		switch {
		case timingErr != nil:
			t.finishResult(result, timingErr)
		case fault.OnSettled:
			t.finishResult(result, t.applyOnSettlement(ctx, index, result))
		case slices.Contains([]Action{ActionUpgrade, ActionJoin, ActionExit, ActionAwait}, fault.Action):
			t.finishResult(result, t.applyChange(ctx, &fault, result))
		case fault.Action != ActionAudit:
			t.finishResult(result, t.applyFault(ctx, &fault, result))
		case !t.skipsAudits:
			background.Go(func() { t.finishResult(result, t.runAudit(ctx, index, result)) })
		}
	}
	return results
}

func (t *timeline) getElapsedMillis() int64 { return time.Since(t.loadStart).Milliseconds() }

func (t *timeline) finishResult(result *FaultResult, err error) {
	result.EndMillis = t.getElapsedMillis()
	if err != nil {
		result.Error = err.Error()
	}
	fmt.Fprintln(t.injector.cluster.Progress, result)
}

func (t *timeline) applyFault(ctx context.Context, fault *Fault, result *FaultResult) error {
	var peers []int
	result.Targets = t.injector.getDefaultTargets(fault.Action)
	if fault.Targets != nil {
		duties := t.monitor.fetchTopology(ctx)
		result.Targets = fault.Targets.selectValidators(duties, t.random)
		peers = subtractIndices(cmp.Or(fault.Peers, &Selector{Role: RoleAll}).selectValidators(duties, t.random), result.Targets)
	}
	// A fault without an effect would pass without testing anything.
	if len(result.Targets) == 0 && fault.Action != ActionHeal || len(peers) == 0 && fault.Action == ActionPartition {
		return errors.New("the selected set of validators is empty")
	}
	result.StartMillis = t.getElapsedMillis()
	if fault.Action == ActionThrottle {
		return fault.Hardware.applyLimits(t.injector.cluster, result.Targets)
	}
	return t.injector.applyAction(ctx, fault.Action, result.Targets, peers)
}

// getTimeUntilRecovery returns auditTimeout if no recovery at a fixed time follows the fault at index.
func (t *timeline) getTimeUntilRecovery(index int) time.Duration {
	later := t.faults[index+1:]
	if next := slices.IndexFunc(later, func(fault Fault) bool { return fault.Action.isRecovery() }); next >= 0 && later[next].Epoch == 0 && later[next].Delay.Duration == 0 {
		return time.Until(t.loadStart.Add(later[next].At.Duration))
	}
	return auditTimeout
}

// runAudit must finish before the next recovery, or it would not show the state during the fault.
func (t *timeline) runAudit(ctx context.Context, index int, result *FaultResult) error {
	ctx, cancel := context.WithTimeout(ctx, t.getTimeUntilRecovery(index))
	defer cancel()
	network := t.injector.cluster
	auditor, err := client.New(client.Options{Genesis: network.Genesis}) // A new one, as in `salvora audit`.
	if err != nil {
		return err
	}
	defer auditor.Close()
	if result.Audit, err = audit.Run(ctx, auditor, network.Genesis, nil, network.GetRecentTokens(ctx)...); err != nil {
		return err
	}
	return result.Audit.CheckSupply()
}
