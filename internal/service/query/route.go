package query

import (
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/requester"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

// route is what the router remembers about one shard's members.
type route struct {
	requester *requester.Requester[protocol.ValidatorID]
	// members is the committee of epoch, in the order of rankMembers.
	members []protocol.ValidatorID
	epoch   protocol.Epoch
	// downloads outlast the epoch, as leases do.
	downloads []*download
}

// getRoute returns the route of shard, for its current committee.
func (r *router) getRoute(shard protocol.ShardID) *route {
	state, known := r.roots.getState(), &r.routes[shard]
	if term := &state.Shards[shard].Term; known.members == nil || known.epoch != term.Epoch {
		timeout := acceptTimeoutRounds * r.Parameters.RootInterval
		known.members, known.epoch = rankMembers(state, term.Committee, r.Loop.Random().Uint64()), term.Epoch
		known.requester = requester.New[protocol.ValidatorID](r.Loop, requester.Policy{MinTimeout: timeout, MaxTimeout: 2 * timeout, RetryInterval: retryInterval})
	}
	return known
}

// rankMembers returns the candidates of committee (L2) in the order that salt selects, and then its other members.
func rankMembers(state *rootchain.State, committee *protocol.Committee, salt uint64) []protocol.ValidatorID {
	candidates := schedule.OrderCandidates(state, committee, salt)
	return slices.Concat(candidates, slices.DeleteFunc(slices.Clone(committee.Members), func(id protocol.ValidatorID) bool {
		return slices.Contains(candidates, id)
	}))
}
