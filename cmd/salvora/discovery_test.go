package main

import (
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/command/operator"
	"github.com/salvora/salvora/internal/core/rootchain"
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
	configPath, apiURL = n.createJoiner()
	return configPath, apiURL, clitest.RunJSONCommand[operator.Status](n.t, "validator", "join", "--config", configPath).Epoch
}

// createJoiner writes the files of a new validator, and funds its bond.
func (n *openNetwork) createJoiner() (configPath, apiURL string) {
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
	return created.Config, joinerURL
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

// The registry lists the joiner at once, but no epoch state does until the restored root resumes.
func TestRestoredRootResumesInTheEpochOfAJoin(t *testing.T) {
	t.Parallel()
	directory := newClusterDirectory(t)
	clitest.RunCommand(t, "cluster", "up", "--dir", directory, "--validators", "4", "--committees", "1", "--accounts", "100",
		"--epoch", "20s", "--round", "100ms", "--bond", testBond.String(), "--fee", testFee.String())
	c, err := cluster.Open(directory)
	require.NoError(t, err)
	n := &openNetwork{Cluster: c, t: t}
	n.waitForEpoch(n.Validators[0].APIURL, 1) // The join then has a whole epoch.
	joinerConfig, joinerURL := n.createJoiner()
	startProcess(t, "validator", "join", "--config", joinerConfig) // It returns only in the next epoch.
	observer := apitest.NewClient(t, client.Options{Genesis: n.Genesis, URLs: []string{n.Validators[0].APIURL}, DisableDirect: true})
	var epoch protocol.Epoch
	require.Eventually(t, func() bool {
		status, err := observer.GetNetworkStatus(t.Context(), true)
		epoch = protocol.Epoch(status.GetEpoch()) + 1
		return err == nil && len(status.GetValidators()) > len(n.Validators)
	}, 90*time.Second, 100*time.Millisecond, "the registry does not list the joiner")
	clitest.RunCommand(t, "cluster", "down", "--dir", directory)
	for id := range n.Validators {
		configPath := filepath.Join(directory, "validators", strconv.Itoa(id), "config.toml")
		config, err := node.ReadConfig(configPath)
		require.NoError(t, err)
		if id >= 2 {
			require.NoError(t, os.RemoveAll(config.DataDirectory))
		}
		startProcess(t, "validator", "--config", configPath)
	}
	startProcess(t, "validator", "--config", joinerConfig)
	n.waitForEpoch(joinerURL, epoch)
}

// The joiner first starts when it is a root member, and when the other running members are one short of a quorum.
func TestNewJoinerCompletesARootQuorumAtItsFirstStart(t *testing.T) {
	t.Parallel()
	n := startOpenNetwork(t, 9) // The root would omit a ninth seat until it has voted.
	joinerConfig, joinerURL, _ := n.joinValidator()
	joinerID := protocol.ValidatorID(len(n.Validators))
	state := n.awaitEpoch(func(state *rootchain.State) bool { return state.Assignment.Root.HasMember(joinerID) })
	require.Equal(t, len(state.Validators), state.Assignment.Root.Size())
	clitest.RunCommand(t, "cluster", "down", "--dir", n.Directory)
	for id := range protocol.RootQuorum(len(state.Validators)) - 1 {
		startProcess(t, "validator", "--config", filepath.Join(n.Directory, "validators", strconv.Itoa(id), "config.toml"))
	}
	startTime := time.Now()
	startProcess(t, "validator", "--config", joinerConfig)
	observer := apitest.NewClient(t, client.Options{Genesis: n.Genesis, URLs: []string{joinerURL}, DisableDirect: true})
	require.Eventually(t, func() bool {
		status, err := observer.GetNetworkStatus(t.Context(), false)
		return err == nil && protocol.Timestamp(status.GetRootTimestampMs()).Time().After(startTime)
	}, 90*time.Second, 100*time.Millisecond, "the root finalizes no new block")
	require.NoFileExists(t, filepath.Join(filepath.Dir(joinerConfig), "data", "unused-keys"))
}

func TestMigrateRemovesAValidatorThatJoined(t *testing.T) {
	t.Parallel()
	n := startOpenNetwork(t, 8)
	n.joinValidator()
	joinerID := len(n.Validators)
	state := n.awaitEpoch(func(state *rootchain.State) bool {
		return len(state.Validators) > joinerID && state.Validators[joinerID].Membership.Status == rootchain.Seated
	})
	clitest.RunCommand(t, "cluster", "down", "--dir", n.Directory)
	for _, isMigrationExpected := range []bool{true, false} {
		result := clitest.RunJSONCommand[struct{ Migrated bool }](t,
			"migrate", "--dir", n.Directory, "--remove-validator", state.Validators[joinerID].Identity.String())
		require.Equal(t, isMigrationExpected, result.Migrated)
	}
}

// Each validator keeps its ports on another loopback address.
func TestRootResumesThroughOneBootstrapURLAfterEveryValidatorHasMoved(t *testing.T) {
	t.Parallel()
	c := createCluster(t, 4)
	clitest.RunCommand(t, "cluster", "up", "--dir", c.Directory)
	clitest.RunCommand(t, "cluster", "down", "--dir", c.Directory)
	moveAddress := strings.NewReplacer("127.0.0.1", "127.0.0.2").Replace
	for _, validator := range c.Validators {
		path := filepath.Join(validator.Directory, "config.toml")
		config, err := node.ReadConfig(path)
		require.NoError(t, err)
		config.PeerListenAddress, config.APIListenAddress = moveAddress(config.PeerListenAddress), moveAddress(config.APIListenAddress)
		config.PeerAddress, config.APIURL = new(config.PeerListenAddress), new(moveAddress(validator.APIURL))
		config.BootstrapURLs = []string{moveAddress(c.Validators[0].APIURL)}
		require.NoError(t, config.WriteFile(path))
		startProcess(t, "validator", "--config", path)
	}
	waitForResponse(t, moveAddress(c.Validators[3].APIURL)+"/ready", "^ready")
}
