package scenario

import (
	"cmp"
	"context"
	"slices"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/lab/adversary"
	"github.com/salvora/salvora/internal/rootchain"
	"github.com/salvora/salvora/protocol"
)

// checkPenalties reads the penalties from the verified state with which the newest epoch opened.
func (r *runner) checkPenalties(ctx context.Context, observer *client.Client, report *Report) {
	ctx, cancel := context.WithTimeout(ctx, finishTimeout)
	defer cancel()
	minEpoch := protocol.Epoch(r.monitor.pollValidators(ctx).GetEpoch())
	state, err := observer.AwaitEpochState(ctx, func(state *client.EpochState) (bool, error) { return state.Epoch >= minEpoch, nil })
	if err != nil {
		report.addViolation("read penalties: %v", err)
		return
	}
	r.scenario.Limits.checkPenalties(report, state.Validators)
	if r.scenario.Limits.MaxPenaltyDelay.Duration == 0 {
		return
	}
	for _, index := range r.attackers {
		offenseTime, err := adversary.FetchOffenseTime(ctx, r.cluster.Validators[index].APIURL)
		if err != nil {
			report.addViolation("read the offense of validator %d: %v", index, err)
			return
		}
		r.scenario.Limits.checkPenaltyDelay(report, index, offenseTime, cmp.Or(state.Validators[index].Penalty.Timestamp, state.Timestamp))
	}
}

// checkPenaltyDelay takes the time of a validator's penalty as endTime, or else the last time at which
// it is known to have had none.
func (l *Limits) checkPenaltyDelay(report *Report, index int, offenseTime, endTime protocol.Timestamp) {
	if offenseTime == 0 {
		return
	}
	delay := endTime.Time().Sub(offenseTime.Time())
	report.Offenders, report.MaxPenaltyDelayMillis = append(report.Offenders, index), max(report.MaxPenaltyDelayMillis, delay.Milliseconds())
	if delay > l.MaxPenaltyDelay.Duration {
		report.addViolation("limits.max_penalty_delay is %v, but validator %d had no penalty for %v after it left a proof", l.MaxPenaltyDelay, index, delay)
	}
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
