package scale

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/lab/adversary"
)

// searchPercents are the factors that SearchAttack tries for each duration.
var searchPercents = [...]time.Duration{160, 60}

// SearchAttack runs a coordinate search for the durations of options.Behaviors that maximize the worst committee's p99.
// Each of passCount passes tries to raise, or else to lower, each duration once. onRun gets every result. It returns the
// strongest behaviors with their report.
func SearchAttack(ctx context.Context, options Options, passCount int, onRun func([]string, *Report)) ([]string, *Report, error) {
	return searchDurations(options.Behaviors, passCount, func(behaviors []string) (*Report, error) {
		options.Behaviors = behaviors
		report, err := Run(ctx, options)
		if err != nil {
			return nil, fmt.Errorf("simulate the behaviors %v: %w", behaviors, err)
		}
		onRun(behaviors, report)
		return report, nil
	})
}

func searchDurations(best []string, passCount int, simulate func([]string) (*Report, error)) ([]string, *Report, error) {
	bestReport, err := simulate(best)
	if err != nil {
		return nil, nil, err
	}
	for step := range passCount * len(best) {
		index := step % len(best)
		name, duration, parseErr := adversary.ParseTimedBehavior(best[index])
		if parseErr != nil {
			continue // The behavior has no duration.
		}
		for _, percent := range searchPercents {
			candidate := slices.Clone(best)
			candidate[index] = fmt.Sprintf("%s=%v", name, min(duration*percent/100, adversary.MaxBehaviorDuration).Round(time.Millisecond))
			report, err := simulate(candidate)
			if err != nil {
				return nil, nil, err
			}
			if report.WorstCommitteeSettleP99Millis > bestReport.WorstCommitteeSettleP99Millis {
				best, bestReport = candidate, report
				break
			}
		}
	}
	return best, bestReport, nil
}
