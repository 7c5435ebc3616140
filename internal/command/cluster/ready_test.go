package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
)

func TestReadinessIgnoresOnlyExpectedProblems(t *testing.T) {
	newStatus := func(problems ...string) *ValidatorStatus {
		return &ValidatorStatus{Report: &salvorav1.GetNetworkStatusResponse{Problems: problems}}
	}
	c := &Cluster{IsExpectedProblem: func(problem string) bool { return problem == "stalled" }}
	require.True(t, c.hasOnlyExpectedProblems(newStatus("stalled")))
	require.False(t, c.hasOnlyExpectedProblems(newStatus("stalled", "catching up")))
	require.False(t, c.hasOnlyExpectedProblems(&ValidatorStatus{Problem: "stopped"}))
	require.False(t, new(Cluster).hasOnlyExpectedProblems(newStatus("stalled")))
}
