package main

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/protocol"
)

func TestValidatorRunsWithAClosedLog(t *testing.T) {
	t.Parallel()
	validator := createCluster(t, 1).Validators[0]
	configPath := filepath.Join(validator.Directory, "config.toml")
	before, after, hasLogFile := strings.Cut(readText(t, configPath), "log_file = 'log'\n")
	require.True(t, hasLogFile)
	require.NoError(t, os.WriteFile(configPath, []byte(before+after), 0o600)) // The log now goes to standard error.
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	command := clitest.NewCommand(t, "validator", "--config", configPath)
	command.Stderr = writer
	require.NoError(t, command.Start())
	waitForResponse(t, validator.APIURL+"/ready", "^ready")
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, command.Wait())
}

func TestValidatorStartsUnderADataLimit(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux applies RLIMIT_DATA to mappings")
	}
	validator := createCluster(t, 1).Validators[0]
	command := clitest.NewCommand(t, "validator", "--config", filepath.Join(validator.Directory, "config.toml"))
	command.Path, command.Args = "/bin/sh", append([]string{"sh", "-c", `ulimit -d 524288 && GOMAXPROCS=2 exec "$0" "$@"`}, command.Args...)
	startCommand(t, command)
	waitForResponse(t, validator.APIURL+"/ready", "^ready")
}

func TestClusterFindsItsValidatorsAfterARename(t *testing.T) {
	t.Parallel()
	c, renamed := createCluster(t, 1), newClusterDirectory(t)
	clitest.RunCommand(t, "cluster", "up", "--dir", c.Directory)
	pid := c.Validators[0].FindPID()
	pauseValidators(t, c, 0) // Its next new file would create the old directory again, or end it.
	require.NoError(t, os.Rename(c.Directory, renamed))
	require.EqualValues(t, pid, getClusterStatus(t, renamed).Validators[0].PID)
}

func TestJoinCostIncludesTheAccountPrice(t *testing.T) {
	t.Parallel()
	options := cluster.Options{ValidatorCount: 1, CommitteeCount: 1, AccountCount: 1, Fee: 1, Bond: 500, AccountPrice: new(protocol.Amount(30))}
	c, err := cluster.Create(t.Context(), newClusterDirectory(t), options)
	require.NoError(t, err)
	result := clitest.RunJSONCommand[map[string]any](t, "validator", "init", "--out", filepath.Join(t.TempDir(), "new"), "--genesis", filepath.Join(c.Directory, "genesis.json"))
	require.Equal(t, "531", result["join_cost"])
}
