package ingress

import (
	"math"
	"slices"
	"time"

	"github.com/salvora/salvora/protocol"
)

// loadMeter measures what a leader reports in its headers. The report is unproven, so it serves only displays, clients' windows (L1) and the delay of holds' releases.
type loadMeter struct {
	refusals  rateCounter
	nonFinal  []blockArrival // Oldest first.
	commitP99 time.Duration
}

// blockArrival is the time before which only 1% of a block's transfers had arrived.
type blockArrival struct {
	height protocol.Height
	time   time.Duration
}

func (m *loadMeter) observeBlock(height protocol.Height, transfers []queuedTransfer) {
	arrivalTimes := make([]time.Duration, len(transfers))
	for index := range transfers {
		arrivalTimes[index] = transfers[index].arrivalTime
	}
	if len(arrivalTimes) > 0 {
		slices.Sort(arrivalTimes)
		m.nonFinal = append(m.nonFinal, blockArrival{height, arrivalTimes[len(arrivalTimes)/100]})
	}
}

// takeCommitP99 returns the latency of the latest final transfers. An idle leader reports it once.
func (m *loadMeter) takeCommitP99() time.Duration {
	latency := m.commitP99
	if len(m.nonFinal) == 0 {
		m.commitP99 = 0
	}
	return latency
}

func (m *loadMeter) observeHead(height protocol.Height, now time.Duration) {
	for ; len(m.nonFinal) > 0 && m.nonFinal[0].height <= height; m.nonFinal = m.nonFinal[1:] {
		m.commitP99 = now - m.nonFinal[0].time
	}
}

// ReportLoad returns the report for the block that is being built.
func (q *Queue) ReportLoad() protocol.ShardLoad {
	now := q.config.Loop.Elapsed()
	var age time.Duration
	for _, source := range q.waiting.senders {
		if len(source.items) > 0 {
			age = max(age, now-source.items[0].arrivalTime)
		}
	}
	return protocol.ShardLoad{
		BlockLimit:      uint32(q.config.Controller.GetSizeLimit()),
		QueuedPayments:  uint32(q.CountWaiting()),
		QueueAgeMillis:  uint32(age.Milliseconds()),
		RefusalRate:     uint32(min(q.load.refusals.getRate(now), math.MaxInt32)),
		CertifyMillis:   uint32(q.config.Controller.GetLatency().Milliseconds()),
		CommitP99Millis: uint32(q.load.takeCommitP99().Milliseconds()),
	}
}

// rateCounter counts the events of the current and the previous second.
type rateCounter struct {
	second                      time.Duration
	currentCount, previousCount int
}

func (c *rateCounter) addEvents(now time.Duration, count int) {
	switch second := now.Truncate(time.Second); second {
	case c.second:
	case c.second + time.Second:
		*c = rateCounter{second: second, previousCount: c.currentCount}
	default:
		*c = rateCounter{second: second}
	}
	c.currentCount += count
}

// getRate returns events per second. A rise shows before its second is complete.
func (c *rateCounter) getRate(now time.Duration) int {
	c.addEvents(now, 0)
	return max(c.currentCount, c.previousCount)
}
