package shard_test

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/protocol"
)

// A sweep rewrites the whole replay table, so each old state that stays reachable costs a copy of it.
func TestNoValidatorRetainsAnOldState(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, 6*time.Second, func(parameters *protocol.Parameters) { parameters.FragmentSize = 2000 })
	for n.root.Epoch < 5 { // Only shard 0 has blocks that are sent as fragments.
		transfers := make([]*protocol.Transfer, 20)
		for index := range transfers {
			transfers[index] = n.newTransfer()
		}
		n.forwardTransfer(transfers...)
		n.world.RunFor(time.Second)
	}
	runtime.GC()
	for _, pointer := range n.reportedStates {
		if state := pointer.Value(); state != nil && state.Header().Height > 0 {
			header := state.Header()
			require.Less(t, n.world.Now().Sub(header.Timestamp), 10*time.Second, "age of height %d of shard %d", header.Height, header.Shard)
		}
	}
}
