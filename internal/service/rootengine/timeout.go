package rootengine

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/protocol"
)

const (
	maxTimeoutFactor = 64
	// sampledRunCount and sampledVoteCount are the lengths of two durationWindows.
	sampledRunCount, sampledVoteCount = 5, 8
	// passiveDuration is the time after which an overloaded member tries to vote again.
	passiveDuration = 30 * time.Second
)

// durationWindow holds the latest samples of a duration.
type durationWindow []time.Duration

// addSample returns the duration that all but one of the latest length samples reach. Missing ones count as 0.
func (w *durationWindow) addSample(duration time.Duration, length int) time.Duration {
	*w = bounded.Append(*w, duration, length)
	sorted := append(slices.Clone(*w), make([]time.Duration, length-len(*w))...)
	slices.Sort(sorted)
	return sorted[1]
}

// timeoutEstimator adapts the timeout to twice the duration that the slowest views of nearly all recent runs took. So it grows
// on a busy or lossy network before a run fails. A view that times out lasts longer than the timeout, so the timeout keeps
// doubling on a slow network. Two timely leaders among sampledRunCount prevent that, and a partition yields only one sample (L5).
type timeoutEstimator struct {
	minimum, current time.Duration
	durations        durationWindow
	// sampledRun is that of the last of durations.
	sampledRun simplex.Position
	// skippedDuration is the time spent on absent leaders since the last sample.
	skippedDuration time.Duration
}

// recordView accounts for a view of the run that ends at runEnd. Skipped runs say nothing about the time that
// a block needs, so they count only once they have used up a timeout together.
func (e *timeoutEstimator) recordView(runEnd simplex.Position, duration time.Duration, isSkipped bool) {
	switch last := len(e.durations) - 1; {
	case runEnd == e.sampledRun && isSkipped:
		return
	case runEnd == e.sampledRun:
		duration, e.durations = max(duration, e.durations[last]), e.durations[:last]
	case isSkipped:
		if duration += e.skippedDuration; duration < e.current {
			e.skippedDuration = duration
			return
		}
	}
	e.sampledRun, e.skippedDuration = runEnd, 0
	e.current = min(max(2*e.durations.addSample(duration, sampledRunCount), e.minimum), maxTimeoutFactor*e.minimum)
}

// overloadDetector lets a member whose votes take most of its time only follow the final chain, at a quarter
// of the cost, for as long as that chain advances without it.
type overloadDetector struct {
	maxVoteDuration, stallTimeout time.Duration
	voteDurations                 durationWindow
	finalHeight                   protocol.RootHeight
	// finalTime is when the block of finalHeight was applied.
	finalTime, passiveEndTime time.Duration
}

func (d *overloadDetector) recordVote(duration, now time.Duration) {
	if d.voteDurations.addSample(duration, sampledVoteCount) > d.maxVoteDuration {
		d.voteDurations, d.passiveEndTime = nil, now+passiveDuration
	}
}

func (d *overloadDetector) isStalled(now time.Duration) bool { return now-d.finalTime > d.stallTimeout }

func (d *overloadDetector) isPassive(now time.Duration) bool {
	if d.isStalled(now) {
		d.passiveEndTime = 0 // The quorum may need this member.
	}
	return now < d.passiveEndTime
}
