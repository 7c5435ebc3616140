package restart

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// LeaseQuery is a LeaseRenewal that the witness always answers with a LeaseReport.
type LeaseQuery struct{ protocol.Lease }

// Kind implements host.Message.
func (*LeaseQuery) Kind() host.Kind { return KindLeaseQuery }

// returnGuard suspends a process that returns from a pause or a partition, until its witnesses show that no other process
// has replaced it meanwhile.
//
// A replacement signs only for blocks from challengeDuration after this process was last heard. To reach those, this one must
// apply that much of the chain faster than the chain runs, which shows even if its clocks were paused too. A halt of the
// whole root suspends nobody. But the root may have halted for lack of this process, so a pause of its own loop counts too.
type returnGuard struct {
	*duplicateDetector

	latest     *rootchain.State
	latestTime time.Duration
	// lead is the chain time that has been applied in excess of the local time, since the last query.
	lead time.Duration

	tickTime time.Duration

	// held is empty unless own.IsReturning. Shards and the registration sign only for the updates that they have received.
	held             []*rootchain.Update
	pendingWitnesses []protocol.ValidatorID
	queryTimestamp   protocol.Timestamp
	deadline         time.Duration // For pendingWitnesses.
}

func newReturnGuard(config *Config, hasLostVotes bool, onRenewal func(protocol.ValidatorID)) *returnGuard {
	g := &returnGuard{duplicateDetector: newDuplicateDetector(config, hasLostVotes, onRenewal)}
	host.Handle(g.loop, g.handleReport)
	return g
}

func (g *returnGuard) runTick() {
	g.checkPause()
	g.renewLease()
	g.resumeIfAlone()
}

func (g *returnGuard) announceUpdate(update *rootchain.Update) {
	g.own.HasCaughtUp = update.SyncedHeight != 0
	now, state := g.loop.Elapsed(), update.State
	if update.SyncedHeight != 0 && state.Height > update.SyncedHeight {
		chainTime := state.Parameters.MeasureChainTime(state.Height-g.latest.Height, state.Timestamp.Sub(g.latest.Timestamp))
		g.lead = max(g.lead-(now-g.latestTime), 0) + chainTime
	}
	g.latest, g.latestTime = state, now
	if g.lead >= g.challengeDuration {
		g.suspendProcess()
	}
	if g.checkPause(); g.own.IsReturning {
		g.held = append(g.held, update)
	} else {
		g.config.OnUpdate(update)
	}
}

// checkPause must run at least once in each LeaseInterval. It extends no suspension, so a starved process makes progress.
func (g *returnGuard) checkPause() {
	now := g.loop.Elapsed()
	if g.own.HasCaughtUp && !g.own.IsReturning && g.tickTime > 0 && now-g.tickTime >= g.challengeDuration {
		g.suspendProcess()
	}
	g.tickTime = now
}

func (g *returnGuard) suspendProcess() {
	if !g.own.IsReturning {
		g.own.IsReturning, g.suspicionEnd = true, 0
		clear(g.otherTimes)
		clear(g.renewalTimes)
		g.replayLimit = g.own.StartTime
	}
	g.lead, g.deadline, g.pendingWitnesses = 0, g.loop.Elapsed()+leaseDuration, slices.Clone(g.listWitnesses())
	if g.signLease() {
		g.queryTimestamp = g.own.Timestamp
		g.loop.Send(&LeaseQuery{g.own}, g.listWitnesses()...)
		g.loop.After(leaseDuration, g.resumeIfAlone)
	}
}

func (g *returnGuard) handleReport(from protocol.ValidatorID, report *LeaseReport) error {
	if err := g.duplicateDetector.handleReport(from, report); err != nil {
		return err
	}
	if slices.ContainsFunc(report.Leases, func(l protocol.Lease) bool { return l.ProcessID == g.own.ProcessID && l.Timestamp >= g.queryTimestamp }) {
		g.pendingWitnesses = slices.DeleteFunc(g.pendingWitnesses, func(id protocol.ValidatorID) bool { return id == from })
	}
	g.resumeIfAlone()
	return nil
}

func (g *returnGuard) resumeIfAlone() {
	if !g.own.IsReturning || len(g.pendingWitnesses) > 0 && g.loop.Elapsed() < g.deadline || g.hasDuplicate() {
		return
	}
	g.own.IsReturning = false
	g.config.Engine.ObservePermission()
	for _, update := range g.held {
		g.config.OnUpdate(update)
	}
	g.held = nil
}
