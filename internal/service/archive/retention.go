package archive

import (
	"time"

	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// retentionClock gives the time from which the age of history is measured: the earliest of the root's history time, the
// wall clock, and the wall clock of at least protocol.HistoryRetention ago (or of the start of the process) plus the
// monotonic time since. So no forward step deletes history, even if the root quorum shares it.
type retentionClock struct {
	older, newer clockSample
}

type clockSample struct {
	wallTime protocol.Timestamp
	elapsed  time.Duration
}

func newRetentionClock(loop host.Host) retentionClock {
	sample := clockSample{loop.Now(), loop.Elapsed()}
	return retentionClock{sample, sample}
}

func (c *retentionClock) readTime(loop host.Host, rootTime protocol.Timestamp) protocol.Timestamp {
	now := clockSample{loop.Now(), loop.Elapsed()}
	if now.elapsed-c.newer.elapsed >= protocol.HistoryRetention {
		c.older, c.newer = c.newer, now
	}
	return min(rootTime, now.wallTime, c.older.wallTime.Add(now.elapsed-c.older.elapsed))
}

func isExpired(timestamp, retentionTime protocol.Timestamp) bool {
	return retentionTime.Sub(timestamp) > protocol.HistoryRetention
}
