package scenario

import (
	"context"
	"slices"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/lab/scorereport"
	"github.com/salvora/salvora/protocol"
)

// leaderResult is the outcome of a run for one validator.
type leaderResult struct {
	class                string
	isAttacker           bool
	workShare, termCount float64
}

// checkWithholding applies Limits.AttackersLoseWork to the last epoch's state.
func (r *runner) checkWithholding(ctx context.Context, observer *client.Client, report *Report) {
	if !r.scenario.Limits.AttackersLoseWork {
		return
	}
	state, err := observer.GetEpochState(ctx, protocol.Epoch(r.monitor.pollValidators(ctx).GetEpoch()))
	if err != nil {
		report.addViolation("read the work shares: %v", err)
		return
	}
	honest := r.monitor.listHonest()
	var results []leaderResult
	for index := range r.cluster.Validators {
		limits, _ := r.cluster.GetLimits(index) // A validator without limits has no class.
		results = append(results, leaderResult{
			class: limits.Class, isAttacker: !slices.Contains(honest, index),
			workShare: float64(state.Validators[index].WorkShare), termCount: float64(scorereport.CountTerms(state, protocol.ValidatorID(index))),
		})
	}
	checkLostWork(report, results)
}

// checkLostWork compares each attacker with the mean of the honest validators of its class. Work shares are compared only
// for the attackers that led a term, because the others have withheld no work.
func checkLostWork(report *Report, results []leaderResult) {
	var attackers, honest leaderResult
	for _, attacker := range results {
		peers := slices.DeleteFunc(slices.Clone(results), func(peer leaderResult) bool { return peer.isAttacker || peer.class != attacker.class })
		if !attacker.isAttacker || len(peers) == 0 {
			continue
		}
		var sum leaderResult
		for _, peer := range peers {
			sum.workShare, sum.termCount = sum.workShare+peer.workShare, sum.termCount+peer.termCount
		}
		attackers.termCount, honest.termCount = attackers.termCount+attacker.termCount, honest.termCount+sum.termCount/float64(len(peers))
		if attacker.termCount > 0 {
			attackers.workShare, honest.workShare = attackers.workShare+attacker.workShare, honest.workShare+sum.workShare/float64(len(peers))
		}
	}
	if attackers.termCount >= honest.termCount {
		report.addViolation("limits.attackers_lose_work is true, but attackers led %.0f terms, and as many honest validators of equal classes led %.1f", attackers.termCount, honest.termCount)
	}
	if attackers.termCount > 0 && attackers.workShare >= honest.workShare {
		report.addViolation("limits.attackers_lose_work is true, but the attackers that led have a total work share of %.0f, and as many honest validators of equal classes have %.0f", attackers.workShare, honest.workShare)
	}
}
