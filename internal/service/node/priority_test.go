package node

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/rootnode"
)

func TestOtherLoopsWaitForThePriorityLoopUpToABound(t *testing.T) {
	for name, test := range map[string]struct {
		isEnabled      bool
		workDuration   time.Duration
		expectedEvents []string
	}{
		"enabled":    {true, rootnode.MaxPriorityDelay / 2, []string{"root", "shard"}},
		"disabled":   {false, rootnode.MaxPriorityDelay / 2, []string{"shard", "root"}},
		"over bound": {true, rootnode.MaxPriorityDelay * 2, []string{"shard", "root"}},
	} {
		events := make(chan string, 2)
		_, failure := runLoops(t, func(first, second host.Host, _ func(string) func()) {
			root := first.(*loop)
			root.hasPriority = true
			root.group.gate.isEnabled.Store(test.isEnabled)
			root.After(time.Second, func() {
				second.Post(func() { events <- "shard" })
				time.Sleep(test.workDuration)
				events <- "root"
			})
		})
		require.NoError(t, failure)
		require.Equal(t, test.expectedEvents, []string{<-events, <-events}, name)
	}
}

func TestClientConnectionsWaitForThePriorityLoopUpToABound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate priorityGate
		server, client := net.Pipe()
		conn := &gatedConn{Conn: server, listener: &gatedListener{gate: &gate}}
		measureCall := func(call, remoteCall func([]byte) (int, error)) time.Duration {
			start := time.Now()
			go func() { _, _ = remoteCall(make([]byte, 1)) }()
			_, err := call(make([]byte, 1))
			require.NoError(t, err)
			return time.Since(start)
		}
		require.Zero(t, measureCall(conn.Read, client.Write))

		gate.isEnabled.Store(true)
		gate.closeIfEnabled()
		time.AfterFunc(rootnode.MaxPriorityDelay/2, gate.open)
		require.Equal(t, rootnode.MaxPriorityDelay/2, measureCall(conn.Read, client.Write))

		gate.closeIfEnabled()
		for range 2 {
			require.Equal(t, rootnode.MaxPriorityDelay, measureCall(conn.Write, client.Read))
			require.Zero(t, measureCall(conn.Read, client.Write))
			time.Sleep(rootnode.MaxPriorityDelay)
		}
	})
}
