package realtime

import (
	"bytes"
	"io"
	"math"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTimersFireInOrderUnlessCanceled(t *testing.T) {
	for _, createAlarm := range []func(func()) func(time.Duration){newAlarm, newRuntimeAlarm} {
		timers, isScheduled := &Timers{startTime: time.Now()}, make(chan struct{})
		timers.setAlarm = createAlarm(func() {
			<-isScheduled
			timers.runDueTimers()
		})
		var indices []int
		for index, delay := range []time.Duration{1, 2, 2, 3, 10 * time.Millisecond, math.MaxInt64} {
			if cancel := timers.AfterFunc(delay, func() { indices = append(indices, index) }); index%3 == 0 {
				cancel()
				cancel()
			}
		}
		close(isScheduled)
		waitForTimer(timers, 20*time.Millisecond)
		require.Equal(t, []int{1, 2, 4}, indices)
	}
}

func waitForTimer(timers *Timers, delay time.Duration) {
	expired := make(chan struct{})
	timers.AfterFunc(delay, func() { close(expired) })
	<-expired
}

func TestConcurrentTimersAreNeitherEarlyNorLost(t *testing.T) {
	var sleepers sync.WaitGroup
	for index := range 20 {
		sleepers.Go(func() {
			for range 50 {
				startTime, delay := time.Now(), time.Duration(index)*200*time.Microsecond
				GetProcessTimers().AfterFunc(delay/2, func() {})()
				waitForTimer(GetProcessTimers(), delay)
				assert.GreaterOrEqual(t, time.Since(startTime), delay)
			}
		})
	}
	sleepers.Wait()
}

func TestWrapConnKeepsStreamSemantics(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	dialed, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	sender, receiver := WrapConn(dialed), WrapConn(accepted)

	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err = receiver.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, receiver.SetReadDeadline(time.Time{}))

	expected := bytes.Repeat([]byte("exceeds the socket buffers"), 1<<19)
	go func() {
		_, err := sender.Write(expected)
		assert.NoError(t, err)
		assert.NoError(t, sender.Close())
	}()
	received, err := io.ReadAll(receiver)
	require.NoError(t, err)
	require.Equal(t, expected, received)
	require.NoError(t, receiver.Close())
	_, err = receiver.Write(expected)
	require.ErrorIs(t, err, net.ErrClosed)
}
