package main

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/service/node"
)

// requireCleanExit sends SIGTERM, and requires the exit code 0.
func requireCleanExit(t *testing.T, command *exec.Cmd) {
	t.Helper()
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	defer time.AfterFunc(time.Minute, func() { _ = command.Process.Kill() }).Stop()
	require.NoError(t, command.Wait())
}

func TestValidatorRunsAndStopsWithAFullLogPipe(t *testing.T) {
	t.Parallel()
	validator := createCluster(t, 1).Validators[0]
	configPath := filepath.Join(validator.Directory, "config.toml")
	config, err := node.ReadConfig(configPath)
	require.NoError(t, err)
	config.LogFile = ""
	require.NoError(t, config.WriteFile(configPath))
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	require.NoError(t, writer.SetWriteDeadline(time.Now().Add(time.Second)))
	_, err = writer.Write(make([]byte, 16<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	command := clitest.NewCommand(t, "validator", "--config", configPath)
	command.Stderr = writer
	startCommand(t, command)
	waitForResponse(t, validator.APIURL+"/ready", "^ready")
	requireCleanExit(t, command)
}

func TestSIGTERMBeforeRegistrationExitsWithZero(t *testing.T) {
	t.Parallel()
	c := createCluster(t, 1)
	created := clitest.RunJSONCommand[struct{ Config string }](t,
		"validator", "init", "--out", filepath.Join(t.TempDir(), "joiner"), "--genesis", filepath.Join(c.Directory, "genesis.json"))
	command := clitest.NewCommand(t, "validator", "--config", created.Config)
	log, err := command.StderrPipe()
	require.NoError(t, err)
	startCommand(t, command)
	for lines := bufio.NewScanner(log); !strings.Contains(lines.Text(), "waiting for the registry"); {
		require.True(t, lines.Scan(), "the validator has exited")
	}
	requireCleanExit(t, command)
}
