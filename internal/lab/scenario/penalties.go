package scenario

import (
	"context"
	"slices"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/rootchain"
	"github.com/salvora/salvora/protocol"
)

// checkPenalties reads the penalties from the verified state with which the newest epoch opened.
func (r *runner) checkPenalties(ctx context.Context, observer *client.Client, report *Report) {
	// A restarted validator serves only epochs that were seeded since its start, which takes up to two epochs.
	ctx, cancel := context.WithTimeout(ctx, finishTimeout+2*r.cluster.Genesis.Parameters.EpochDuration)
	defer cancel()
	minEpoch := protocol.Epoch(r.monitor.pollValidators(ctx).GetEpoch())
	state, err := observer.AwaitEpochState(ctx, func(state *client.EpochState) (bool, error) { return state.Epoch >= minEpoch, nil })
	if err != nil {
		report.addViolation("read penalties: %v", err)
		return
	}
	r.scenario.Limits.checkPenalties(report, state.Validators)
}

func (l *Limits) checkPenalties(report *Report, validators []rootchain.Validator) {
	for index := range validators {
		if validators[index].Penalty == (rootchain.Penalty{}) {
			continue
		}
		report.Penalized = append(report.Penalized, index)
		if !slices.Contains(report.Attackers, index) {
			report.addViolation("honest validator %d is penalized", index)
		}
	}
	if len(report.Penalized) < l.MinPenalized {
		report.addViolation("limits.min_penalized is %d, but %d validators are penalized", l.MinPenalized, len(report.Penalized))
	}
}
