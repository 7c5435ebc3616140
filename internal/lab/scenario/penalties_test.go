package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/bench"
	"github.com/salvora/salvora/internal/rootchain"
)

func TestCheckPenalties(t *testing.T) {
	validators := []rootchain.Validator{{}, {Penalty: rootchain.Penalty{IsBanned: true}}, {Penalty: rootchain.Penalty{EndEpoch: 9}}}
	report, limits := &Report{Report: &bench.Report{}, Attackers: []int{0, 1}}, Limits{MinPenalized: 3}
	limits.checkPenalties(report, validators)
	require.Equal(t, []int{1, 2}, report.Penalized)
	require.Equal(t, []string{"honest validator 2 is penalized", "limits.min_penalized is 3, but 2 validators are penalized"}, report.Violations)
}
