package voting_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/protocol"
)

func TestRelayTreeReachesEachMemberOnceInOrder(t *testing.T) {
	for _, fanout := range []int{1, 2, 10} {
		var order []protocol.ValidatorID
		for index := range 120 {
			order = append(order, protocol.ValidatorID(500-index))
			reached := []protocol.ValidatorID{order[0]}
			for next := 0; next < len(reached); next++ {
				children := voting.GetRelayChildren(order, fanout, reached[next])
				require.LessOrEqual(t, len(children), fanout)
				reached = append(reached, children...)
			}
			require.Equal(t, order, reached)
			require.Empty(t, voting.GetRelayChildren(order, fanout, 7), "non-member")
		}
	}
}
