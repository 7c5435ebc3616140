package simulator

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// moveStep is what a slot move waits for.
type moveStep string

// The steps of a move, in order.
const (
	stepCopy   moveStep = "copy"   // The destination's import of a recent copy.
	stepFreeze moveStep = "freeze" // A block of every shard that knows of the freeze.
	stepSeal   moveStep = "seal"   // The last credits, and the destination's import of the final records.
	stepChange moveStep = "change" // The blocks that apply the new owner.
)

// listMoveFaultKinds returns the faults that are aimed at each step of a move, whichever the seed has enabled.
func listMoveFaultKinds(step moveStep) []faultKind {
	return []faultKind{
		{fmt.Sprintf("crash-at-%s", step), applyToEach(injectPowerLoss)},
		{fmt.Sprintf("partition-at-%s", step), injectPartition},
	}
}

// moveWatcher aims faults at the committees of a slot move.
type moveWatcher struct {
	moves []protocol.SlotMove // Of the previous root state.
	step  moveStep
}

func (w *moveWatcher) observeBlock(i *injector, state *rootchain.State) {
	s := i.simulation
	const stepsPerFault = 3
	moves := state.Slots.Moves
	if len(moves) == 0 {
		moves = w.moves
	}
	w.moves = state.Slots.Moves
	if len(moves) == 0 {
		return
	}
	move := drawElement(s.random, moves)
	step := getMoveStep(state, &move)
	isNewStep := step != w.step
	w.step = step
	if !isNewStep || s.random.IntN(stepsPerFault) > 0 {
		return
	}
	term := state.Shards[drawElement(s.random, []protocol.ShardID{move.Source, move.Destination})].Term
	ids := drawElement(s.random, [][]protocol.ValidatorID{{term.Leader}, term.Committee.Members})
	kind := drawElement(s.random, listMoveFaultKinds(step))
	s.world.After(drawDuration(s.random, 0, state.Parameters.RootInterval), func() {
		i.injectKind(kind, s.filterMachines(func(m *machine) bool { return slices.Contains(ids, m.id) }))
	})
}

func getMoveStep(state *rootchain.State, move *protocol.SlotMove) moveStep {
	switch {
	case len(state.Slots.Moves) == 0:
		return stepChange
	case !move.IsFrozen():
		return stepCopy
	case !move.IsFenced:
		return stepFreeze
	}
	return stepSeal
}
