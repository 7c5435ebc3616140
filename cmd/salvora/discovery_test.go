package main

import (
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/operator"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/node"
	"github.com/salvora/salvora/protocol"
)

// waitForEpoch waits until the validator at url reports epoch or a later one.
func (n *openNetwork) waitForEpoch(url string, epoch protocol.Epoch) {
	n.t.Helper()
	observer := apitest.NewClient(n.t, client.Options{Genesis: n.Genesis, URLs: []string{url}, DisableDirect: true})
	require.Eventually(n.t, func() bool {
		status, err := observer.GetNetworkStatus(n.t.Context(), false)
		return err == nil && protocol.Epoch(status.GetEpoch()) >= epoch
	}, 90*time.Second, 100*time.Millisecond, "%s does not reach epoch %d", url, epoch)
}

// joinValidator registers a validator that does not run yet. epoch is the first whose registry lists it.
func (n *openNetwork) joinValidator() (configPath, apiURL string, epoch protocol.Epoch) {
	t, directory := n.t, n.t.TempDir()
	// The joiner uses ports that the cluster has reserved, on another loopback address.
	getAddress := func(index int) string {
		_, port, err := net.SplitHostPort(n.Genesis.Validators[index].PeerAddress)
		require.NoError(t, err)
		return net.JoinHostPort("127.0.0.2", port)
	}
	joinerURL, payerPath := "http://"+getAddress(2), filepath.Join(directory, "payer.json")
	created := clitest.RunJSONCommand[struct{ Identity, Config string }](t,
		"validator", "init", "--out", filepath.Join(directory, "joiner"), "--genesis", filepath.Join(n.Directory, "genesis.json"),
		"--peer-address", getAddress(1), "--api-url", joinerURL, "--api-listen-address", getAddress(2))
	config, err := node.ReadConfig(created.Config)
	require.NoError(t, err)
	config.PeerListenAddress = getAddress(1)
	require.NoError(t, config.WriteFile(created.Config))
	clitest.RunCommand(t, "key", "development", "--index", "0", "--out", payerPath)
	clitest.RunCommand(t, "pay", "--genesis", getGenesisPath(n.Directory), "--key", payerPath, "--to", created.Identity, "--amount", (testBond + testFee).String())
	return created.Config, joinerURL, clitest.RunJSONCommand[operator.Status](t, "validator", "join", "--config", created.Config).Epoch
}

func TestJoinerWithAnEmptyDiskStartsFromARestartedValidatorOfAHaltedRoot(t *testing.T) {
	t.Parallel()
	n := startOpenNetwork(t, 8)
	joinerConfig, joinerURL, epoch := n.joinValidator()
	n.waitForEpoch(n.Validators[0].APIURL, epoch)
	clitest.RunCommand(t, "cluster", "down", "--dir", n.Directory)
	startProcess(t, "validator", "--config", filepath.Join(n.Directory, "validators", "0", "config.toml"))
	startProcess(t, "validator", "--config", joinerConfig)
	n.waitForEpoch(joinerURL, epoch)
}

func TestRestoredFounderSyncsFromAValidatorThatJoined(t *testing.T) {
	t.Parallel()
	n := startOpenNetwork(t, 8)
	joinerConfig, joinerURL, epoch := n.joinValidator()
	startProcess(t, "validator", "--config", joinerConfig)
	n.waitForEpoch(joinerURL, epoch)

	clitest.RunCommand(t, "cluster", "down", "--dir", n.Directory)
	configPath := filepath.Join(n.Directory, "validators", "0", "config.toml")
	config, err := node.ReadConfig(configPath)
	require.NoError(t, err)
	require.DirExists(t, config.DataDirectory)
	require.NoError(t, os.RemoveAll(config.DataDirectory))
	config.BootstrapURLs = []string{joinerURL}
	require.NoError(t, config.WriteFile(configPath))
	startProcess(t, "validator", "--config", configPath)
	n.waitForEpoch(n.Validators[0].APIURL, epoch)
}
