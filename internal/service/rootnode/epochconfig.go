package rootnode

import (
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/service/rootengine"
	"github.com/salvora/salvora/protocol"
)

// slowestPercent is the share of the root that may stop voting while overloaded. With a fifth of the
// members silent, the rest are still a quorum.
const slowestPercent = 12

func buildEpochConfig(opening *rootchain.State, self protocol.ValidatorID) rootengine.EpochConfig {
	slowestFirst := rootchain.RankByCapacity(opening, opening.Assignment.Root)
	slices.Reverse(slowestFirst)
	return rootengine.EpochConfig{
		EpochConfig: simplex.EpochConfig{
			Epoch: opening.Epoch, Committee: opening.Assignment.Root, Leaders: opening.Assignment.RootLeaders, SlowestFirst: slowestFirst,
			GetIdentity: func(id protocol.ValidatorID) protocol.Address { return opening.Validators[id].Identity },
			GroupSeed:   opening.Assignment.Seed.Derive(rootchain.LabelCheckGroups),
			Anchor:      simplex.Anchor{Hash: opening.BlockHash, Height: opening.Height, Timestamp: opening.Timestamp},
		},
		Relays:         listSourcePool(opening.Assignment),
		IsAmongSlowest: opening.Assignment.Root.HasMember(self) && isAmongSlowest(opening, self),
	}
}

func isAmongSlowest(state *rootchain.State, self protocol.ValidatorID) bool {
	slowCount := 0
	for _, member := range state.Assignment.Root.Members {
		if state.Validators[member].Capacity <= state.Validators[self].Capacity {
			slowCount++
		}
	}
	return slowCount*100 <= state.Assignment.Root.Size()*slowestPercent
}
