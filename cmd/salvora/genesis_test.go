package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/protocol"
)

func TestOperatorAssemblesAndRunsANetwork(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	// An unstarted cluster supplies free ports.
	addresses := createCluster(t, 1).Genesis.Validators[0]

	account := strings.TrimSpace(string(clitest.RunCommand(t, "key", "generate", "--out", getPath("account.json"))))
	registration := clitest.RunCommand(t, "key", "validator", "--out", getPath("validator.json"),
		"--peer-address", addresses.PeerAddress, "--api-url", addresses.APIURL)
	require.NoError(t, os.WriteFile(getPath("registration.json"), registration, 0o600))
	arguments := []string{"genesis", "--out", getPath("network"), "--committees", "1", "--account", account + "=500", getPath("registration.json")}
	clitest.RequireFailure(t, "committees are too small", arguments...)
	arguments = append(arguments, "--development")
	require.Equal(t, "500", clitest.RunJSONCommand[map[string]string](t, arguments...)["supply"])
	clitest.RequireFailure(t, "file exists", arguments...)

	require.NoError(t, os.WriteFile(getPath("config.toml"), fmt.Appendf(nil, `
		genesis_file = "network/genesis.json"
		genesis_state_directory = "network/genesis-state"
		key_file = "validator.json"
		data_directory = "data"
		peer_listen_address = %q
		api_listen_address = %q`, addresses.PeerAddress, strings.TrimPrefix(addresses.APIURL, "http://")), 0o600))
	clitest.RunCommand(t, "validator", "first-start", "--config", getPath("config.toml"))
	validator := clitest.NewCommand(t, "validator", "--config", getPath("config.toml"))
	require.NoError(t, validator.Start())
	t.Cleanup(func() { _ = validator.Process.Kill() })
	clitest.RunCommand(t, "cluster", "up", "--dir", getPath("network"), "--timeout", "1m") // Starts nothing, and waits.
	require.NoError(t, validator.Process.Signal(syscall.SIGTERM))
	require.NoError(t, validator.Wait())

	require.NoError(t, os.RemoveAll(getPath("network")))
	clitest.RunCommand(t, arguments...)
	clitest.RequireFailure(t, "holds data of network", "validator", "--config", getPath("config.toml"))
}

func TestKeyCommands(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "key.json")
	clitest.RequireFailure(t, `peer address is "localhost"`, "key", "validator", "--out", path, "--peer-address", "localhost")
	clitest.RequireFailure(t, `API URL is "localhost:80"`, "key", "validator", "--out", path, "--api-url", "localhost:80")
	expected := map[string]protocol.Address{"address": protocol.DeriveDevelopmentKey(7).Public()}
	require.Equal(t, expected, clitest.RunJSONCommand[map[string]protocol.Address](t, "key", "development", "--index", "7", "--out", path))
	clitest.RequireFailure(t, "file exists", "key", "generate", "--out", path)
	require.Equal(t, expected, clitest.RunJSONCommand[map[string]protocol.Address](t, "key", "show", path))
}

func TestGenesisRefusesAFutureTime(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	registration := filepath.Join(directory, "registration.json")
	require.NoError(t, os.WriteFile(registration, clitest.RunCommand(t, "key", "validator", "--out", filepath.Join(directory, "key.json"), "--peer-address", "127.0.0.1:1"), 0o600))
	arguments := []string{
		"genesis", "--out", filepath.Join(directory, "network"), "--development", "--committees", "1",
		"--account", getFixturePayee() + "=1", registration, "--genesis-time",
	}
	clitest.RequireFailure(t, "in the future", append(arguments, time.Now().Add(time.Hour).Format(time.RFC3339))...)
	clitest.RunCommand(t, append(arguments, time.Now().Format(time.RFC3339))...)
}
