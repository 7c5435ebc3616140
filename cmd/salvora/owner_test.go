package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/operator"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

func TestS28OfflineOwnerGetsTheFundsAndApprovesNewKeysAndTheExit(t *testing.T) {
	t.Parallel()
	n, directory := startOpenNetwork(t, 6), t.TempDir()
	genesisPath, ownerPath, payerPath := getGenesisPath(n.Directory), filepath.Join(directory, "owner.json"), filepath.Join(directory, "payer.json")
	owner := clitest.RunJSONCommand[struct{ Address protocol.Address }](t, "key", "generate", "--out", ownerPath).Address
	created := clitest.RunJSONCommand[struct{ Identity, Config string }](t,
		"validator", "init", "--out", filepath.Join(directory, "joiner"), "--genesis", genesisPath, "--owner", owner.String())
	clitest.RunCommand(t, "key", "development", "--index", "0", "--out", payerPath)
	clitest.RunCommand(t, "pay", "--genesis", genesisPath, "--key", payerPath, "--to", created.Identity, "--amount", (testBond + testFee).String())
	runOperator := func(name string, flags ...string) operator.Status {
		waitForLaggingValidators(t, n.Directory)
		return clitest.RunJSONCommand[operator.Status](t, append([]string{"validator", name, "--config", created.Config}, flags...)...)
	}
	approve := func(keyPath, identity string, flags ...string) string {
		arguments := []string{"validator", "approve", "--key", keyPath, "--genesis", genesisPath, "--identity", identity}
		return clitest.RunJSONCommand[struct{ Approval string }](t, append(arguments, flags...)...).Approval
	}
	id := runOperator("join").ID
	process := startProcess(t, "validator", "--config", created.Config)
	startProcess(t, "bench", "--dir", n.Directory, "--workload", "uniform", "--rate", "50", "--duration", "100s")
	before := n.awaitEpoch(func(s *rootchain.State) bool { return s.Validators[id].Membership.Earned > 0 }).Validators[id]

	keyPath := filepath.Join(directory, "joiner", "validator.json")
	clitest.RequireFailure(t, "needs an approval of its owner", "validator", "exit", "--config", created.Config)
	clitest.RequireFailure(t, "the owner of validator", "validator", "exit", "--config", created.Config, "--approval", approve(keyPath, created.Identity, "--exit"))

	next := clitest.RunJSONCommand[struct {
		Identity string `json:"next_identity"`
	}](t, "validator", "next-keys", "--config", created.Config).Identity
	approval := approve(ownerPath, created.Identity, "--new-identity", next)
	status := runOperator("replace-keys", "--approval", approval)
	require.Equal(t, next, status.Identity.String())
	require.Equal(t, id, runOperator("replace-keys", "--approval", approval).ID, "a repetition")
	require.NoFileExists(t, keyPath+".next")
	require.FileExists(t, keyPath+"."+created.Identity)

	// Only a vote with the new key can keep the count of epochs without one at 0.
	after := n.awaitEpoch(func(s *rootchain.State) bool {
		entry := &s.Validators[id]
		require.Equal(t, rootchain.Seated, entry.Membership.Status)
		require.GreaterOrEqual(t, entry.Trust, before.Trust)
		return s.Epoch > status.Epoch+6 && s.Evidence.CountEpochsWithoutVote(id) == 0
	}).Validators[id]
	require.NotEqual(t, before.VotingKey, after.VotingKey)
	require.Equal(t, before.Membership.SeatEpoch, after.Membership.SeatEpoch)
	require.Greater(t, after.Membership.Earned, before.Membership.Earned)

	require.NoError(t, process.Process.Signal(os.Interrupt))
	require.NoError(t, process.Wait(), "the process has outlived its old keys")
	startProcess(t, "validator", "--config", created.Config)
	require.True(t, runOperator("exit", "--approval", approve(ownerPath, next, "--exit")).IsExitRequested)
	state := n.awaitEpoch(func(s *rootchain.State) bool { return s.Validators[id].Membership.Bond == 0 })
	n.awaitEpoch(func(s *rootchain.State) bool { return s.Epoch > state.Epoch+1 })
	status = runOperator("status")
	balance, err := n.client.GetBalance(t.Context(), owner)
	require.NoError(t, err)
	require.Equal(t, testBond+status.Earned, balance.Amount)
	require.Zero(t, status.Balance)
	retired, err := n.client.GetBalance(t.Context(), before.Identity)
	require.NoError(t, err)
	require.Zero(t, retired.Amount)
}
