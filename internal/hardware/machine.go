package hardware

import (
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/salvora/salvora/protocol"
)

const (
	// cpuQuantum is the CPU time by which the process may run ahead of its limit. A sleep costs CPU
	// time itself, so sleeping more often would consume a noticeable part of a low limit.
	cpuQuantum = 500 * time.Microsecond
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

	cpu       pacer
	cpuMutex  sync.Mutex
	cpuTime   time.Duration // of the process, at chargedAt
	chargedAt time.Time
}

func newMachine(limits Limits) *machine {
	return &machine{
		limits:    limits,
		replaced:  make(chan struct{}),
		download:  link{bytesPerSecond: limits.DownloadMbps * bytesPerMegabit},
		upload:    link{bytesPerSecond: limits.UploadMbps * bytesPerMegabit},
		cpuTime:   getProcessCPUTime(),
		chargedAt: time.Now(),
	}
}

// getProcessCPUTime covers all threads, so it includes system calls and garbage collection.
func getProcessCPUTime() time.Duration {
	var value unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &value); err != nil {
		panic(fmt.Sprintf("hardware: read the process CPU clock: %v", err))
	}
	return time.Duration(value.Nano())
}

// waitForCPU returns when the emulated CPU would have finished the work that the process has done.
func (m *machine) waitForCPU(canceled <-chan struct{}) {
	if m.limits.CPUCores == 0 {
		return
	}
	m.cpuMutex.Lock()
	now, used := time.Now(), getProcessCPUTime()-m.cpuTime
	// The work has just ended. With several threads it took less wall time than CPU time.
	start := now.Add(-min(used, now.Sub(m.chargedAt)))
	m.cpuTime, m.chargedAt = m.cpuTime+used, now
	end := m.cpu.reserve(start, m.scaleCPUTime(used))
	m.cpuMutex.Unlock()
	if end.Sub(now) > m.scaleCPUTime(cpuQuantum) {
		m.sleepUntil(end, canceled)
	}
}

func (m *machine) scaleCPUTime(cpuTime time.Duration) time.Duration {
	return time.Duration(float64(cpuTime) / m.limits.CPUCores)
}

// waitForLink returns when l would have carried size more bytes.
func (m *machine) waitForLink(l *link, size int, canceled <-chan struct{}) {
	if l.bytesPerSecond != 0 {
		m.sleepUntil(l.reserve(time.Now(), time.Duration(float64(size)/l.bytesPerSecond*float64(time.Second))), canceled)
	}
}

func (m *machine) sleepUntil(end time.Time, canceled <-chan struct{}) {
	if duration := time.Until(end); duration >= minSleep {
		select {
		case <-time.After(duration):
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

// getSegment returns the prefix of data that one system call may transfer.
func (l *link) getSegment(data []byte) []byte {
	if l.bytesPerSecond == 0 {
		return data
	}
	return data[:min(len(data), max(int(l.bytesPerSecond*segmentDuration.Seconds()), minSegmentSize))]
}
