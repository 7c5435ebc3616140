package voting_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/protocol"
)

func TestEachRelayServesOneGroup(t *testing.T) {
	for seatCount, expectedGroupCount := range map[int]int{1: 1, 3: 1, 7: 1, 24: 2, 400: 8, 600: 10} {
		var relays []protocol.ValidatorID
		for id := range protocol.ValidatorID(voting.GetRelayCount(seatCount)) {
			relays = append(relays, id)
		}
		groups := voting.NewRelayGroups(relays)
		require.Len(t, groups, expectedGroupCount)
		require.ElementsMatch(t, relays, slices.Concat(groups...))
		require.GreaterOrEqual(t, len(groups.GetRelays(999)), min(voting.RelaysPerGroup, seatCount))
	}
}
