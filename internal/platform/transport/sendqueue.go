package transport

import (
	"sync/atomic"
	"time"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxQueueBytes bounds the send queue of one peer.
	maxQueueBytes = 2 * protocol.MaxMessageSize
	// While all queues together exceed congestedTotalBytes, each is bounded by
	// maxCongestedQueueBytes, so that many peers that do not read cannot exhaust memory.
	congestedTotalBytes    = 256 << 20
	maxCongestedQueueBytes = 1 << 20
)

type queuedFrame struct {
	frame    []byte
	queuedAt time.Duration
}

// sendQueue holds one peer's unsent frames, in one FIFO for each priority. The peer's mutex guards it.
type sendQueue struct {
	frames     [priorityCount][]queuedFrame
	bytes      int
	totalBytes *atomic.Int64
}

// push appends frame. Over the bound, it drops the oldest frames of the lowest priority.
func (q *sendQueue) push(frame []byte, now time.Duration) {
	priority := getFramePriority(frame)
	q.frames[priority] = append(q.frames[priority], queuedFrame{frame: frame, queuedAt: now})
	limit := maxQueueBytes
	if q.totalBytes.Load() > congestedTotalBytes && !q.isEmpty() {
		limit = maxCongestedQueueBytes
	}
	q.addBytes(len(frame) + messageOverhead)
	for lowest := priorityCount - 1; q.bytes > limit; {
		if len(q.frames[lowest]) == 0 {
			lowest--
		} else {
			q.removeOldest(lowest)
		}
	}
}

// popFrame removes the oldest frame of the highest priority, or returns nil if that is not above priorityLimit.
func (q *sendQueue) popFrame(priorityLimit int) []byte {
	for priority := range priorityLimit {
		if len(q.frames[priority]) > 0 {
			return q.removeOldest(priority)
		}
	}
	return nil
}

// dropBefore drops the frames that were queued before cutoff.
func (q *sendQueue) dropBefore(cutoff time.Duration) {
	for priority := range q.frames {
		for len(q.frames[priority]) > 0 && q.frames[priority][0].queuedAt < cutoff {
			q.removeOldest(priority)
		}
	}
}

func (q *sendQueue) isEmpty() bool { return q.bytes == 0 }

func (q *sendQueue) removeOldest(priority int) []byte {
	frame := bounded.PopFront(&q.frames[priority]).frame
	q.addBytes(-len(frame) - messageOverhead)
	return frame
}

func (q *sendQueue) addBytes(delta int) {
	q.bytes += delta
	q.totalBytes.Add(int64(delta))
}
