package query

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// maxCurrentAge is the age up to which a block describes the present. It is in seconds and not in rounds, because it
// bounds the time for which people and load balancers see a stalled network as healthy.
const maxCurrentAge = 5 * time.Second

// Health is this node's view of the network.
type Health struct {
	Self       protocol.ValidatorID
	Shard      protocol.ShardID // That Self serves in the current epoch.
	Root       *rootchain.State
	RootLeader protocol.ValidatorID    // Scheduled for the view after the newest final one.
	IsCaughtUp bool                    // With the root chain and with Shard.
	IsLight    bool                    // Self is too slow for the load of Shard or for root votes, and serves only the root chain, the archive and clients.
	IsCurrent  bool                    // Whether Root is recent. If not, Ranking has only unknown conditions and no figures.
	Ranking    []rootchain.ShardHealth // Of every committee, worst first.
	// Problems names each reason why some payment would not work, or why Self cannot fill its role. It is empty if the node is ready.
	Problems []string
}

// GetHealth returns the current Health. Its only error is ErrUnavailable.
func (s *Service) GetHealth() (*Health, error) {
	if err := s.CheckStarted(); err != nil {
		return nil, err
	}
	update := s.roots.getLatest()
	root := update.State
	health := &Health{Self: s.config.Self, Root: root, RootLeader: getRootLeader(update), Ranking: rootchain.RankShards(root)}
	addProblem := func(format string, arguments ...any) {
		health.Problems = append(health.Problems, fmt.Sprintf(format, arguments...))
	}

	var isMember bool
	switch health.Shard, isMember = root.Assignment.FindShard(health.Self); {
	case !s.roots.isSynced():
		addProblem("validator %d is catching up with the root chain from root height %d", health.Self, root.Height)
	case !isMember || !root.IsSeated(health.Self, health.Shard) || s.server.isCurrent(health.Shard): // A closed shard has no state.
		health.IsCaughtUp, health.IsLight = !update.IsSlow, update.IsSlow
	case slices.Contains(s.lightShards, health.Shard):
		health.IsLight = true
	default:
		addProblem("validator %d is catching up with height %d of shard %d", health.Self, root.GetHead(health.Shard).Height, health.Shard)
	}
	// Rounds far above the default leave a committee at least the time to replace its leader.
	maxAge := max(maxCurrentAge, root.Parameters.LeaderTimeout+2*root.Parameters.RootInterval)
	silence := s.config.Loop.Elapsed() - s.rootTime
	switch age := s.config.Loop.Now().Sub(root.Timestamp); {
	case -age >= maxAge && silence >= maxAge:
		addProblem("the ledger's time is %v ahead of the clock of validator %d; if that clock is right, blocks resume at that time, "+
			"or after a move to a new genesis with --genesis-time", -age.Round(time.Second), health.Self)
	case max(silence, age) >= maxAge && silence >= root.Parameters.RootTimeout:
		addProblem("the root chain is stalled or unreachable: no block for %v after root height %d; if other validators have later blocks, "+
			"check the network and the disk of validator %d", silence.Round(time.Second), root.Height, health.Self)
	case age >= maxAge:
		addProblem("validator %d is behind, or its clock is ahead: its newest root block is %v old", health.Self, age.Round(time.Second))
	default:
		health.IsCurrent = s.roots.isSynced()
	}
	for index := range health.Ranking {
		if committee := &health.Ranking[index]; s.overloads.isOverloaded(root, committee.Shard) {
			committee.Condition = max(committee.Condition, rootchain.ConditionOverloaded)
		}
	}
	health.removeStaleFigures(maxAge)
	if health.IsCurrent && update.IsAbstaining {
		addProblem("validator %d abstains until the root chain has passed the votes that it may have cast before this start; wait before you stop another validator", health.Self)
	}
	if s.rootWait != "" && len(health.Problems) > 0 {
		addProblem("root consensus on validator %d waits for %s", health.Self, s.rootWait)
	}
	for _, committee := range health.Ranking {
		if committee.Condition == rootchain.ConditionStalled {
			addProblem("%v", &committee)
		} else if health.IsCurrent && root.GetHead(committee.Shard).Height == s.initialHeights[committee.Shard] {
			// IsStalled does not count the time during which the whole network was stopped.
			addProblem("committee %d has not finalized a block since this validator started", committee.Shard)
		}
	}
	return health, nil
}

// removeStaleFigures clears what Ranking has from an old root state, or from a head that is maxAge older than Root.
func (h *Health) removeStaleFigures(maxAge time.Duration) {
	for index := range h.Ranking {
		committee := &h.Ranking[index]
		switch {
		case !h.IsCurrent:
			*committee = rootchain.ShardHealth{Shard: committee.Shard, Condition: rootchain.ConditionUnknown}
		case committee.HeadAge >= maxAge || committee.Condition == rootchain.ConditionStalled:
			committee.Condition, committee.Load, committee.Rate, committee.HotSlots = rootchain.ConditionStalled, protocol.ShardLoad{}, 0, nil
		}
	}
	slices.SortStableFunc(h.Ranking, func(a, b rootchain.ShardHealth) int { return cmp.Compare(b.Condition, a.Condition) })
}

// ObserveLight is statesync.Service.OnLight.
func (s *Service) ObserveLight(shard protocol.ShardID, isLight bool) {
	if s.lightShards = slices.DeleteFunc(s.lightShards, func(other protocol.ShardID) bool { return other == shard }); isLight {
		s.lightShards = append(s.lightShards, shard)
	}
}

// ObserveRootWait sets what root consensus waits for, or "" while it advances.
func (s *Service) ObserveRootWait(description string) { s.rootWait = description }

func getRootLeader(update *rootchain.Update) protocol.ValidatorID {
	view := protocol.View(1)
	if update.Proof != nil && update.Proof.Header.Epoch == update.State.Epoch {
		view += update.Proof.Header.View
	}
	return update.State.Assignment.GetRootLeader(view.GetRun())
}
