package main

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/lab/longtest"
)

// clusterStatus spells out the JSON keys that scripts rely on.
type clusterStatus struct {
	Epoch      *uint64 `json:"epoch"`
	RootHeight uint64  `json:"root_height"`
	Validators []struct {
		Index     int    `json:"index"`
		PID       int    `json:"pid"`
		Committee int    `json:"committee"`
		APIURL    string `json:"api_url"`
		Ready     bool   `json:"ready"`
	} `json:"validators"`
}

// newClusterDirectory returns a directory whose cluster, if any, is stopped after the test.
func newClusterDirectory(t *testing.T) string {
	longtest.SkipIfShort(t)
	directory := filepath.Join(t.TempDir(), "test cluster")
	t.Cleanup(func() {
		if c, err := cluster.Open(directory); err == nil {
			require.NoError(t, c.Kill(c.ListLocal()...))
		}
	})
	return directory
}

func createCluster(t *testing.T, validatorCount int) *cluster.Cluster {
	options := cluster.Options{ValidatorCount: validatorCount, CommitteeCount: 1, AccountCount: 10}
	c, err := cluster.Create(t.Context(), newClusterDirectory(t), options)
	require.NoError(t, err)
	return c
}

func getClusterStatus(t *testing.T, directory string) clusterStatus {
	return clitest.RunJSONCommand[clusterStatus](t, "cluster", "status", "--dir", directory)
}

func requireStopped(t *testing.T, directory string) {
	t.Helper()
	for _, validator := range getClusterStatus(t, directory).Validators {
		require.Zero(t, validator.PID)
		require.False(t, validator.Ready)
	}
}

func TestClusterUpStatusDown(t *testing.T) {
	t.Parallel()
	directory := newClusterDirectory(t)
	clitest.RunCommand(t, "cluster", "up", "--dir", directory, "--validators", "8", "--committees", "2", "--accounts", "1000")
	first := getClusterStatus(t, directory)
	require.NotNil(t, first.Epoch)
	require.Positive(t, first.RootHeight)
	committeeSizes := make(map[int]int)
	for index, validator := range first.Validators {
		require.Equal(t, index, validator.Index)
		require.True(t, validator.Ready)
		require.Positive(t, validator.PID)
		require.True(t, strings.HasPrefix(validator.APIURL, "http://127.0.0.1:"))
		committeeSizes[validator.Committee]++
	}
	require.Equal(t, map[int]int{0: 4, 1: 4}, committeeSizes)
	response, err := http.Get(first.Validators[0].APIURL + "/ready")
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)

	c, err := cluster.Open(directory)
	require.NoError(t, err)
	clitest.RequireFailure(t, "locked by another process", "validator", "--config", filepath.Join(c.Validators[0].Directory, "config.toml"))
	clitest.RequireFailure(t, "its validator count is 8, not 9", "cluster", "up", "--dir", directory, "--validators", "9")

	// A killed validator returns with an empty disk, and the others keep their processes.
	cpuSeconds, err := c.GetCPUSeconds()
	require.NoError(t, err)
	require.Positive(t, cpuSeconds)
	require.NoError(t, c.Kill(3))
	require.NoError(t, os.RemoveAll(c.Validators[3].GetDataDirectory()))
	second := clitest.RunJSONCommand[clusterStatus](t, "cluster", "up", "--dir", directory)
	for index, validator := range second.Validators {
		require.True(t, validator.Ready)
		require.Equal(t, index != 3, validator.PID == first.Validators[index].PID)
	}

	require.NoError(t, c.Signal(syscall.SIGSTOP, 5))
	clitest.RunCommand(t, "cluster", "down", "--dir", directory)
	requireStopped(t, directory)

	third := clitest.RunJSONCommand[clusterStatus](t, "cluster", "up", "--dir", directory)
	require.Greater(t, third.RootHeight, second.RootHeight)
	laterCPUSeconds, err := c.GetCPUSeconds()
	require.NoError(t, err)
	require.Greater(t, laterCPUSeconds, cpuSeconds)
}

