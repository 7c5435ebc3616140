package main

import (
	"bytes"
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/audit"
	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/command/operator"
	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/blockrecord"
	"github.com/salvora/salvora/internal/lab/checker"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/node"
	"github.com/salvora/salvora/protocol"
)

const (
	testBond protocol.Amount = 500_000
	testFee  protocol.Amount = 3
)

// openNetwork is a cluster with bonds, fees and short epochs.
type openNetwork struct {
	*cluster.Cluster
	t      *testing.T
	client *client.Client
}

func startOpenNetwork(t *testing.T, validatorCount int, flags ...string) *openNetwork {
	directory := newClusterDirectory(t)
	clitest.RunCommand(t, append([]string{
		"cluster", "up", "--dir", directory, "--validators", strconv.Itoa(validatorCount), "--committees", "2", "--accounts", "100",
		"--epoch", "1500ms", "--round", "100ms", "--bond", testBond.String(), "--fee", testFee.String(),
	}, flags...)...)
	c, err := cluster.Open(directory)
	require.NoError(t, err)
	observer := apitest.NewClient(t, client.Options{Genesis: c.Genesis})
	return &openNetwork{c, t, observer}
}

// awaitEpoch audits the ledger in each epoch, until one opens in a state that satisfies condition.
func (n *openNetwork) awaitEpoch(condition func(*rootchain.State) bool) *rootchain.State {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), 90*time.Second)
	defer cancel()
	state, err := n.client.AwaitEpochState(ctx, func(state *rootchain.State) (bool, error) {
		report, err := audit.Run(ctx, n.client, n.Genesis, nil)
		if err != nil {
			return false, err
		}
		return condition(state), report.CheckSupply()
	})
	require.NoError(n.t, err)
	return state
}

// startProcess runs salvora in the background until the test ends, and logs its output after a failure.
func startProcess(t *testing.T, arguments ...string) *exec.Cmd {
	var output bytes.Buffer
	command := clitest.NewCommand(t, arguments...)
	command.Stdout, command.Stderr = &output, &output
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
		if t.Failed() {
			t.Logf("salvora %q: %s", arguments, &output)
		}
	})
	return command
}

func TestS13OutboundOnlyValidatorJoinsEarnsAndExitsUnderLoad(t *testing.T) {
	t.Parallel()
	n, directory := startOpenNetwork(t, 8), t.TempDir()
	created := clitest.RunJSONCommand[struct{ Identity, Config string }](t,
		"validator", "init", "--out", filepath.Join(directory, "joiner"), "--genesis", filepath.Join(n.Directory, "genesis.json"))
	clitest.RequireFailure(t, "holds 0, expected at least the bond of 500000", "validator", "join", "--config", created.Config)
	clitest.RequireFailure(t, "no validator has identity", "validator", "exit", "--config", created.Config)
	for _, request := range [][]byte{{1, 2, 3}, codec.Encode(&protocol.MembershipRequest{Info: n.Genesis.Validators[0], IsExit: true})} {
		require.Equal(t, "invalid_argument", postJSON(t, n.Validators[0].APIURL, "SubmitMembership", map[string]any{"request": request})["code"])
	}
	payerPath, historyPath := filepath.Join(directory, "payer.json"), filepath.Join(directory, "history.jsonl")
	clitest.RunCommand(t, "key", "development", "--index", "0", "--out", payerPath)
	clitest.RunCommand(t, "pay", "--genesis", getGenesisPath(n.Directory), "--key", payerPath, "--to", created.Identity, "--amount", (testBond + testFee).String())

	load := startProcess(t, "bench", "--dir", n.Directory, "--workload", "uniform", "--rate", "100", "--duration", "65s", "--history", historyPath)
	var history *os.File
	require.Eventually(t, func() bool { history, _ = os.Open(historyPath); return history != nil }, time.Minute, 10*time.Millisecond)
	defer history.Close()
	var input checker.Input
	var collection errgroup.Group
	collection.Go(func() (err error) {
		input, err = blockrecord.CollectInput(t.Context(), n.client, history, 2*time.Minute)
		return err
	})

	status := clitest.RunJSONCommand[operator.Status](t, "validator", "join", "--config", created.Config)
	id := status.ID
	require.EqualValues(t, 8, id)
	require.Equal(t, testBond, status.Bond)
	require.Empty(t, status.PeerAddress)
	startProcess(t, "validator", "--config", created.Config)
	require.Equal(t, id, clitest.RunJSONCommand[operator.Status](t, "validator", "join", "--config", created.Config).ID)
	state := n.awaitEpoch(func(s *rootchain.State) bool {
		return s.Evidence.GetEvidence(id).RegisteredEpochs == s.Parameters.WindowEpochs
	})
	t.Logf("registered in epoch %d, seated in %d, trust %d in %d: %+v",
		status.Epoch, state.Validators[id].Membership.SeatEpoch, state.Validators[id].Trust, state.Epoch, state.Evidence.GetEvidence(id).Counts)
	require.Positive(t, state.Evidence.GetEvidence(id).Votes)
	trust := reputation.MaxTrust / 2
	n.awaitEpoch(func(s *rootchain.State) bool { // A vote raises trust when its sample closes, which takes 2 of these epochs.
		require.GreaterOrEqual(t, s.Validators[id].Trust, trust)
		trust = s.Validators[id].Trust
		require.True(t, trust == reputation.MaxTrust || s.Epoch < state.Epoch+protocol.Epoch(s.Parameters.WindowEpochs), "trust %d in epoch %d", trust, s.Epoch)
		return trust == reputation.MaxTrust
	})

	require.True(t, clitest.RunJSONCommand[operator.Status](t, "validator", "exit", "--config", created.Config).IsExitRequested)
	state = n.awaitEpoch(func(s *rootchain.State) bool { return s.Validators[id].Membership.Bond == 0 })
	_, hasSeat := state.Assignment.FindShard(id)
	require.False(t, hasSeat)
	require.FileExists(t, filepath.Join(directory, "joiner", "data", "archive", "handed-over"))

	require.NoError(t, load.Wait())
	require.NoError(t, collection.Wait())
	report, err := checker.Check(input)
	require.NoError(t, err)
	require.NoError(t, report.Err())
	n.awaitEpoch(func(s *rootchain.State) bool { return s.Epoch > state.Epoch+1 })
	status = clitest.RunJSONCommand[operator.Status](t, "validator", "status", "--config", created.Config)
	t.Logf("exited in epoch %d, unlocked in %d, balance %d in %d", status.SeatEpoch, status.UnlockEpoch, status.Balance, status.Epoch)
	require.Equal(t, "exited", status.Status)
	require.Greater(t, status.Balance, testBond)
	require.Less(t, status.Balance, testBond+6500*testFee/8)
}

