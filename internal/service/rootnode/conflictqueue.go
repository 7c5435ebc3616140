package rootnode

import (
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// conflictsPerBlock bounds the proofs that one validator checks and submits for each final block. A collector
// can receive conflicting votes from a third of the root at once, and checking them all would expire its view.
const conflictsPerBlock = 2

// conflictQueue holds unverified conflicts of root statements, at most protocol.MaxCommitteeSize.
type conflictQueue struct {
	loop         host.Host
	submitAction func(rootchain.Action) error
	conflicts    []*rootchain.RootConflict
}

// addConflict orders votes at random, so that several collectors prove different offenses. Proposals come
// first, because their proof ends the leader's runs.
func (q *conflictQueue) addConflict(conflict *rootchain.RootConflict) {
	index := 0
	if conflict.Statements[0].Kind != protocol.RootPropose {
		index = q.loop.Random().IntN(len(q.conflicts) + 1)
	}
	if len(q.conflicts) < protocol.MaxCommitteeSize {
		q.conflicts = slices.Insert(q.conflicts, index, conflict)
	}
}

// submitConflicts submits at most limit conflicts, and drops those whose offense final has recorded.
func (q *conflictQueue) submitConflicts(final *rootchain.State, limit int) {
	for limit = min(limit, conflictsPerBlock); limit > 0 && len(q.conflicts) > 0; q.conflicts = q.conflicts[1:] {
		if conflict := q.conflicts[0]; conflict.IsApplicable(final) {
			q.loop.Logger().Warn("received conflicting root statements", "signer", conflict.Offender, "error", q.submitAction(conflict))
			limit--
		}
	}
}
