package rootengine

import (
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/protocol"
)

// minRunViews is the number of views that a timely leader keeps whatever its successors report.
const minRunViews = 2

// omissionDetector ends the run of a leader that omits headers or timeouts (L3). Only upcoming leaders receive them, so
// a successor shows the members one that it has held for a timeout. They check that it is certified and still
// omitted, but cannot check its age. A false report therefore shortens a run to minRunViews, and has no other effect.
type omissionDetector struct {
	*epochState
	pacemaker *pacemaker
	// reportRuns holds the run of each member's latest report.
	reportRuns map[protocol.ValidatorID]uint64
	reports    []*simplex.Omission
	// arrivalTimes holds, by view, when the recent proposals first arrived.
	arrivalTimes map[protocol.View]time.Duration
}

// recordArrival takes a proposal from the leader of view. A leader can be one view ahead of the open one.
func (d *omissionDetector) recordArrival(view protocol.View) {
	maps.DeleteFunc(d.arrivalTimes, func(old protocol.View, _ time.Duration) bool { return old < d.chain.NotarizedView })
	if _, hasArrived := d.arrivalTimes[view]; !hasArrived && view <= d.chain.GetHighestView()+2 {
		d.arrivalTimes[view] = d.loop.Elapsed()
	}
}

// getMinAge returns the age at which the block of view must hold an item. It excludes the time for which that
// block has waited here, or a slow root would lose the runs of honest leaders too.
func (d *omissionDetector) getMinAge(view protocol.View) time.Duration {
	minAge := d.timeout.current
	if d.isLargeRoot() {
		minAge += d.parameters.RootInterval / 2 // The block's way through the relays.
	}
	if arrivalTime, hasArrived := d.arrivalTimes[view]; hasArrived {
		minAge += d.loop.Elapsed() - arrivalTime
	}
	return minAge
}

// reportOmission examines the verified block of view, unless its run ends anyway.
func (d *omissionDetector) reportOmission(view protocol.View, hash protocol.Hash) {
	block := d.chain.FindBlock(hash)
	if block == nil || view.GetRun() != d.getRun() || view == simplex.GetRunEnd(view) || d.reportRuns[d.self] == d.getRun() || d.getLeader() == d.self || !d.isSuccessor(d.self) {
		return
	}
	if item := d.application.FindOverdueItem(block, d.getMinAge(view)); item != (simplex.OmittedItem{}) {
		report := &simplex.Omission{Epoch: d.chain.Epoch, View: view, Item: item}
		d.addReport(d.self, report)
		d.loop.Send(report, d.peers...)
	}
}

// addReport accepts one report from each successor in each run.
func (d *omissionDetector) addReport(from protocol.ValidatorID, report *simplex.Omission) {
	if run := d.getRun(); report.View.GetRun() == run && d.reportRuns[from] != run && d.isSuccessor(from) {
		d.reportRuns[from], d.reports = run, append(d.reports, report)
	}
}

// checkReports reports whether the highest notarized block of the current run omits a reported item.
func (d *omissionDetector) checkReports() (isOmitted bool) {
	view, block := d.chain.NotarizedView, d.chain.FindBlock(d.chain.GetNotarizedHash())
	isProposalLate := d.chain.GetProposal() == nil && d.loop.Elapsed() >= d.pacemaker.getNextDueTime()
	d.reports = slices.DeleteFunc(d.reports, func(report *simplex.Omission) bool {
		if report.View.GetRun() != d.getRun() {
			return true
		}
		isDue := view >= report.View && (view%protocol.RootRunLength >= minRunViews || isProposalLate)
		isOmitted = isOmitted || isDue && block != nil && d.application.IsOmitted(block, report.Item)
		return isDue
	})
	return isOmitted
}