func TestHomeNetworkReleasedValidatorReturnsUnaidedAtANewAddress(t *testing.T) {
	t.Parallel()
	const id = 1
	n := startOpenNetwork(t, 10)
	require.NoError(t, n.Kill(id))
	n.awaitEpoch(func(s *rootchain.State) bool { return !s.Assignment.Root.HasMember(id) })

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address := listener.Addr().String()
	require.NoError(t, listener.Close())
	configPath := filepath.Join(n.Directory, "validators", strconv.Itoa(id), "config.toml")
	config, err := node.ReadConfig(configPath)
	require.NoError(t, err)
	config.PeerAddress, config.PeerListenAddress = &address, address
	require.NoError(t, config.WriteFile(configPath))
	clitest.RunCommand(t, "cluster", "up", "--dir", n.Directory)

	state := n.awaitEpoch(func(s *rootchain.State) bool { return s.Evidence.GetEvidence(id).Votes > 0 })
	require.Equal(t, address, state.Validators[id].PeerAddress)
	require.Equal(t, testBond, state.Validators[id].Membership.Bond)
}

func TestJoinedValidatorRefusesAnotherVotingKey(t *testing.T) {
	t.Parallel()
	n, directory := startOpenNetwork(t, 4), t.TempDir()
	created := clitest.RunJSONCommand[struct{ Identity, Config string }](t,
		"validator", "init", "--out", filepath.Join(directory, "joiner"), "--genesis", getGenesisPath(n.Directory))
	payerPath := filepath.Join(directory, "payer.json")
	clitest.RunCommand(t, "key", "development", "--index", "0", "--out", payerPath)
	clitest.RunCommand(t, "pay", "--genesis", getGenesisPath(n.Directory), "--key", payerPath, "--to", created.Identity, "--amount", (testBond + testFee).String())
	status := clitest.RunJSONCommand[operator.Status](t, "validator", "join", "--config", created.Config)
	require.NotContains(t, status.AdmissionWait, "no peer address")
	process := startProcess(t, "validator", "--config", created.Config)
	n.awaitEpoch(func(s *rootchain.State) bool {
		return s.GetLastHeartbeat(status.ID).Time > 0 || s.Evidence.HasVoteInNewestEpoch(status.ID)
	})
	require.NoError(t, process.Process.Kill())

	config, err := node.ReadConfig(created.Config)
	require.NoError(t, err)
	secrets, err := keys.ReadValidator(config.KeyFile)
	require.NoError(t, err)
	secrets.Voting = keys.GenerateValidator().Voting
	require.NoError(t, os.Remove(config.KeyFile))
	require.NoError(t, keys.WriteValidator(config.KeyFile, secrets))
	for _, command := range [][]string{{"validator"}, {"validator", "join"}, {"validator", "status"}, {"validator", "exit"}} {
		clitest.RequireFailure(t, "is registered with another voting key", append(command, "--config", created.Config)...)
	}
}
