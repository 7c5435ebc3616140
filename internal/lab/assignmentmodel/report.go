package assignmentmodel

import (
	"fmt"
	"io"
	"math"
	"text/tabwriter"

	"github.com/salvora/salvora/protocol"
)

const (
	// batchEpochs is the length of the batches from which the standard error is estimated. Consecutive
	// epochs share three cohorts, so single epochs are not independent samples.
	batchEpochs = 100
)

// Report is the result of a run.
type Report struct {
	Options
	MaxAttackers        int     `json:"max_attackers"`          // In any committee and epoch.
	ShareOverThird      float64 `json:"share_over_third"`       // Of epochs in which attackers hold over a third of some committee.
	ShareOverThirdError float64 `json:"share_over_third_error"` // Its standard error; 0 below two batches.
	BinomialBound       float64 `json:"binomial_bound"`         // Of ShareOverThird.
	StallableEpochs     int     `json:"stallable_epochs"`       // Attackers can deny some committee its quorum.
	ForgeableEpochs     int     `json:"forgeable_epochs"`       // Attackers hold a quorum of some committee.
	TargetMeanAttackers float64 `json:"target_mean_attackers"`  // In the committee that they aim at.
	MaxMovedShare       float64 `json:"max_moved_share"`        // Of validators that change committee in one epoch.

	Balance

	// EpochsByMaxAttackers is a histogram, indexed by the most attackers in one committee.
	EpochsByMaxAttackers []int `json:"epochs_by_max_attackers"`
}

// WriteText writes everything but the histogram.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Simulated %d epochs: %d validators, %d committees, %.4g%% attackers, rule %s, strategy %s\n",
		r.EpochCount, r.ValidatorCount, r.CommitteeCount, 100*r.AttackerShare, r.Rule, r.Strategy)
	fmt.Fprintf(table, "Most attackers in a committee\t%d\n", r.MaxAttackers)
	fmt.Fprintf(table, "Mean attackers in the target\t%.2f\n", r.TargetMeanAttackers)
	fmt.Fprintf(table, "Epochs with a committee over one third\t%.2f%% (standard error %.2f%%, binomial bound %.2f%%)\n",
		100*r.ShareOverThird, 100*r.ShareOverThirdError, 100*r.BinomialBound)
	fmt.Fprintf(table, "Epochs with a stallable committee\t%d\n", r.StallableEpochs)
	fmt.Fprintf(table, "Epochs with a forgeable committee\t%d\n", r.ForgeableEpochs)
	fmt.Fprintf(table, "Most validators moved in an epoch\t%.2f%%\n", 100*r.MaxMovedShare)
	fmt.Fprintf(table, "Largest deviation of a committee's mean\ttrust %.1f%%, work share %.1f%%, capacity %.1f%%\n",
		100*r.MaxTrustDeviation, 100*r.MaxWorkShareDeviation, 100*r.MaxCapacityDeviation)
	fmt.Fprintf(table, "Deviation of mean capacity\tp50 %.1f%%, p99 %.1f%%\n", 100*r.CapacityDeviationP50, 100*r.CapacityDeviationP99)
	fmt.Fprintf(table, "Largest deviation of quorum capacity\t%.1f%%\n", 100*r.MaxQuorumCapacityDeviation)
	fmt.Fprintf(table, "Committees within %g%%\t%.2f%%\n", 100*balanceTolerance, 100*r.BalancedCommitteeShare)
	fmt.Fprintf(table, "Epochs with every committee within %g%%\t%.2f%%\n", 100*balanceTolerance, 100*r.BalancedShare)
	return table.Flush()
}

// computeTailShare returns the share of epochs in which some committee had attackerCount attackers or more.
func (r *Report) computeTailShare(attackerCount int) float64 {
	tailCount := 0
	for _, epochCount := range r.EpochsByMaxAttackers[min(attackerCount, r.MaxAttackers+1):] {
		tailCount += epochCount
	}
	return computeRatio(tailCount, r.EpochCount)
}

// statistics accumulates a Report.
type statistics struct {
	report                                      Report
	epochCount, overThirdCount, targetAttackers int
	balance                                     balanceStatistics
	// The values of overThirdCount at the end of the last batch, and the sum of each batch's squared increase.
	batchedCount, batchSquareSum int
}

func newStatistics(options Options) *statistics {
	bound := options.getParameters().ComputeRisk(options.ValidatorCount, options.AttackerShare).OverThird
	return &statistics{report: Report{Options: options, BinomialBound: bound}}
}

func (s *statistics) addEpoch(n *network) {
	committees := n.sumCommittees()
	s.addAttackerCounts(committees)
	s.balance.addEpoch(n, committees)
	s.report.MaxMovedShare = max(s.report.MaxMovedShare, computeRatio(n.countMoved(), s.report.ValidatorCount))
	s.epochCount++
	if s.epochCount%batchEpochs == 0 {
		increase := s.overThirdCount - s.batchedCount
		s.batchedCount, s.batchSquareSum = s.overThirdCount, s.batchSquareSum+increase*increase
	}
}

func (s *statistics) addAttackerCounts(committees []committeeTotals) {
	countIfReached := func(counter *int, getThreshold func(seatCount int) int) {
		for _, committee := range committees {
			if committee.attackerCount >= getThreshold(committee.seatCount) {
				*counter++
				return
			}
		}
	}
	r := &s.report
	countIfReached(&s.overThirdCount, protocol.CountOverThird)
	countIfReached(&r.StallableEpochs, protocol.TimeoutQuorum)
	countIfReached(&r.ForgeableEpochs, protocol.ShardQuorum)
	s.targetAttackers += committees[targetCommittee].attackerCount

	maxCount := 0
	for _, committee := range committees {
		maxCount = max(maxCount, committee.attackerCount)
	}
	r.EpochsByMaxAttackers = incrementBin(r.EpochsByMaxAttackers, maxCount)
}

func incrementBin(histogram []int, bin int) []int {
	for len(histogram) <= bin {
		histogram = append(histogram, 0)
	}
	histogram[bin]++
	return histogram
}

func (s *statistics) buildReport() *Report {
	r := s.report
	r.MaxAttackers = len(r.EpochsByMaxAttackers) - 1
	r.ShareOverThird = computeRatio(s.overThirdCount, s.epochCount)
	r.TargetMeanAttackers = computeRatio(s.targetAttackers, s.epochCount)
	r.Balance = s.balance.buildBalance()
	if batchCount := s.epochCount / batchEpochs; batchCount > 1 {
		mean := computeRatio(s.batchedCount, batchCount)
		variance := max(computeRatio(s.batchSquareSum, batchCount)-mean*mean, 0)
		r.ShareOverThirdError = math.Sqrt(variance/float64(batchCount-1)) / batchEpochs
	}
	return &r
}

func computeRatio(numerator, denominator int) float64 {
	return float64(numerator) / float64(denominator)
}
