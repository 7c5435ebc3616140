package scenario

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/adversary"
	"github.com/salvora/salvora/protocol"
)

// checkPenalties reads the penalties from the verified state with which an epoch opened: the newest one,
// or a later one if an offender's penalty is still due.
func (r *runner) checkPenalties(ctx context.Context, observer *client.Client, report *Report, logs []string) {
	limits := &r.scenario.Limits
	ctx, cancel := context.WithTimeout(ctx, finishTimeout+limits.MaxPenaltyDelay.Duration+2*r.cluster.Genesis.Parameters.EpochDuration)
	defer cancel()
	var offenseTimes []protocol.Timestamp
	if limits.MaxPenaltyDelay.Duration > 0 {
		offenseTimes = parseOffenseTimes(strings.Join(logs, ""), len(r.cluster.Validators))
	}
	minEpoch := protocol.Epoch(r.monitor.pollValidators(ctx).GetEpoch())
	state, err := observer.AwaitEpochState(ctx, func(state *client.EpochState) (bool, error) {
		for index, offenseTime := range offenseTimes {
			if state.Validators[index].Penalty.Timestamp == 0 && state.Timestamp <= offenseTime.Add(limits.MaxPenaltyDelay.Duration) {
				return false, nil
			}
		}
		return state.Epoch >= minEpoch, nil
	})
	if err != nil {
		report.addViolation("read penalties: %v", err)
		return
	}
	limits.checkPenalties(report, state.Validators)
	for index, offenseTime := range offenseTimes {
		limits.checkPenaltyDelay(report, index, offenseTime, cmp.Or(state.Validators[index].Penalty.Timestamp, state.Timestamp))
	}
	if len(offenseTimes) > 0 && len(report.Offenders) == 0 {
		report.addViolation("limits.max_penalty_delay is %v, but no attacker logged an offense", limits.MaxPenaltyDelay)
	}
}

// parseOffenseTimes returns the time of each validator's first offense, or 0.
func parseOffenseTimes(logs string, validatorCount int) []protocol.Timestamp {
	offenseTimes := make([]protocol.Timestamp, validatorCount)
	for _, match := range regexp.MustCompile(adversary.LogOffense+`.* offender=(\d+) unix_ms=(\d+)`).FindAllStringSubmatch(logs, -1) {
		index, _ := strconv.Atoi(match[1])
		if millis, _ := strconv.ParseUint(match[2], 10, 64); index < validatorCount {
			offenseTimes[index] = cmp.Or(offenseTimes[index], protocol.Timestamp(millis))
		}
	}
	return offenseTimes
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
