package scenario

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/lab/blockrecord"
	"github.com/salvora/salvora/protocol"
)

func TestSelectorChoosesValidators(t *testing.T) {
	duties := &topology{
		validatorCount: 8,
		committees:     [][]int{{0, 2, 4, 6}, {1, 3, 5, 7}},
		shardLeaders:   []int{4, 1},
		rootMembers:    []int{0, 1, 2, 3},
		rootLeader:     3,
	}
	all := mergeIndices(duties.committees[0], duties.committees[1])
	leaders := []Selector{{Role: RoleRootLeader}, {Role: RoleShardLeaders}}
	for name, test := range map[string]struct {
		selector          Selector
		expectedCount     int
		required, allowed []int
	}{
		"all":                  {Selector{Role: RoleAll}, 8, nil, all},
		"indices":              {Selector{Indices: []int{5, 2, 5}}, 2, nil, []int{2, 5}},
		"one shard's leader":   {Selector{Role: RoleShardLeaders, Committee: new(0)}, 1, nil, []int{4}},
		"half a committee":     {Selector{Committee: new(1), Share: new(0.5)}, 2, nil, duties.committees[1]},
		"tiny share":           {Selector{Role: RoleRootMembers, Share: new(0.01)}, 1, nil, duties.rootMembers},
		"share with leaders":   {Selector{Share: new(0.5), Include: leaders}, 4, []int{1, 3, 4}, all},
		"leaders exceed count": {Selector{Count: new(1), Include: leaders}, 3, nil, []int{1, 3, 4}},
	} {
		for seed := range uint64(20) {
			selected := test.selector.selectValidators(duties, rand.New(rand.NewPCG(seed, 0)))
			require.Len(t, selected, test.expectedCount, name)
			require.Subset(t, selected, test.required, name)
			require.Subset(t, test.allowed, selected, name)
		}
	}
}

func TestAttackersShareOneCommitteeInStartEpoch(t *testing.T) {
	network := rootchaintest.NewNetwork(1, 32, protocol.DefaultParameters(32, 2, 4*time.Second))
	chain := rootchaintest.NewChain(network)
	random := rand.New(rand.NewPCG(1, 0))
	for epoch, maxCount := range []int{16, 12, 8, 4} {
		attackers := Attackers{Count: maxCount, Committee: new(1), StartEpoch: protocol.Epoch(epoch)}
		selected, err := attackers.selectValidators(network.Genesis, random)
		require.NoError(t, err)
		require.Len(t, selected, maxCount)
		require.Subset(t, blockrecord.ConvertIntegers[int](chain.State.Assignment.Shards[1].Members), selected)

		attackers.Count++
		_, err = attackers.selectValidators(network.Genesis, random)
		require.ErrorContains(t, err, "attackers.count")
		chain.CloseEpoch()
	}
}
