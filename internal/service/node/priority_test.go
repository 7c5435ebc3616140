package node

import (
	"testing"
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
