package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/lab/scenario"
)

func TestSettledCreditsAreReadAndSpentWithoutTokens(t *testing.T) {
	t.Parallel()
	arguments, _ := writeScenario(t, `
workload = { rate = 20, duration = "10s", spend_chains = 16, hold_chains = 4, order_chains = 2 }
attackers = { count = 2, behaviors = ["push-false-credits", "stage-false-credits", "stale-root-height"] }`)
	report := clitest.RunJSONCommand[scenario.Report](t, arguments...)
	require.Empty(t, report.Violations)
	require.Positive(t, report.Checker.SpendCount)
	require.Positive(t, report.Checker.SettledReadCount)
	require.Positive(t, report.Checker.BatchCount)
	require.Positive(t, report.Checker.HoldTransferCount)
	require.Positive(t, report.Checker.HeldReadCount)
	require.Positive(t, report.Checker.OrderCount)
	require.Greater(t, report.Checker.OrderOutcomeCount, report.Checker.OrderCount)
}
