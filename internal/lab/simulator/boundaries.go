package simulator

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// The boundaries that a fault phase waits for.
const (
	newKeysBoundary    = "new-keys"
	shardStartBoundary = "shard-start"
	shardCloseBoundary = "shard-close"
)

// boundary is a step of a change that a root block has taken.
type boundary struct {
	name     string
	affected []protocol.ValidatorID
}

func listBoundaries(previous, state *rootchain.State) (boundaries []boundary) {
	root := state.Assignment.Root.Members
	for id := range previous.Validators {
		if previous.Validators[id].Identity != state.Validators[id].Identity {
			boundaries = append(boundaries, boundary{newKeysBoundary, []protocol.ValidatorID{protocol.ValidatorID(id)}})
		}
	}
	if previous.ProtocolVersion != state.ProtocolVersion {
		boundaries = append(boundaries, boundary{"new-rules", root})
	}
	for shard, record := range state.Shards {
		switch before := previous.Shards[shard]; {
		case before.IsClosed && !record.IsClosed:
			boundaries = append(boundaries, boundary{shardStartBoundary, record.Term.Committee.Members})
		case shard >= state.CountActiveShards() && shard < previous.CountActiveShards():
			boundaries = append(boundaries, boundary{"shard-deactivation", record.Term.Committee.Members})
		case !before.IsClosed && record.IsClosed:
			boundaries = append(boundaries, boundary{shardCloseBoundary, before.Term.Committee.Members})
		}
	}
	return boundaries
}

// injectBoundaryFaults aims a fault at each close of a shard, which is rare, and at two of three other boundaries,
// whichever kinds the seed has enabled.
func injectBoundaryFaults(s *simulation, previous, state *rootchain.State) {
	for _, next := range listBoundaries(previous, state) {
		if s.injector.counts[next.name]++; s.random.IntN(3) == 0 && next.name != shardCloseBoundary {
			continue
		}
		if s.startQuorumRevert != nil && (s.random.IntN(20) == 0 || next.name != newKeysBoundary && s.random.IntN(3) == 0) {
			s.startQuorumRevert()
		}
		name := "crash" // Unlike a power loss, it keeps the root block of the boundary, which the next process then does not replay.
		if s.random.IntN(2) == 0 {
			name = drawElement(s.random, []string{"power-loss", "power-loss-during-write", "partition", "pause", "empty-disk", "old-disk"})
		}
		kinds := listFaultKinds()
		kind := kinds[slices.IndexFunc(kinds, func(kind faultKind) bool { return kind.name == name })]
		kind.name = "fault-at-" + next.name
		targets := s.filterMachines(func(m *machine) bool { return slices.Contains(next.affected, m.id) })
		targets = drawElement(s.random, [][]*machine{targets, targets, drawSubset(s.random, targets, len(targets)), s.machines})
		s.world.After(drawDuration(s.random, 0, 2*state.Parameters.RootInterval)>>s.random.IntN(3), func() { s.injector.injectKind(kind, targets) })
	}
}

// isInBulkOfRetirement reports whether a retiring shard has had a move, and needs more than two further ones. Faults would
// abort most of these moves, and few runs would reach the shard's last block.
func isInBulkOfRetirement(state *rootchain.State) bool {
	const lastMovesSlotCount = 256
	activeCount := state.CountActiveShards()
	return state.ShardPlan.Phase == rootchain.PhaseEmptying && state.Slots.Version > 0 && state.Slots.CountSlots(activeCount)[activeCount-1] > lastMovesSlotCount
}

// awaitChanges extends the fault phase beyond the planned changes, which the faults delay, and then starts a revert that is still due.
func awaitChanges(s *simulation) {
	const keyTimeout, shardTimeout = 30 * time.Second, 100 * time.Second
	counts := s.injector.counts
	s.injector.isQuiet = s.random.IntN(2) == 0 // Under all faults, a small network rarely finishes an epoch.
	if s.turnoverCount == 0 {
		s.runUntil(func() bool { return counts[newKeysBoundary] >= s.keyChangeCount }, keyTimeout)
	} else if s.runUntil(func() bool { return counts[shardCloseBoundary] > 0 }, shardTimeout); !s.isRetirementFinal {
		startCount := counts[shardStartBoundary]
		s.runUntil(func() bool { return counts[shardCloseBoundary] == 0 || counts[shardStartBoundary] > startCount }, shardTimeout)
	}
	s.injector.isQuiet = false
	s.runUntil(func() bool { return false }, drawDuration(s.random, time.Second, s.epochDuration))
	if s.startQuorumRevert != nil {
		s.startQuorumRevert()
		s.runUntil(func() bool { return false }, s.epochDuration)
	}
}
