package node

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/host"
)

func TestClientReadsWaitOnlyWhileTheirCallsKeepALoopBehind(t *testing.T) {
	for name, test := range map[string]struct {
		callCount              int64
		readTime, workDuration time.Duration // From the start of the work.
		expectedPauses         []time.Duration
	}{
		"idle again":  {maxBusyCalls, 2 * maxBusyDuration, maxBusyDuration, []time.Duration{0, 0}},
		"few calls":   {maxBusyCalls - 1, maxBusyDuration, time.Second, []time.Duration{0, 0}},
		"brief work":  {maxBusyCalls, maxBusyDuration / 2, time.Second, []time.Duration{0, 0}},
		"behind":      {maxBusyCalls, maxBusyDuration, 3*maxBusyDuration - time.Millisecond, []time.Duration{2 * maxBusyDuration, 0}},
		"over a wait": {maxBusyCalls, maxBusyDuration, time.Second, []time.Duration{maxIntakePause, 0}},
	} {
		pauses := make(chan time.Duration, len(test.expectedPauses))
		_, failure := runLoops(t, func(first, _ host.Host, _ func(string) func()) {
			intake := first.(*loop).group.intake
			server, client := net.Pipe()
			conn := &intakeConn{Conn: server, intake: intake}
			first.After(time.Second, func() {
				intake.callCount.Add(test.callCount)
				time.AfterFunc(test.readTime, func() {
					for range test.expectedPauses {
						startTime := time.Now()
						go func() { _, _ = client.Write([]byte{1}) }()
						_, _ = conn.Read(make([]byte, 1)) // A failure would show as a missing pause.
						pauses <- time.Since(startTime)
					}
				})
				time.Sleep(test.workDuration)
			})
		})
		require.NoError(t, failure)
		require.Equal(t, test.expectedPauses, []time.Duration{<-pauses, <-pauses}, name)
	}
}
