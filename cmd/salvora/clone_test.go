package main

import (
	"context"
	"log"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/command/operator"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/node"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/protocol"
)

// cloneCommand makes the test binary call runClone with its second argument.
const cloneCommand = "clone"

// leaselessHost hides a process from the detection of duplicates. A clone of a machine's memory is hidden too, because
// its leases equal the original's.
type leaselessHost struct{ host.Host }

func (h leaselessHost) Send(message host.Message, peers ...protocol.ValidatorID) {
	if kind := message.Kind(); kind != restart.KindLeaseRenewal && kind != restart.KindLeaseQuery {
		h.Host.Send(message, peers...)
	}
}

func runClone(configPath string) {
	config, err := node.ReadConfig(configPath)
	if err == nil {
		wrapHost := func(_ *node.Identity, _ node.LoopName, loop host.Host) host.Host { return leaselessHost{loop} }
		err = node.Run(context.Background(), config, os.Stderr, node.Options{WrapHost: wrapHost})
	}
	log.Fatal(err)
}

// runCloneUntilProof copies the directory of the running validator id, and starts a second process from the copy. It returns once
// the root chain holds a proof against the validator, and that process has ended.
func (n *openNetwork) runCloneUntilProof(id int) {
	directory := n.Validators[id].Directory
	config, err := node.ReadConfig(filepath.Join(directory, "config.toml"))
	require.NoError(n.t, err)
	copyPath := n.t.TempDir()
	pauseValidators(n.t, n.Cluster, id)
	require.NoError(n.t, os.CopyFS(copyPath, os.DirFS(directory)))
	require.NoError(n.t, n.Signal(syscall.SIGCONT, id))
	clone := node.Config{
		GenesisFile: config.GenesisFile, GenesisStateDirectory: config.GenesisStateDirectory, KeyFile: filepath.Join("keys", filepath.Base(config.KeyFile)),
		DataDirectory: filepath.Base(config.DataDirectory), PeerListenAddress: "127.0.0.1:0",
	}
	require.NoError(n.t, os.Chmod(filepath.Join(copyPath, clone.KeyFile), 0o600))
	require.NoError(n.t, clone.WriteFile(filepath.Join(copyPath, "clone.toml")))
	process := startProcess(n.t, cloneCommand, filepath.Join(copyPath, "clone.toml"))
	n.awaitEpoch(func(s *rootchain.State) bool { return s.Validators[id].Penalty.HasEquivocated })
	require.NoError(n.t, process.Process.Kill())
}

func TestS13ClonedValidatorLosesItsSeatAndAThousandthOfItsBond(t *testing.T) {
	t.Parallel()
	const id, forfeit = 0, testBond/1024 + 1
	for name, endBondLock := range map[string]func(*openNetwork){
		"bond lock": func(n *openNetwork) {
			unlocked := n.awaitEpoch(func(s *rootchain.State) bool { return s.Validators[id].Membership.Bond == 0 })
			state := n.awaitEpoch(func(s *rootchain.State) bool { return s.Epoch > unlocked.Epoch+1 })
			require.Equal(n.t, rootchain.Exited, state.Validators[id].Membership.Status)
		},
		"move to a new genesis": func(n *openNetwork) {
			clitest.RunCommand(n.t, "cluster", "down", "--dir", n.Directory)
			clitest.RunCommand(n.t, "migrate", "--dir", n.Directory, "--fee", "1")
			clitest.RunCommand(n.t, "cluster", "up", "--dir", n.Directory)
			moved, err := cluster.Open(n.Directory)
			require.NoError(n.t, err)
			n.Cluster, n.client = moved, apitest.NewClient(n.t, client.Options{Genesis: moved.Genesis})
			require.Len(n.t, n.Genesis.ListRegistry(), 5)
			require.EqualValues(n.t, forfeit, n.Genesis.RewardPool)
			n.awaitEpoch(func(*rootchain.State) bool { return true })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startOpenNetwork(t, 6, "--committees", "1", "--outbound-only", "3") // The other 3 remain candidates after failed terms.
			configPath, identity := filepath.Join(n.Validators[id].Directory, "config.toml"), n.Genesis.Validators[id].Identity
			n.awaitEpoch(func(s *rootchain.State) bool { return s.Epoch > 1 })
			n.runCloneUntilProof(id)
			status := clitest.RunJSONCommand[operator.Status](t, "validator", "status", "--config", configPath)
			for deadline := time.Now().Add(client.DefaultMaxAge); status.Forfeit == 0 && time.Now().Before(deadline); { // A new client's read can be that old.
				status = clitest.RunJSONCommand[operator.Status](t, "validator", "status", "--config", configPath)
			}
			require.Equal(t, []protocol.Amount{testBond, forfeit}, []protocol.Amount{status.Bond, status.Forfeit})
			var output []byte
			var joinErr error
			for deadline := time.Now().Add(client.DefaultMaxAge); joinErr == nil && time.Now().Before(deadline); { // An old read shows a seated validator, for which join does nothing.
				output, joinErr = clitest.NewCommand(t, "validator", "join", "--config", configPath).CombinedOutput()
			}
			require.EqualError(t, joinErr, "exit status 1", "%s", output)
			require.Contains(t, string(output), "two conflicting statements")

			endBondLock(n)
			balance, err := n.client.GetBalance(t.Context(), identity)
			require.NoError(t, err)
			require.Equal(t, testBond-forfeit, balance.Amount)
		})
	}
}
