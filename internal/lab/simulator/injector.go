package simulator

import (
	"slices"
	"sync"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
)

const (
	backupInterval    = 500 * time.Millisecond
	twinSplitInterval = 2 * time.Second
)

// injector decides when faults start, whom they affect and how long they last. Each seed enables only
// some kinds, because with all of them at once the network would rarely get far.
type injector struct {
	simulation *simulation
	kinds      []faultKind
	undos      []func()
	counts     map[string]int // Of injected faults, by name.
	moves      moveWatcher
	// isSuspended keeps the holders reachable during a revert of a quorum.
	isSuspended bool
	// isQuiet leaves only the faults at the steps of slot moves and at the boundaries of changes.
	isQuiet bool
}

func startInjector(s *simulation) *injector {
	kinds := listFaultKinds()
	i := &injector{simulation: s, kinds: drawSubset(s.random, kinds, len(kinds)), counts: map[string]int{}}
	s.repeatUntilHealing(drawDuration(s.random, time.Second, 5*time.Second), i.injectFault)
	s.repeatUntilHealing(backupInterval, func() {
		m := drawElement(s.random, s.machines)
		m.backup = m.disk.Clone()
	})
	for _, twin := range s.machines[len(s.machines)-len(s.twins):] {
		i.splitPeers(s.machines[twin.id], twin)
	}
	if len(s.adversaries) > 0 {
		i.counts["adversary"] = len(s.adversaries)
	}
	return i
}

// observeBlock aims extra faults at the moments just after an epoch closes or a term changes.
func (i *injector) observeBlock(state *rootchain.State) {
	s := i.simulation
	i.moves.observeBlock(i, state)
	isBoundary := state.EpochStart == state.Timestamp || slices.ContainsFunc(state.ListOpenShards(), func(record *rootchain.ShardRecord) bool {
		return record.IsHandoverDue || record.Successors[rootchain.SuccessorCount-1].OpenHeight == state.Height
	})
	if isBoundary && s.random.IntN(4) == 0 {
		s.world.After(drawDuration(s.random, 0, state.Parameters.RootInterval)>>s.random.IntN(10), i.injectFault)
	}
}

func (i *injector) injectFault() {
	if !i.isQuiet {
		i.injectKind(drawElement(i.simulation.random, i.kinds), i.drawTargets())
	}
}

func (i *injector) injectKind(kind faultKind, targets []*machine) {
	s := i.simulation
	if s.isHealing || i.isSuspended || s.isCombined && isInBulkOfRetirement(s.chain.GetLatest()) {
		return
	}
	duration := drawDuration(s.random, 0, drawElement(s.random, []time.Duration{100 * time.Millisecond, time.Second, 4 * time.Second}))
	if len(targets) <= s.validatorCount/2 && s.random.IntN(4) == 0 {
		duration = drawDuration(s.random, s.epochDuration, 3*s.epochDuration)
	}
	undo := kind.inject(s, targets)
	if undo == nil {
		return
	}
	s.logger.Info("injected a fault", "kind", kind.name, "targets", listEndpoints(targets), "duration", duration)
	i.counts[kind.name]++
	undo = sync.OnceFunc(undo)
	i.undos = append(i.undos, undo)
	s.world.After(duration, undo)
}

// drawTargets returns everyone, any subset, a committee, a shard's leader, its successor or one machine.
func (i *injector) drawTargets() []*machine {
	s := i.simulation
	record := drawElement(s.random, s.chain.GetLatest().ListOpenShards())
	switch s.random.IntN(8) {
	case 0:
		return s.machines
	case 1:
		return drawSubset(s.random, s.machines, len(s.machines))
	case 2:
		return s.filterMachines(func(m *machine) bool { return record.Term.Committee.HasMember(m.id) })
	case 3, 4:
		if s.random.IntN(4) == 0 || record.IsHandoverDue && s.random.IntN(2) == 0 {
			return []*machine{s.machines[record.Successors[0].Leader]}
		}
		return []*machine{s.machines[record.Term.Leader]}
	default:
		return drawSubset(s.random, s.machines, 1)
	}
}

// splitPeers connects each peer to the first machine of a twin, the second or both, and redraws that
// at intervals. The two machines then sign conflicting messages without any adversarial code.
func (i *injector) splitPeers(first, second *machine) {
	s := i.simulation
	hidden := make([]*machine, len(s.machines)) // By the peer's endpoint.
	s.repeatUntilHealing(twinSplitInterval, func() {
		for peer := range hidden {
			hidden[peer] = drawElement(s.random, []*machine{first, second, nil})
		}
	})
	i.counts["twin"]++
	i.undos = append(i.undos, s.network.addRule(hosttest.BlockedLink(), func(packet hosttest.Packet) bool {
		return hidden[packet.From] == s.machines[packet.To] || hidden[packet.To] == s.machines[packet.From]
	}))
}

func (i *injector) undoFaults() {
	for _, undo := range i.undos {
		undo()
	}
}
