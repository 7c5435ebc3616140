package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/operator"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/realtime"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// The actions that change the rules or the members. Each delays the later faults until it has finished.
const (
	ActionUpgrade Action = "upgrade" // restarts the targets with the further rule set, one at a time
	ActionJoin    Action = "join"    // joins and starts Cluster.JoinerCount validators
	ActionExit    Action = "exit"    // requests the exits of the targets
	ActionAwait   Action = "await"   // waits for Fault.Until
)

const (
	awaitInterval = 100 * time.Millisecond
	// joinPriceFactor covers the prices of the further rule set.
	joinPriceFactor = 2
)

// Condition is what ActionAwait waits for. All of its fields that are set must hold.
type Condition struct {
	// IsNoticeOver holds from the activation time of a scheduled upgrade until the end of that epoch.
	IsNoticeOver    bool   `toml:"notice_over"`
	ProtocolVersion uint32 `toml:"protocol_version"`
	CommitteeCount  uint32 `toml:"committees"`
	// Change is part of the description of the change of the committee count in progress, or "none".
	Change string `toml:"change"`
}

func (c *Condition) isMet(status *salvorav1.GetNetworkStatusResponse) bool {
	upgrade, seats := status.GetUpgrade(), status.GetSeats()
	return status != nil && (!c.IsNoticeOver || upgrade.GetScheduledRules() != nil && status.GetRootTimestampMs() >= upgrade.GetActivationTimeMs()) &&
		upgrade.GetRules().GetVersion() >= c.ProtocolVersion && cmp.Or(c.CommitteeCount, seats.GetCommitteeCount()) == seats.GetCommitteeCount() &&
		strings.Contains(cmp.Or(seats.GetCommitteeChange(), "none"), c.Change)
}

// ChangeLimits are checked after the load.
type ChangeLimits struct {
	// MaxAccountImbalance bounds the relative difference between an active shard's accounts and an even share.
	MaxAccountImbalance float64 `toml:"max_account_imbalance"`
	// AreBondsReturned waits for the end of each leaver's lock, and requires the bond that it paid.
	AreBondsReturned bool `toml:"bonds_returned"`
}

// ChangeReport describes the network after the load.
type ChangeReport struct {
	AccountCounts []int             `json:"account_counts,omitempty"` // by active shard
	ReturnedBonds []protocol.Amount `json:"returned_bonds,omitempty"` // by leaver, in the order of their exits
}

func (t *timeline) applyChange(ctx context.Context, fault *Fault, result *FaultResult) error {
	ctx, cancel := context.WithDeadline(ctx, t.loadEnd)
	defer cancel()
	if fault.Targets != nil {
		result.Targets = fault.Targets.selectValidators(t.monitor.fetchTopology(ctx), t.random)
	}
	switch fault.Action {
	case ActionUpgrade:
		return t.injector.upgradeValidators(ctx, result.Targets)
	case ActionJoin:
		result.Targets = t.injector.cluster.ListJoiners()
		if len(t.injector.upgraded) > 0 { // A joiner installs the newest release.
			t.injector.markUpgraded(result.Targets)
		}
		defer t.injector.setStopped(subtractIndices(t.injector.killed, result.Targets), t.injector.paused)
		return t.injector.cluster.Join(ctx, result.Targets...)
	case ActionExit:
		return t.injector.requestExits(ctx, result.Targets)
	}
	for !fault.Until.isMet(t.monitor.fetchNewestStatus(ctx)) {
		if !realtime.Sleep(ctx, awaitInterval) {
			return fmt.Errorf("the load ended before %+v", *fault.Until)
		}
	}
	if fault.Until.ProtocolVersion == 0 {
		return nil
	}
	var err error
	result.Targets, err = t.injector.awaitOutdatedExits(ctx, protocol.Version(fault.Until.ProtocolVersion))
	return err
}

// upgradeValidators waits for each running target to be ready again, as an operator would. It starts the stopped ones together.
func (i *injector) upgradeValidators(ctx context.Context, targets []int) error {
	stopped := subtractIndices(targets, i.listRunning())
	i.markUpgraded(targets)
	keepDisk := func(string) error { return nil }
	err := i.restartProcesses(ctx, stopped, keepDisk)
	for _, index := range subtractIndices(targets, stopped) {
		if err = cmp.Or(err, i.cluster.CheckProcesses(index)); err != nil {
			break
		}
		i.setStopped(mergeIndices(i.killed, []int{index}), i.paused)
		err = cmp.Or(i.cluster.Stop(index), i.restartProcesses(ctx, []int{index}, keepDisk), i.cluster.WaitReady(ctx, index))
	}
	return err
}

func (i *injector) markUpgraded(indices []int) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.upgraded = mergeIndices(i.upgraded, indices)
}

func (i *injector) isUpgraded(index int) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return slices.Contains(i.upgraded, index)
}

// awaitOutdatedExits requires that each validator without version stops and names it. Those then count as killed.
func (i *injector) awaitOutdatedExits(ctx context.Context, version protocol.Version) (outdated []int, err error) {
	outdated = slices.DeleteFunc(i.listRunning(), i.isUpgraded)
	i.setStopped(mergeIndices(i.killed, outdated), i.paused)
	expected := (&protocol.UnsupportedVersionError{Required: version, Latest: version - 1}).Error()
	for _, index := range outdated {
		exitErr := i.cluster.CheckProcesses(index)
		for exitErr == nil && realtime.Sleep(ctx, awaitInterval) {
			exitErr = i.cluster.CheckProcesses(index)
		}
		if exitErr == nil || !strings.Contains(exitErr.Error(), expected) {
			err = errors.Join(err, fmt.Errorf("outdated validator %d has not stopped with %q", index, expected), exitErr)
		}
	}
	return outdated, err
}

