package client

import "time"

const (
	minWindow = 256
	// maxWindow equals the API's limit on the unresolved payments of one stream.
	maxWindow = 1 << 16
)

// congestionWindow limits the transfers in flight to one shard after a stall, so that members which are too
// slow even to refuse them can recover. The rest wait in the client. The zero value is fully open.
type congestionWindow struct {
	inFlightCount int
	reduction     int // From maxWindow.
	shrinkTime    time.Time
}

func (w *congestionWindow) countFree() int { return max(maxWindow-w.reduction-w.inFlightCount, 0) }

// recordProof lets the window double in each round trip.
func (w *congestionWindow) recordProof() { w.reduction = max(w.reduction-1, 0) }

// recordStall halves the window, at most once in each interval.
func (w *congestionWindow) recordStall(now time.Time, interval time.Duration) {
	if now.Sub(w.shrinkTime) >= interval && w.inFlightCount > minWindow {
		w.reduction, w.shrinkTime = maxWindow-max(min(maxWindow-w.reduction, w.inFlightCount)/2, minWindow), now
	}
}
