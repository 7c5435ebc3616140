package rootengine

import (
	"slices"
	"time"

	"github.com/salvora/salvora/protocol"
)

const (
	maxTimeoutFactor = 64
	// sampleCount is the length of a durationWindow.
	sampleCount = 8
	// passiveDuration is the time after which an overloaded member tries to vote again.
	passiveDuration = 30 * time.Second
)

// durationWindow holds the latest samples of a duration, newest first.
type durationWindow [sampleCount]time.Duration

// addSample returns the duration that all samples but one reach.
func (w *durationWindow) addSample(duration time.Duration) time.Duration {
	copy(w[1:], w[:])
	w[0] = duration
	sorted := *w
	slices.Sort(sorted[:])
	return sorted[1]
}

// timeoutEstimator adapts the timeout to twice the duration that the first views of nearly all recent runs
// took. A view that times out lasts longer than the timeout, so the timeout keeps doubling on a slow network.
// Two timely leaders among sampleCount prevent that, and a partition yields only one sample (L5).
type timeoutEstimator struct {
	minimum, current time.Duration
	durations        durationWindow
	// skippedDuration is the time spent on absent leaders since the last sample.
	skippedDuration time.Duration
}

// recordRun accounts for the duration of a run's first view. Skipped runs say nothing about the time that
// a block needs, so they count only once they have used up a timeout together.
func (e *timeoutEstimator) recordRun(duration time.Duration, isSkipped bool) {
	if isSkipped {
		if duration += e.skippedDuration; duration < e.current {
			e.skippedDuration = duration
			return
		}
	}
	e.current, e.skippedDuration = min(max(2*e.durations.addSample(duration), e.minimum), maxTimeoutFactor*e.minimum), 0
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
	if d.voteDurations.addSample(duration) > d.maxVoteDuration {
		d.voteDurations, d.passiveEndTime = durationWindow{}, now+passiveDuration
	}
}

func (d *overloadDetector) isStalled(now time.Duration) bool { return now-d.finalTime > d.stallTimeout }

func (d *overloadDetector) isPassive(now time.Duration) bool {
	if d.isStalled(now) {
		d.passiveEndTime = 0 // The quorum may need this member.
	}
	return now < d.passiveEndTime
}
