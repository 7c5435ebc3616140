package scorereport

import (
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// CountTerms returns the number of terms that validator id has led in the window of evidence, with any result.
func CountTerms(state *rootchain.State, id protocol.ValidatorID) uint32 {
	var group Group
	group.addValidator(state.Validators[id].Score, state.Evidence.GetEvidence(id).Counts)
	return group.CountTerms()
}
