package retry

import (
	"cmp"
	"time"

	"github.com/salvora/salvora/protocol"
)

const (
	// The shared window is fully open until the first refusal, so that neither a step of the load nor the backlog of a
	// stall waits for it to grow (L6). maxWindow exceeds what a leader queues.
	minWindow, maxWindow = 1 << 10, 1 << 17
	// minBacklogWindow is the least size, to which only late proofs lead. New transfers always get minWindow.
	minBacklogWindow = 1 << 8
	// restartRate, in transfers per second, sizes the window after a pause, and the first one of a busy payer.
	restartRate = 8000
	// windowGrowth is added for each proof, and 1 is subtracted for each refusal.
	windowGrowth = 0.5
	// maxDecrease bounds what one late proof subtracts. Those after a stall would otherwise close the window.
	maxDecrease = 0.75
	// An overload is lasting once minOverloadRefusals have been refused since the flow's queue was empty, and a transfer
	// has waited for minOverloadDuration. Latency alone shows none, because the root's delay is part of it.
	minOverloadRefusals, minOverloadDuration = minWindow, 4 * time.Second
	// While window.isLimitedBy holds, the window settles at a latency of targetFactor times the base latency, which counts as at
	// least minBaseLatency.
	minBaseLatency, targetFactor = time.Second, 1.25
	// New transfers may always have probeGain times the proven rate in flight, in a lasting overload or of one payer up to a latency
	// of probeFactor times the base. So the leader's queue stays filled, and refuses only that probe.
	probeGain, probeFactor = 1.05, 2
	// A flow floods if its backlog exceeds floodDuration of the proven rate, or floodCount, which a leader's queue still holds.
	floodDuration, floodCount = 4 * time.Second, 12_000
	// drainFactor is the time in which a committee at three quarters of its peak drains the backlog of a stall, in stalls.
	drainFactor = 3
	// refusalDuration is the time constant of window.refusedCount.
	refusalDuration = 250 * time.Millisecond
	// The time constant of window.proofRate, and the number of samples in window.latency.
	rateDuration, latencySampleCount = 2 * time.Second, 256
)

// window bounds the transfers of a flow in flight. In an overload the excess waits in the client, where it costs the
// committee nothing and new transfers can overtake it. Only proofs set its lower bound, so false refusals cannot starve it.
type window struct {
	size                                float64
	inFlightCount, backlogInFlightCount int
	flushedCount                        int // In flight after the latest flush.
	openCount                           int // In flight or queued, after the latest flush.
	waitingRefusalCount                 int // Since the flow's queue was last empty.
	isOverloaded, isOfOnePayer          bool
	drainEndTime                        time.Duration // Until then, the backlog is that of a stall.

	// refusedCount keeps refused transfers in the window for a while. Their successors would be refused at once.
	refusedCount float64
	isUnproven   bool    // Refusals have lowered size since the latest proof that did.
	proofRate    float64 // Per second, as of rateTime.
	rateTime     time.Duration
	// latency is a moving average. baseLatency is its minimum since the flow last had too little in flight to cause a queue.
	latency, baseLatency time.Duration
	// baseCertifyDelay is the shortest time to a certificate that a block has reported, or 0.
	baseCertifyDelay time.Duration
}

// countFree returns how many more transfers may be in flight. It may be negative. The backlog of an overload gets only
// the capacity at which the latency stays at its target.
func (w *window) countFree(isBacklog bool) int {
	probeLatency := w.latency
	if w.isOverloaded || w.isOfOnePayer {
		probeLatency = min(probeLatency, probeFactor*max(w.baseLatency, minBaseLatency))
	}
	freeCount := int(max(w.size, minWindow, probeGain*w.proofRate*probeLatency.Seconds())-w.refusedCount) - w.inFlightCount
	if isBacklog && w.isOverloaded && !w.isOfOnePayer { // One payer's backlog can delay only that payer.
		return min(freeCount, int(w.size)-w.backlogInFlightCount)
	}
	return freeCount
}

// getQueueingDelay returns the part of the latency that load causes, up to maxRetryDelay.
func (w *window) getQueueingDelay() time.Duration { return min(w.latency-w.baseLatency, maxRetryDelay) }

func (w *window) addInFlight(transfer *Transfer, delta int) {
	if w.inFlightCount += delta; transfer.isBacklog {
		w.backlogInFlightCount += delta
	}
}

// isFlooding tells a flow that sends more than its shard carries from one that catches up after a slow leader.
func (w *window) isFlooding() bool {
	return float64(w.openCount) > w.proofRate*w.baseLatency.Seconds()+min(w.proofRate*floodDuration.Seconds(), floodCount)
}

// getCatchUpSize returns the least size of a flow that catches up while the leader's queue is empty. The leader serves payers in
// turn, so one payer may send its whole backlog. That of many would delay new transfers, here by at most one base latency.
func (w *window) getCatchUpSize() float64 {
	if w.isOfOnePayer {
		return float64(w.openCount)
	}
	return probeFactor * w.proofRate * max(w.baseLatency, minBaseLatency).Seconds()
}

