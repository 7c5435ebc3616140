package hardware

import (
	"sync/atomic"
	"time"

	"github.com/salvora/salvora/protocol"
)

const (
	// A connection occupies a link for one segment at a time, so that connections share it fairly.
	segmentDuration = 10 * time.Millisecond
	minSegmentSize  = 1500

	bytesPerMegabit = 1e6 / 8
)

// machine is the state of the emulation under one value of Limits.
type machine struct {
	limits           Limits
	replaced         chan struct{} // closed when other limits apply, which ends every wait
	download, upload link
	cpu              processor
	// The goroutines that are runnable on the emulated CPU: those of tasks and clients, and peers' handshakes.
	waiterCount, handshakeCount atomic.Int64
}

func newMachine(limits Limits) *machine {
	return &machine{
		limits:   limits,
		replaced: make(chan struct{}),
		download: link{bytesPerSecond: limits.DownloadMbps * bytesPerMegabit},
		upload:   link{bytesPerSecond: limits.UploadMbps * bytesPerMegabit},
		cpu:      processor{cores: limits.CPUCores, cpuTime: GetProcessCPUTime(), chargedAt: time.Now()},
	}
}

// waitForCPU increments runnableCount for the duration of the wait.
func (m *machine) waitForCPU(runnableCount *atomic.Int64, canceled <-chan struct{}) {
	if resumed := m.cpu.getSuspension(); resumed != nil {
		runnableCount.Add(1)
		defer runnableCount.Add(-1)
		select {
		case <-resumed:
		case <-m.replaced:
		case <-canceled:
		}
	}
}

// waitForCPULead sleeps while the process is more than maxCPULead or maxLeadDuration ahead of its limit.
func (m *machine) waitForCPULead(canceled <-chan struct{}) {
	if m.cpu.cores > 0 {
		end, _ := m.cpu.getBusyUntil(leadClockInterval)
		m.sleepUntil(end.Add(-m.cpu.getLeadDuration()), canceled)
	}
}

func (m *machine) sleepUntil(end time.Time, canceled <-chan struct{}) {
	if duration := time.Until(end); duration >= minSleep {
		expired := make(chan struct{})
		defer m.cpu.timers.AfterFunc(duration, func() { close(expired) })()
		select {
		case <-expired:
		case <-m.replaced:
		case <-canceled:
		}
	}
}

// getSendDelay returns the one-way delay from self to peer.
func (m *machine) getSendDelay(self, peer protocol.ValidatorID) time.Duration {
	if m.limits.Network == WAN {
		return m.limits.SendDelay + ComputeRoundTrip(m.limits.NetworkSeed, self, peer)/2
	}
	return m.limits.SendDelay
}

// link is one direction of the access link that all connections of the process share.
type link struct {
	pacer
	bytesPerSecond float64 // 0 if unlimited
}

// reserveBytes returns when l would have carried size more bytes, or the zero time if it is unlimited.
func (l *link) reserveBytes(size int) time.Time {
	if l.bytesPerSecond == 0 {
		return time.Time{}
	}
	return l.reserve(time.Now(), time.Duration(float64(size)/l.bytesPerSecond*float64(time.Second)))
}

// getSegment returns the prefix of data that one system call may transfer.
func (l *link) getSegment(data []byte) []byte {
	if l.bytesPerSecond == 0 {
		return data
	}
	return data[:min(len(data), max(int(l.bytesPerSecond*segmentDuration.Seconds()), minSegmentSize))]
}
