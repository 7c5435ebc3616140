package retry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
)

func TestBusyPayerSharesNoMemberWithOtherPayers(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newFixture(t)
	f.blockLimit = 10_000
	f.addLoad("other", 500, 0, 10*time.Second)
	f.addLoad("busy", 10_000, 2*time.Second, 8*time.Second)
	payers := make(map[NodeID]any)
	f.After(4*time.Second, func() {
		f.intercept = func(node NodeID, batch []*Transfer) bool {
			for _, transfer := range batch {
				if payers[node] == nil {
					payers[node] = transfer.Owner
				}
				require.Equal(t, payers[node], transfer.Owner, "node %d", node)
			}
			return false
		}
	})
	f.runUntilDone()
	require.Len(t, payers, memberCount/2)
}
