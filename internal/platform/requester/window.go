package requester

import (
	"cmp"
	"math/bits"
	"time"
)

const (
	// targetQueueDelay is what a full window may add to the latency of a response.
	targetQueueDelay = 2 * slowLatency
	// initialCongestionWindow is what an idle TCP connection delivers in its first round trip. It then doubles in each.
	initialCongestionWindow = 14_000
	// maxWindowGrowth bounds a window by a multiple of the bytes that have arrived together.
	maxWindowGrowth = 3
	minWindowSize   = 128 << 10
)

// receiveWindow bounds the response bytes that a Requester has asked for. On a slow downlink, more would time out
// and be requested again from other peers, until they leave no bandwidth for the root chain.
type receiveWindow struct {
	size         int
	receivedSize int // of all responses
	minLatency   time.Duration
}

// getSize returns the limit. A single request may exceed any window.
func (w *receiveWindow) getSize() int { return max(w.size, minWindowSize) }

// observeResponse takes the size of a response, and receivedSize at the time of its request.
func (w *receiveWindow) observeResponse(size, startSize int, latency time.Duration) {
	w.receivedSize += size
	w.minLatency = min(cmp.Or(w.minLatency, latency), latency)
	// A large response needs several round trips on any link. Only more connections hide those (L9).
	transferTime := w.minLatency + min(w.minLatency, slowLatency/2)*time.Duration(bits.Len(uint(size/initialCongestionWindow)))
	queueDelay := max(latency-transferTime, targetQueueDelay/maxWindowGrowth)
	if scaledSize := int(time.Duration(w.receivedSize-startSize) * targetQueueDelay / queueDelay); queueDelay <= targetQueueDelay {
		w.size = max(w.size, scaledSize)
	} else {
		w.size = min(w.size, scaledSize)
	}
}

func (w *receiveWindow) observeTimeout() { w.size /= 2 }
