package scenario

import (
	"context"
	"slices"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/lab/scorereport"
	"github.com/salvora/salvora/protocol"
)

// checkLeadership adds to report who led the shards and with which result, if MaxAttackerTermShare is set.
func (r *runner) checkLeadership(ctx context.Context, observer *client.Client, report *Report) {
	if r.scenario.Limits.MaxAttackerTermShare == 0 {
		return
	}
	state, err := observer.GetEpochState(ctx, protocol.Epoch(r.monitor.pollValidators(ctx).GetEpoch()))
	if err != nil {
		report.addViolation("read the results of terms: %v", err)
		return
	}
	honest := r.monitor.listHonest()
	report.Leadership = scorereport.New(state, func(id protocol.ValidatorID) string {
		if !slices.Contains(honest, int(id)) {
			return scorereport.AttackerGroup
		}
		limits, _ := r.cluster.GetLimits(int(id)) // A validator without limits has no class.
		return limits.Class
	})
	r.scenario.Limits.checkLeadership(report)
}

// checkLeadership also requires that attackers have lost work share for failed terms, that they have failed a larger share
// of their terms than the honest validators, and that no honest validator has lost trust.
func (l *Limits) checkLeadership(report *Report) {
	if actual := report.Leadership.AttackerTermShare; actual > l.MaxAttackerTermShare {
		report.addViolation("limits.max_attacker_term_share is %v, but it was %.2f", l.MaxAttackerTermShare, actual)
	}
	var attackers, honest scorereport.Group
	for _, group := range report.Leadership.Groups {
		if group.Name == scorereport.AttackerGroup {
			attackers = *group
			continue
		}
		honest.FailedTerms, honest.LedTerms = honest.FailedTerms+group.FailedTerms, honest.LedTerms+group.LedTerms
		if group.MinTrust < reputation.MaxTrust {
			report.addViolation("the lowest trust of honest group %q is %d, expected %d", group.Name, group.MinTrust, reputation.MaxTrust)
		}
	}
	if attackers.FailedTerms*honest.CountTerms() <= honest.FailedTerms*attackers.CountTerms() || attackers.MinWorkShare == reputation.MaxTrust {
		report.addViolation("attackers failed %d of %d terms and their lowest work share is %d, expected a loss and more failures than the honest %d of %d",
			attackers.FailedTerms, attackers.CountTerms(), attackers.MinWorkShare, honest.FailedTerms, honest.CountTerms())
	}
}
