package assignmentmodel

import (
	"context"
	"encoding/xml"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
)

func newOptions(rule, strategy string) Options {
	return Options{
		ValidatorCount: 4000, CommitteeCount: 40, AttackerShare: 0.2, UnreliableShare: 0.1,
		Rule: rule, Strategy: strategy, EpochCount: 1000, Seed: 1,
	}
}

func runModel(t *testing.T, options Options) *Report {
	t.Helper()
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	return report
}

func TestS12NoStrategyExceedsTheBinomialBound(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, strategy := range ListStrategies() {
		t.Run(strategy, func(t *testing.T) {
			t.Parallel()
			report := runModel(t, newOptions(ProductRule, strategy))
			require.Zero(t, report.StallableEpochs)
			require.Zero(t, report.ForgeableEpochs)
			require.Less(t, report.ShareOverThird, report.BinomialBound+3*report.ShareOverThirdError)
			require.InDelta(t, 20, report.TargetMeanAttackers, 1)
			require.InDelta(t, 0.245, report.MaxMovedShare, 0.005)
		})
	}
}

// In committees of 32 the mean of one assignment often completes a third, so the attack is visible in a short run.
func TestS12AdaptiveStrategyNeedsTheLatestScores(t *testing.T) {
	longtest.SkipIfShort(t)
	getShare := func(rule, strategy string) float64 {
		options := newOptions(rule, strategy)
		options.ValidatorCount, options.CommitteeCount, options.AttackerShare, options.EpochCount = 64, 2, 0.25, 60000
		return runModel(t, options).ShareOverThird
	}
	bestFixedShare := getShare(ProductRule, "interleave")
	require.Greater(t, getShare("strata-latest-scores", "adaptive"), bestFixedShare+0.01)
	require.Less(t, getShare(ProductRule, "adaptive"), bestFixedShare)
}

func TestS12GreedyRuleIsCapturedBySteering(t *testing.T) {
	longtest.SkipIfShort(t)
	report := runModel(t, newOptions("greedy", "steer"))
	require.Greater(t, report.ForgeableEpochs, report.EpochCount*9/10)
}

func TestS12CompensatingOneStratumIsASteeringLever(t *testing.T) {
	longtest.SkipIfShort(t)
	require.Greater(t, runModel(t, newOptions("strata-compensated", "outlier")).TargetMeanAttackers, 22.0)
}

func TestS13OpenAdmissionLetsAttackersAccumulate(t *testing.T) {
	longtest.SkipIfShort(t)
	require.Greater(t, runModel(t, newOptions("strata-open-admission", "rejoin")).TargetMeanAttackers, 40.0)
}

func TestStrataBalanceBetterThanUniformRandom(t *testing.T) {
	longtest.SkipIfShort(t)
	strata, uniform := runModel(t, newOptions(ProductRule, "mimic")), runModel(t, newOptions("uniform", "mimic"))
	require.Less(t, strata.MaxCapacityDeviation, uniform.MaxCapacityDeviation/4)
	require.IsIncreasing(t, []float64{0, strata.CapacityDeviationP50, strata.CapacityDeviationP99, strata.MaxCapacityDeviation})
	require.Greater(t, strata.BalancedCommitteeShare, 0.98)
	require.Less(t, strata.MaxQuorumCapacityDeviation, uniform.MaxQuorumCapacityDeviation/4)
	require.Less(t, strata.MaxWorkShareDeviation, min(uniform.MaxWorkShareDeviation, balanceTolerance))
}

func TestExtremeShapesGiveRepeatableReports(t *testing.T) {
	for _, rule := range ListRules() {
		for _, strategy := range ListStrategies() {
			for _, shape := range [][2]int{{1, 1}, {3, 3}, {23, 5}} {
				for _, share := range []float64{0, 0.5, 0.99} {
					options := newOptions(rule, strategy)
					options.ValidatorCount, options.CommitteeCount, options.AttackerShare, options.EpochCount = shape[0], shape[1], share, 20
					require.Equal(t, *runModel(t, options), *runModel(t, options)) // A NaN would differ too.
				}
			}
		}
	}
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	for cause, edit := range map[string]func(*Options){
		`rule is "best"`:         func(o *Options) { o.Rule = "best" },
		`strategy is ""`:         func(o *Options) { o.Strategy = "" },
		"attacker share is 20":   func(o *Options) { o.AttackerShare = 20 },
		"attacker share is NaN":  func(o *Options) { o.AttackerShare = math.NaN() },
		"unreliable share is -1": func(o *Options) { o.UnreliableShare = -1 },
		"epoch count is 0":       func(o *Options) { o.EpochCount = 0 },
		"shard count 0":          func(o *Options) { o.CommitteeCount = 0 },
		"validator count 39":     func(o *Options) { o.ValidatorCount = 39 },
	} {
		options := newOptions(ProductRule, "mimic")
		edit(&options)
		_, err := Run(t.Context(), options)
		require.ErrorContains(t, err, cause)
	}
}

func TestRunStopsWhenCanceled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Run(ctx, newOptions(ProductRule, "mimic"))
	require.ErrorIs(t, err, context.Canceled)
}

func TestPlotHasOneLineForEachRunAndBound(t *testing.T) {
	svg, err := RenderPlot(t.Context(), Options{ValidatorCount: 100, CommitteeCount: 4, AttackerShare: 0.2, EpochCount: 50})
	require.NoError(t, err)
	require.NoError(t, xml.Unmarshal(svg, new(struct{})))
	require.Equal(t, 3*(4+1), strings.Count(string(svg), "<polyline"))
	require.NotRegexp(t, "NaN|Inf", string(svg))
}
