package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/service/node"
)

func TestSecondProcessWithALiveKeyExits(t *testing.T) {
	t.Parallel()
	directory := newClusterDirectory(t)
	clitest.RunCommand(t, "cluster", "up", "--dir", directory, "--validators", "6", "--outbound-only", "3", "--committees", "1", "--accounts", "10")
	c, err := cluster.Open(directory)
	require.NoError(t, err)
	for _, index := range []int{0, 5} { // Reachable and outbound-only.
		pid := c.Validators[index].FindPID()
		config, err := node.ReadConfig(filepath.Join(c.Validators[index].Directory, "config.toml"))
		require.NoError(t, err)
		second := node.Config{
			GenesisFile: config.GenesisFile, GenesisStateDirectory: config.GenesisStateDirectory, KeyFile: config.KeyFile, DataDirectory: "data",
		}
		if config.PeerListenAddress != "" {
			second.PeerListenAddress = "127.0.0.1:0"
		}
		path := filepath.Join(t.TempDir(), "config.toml")
		require.NoError(t, second.WriteFile(path))
		output, err := clitest.NewCommand(t, "validator", "--config", path).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "another process is running with the keys in key_file")
		require.NotContains(t, string(output), "caught up with the root chain")
		require.Equal(t, pid, c.Validators[index].FindPID())
	}
	clitest.RunCommand(t, "cluster", "up", "--dir", directory)
}