func TestClusterPartsDeriveOneNetwork(t *testing.T) {
	t.Parallel()
	// An unstarted cluster supplies a range of free ports.
	_, basePort, err := net.SplitHostPort(createCluster(t, 4).Genesis.Validators[0].PeerAddress)
	require.NoError(t, err)
	arguments := []string{
		"cluster", "up", "--validators", "4", "--committees", "1", "--accounts", "10", "--timeout", "1m", "--seed", "7",
		"--hosts", "127.0.0.1,127.0.0.1", "--base-port", basePort, "--genesis-time", fmt.Sprint(time.Now().Unix()),
	}
	var directories []string
	var commands []*exec.Cmd
	for _, hostIndex := range []string{"0", "1", "-1"} {
		directory := newClusterDirectory(t)
		command := clitest.NewCommand(t, append(arguments, "--dir", directory, "--host-index", hostIndex)...)
		command.Stderr = t.Output()
		require.NoError(t, command.Start())
		directories, commands = append(directories, directory), append(commands, command)
	}
	var exitErrors []error
	for _, command := range commands {
		exitErrors = append(exitErrors, command.Wait())
	}
	require.Equal(t, make([]error, len(commands)), exitErrors)
	for hostIndex, directory := range directories {
		for _, validator := range getClusterStatus(t, directory).Validators {
			require.True(t, validator.Ready)
			require.Equal(t, validator.Index/2 == hostIndex, validator.PID != 0)
		}
	}
}

func TestFailedClusterUpLeavesNothingRunning(t *testing.T) {
	t.Parallel()
	c := createCluster(t, 2)
	// A child that a parallel test forked during Create holds the reserved ports until its exec.
	var listener net.Listener
	require.Eventually(t, func() bool {
		listener, _ = net.Listen("tcp", c.Genesis.Validators[1].PeerAddress)
		return listener != nil
	}, 10*time.Second, 10*time.Millisecond)
	defer listener.Close()
	clitest.RequireFailure(t, "peer_listen_address: listen tcp", "cluster", "up", "--dir", c.Directory)
	requireStopped(t, c.Directory)
}

func TestInterruptedClusterUpLeavesNothingRunning(t *testing.T) {
	t.Parallel()
	directory := newClusterDirectory(t)
	command := clitest.NewCommand(t, "cluster", "up", "--dir", directory, "--validators", "2", "--committees", "1", "--accounts", "1", "--round", "1m")
	progress, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		if lines.Text() == "Started 2 validators" {
			require.NoError(t, command.Process.Signal(os.Interrupt))
		}
	}
	require.EqualError(t, command.Wait(), "exit status 1")
	requireStopped(t, directory)
}

func TestClusterDownIgnoresAReusedPID(t *testing.T) {
	t.Parallel()
	c := createCluster(t, 1)
	unrelated := exec.CommandContext(t.Context(), "cat")
	input, err := unrelated.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, unrelated.Start())
	require.NoError(t, os.WriteFile(filepath.Join(c.Validators[0].Directory, "pid"), []byte(strconv.Itoa(unrelated.Process.Pid)), 0o600))
	clitest.RunCommand(t, "cluster", "down", "--dir", c.Directory)
	require.NoError(t, input.Close())
	require.NoError(t, unrelated.Wait())
}

func TestClusterCommandsRefuseBadInput(t *testing.T) {
	t.Parallel()
	const up = "up --validators 4 --committees 2 --accounts 10 "
	directory := newClusterDirectory(t)
	for _, test := range []struct{ arguments, expectedError string }{
		{"up", "needs --validators, --committees and --accounts"},
		{"status", "open cluster"},
		{"down", "open cluster"},
		{up + "--committees 5", "validator count 4 is outside the range [5,"},
		{up + "--accounts 99999999999", "account count 99999999999 exceeds"},
		{up + "--epoch 0", "--epoch is 0s, expected a positive value"},
		{up + "--root-size 5", "root size 5"},
		{up + "--genesis-time yesterday", "expected Unix seconds"},
		{up + "--hosts localhost --host-index 0", "needs a genesis time"},
		{up + "--hosts localhost --host-index 1 --genesis-time 1", "host index 1 is outside"},
		{up + "--hosts localhost:1 --host-index 0 --genesis-time 1", "without a port"},
	} {
		clitest.RequireFailure(t, test.expectedError, append(strings.Fields("cluster "+test.arguments), "--dir", directory)...)
		require.NoDirExists(t, directory)
	}
	clitest.RequireFailure(t, "unknown command", "cluster", "start")
}
