package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/bench"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

func TestCheckPenalties(t *testing.T) {
	validators := []rootchain.Validator{{}, {Penalty: rootchain.Penalty{IsBanned: true}}, {Penalty: rootchain.Penalty{HasEquivocated: true}}}
	report, limits := &Report{Report: &bench.Report{}, Attackers: []int{0, 1}}, Limits{MinPenalized: 3}
	limits.checkPenalties(report, validators)
	require.Equal(t, []int{1, 2}, report.Penalized)
	require.Equal(t, []string{"honest validator 2 is penalized", "limits.min_penalized is 3, but 2 validators are penalized"}, report.Violations)
}

func TestCheckPenaltyDelay(t *testing.T) {
	report, limits := &Report{Report: &bench.Report{}}, Limits{MaxPenaltyDelay: Duration{time.Second}}
	for index, offenseTime := range []protocol.Timestamp{0, 4000, 3000} {
		limits.checkPenaltyDelay(report, index, offenseTime, 5000)
	}
	require.Equal(t, []int{1, 2}, report.Offenders)
	require.Equal(t, []string{"limits.max_penalty_delay is 1s, but validator 2 had no penalty for 2s after it left a proof"}, report.Violations)
}
