package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/cluster"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

func TestReplayComparesBalancesWithOutcomes(t *testing.T) {
	const fee = 1
	schedule := Schedule{{Payer: 0, Payee: 1, Amount: 30}}
	for _, test := range []struct {
		name          string
		status        client.Status
		payer, payee  protocol.Amount
		expectedError string
	}{
		{"settled", client.StatusSettled, 69, 130, ""},
		{"settled but lost", client.StatusSettled, 100, 100, "account 0 holds 100, expected 69"},
		{"applied twice", client.StatusSettled, 38, 160, "2 balances differ"},
		{"debited, never credited", client.StatusCommitted, 69, 100, "account 1 holds 100, expected 130"},
		{"rejected", client.StatusRejected, 99, 100, ""},
		{"rejected but paid", client.StatusRejected, 69, 130, "expected 99"},
		{"expired", client.StatusExpired, 100, 100, ""},
		{"expired but paid", client.StatusExpired, 69, 130, "expected 100"},
		{"unknown and paid", client.StatusUnknown, 69, 130, ""},
		{"pruned and not paid", client.StatusPruned, 100, 100, ""},
		{"unknown and paid twice", client.StatusBusy, 38, 160, "expected 69 to 100"},
	} {
		expected := replayOutcomes([]protocol.Amount{100, 100}, schedule, []Outcome{{Status: test.status}}, fee, fee)
		if err := checkBalances(expected, []protocol.Amount{test.payer, test.payee}); test.expectedError == "" {
			require.NoError(t, err, test.name)
		} else {
			require.ErrorContains(t, err, test.expectedError, test.name)
		}
	}
}

func TestReplayAllowsNoAccountPriceForAnExistingPayee(t *testing.T) {
	schedule, outcomes := Schedule{{Payer: 0, Payee: 1, Amount: 3}}, []Outcome{{Status: client.StatusSettled}}
	expected := replayOutcomes([]protocol.Amount{100, 100}, schedule, outcomes, 0, 0)
	require.NoError(t, checkBalances(expected, []protocol.Amount{97, 103}))
	require.ErrorContains(t, checkBalances(expected, []protocol.Amount{87, 103}), "expected 97")
}

func TestAssignmentDivergesIsReported(t *testing.T) {
	status := &cluster.Status{Validators: []cluster.ValidatorStatus{{Index: 0}}}
	require.ErrorContains(t, checkAssignments(collectAssignments(status, nil))[0], "no validator reported")
	for index, hash := range []string{"bb", "bb", "cc"} {
		hashes := []*salvorav1.AssignmentHash{{Epoch: 0, Hash: "aa"}, {Epoch: 1, Hash: hash}}
		report := &salvorav1.GetNetworkStatusResponse{AssignmentHashes: hashes}
		status.Validators = append(status.Validators, cluster.ValidatorStatus{Index: index + 1, Report: report})
	}
	violations := checkAssignments(collectAssignments(status, nil))
	require.Len(t, violations, 1)
	require.EqualError(t, violations[0], `epoch 1 has assignment hash "bb" at validator 1, and "cc" at validator 3`)
	require.Empty(t, checkAssignments(collectAssignments(status, []int{3})))
}
