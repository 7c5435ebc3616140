package retry

import (
	"time"

	"github.com/salvora/salvora/protocol"
)

// lateRatio is the number of late new transfers for each other proof at which a congestionWindow keeps its size.
const lateRatio = 1.0 / 32

// congestionWindow bounds all flows of a shard together in a lasting overload, so that the excess waits in the client,
// where new transfers can overtake it. It reads no refusal, which is unproven.
//
// Each backlog starts with maxWindow, so that of a stall drains at the peak rate (L6). Each late new transfer subtracts 1.
// The backlog in flight is at most size. New transfers may exceed size by what the committee proves in maxRetryDelay.
type congestionWindow struct {
	size                                float64
	inFlightCount, backlogInFlightCount int
	proofCount                          float64 // Decays with the time constant maxRetryDelay.
	proofTime, decayTime                time.Duration
	latePayer                           protocol.Address
}

func newCongestionWindow() *congestionWindow {
	return &congestionWindow{size: maxWindow, proofTime: never, decayTime: never}
}

// countFree returns how many more transfers may be in flight. It may be negative.
func (w *congestionWindow) countFree(isBacklog bool) int {
	freeCount := int(w.size+w.proofCount) - w.inFlightCount
	if isBacklog {
		return min(freeCount, int(w.size)-w.backlogInFlightCount)
	}
	return freeCount
}

func (w *congestionWindow) addInFlight(transfer *Transfer, delta int) {
	w.inFlightCount += delta
	if transfer.isBacklog {
		w.backlogInFlightCount += delta
	}
}

func (w *congestionWindow) recordProof(transfer *Transfer, timeout, now time.Duration) {
	w.proofCount, w.proofTime = w.proofCount+1, now
	if !transfer.isBacklog && now-transfer.startTime > timeout {
		w.recordLate(transfer, now)
	} else {
		w.size = min(w.size+lateRatio, maxWindow)
	}
}

// recordLate ignores a stall, and counts consecutive transfers of one payer once: its burst delays only itself.
func (w *congestionWindow) recordLate(transfer *Transfer, now time.Duration) {
	if transfer.Payer != w.latePayer && now-w.proofTime < maxRetryDelay {
		w.size, w.latePayer = max(w.size-1, minWindow), transfer.Payer
	}
}

// finishFlush opens the window when the backlog has ended.
func (w *congestionWindow) finishFlush(hasQueued bool, now time.Duration) {
	w.proofCount, w.decayTime = w.proofCount*max(1-float64(now-w.decayTime)/float64(maxRetryDelay), 0), now
	if !hasQueued && w.backlogInFlightCount == 0 {
		w.size = maxWindow
	}
}