// isLimitedBy reports whether load shows that the shard, and not the root, causes the latency. A false report does no more
// than false refusals do. One payer's flood belongs in its client even without a refusal: a leader would have to
// receive it again in each term.
func (w *window) isLimitedBy(load *protocol.ShardLoad, hedgeDelay time.Duration) bool {
	delay := (time.Duration(load.QueueAgeMillis) + time.Duration(load.CertifyMillis)) * time.Millisecond
	if w.isOfOnePayer {
		return delay > hedgeDelay && load.QueuedPayments > 0 && w.isFlooding()
	}
	// The excess of many payers also waits at members, which report nothing. Over long distances an idle committee
	// needs a round for a certificate, so only the time above the shortest one is load.
	return delay-min(w.baseCertifyDelay, hedgeDelay/2) > hedgeDelay/2 && w.isOverloaded
}

// recordProof takes a proof from whichever node, and the load report of its block. After a timeout, it may answer any
// attempt and so measures no latency, but counts as late.
func (w *window) recordProof(transfer *Transfer, load *protocol.ShardLoad, now time.Duration) {
	certifyDelay := time.Duration(load.CertifyMillis) * time.Millisecond
	if certifyDelay > 0 { // A term's first blocks report none.
		w.baseCertifyDelay = min(cmp.Or(w.baseCertifyDelay, certifyDelay), certifyDelay)
	}
	isLimited := now >= w.drainEndTime && w.isLimitedBy(load, transfer.flow.hedgeDelay)
	if load.QueuedPayments == 0 && !transfer.flow.isBlocked {
		if !w.isFlooding() {
			w.size = min(max(w.size, w.getCatchUpSize()), maxWindow)
		} else if w.isOfOnePayer && certifyDelay <= transfer.flow.hedgeDelay {
			w.outdateRefusals() // They may have lowered the proven rate.
		}
	}
	if !isLimited {
		w.size = min(w.size+windowGrowth, maxWindow)
	}
	w.proofRate += 1 / rateDuration.Seconds()
	change := -maxDecrease
	if transfer.timeoutCount == 0 {
		latency := now - transfer.sendTime
		w.latency = cmp.Or(w.latency, latency)
		w.latency += (latency - w.latency) / latencySampleCount
		w.baseLatency = min(cmp.Or(w.baseLatency, w.latency), w.latency)
		change = max(1-float64(latency)/(targetFactor*float64(max(w.baseLatency, minBaseLatency))), change)
	}
	if isLimited { // In one round trip, the size then changes in proportion to the distance from the target.
		w.size = min(max(min(w.size, float64(2*w.flushedCount))+change, minBacklogWindow), maxWindow)
		w.isUnproven = w.isUnproven && change >= 0
	}
}

// decrementSize keeps room for twice the present load, so that one false refusal delays no transfer.
func (w *window) decrementSize() {
	w.size = max(min(w.size, float64(2*w.inFlightCount))-1, min(w.size, minWindow))
}

func (w *window) recordRefusal() {
	w.decrementSize()
	w.refusedCount, w.waitingRefusalCount, w.isUnproven = w.refusedCount+1, w.waitingRefusalCount+1, true
}

// recordSilence takes a timeout at one node of a working committee. Only beside many refusals does that show saturation.
func (w *window) recordSilence() {
	if w.waitingRefusalCount >= minOverloadRefusals {
		w.decrementSize()
	}
}

// outdateRefusals follows a new term, because the earlier leader's may have been false (L6), a stall, or a report of spare capacity.
// Late proofs still count, because a handover is the worst time for a burst.
func (w *window) outdateRefusals() {
	if w.isUnproven {
		w.isUnproven = false
		w.recordPause(time.Second)
	}
}

// recordPause outdates the refusals, after a pause in which a backlog has formed (L6).
func (w *window) recordPause(duration time.Duration) {
	w.size, w.refusedCount = min(max(w.size, restartRate*duration.Seconds()), maxWindow), 0
}

// recordStall lets the backlog of a gap between proofs drain at the peak rate, whatever the latency (L6).
func (w *window) recordStall(gap, now time.Duration) {
	w.drainEndTime = max(w.drainEndTime, now+drainFactor*gap)
	w.outdateRefusals()
}

// finishFlush takes the number of transfers that still wait, and the age of the oldest, or 0 if none does.
func (w *window) finishFlush(queuedCount int, waitDuration, now time.Duration) {
	w.openCount = w.inFlightCount + queuedCount
	elapsed := float64(now - w.rateTime)
	w.proofRate *= max(1-elapsed/float64(rateDuration), 0)
	w.refusedCount *= max(1-elapsed/float64(refusalDuration), 0)
	w.rateTime = now
	if w.flushedCount = w.inFlightCount; waitDuration == 0 && w.refusedCount < 1 {
		w.waitingRefusalCount = 0
	}
	w.isOverloaded = w.waitingRefusalCount >= minOverloadRefusals && waitDuration >= minOverloadDuration && now >= w.drainEndTime
	if w.inFlightCount <= minWindow && w.proofRate*w.latency.Seconds() <= minWindow {
		w.baseLatency = w.latency
	}
}
