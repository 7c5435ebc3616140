package statement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

func TestOnlyAProofReadAfterTheTimeoutBlamesACredit(t *testing.T) {
	for name, settledPosition := range map[string]protocol.Position{"settled": 1, "unsettled": 0} {
		t.Run(name, func(t *testing.T) {
			head := &protocol.ShardHeader{Shard: 1, Sent: []protocol.Position{1, 0}}
			r := &reader{Request: Request{To: 1, Timeout: -1}, heads: &client.Heads{RootHeight: 10}, ends: []*protocol.ShardHeader{head}}
			checkPage := func(coveredHeight, proofHeight protocol.RootHeight, position protocol.Position) error {
				r.last = &protocol.AccountCursor{
					Coverage: protocol.Coverage{RootHeight: coveredHeight, Positions: []protocol.Position{0, position}}, RootBlock: protocol.RootReference{Height: proofHeight},
				}
				return r.checkSettled(t.Context())
			}
			require.NoError(t, checkPage(10, 10, 0))
			for range 3 {
				require.NoError(t, checkPage(10, 20, 0), "a page before the end of a proof has the earlier coverage")
			}
			expected := client.ErrIncomplete
			if settledPosition > 0 {
				expected = errComplete
			}
			require.ErrorIs(t, checkPage(20, 20, settledPosition), expected)
		})
	}
}
