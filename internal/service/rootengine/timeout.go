package rootengine

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/protocol"
)

const (
	maxTimeoutFactor = 64
	// maxViewFactor bounds the timeout by the latest views, so that it falls within one run after an outage. No leader can make
	// views that much faster than others do.
	maxViewFactor = 16
	// sampleCount is the length of a durationWindow.
	sampleCount = 8
	// failedRunCount is the number of consecutive runs that must fail to raise the timeout at once.
	failedRunCount = 3
	// passiveDuration is the time after which an overloaded member tries to vote again.
	passiveDuration = 30 * time.Second
)

// durationWindow holds the latest samples of a duration, newest first.
type durationWindow [sampleCount]time.Duration

func (w *durationWindow) addSample(duration time.Duration) {
	copy(w[1:], w[:])
	w[0] = duration
}

// getTypical returns the duration that all samples but one reach.
func (w durationWindow) getTypical() time.Duration {
	slices.Sort(w[:])
	return w[1]
}

// timeoutEstimator sets the timeout to three times the duration that the slowest views of nearly all recent runs took, so it grows
// on a busy or lossy network before a run fails. Two timely leaders among sampleCount prevent that, and a partition yields only
// one sample (L5). A sudden overload must not cost that many runs, so twice the median of the last failedRunCount counts if all exceed the result.
type timeoutEstimator struct {
	minimum, current         time.Duration
	durations, viewDurations durationWindow
	// sampledRun is that of the newest of durations.
	sampledRun simplex.Position
	// skippedDuration is the time spent on absent leaders since the last sample.
	skippedDuration time.Duration
}

func newTimeoutEstimator(parameters *protocol.Parameters) timeoutEstimator {
	return timeoutEstimator{minimum: parameters.RootTimeout / 2, current: parameters.RootTimeout / 2}
}

// recordView accounts for a view of run. Skipped runs say nothing about the time that a block needs, so they count only
// once they have used up a timeout together.
func (e *timeoutEstimator) recordView(run simplex.Position, duration time.Duration, isSkipped bool) {
	if !isSkipped {
		e.viewDurations.addSample(duration)
	}
	if run == e.sampledRun {
		if !isSkipped {
			e.durations[0] = max(e.durations[0], duration)
		}
		return
	}
	if isSkipped {
		if duration += e.skippedDuration; duration < e.current {
			e.skippedDuration = duration
			return
		}
	}
	e.sampledRun, e.skippedDuration = run, 0
	e.durations.addSample(duration)
}

// recordFinalBlock takes the place of recordView on a validator that does not vote. Most members of the next root are such
// validators, and would otherwise start each epoch with the least timeout. gap is the time since the previous final block.
// On a fast network it exceeds the view's duration, until maxViewFactor applies.
func (e *timeoutEstimator) recordFinalBlock(header *protocol.RootHeader, gap time.Duration) {
	e.recordView(simplex.Position{Epoch: header.Epoch, View: simplex.GetRunEnd(header.ParentView + 1)}, gap, false)
}

// updateTimeout sets current for a view of run.
func (e *timeoutEstimator) updateTimeout(run simplex.Position) {
	ended := e.durations[:]
	if run == e.sampledRun {
		ended = ended[1:]
	}
	timeout := max(3*e.durations.getTypical(), e.minimum)
	if latest := slices.Sorted(slices.Values(ended[:failedRunCount])); latest[0] > timeout {
		timeout = 2 * latest[failedRunCount/2]
	}
	e.current = min(timeout, maxTimeoutFactor*e.minimum, max(maxViewFactor*slices.Max(e.viewDurations[:]), e.minimum))
}

// getSuccessorTimeout returns the time for the first proposal after a leader that sent none. The regular timeout also covers
// a pause, and two such waits in a row would take most of a payment's time. A whole view takes far longer than its proposal.
func (e *timeoutEstimator) getSuccessorTimeout() time.Duration {
	samples := slices.DeleteFunc(slices.Sorted(slices.Values(e.durations[1:])), func(sample time.Duration) bool { return sample == 0 })
	if len(samples) == 0 {
		return e.current
	}
	return min(max(2*samples[(len(samples)-1)/3], e.minimum*3/8), e.current)
}

// overloadDetector lets a member whose votes take most of its time only follow the final chain, at a quarter
// of the cost, for as long as that chain advances without it.
type overloadDetector struct {
	maxVoteDuration, stallTimeout time.Duration
	voteDurations                 durationWindow
	finalHeight                   protocol.RootHeight
	// finalTime is when the block of finalHeight was applied.
	finalTime, passiveEndTime time.Duration
	isForced                  bool // See Engine.SetPassive.
}

// SetPassive makes a member only follow the final chain. The caller must clear it once that chain stalls.
//
// The member forgets its timeout, which has measured its own lag. A quorum that needs it again would wait that long for its first vote.
func (e *Engine) SetPassive(isPassive bool) {
	if e.overload.isForced = isPassive; isPassive {
		e.timeout = newTimeoutEstimator(&e.parameters)
	}
}

func (d *overloadDetector) recordVote(duration, now time.Duration) {
	if d.voteDurations.addSample(duration); d.voteDurations.getTypical() > d.maxVoteDuration {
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