// leaver is a validator whose exit is requested.
type leaver struct {
	index int
	bond  protocol.Amount
}

func (i *injector) requestExits(ctx context.Context, targets []int) error {
	exits, ctx := errgroup.WithContext(ctx)
	leavers := make([]leaver, len(targets))
	for position, index := range targets {
		exits.Go(func() error {
			status, err := i.cluster.RunOperator(ctx, index, (*operator.Operator).Exit)
			if err == nil {
				leavers[position] = leaver{index, status.Bond}
			}
			return err
		})
	}
	err := exits.Wait()
	if err == nil {
		i.leavers = append(i.leavers, leavers...)
	}
	return err
}

// prepareJoiners runs before the load, whose checks know of no payment to a joiner. They count as killed until they join.
func (r *runner) prepareJoiners(ctx context.Context) error {
	if r.scenario.Cluster.JoinerCount == 0 {
		return nil
	}
	if err := r.cluster.CreateJoiners(ctx, r.scenario.Cluster.JoinerCount); err != nil {
		return err
	}
	r.injector.setStopped(r.cluster.ListJoiners(), nil)
	return r.cluster.FundJoiners(ctx, joinPriceFactor, r.cluster.ListJoiners()...)
}

func (r *runner) checkChanges(ctx context.Context, observer *client.Client, report *Report) {
	limits, parameters := &r.scenario.Limits.Changes, &r.cluster.Genesis.Parameters
	if *limits == (ChangeLimits{}) {
		return
	}
	lockEpochCount := 2 * (parameters.CohortCount + parameters.WindowEpochs)
	ctx, cancel := context.WithTimeout(ctx, finishTimeout+time.Duration(lockEpochCount)*parameters.EpochDuration)
	defer cancel()
	state, err := observer.AwaitEpochState(ctx, func(state *rootchain.State) (bool, error) {
		return !limits.AreBondsReturned || !slices.ContainsFunc(r.injector.leavers, func(l leaver) bool {
			m := &state.Validators[l.index].Membership
			return m.Bond+m.Owed > 0 || len(state.ListPendingPayouts()) > 0 && state.Epoch <= m.GetUnlockEpoch(parameters)
		}), nil
	})
	if err != nil {
		report.addViolation("limits.changes: a bond is still locked: %v", err)
		return
	}
	r.checkAccountBalance(ctx, state, report)
	for _, l := range r.injector.leavers {
		if limits.AreBondsReturned {
			r.checkReturnedBond(ctx, observer, &state.Validators[l.index], l, report)
		}
	}
}

func (r *runner) checkAccountBalance(ctx context.Context, state *rootchain.State, report *Report) {
	accountCount := int(r.scenario.Cluster.AccountCount)
	owners, counts := make([]protocol.ShardID, accountCount), make([]int, state.CountActiveShards())
	if err := protocol.DeriveDevelopmentAddresses(ctx, accountCount, func(index int, address protocol.Address) { owners[index] = state.Slots.GetOwner(address) }); err != nil {
		report.addViolation("limits.changes: %v", err)
	}
	for _, owner := range owners {
		counts[owner]++
	}
	report.Changes.AccountCounts = counts
	evenCount, limit := float64(accountCount)/float64(len(counts)), r.scenario.Limits.Changes.MaxAccountImbalance
	if limit > 0 && max(float64(slices.Max(counts))-evenCount, evenCount-float64(slices.Min(counts))) > limit*evenCount {
		report.addViolation("limits.changes.max_account_imbalance is %v, but the shards have %v accounts", limit, counts)
	}
}

// checkReturnedBond knows each other credit and debit of the leaver's account.
func (r *runner) checkReturnedBond(ctx context.Context, observer *client.Client, entry *rootchain.Validator, l leaver, report *Report) {
	parameters, expected := &r.cluster.Genesis.Parameters, l.bond+entry.Membership.Earned
	if entry.Membership.JoinHeight > 0 { // The fee of its deposit has changed with the bond.
		expected += joinPriceFactor*(parameters.Bond+parameters.Fee+parameters.AccountPrice) - l.bond - parameters.Fee*l.bond/max(parameters.Bond, 1)
	} else if l.bond != parameters.Bond {
		report.addViolation("validator %d had a bond of %d, expected the %d of the genesis", l.index, l.bond, parameters.Bond)
	}
	balance, err := observer.GetBalance(ctx, entry.GetOwner())
	for err == nil && balance.Amount != expected && realtime.Sleep(ctx, awaitInterval) {
		balance, err = observer.GetBalance(ctx, entry.GetOwner())
	}
	if balance.Amount != expected {
		report.addViolation("validator %d holds %d after the return of its bond of %d, expected %d (error: %v)", l.index, balance.Amount, l.bond, expected, err)
	}
	report.Changes.ReturnedBonds = append(report.Changes.ReturnedBonds, l.bond)
}
