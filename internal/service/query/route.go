package query

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// capacityTiers is the number of equal groups into which rankMembers divides a committee.
const capacityTiers = 4

// route is what the router remembers about one shard's members.
type route struct {
	// seat selects the member that gets new calls. Using one member keeps events in large batches.
	seat int
	// members is the committee of epoch, in the order of rankMembers.
	members []protocol.ValidatorID
	epoch   protocol.Epoch
	// leaseHolder last served a chunk of the state at leaseHeight, and may be the only one to have it.
	leaseHolder    protocol.ValidatorID
	leaseHeight    protocol.Height
	hasLeaseHolder bool
}

// getRoute returns the route of shard, for its current committee.
func (r *router) getRoute(shard protocol.ShardID) *route {
	state, known := r.roots.getState(), &r.routes[shard]
	if term := &state.Shards[shard].Term; known.members == nil || known.epoch != term.Epoch {
		known.members, known.epoch, known.seat = rankMembers(state, term.Committee, r.Loop.Random()), term.Epoch, 0
	}
	return known
}

// rankMembers orders a committee by descending capacity tier. Each tier is shuffled, so that routers spread
// out, and faulty members with consecutive IDs are not tried in a row.
func rankMembers(state *rootchain.State, committee *protocol.Committee, random *rand.Rand) []protocol.ValidatorID {
	shuffleMembers := func(members []protocol.ValidatorID) {
		random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	}
	members := slices.Clone(committee.Members)
	shuffleMembers(members)
	slices.SortStableFunc(members, func(a, b protocol.ValidatorID) int {
		return cmp.Compare(state.Validators[b].Capacity, state.Validators[a].Capacity)
	})
	for tier := range slices.Chunk(members, len(members)/capacityTiers+1) {
		shuffleMembers(tier)
	}
	return members
}
