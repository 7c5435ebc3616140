package schedule_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

// newMixedChain returns one committee of 20: validators 0-11 are fast, 12-17 slow and 18-19 very slow.
func newMixedChain() *rootchaintest.Chain {
	c := rootchaintest.NewChain(rootchaintest.NewNetwork(1, 20, protocol.DefaultParameters(20, 1, time.Minute)))
	for id := range c.State.Validators {
		c.State.Validators[id].Capacity = []reputation.Capacity{8000, 8000, 2000, 2000, 2000, 2000, 500, 490, 480, 80}[id/2]
	}
	return c
}

func listIDs(start, end protocol.ValidatorID) (ids []protocol.ValidatorID) {
	for id := start; id < end; id++ {
		ids = append(ids, id)
	}
	return ids
}

func selectCandidates(c *rootchaintest.Chain) []protocol.ValidatorID {
	return schedule.SelectCandidates(c.State, c.State.Assignment.Shards[0])
}

func TestL2FakedCapacityRemovesNoFastMember(t *testing.T) {
	c := newMixedChain()
	require.Equal(t, listIDs(0, 12), selectCandidates(c))
	for id := 12; id < 16; id++ {
		c.State.Validators[id].Capacity = math.MaxUint32
	}
	require.Equal(t, listIDs(0, 16), selectCandidates(c))
}

func TestL2MembersThatPoseAsSlowAdmitNoSlowMember(t *testing.T) {
	c := newMixedChain()
	for _, id := range []int{9, 10, 11, 19} {
		c.State.Validators[id].Capacity = 1
	}
	require.Equal(t, append(listIDs(0, 9), 12), selectCandidates(c), "one slow member completes half of the seats")
}

func TestL2FastestSlowMembersReplaceAbsentOnesBeyondAFifth(t *testing.T) {
	c := newMixedChain()
	c.State.Shards[0].Absent = listIDs(0, 4)
	require.Equal(t, listIDs(4, 12), selectCandidates(c))
	c.State.Shards[0].Absent = listIDs(0, 6)
	require.Equal(t, listIDs(6, 14), selectCandidates(c))
}

func TestL2UntimelyLeadersLeaveHalfOfTheSeatsAsCandidates(t *testing.T) {
	c := newMixedChain()
	c.TakeOver(0)
	var leaders []protocol.ValidatorID
	for len(leaders) < 5 {
		if leader := c.State.Shards[0].Term.Leader; leader < 12 && !slices.Contains(leaders, leader) { // The genesis has published slow ones too.
			leaders = append(leaders, leader)
		}
		c.TakeOver(0)
		passedOver := slices.DeleteFunc(listIDs(0, 12), func(id protocol.ValidatorID) bool { return slices.Contains(selectCandidates(c), id) })
		require.Len(t, passedOver, min(len(leaders), 2))
		require.Subset(t, leaders, passedOver)
	}
}

func TestL8UnreachableAndBannedMembersAreNoCandidates(t *testing.T) {
	c := newMixedChain()
	c.State.Validators[19].Penalty.IsBanned = true
	for id := range 12 {
		c.State.Validators[id].PeerAddress = ""
	}
	require.Equal(t, listIDs(12, 19), selectCandidates(c))
	for id := range c.State.Validators {
		c.State.Validators[id].PeerAddress = ""
	}
	require.NotEmpty(t, selectCandidates(c))
}

func TestL2OrderIsUniformAndStable(t *testing.T) {
	const drawCount = 12000
	s, firstCounts := newMixedChain().State, make([]float64, 12)
	committee := s.Assignment.Shards[0]
	for salt := range uint64(drawCount) {
		firstCounts[schedule.OrderCandidates(s, committee, salt)[0]]++
	}
	require.InEpsilonSlice(t, slices.Repeat([]float64{drawCount / 12}, 12), firstCounts, 0.15)
	order := schedule.OrderCandidates(s, committee, 0)
	s.Shards[0].Absent = order[:1]
	require.Equal(t, order[1:], schedule.OrderCandidates(s, committee, 0))
}
