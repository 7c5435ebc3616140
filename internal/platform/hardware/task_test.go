package hardware

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestTaskSkipsTheBacklogOfOthers(t *testing.T) {
	limiter := NewLimiter(0)
	limiter.setLimits(Limits{CPUCores: 0.1})
	cpu := &limiter.machine.Load().cpu
	cpu.schedule.reserve(time.Now(), maxLeadDuration/2)
	limiter.NewTask().Resume()
	require.NotNil(t, cpu.getSuspension())
}

func TestTaskGetsNoMoreThanAnEqualShare(t *testing.T) {
	const waiterCount, work = 8, time.Second
	limiter := NewLimiter(0)
	limiter.setLimits(Limits{CPUCores: 1})
	limiter.machine.Load().waiterCount.Add(waiterCount)
	task, start := limiter.NewTask(), time.Now()
	task.Resume()
	task.cpuTime -= work
	task.Pause()
	require.GreaterOrEqual(t, task.busyUntil.Sub(start), (waiterCount+1)*work)
}

func TestPriorityTaskSharesTheCPUWithHandshakesButNotWithClients(t *testing.T) {
	const clientCount, handshakeCount, work = 8, 3, time.Hour
	limiter := NewLimiter(0)
	limiter.setLimits(Limits{CPUCores: 1})
	m := limiter.machine.Load()
	task, start := limiter.NewTask(), time.Now()
	task.HasPriority = true
	task.Resume()
	m.cpu.schedule.reserve(start, work)
	defer limiter.setLimits(Limits{})
	for index := range clientCount + handshakeCount {
		conn := limiter.newConn(nil, func() (protocol.ValidatorID, bool) { return 0, false })
		conn.isClient = index < clientCount
		go conn.waitForCPU(m)
	}
	require.Eventually(t, func() bool { return m.waiterCount.Load()+m.handshakeCount.Load() == clientCount+handshakeCount }, time.Minute, time.Millisecond)
	task.cpuTime -= work
	task.Pause()
	require.Equal(t, (2+handshakeCount)*work, task.busyUntil.Sub(start).Round(work))
}

func TestListenerAcceptsNothingBeyondTheCPULead(t *testing.T) {
	const excess = 200 * time.Millisecond
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	limiter, start := NewLimiter(0), time.Now()
	limiter.setLimits(Limits{CPUCores: 0.1})
	limiter.machine.Load().cpu.schedule.reserve(start, maxLeadDuration+excess)
	_, err = limiter.WrapListener(listener).Accept()
	require.ErrorIs(t, err, net.ErrClosed)
	require.GreaterOrEqual(t, time.Since(start), excess)
}

func TestCPULeadScalesWithALowLimit(t *testing.T) {
	for cores, expected := range map[float64]time.Duration{0.03: maxLeadDuration, 0.5: 2 * maxCPULead} {
		require.Equal(t, expected, newMachine(Limits{CPUCores: cores}).cpu.getLeadDuration())
	}
}
