package rootengine

import (
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/protocol"
)

// MonitorCount is the number of upcoming leaders that must receive every header, to report its omission.
const MonitorCount = 15

// omissionDetector ends the run of a leader that omits headers (L3). Members cannot afford to receive
// those items, and cannot check the age of one, so they count the reports of the monitors. Each report that is missing
// from a majority doubles the views that the leader keeps. A few faulty monitors thus neither end nor prolong a run.
type omissionDetector struct {
	*epochState
	// reports holds each monitor's latest report.
	reports map[protocol.ValidatorID]*simplex.Omission
	// arrivalTimes holds, by view, when the recent proposals or their certificates first arrived.
	arrivalTimes map[protocol.View]time.Duration
}

// recordArrival takes the leader's proposal for view, or a certificate that covers view. A leader can be one view ahead of the open one.
func (d *omissionDetector) recordArrival(view protocol.View) {
	if view > d.chain.GetHighestView()+2 {
		return
	}
	maps.DeleteFunc(d.arrivalTimes, func(old protocol.View, _ time.Duration) bool { return old+1 < d.chain.NotarizedView })
	if _, hasArrived := d.arrivalTimes[view]; !hasArrived {
		d.arrivalTimes[view] = d.loop.Elapsed()
	}
}

// findUncountedTime returns the time that does not count toward the age of a header for the block of view. No slow machine may
// make a header seem overdue, so the age stops once the block or its certificate has arrived. It also stops a round after the
// previous block's arrival: the leader or this member may have been paused since then, and the view's timeout bounds that delay.
func (d *omissionDetector) findUncountedTime(view protocol.View) (duration time.Duration, isFound bool) {
	arrivalTime, hasArrived := d.arrivalTimes[view]
	if previousTime, hasPrevious := d.arrivalTimes[view-1]; hasPrevious {
		arrivalTime = min(arrivalTime, previousTime+d.parameters.RootInterval)
	}
	return d.loop.Elapsed() - arrivalTime, hasArrived
}

func (d *omissionDetector) isMonitor() bool { return slices.Contains(d.listMonitors(), d.self) }

func (d *omissionDetector) listMonitors() []protocol.ValidatorID {
	return slices.DeleteFunc(d.listLeaders(d.getRun()+1, MonitorCount), func(id protocol.ValidatorID) bool { return id == d.getLeader() })
}

// reportOmission examines the verified block of view, unless its run ends anyway. An old timestamp counts as an
// omission, because it delays every deadline.
func (d *omissionDetector) reportOmission(view protocol.View, hash protocol.Hash) {
	block := d.chain.FindBlock(hash)
	uncountedTime, hasArrived := d.findUncountedTime(view)
	if block == nil || !hasArrived || view.GetRun() != d.getRun() || view == simplex.GetRunEnd(view) || !d.isMonitor() {
		return
	}
	if own := d.reports[d.self]; own != nil && own.View.GetRun() == view.GetRun() {
		return
	}
	minAge := d.timeout.current*3/4 + uncountedTime
	report := &simplex.Omission{Epoch: d.chain.Epoch, View: view}
	isOmitted := d.loop.Now().Sub(block.Header.Timestamp) > simplex.MaxTimestampLead+minAge ||
		d.application.CheckHeaders(block, minAge, d.listLeaders(d.getRun(), 1+successorCount))
	if isOmitted && d.addReport(d.self, report) {
		d.loop.Send(report, d.peers...)
	}
}

// addReport accepts a monitor's first report in each run.
func (d *omissionDetector) addReport(from protocol.ValidatorID, report *simplex.Omission) (isAccepted bool) {
	run, previous := d.getRun(), d.reports[from]
	isRepeated := previous != nil && previous.View.GetRun() == run
	if isRepeated || report.View.GetRun() != run || !slices.Contains(d.listMonitors(), from) {
		return false
	}
	d.reports[from] = report
	return true
}

// checkReports reports whether the current run must end after its highest notarized block.
func (d *omissionDetector) checkReports() (isOmitted bool) {
	view := d.chain.NotarizedView
	maps.DeleteFunc(d.reports, func(_ protocol.ValidatorID, report *simplex.Omission) bool { return report.View.GetRun() != d.getRun() })
	if len(d.reports) == 0 || view.GetRun() != d.getRun() {
		return false
	}
	quorum := len(d.listMonitors())/2 + 1
	return view%protocol.RootRunLength >= 1<<max(quorum-len(d.reports), 0)
}
