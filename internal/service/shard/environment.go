package shard

import (
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/shardvote"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/service/broadcast"
	"github.com/salvora/salvora/protocol"
)

// maxRootStates bounds the recent root states against which a proposal can be validated.
const maxRootStates = 64

// environment is what all roles of one validator share: its dependencies and its view of the root.
type environment struct {
	Config
	self       protocol.ValidatorID
	network    protocol.NetworkID
	parameters *protocol.Parameters
	proposals  *broadcast.Channel[*Proposal]

	root        *rootchain.State
	rootArrival time.Duration
	recentRoots []*rootchain.State // Ascending by height, ending with root.
	barrier     shardvote.RestartBarrier
	takeovers   []Takeover // The latest by shard, or the zero value.
	stages      stageTimer
	// prioritizeVotes runs before and after each scheduled step of a replica.
	prioritizeVotes func()
	// retryDeferred schedules the messages that have waited for a later term.
	retryDeferred func()
}

func (e *environment) observeRoot(update *rootchain.Update) {
	e.root, e.rootArrival = update.State, e.Loop.Elapsed()
	e.recentRoots = bounded.Append(e.recentRoots, e.root, maxRootStates)
	e.barrier.ObserveRoot(update)
	e.stages.observeRoot(e.root, e.Loop.Now())
}

func (e *environment) findRoot(height protocol.RootHeight) (*rootchain.State, bool) {
	for _, root := range slices.Backward(e.recentRoots) {
		if root.Height == height {
			return root, true
		}
	}
	return nil, false
}

func (e *environment) checkShard(shard protocol.ShardID) error {
	if int(shard) >= e.parameters.ShardCount {
		return fmt.Errorf("shard %d is not one of the %d shards", shard, e.parameters.ShardCount)
	}
	return nil
}

// drawMembers returns count random members of the shard's current term, with replacement.
func (e *environment) drawMembers(shard protocol.ShardID, count int) []protocol.ValidatorID {
	members, drawn := e.root.Shards[shard].Term.Committee.Members, make([]protocol.ValidatorID, count)
	for index := range drawn {
		drawn[index] = members[e.Loop.Random().IntN(len(members))]
	}
	return drawn
}

// isRootAdvancing reports whether the latest root block has just arrived.
func (e *environment) isRootAdvancing() bool {
	return e.Loop.Elapsed()-e.rootArrival <= e.parameters.RootInterval+e.getTickInterval()
}
