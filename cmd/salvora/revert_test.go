package main

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/protocol"
)

// pauseValidators returns once no thread of the validators at indices is in a system call, which could still change a file.
func pauseValidators(t *testing.T, c *cluster.Cluster, indices ...int) {
	require.NoError(t, c.Signal(syscall.SIGSTOP, indices...))
	isRunning := func(statusPath string) bool {
		status, err := os.ReadFile(statusPath)
		return err == nil && !strings.Contains(string(status), "(stopped)")
	}
	for _, index := range indices {
		pattern := fmt.Sprintf("/proc/%d/task/*/status", c.Validators[index].FindPID())
		require.Eventually(t, func() bool {
			paths, _ := filepath.Glob(pattern) // The pattern is valid.
			return !slices.ContainsFunc(paths, isRunning)
		}, time.Minute, 20*time.Millisecond)
	}
}

// takeDiskSnapshot returns a function that reverts directory as a disk snapshot does. A hard link keeps each file's
// inode and creation time, so no validator can tell the result from the original.
func takeDiskSnapshot(t *testing.T, directory string) (revert func()) {
	linkDirectory := t.TempDir()
	var paths []string
	var contents [][]byte
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		paths, contents = append(paths, path), append(contents, content)
		return os.Link(path, filepath.Join(linkDirectory, strconv.Itoa(len(paths)-1)))
	}))
	return func() {
		require.NoError(t, os.RemoveAll(directory))
		for index, path := range paths {
			link := filepath.Join(linkDirectory, strconv.Itoa(index))
			require.NoError(t, os.WriteFile(link, contents[index], 0o600))
			require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
			require.NoError(t, os.Rename(link, path))
		}
	}
}

// The snapshots are a few seconds old, and the holder is never a root member at their time.
func TestS6RevertedValidatorsContinueTheChainOfOneHolder(t *testing.T) {
	t.Parallel()
	const validatorCount, amount = 6, 250
	for _, mode := range []string{"running", "outbound-only", "paused", "joiner"} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			directory := newClusterDirectory(t)
			clitest.RunCommand(t, "cluster", "up", "--dir", directory, "--validators", strconv.Itoa(validatorCount), "--committees", "1", "--root-size", "4",
				"--outbound-only", "1", "--accounts", "100", "--epoch", "1500ms", "--round", "100ms", "--bond", testBond.String(), "--fee", testFee.String())
			c, err := cluster.Open(directory)
			require.NoError(t, err)
			n := &openNetwork{c, t, apitest.NewClient(t, client.Options{Genesis: c.Genesis})}
			holder := slices.IndexFunc(c.Genesis.Validators, func(v protocol.ValidatorInfo) bool { return (v.PeerAddress == "") == (mode == "outbound-only") })
			reverted := slices.DeleteFunc(c.ListLocal(), func(index int) bool { return index == holder && mode != "joiner" })
			n.awaitEpoch(func(state *rootchain.State) bool {
				return state.Epoch > 0 && (mode == "joiner" || !state.Assignment.Root.HasMember(protocol.ValidatorID(holder)))
			})

			pauseValidators(t, c, reverted...)
			var reverts []func()
			for _, index := range reverted {
				reverts = append(reverts, takeDiskSnapshot(t, c.Validators[index].Directory))
			}
			snapshotTime, holderURL := time.Now(), c.Validators[holder].APIURL
			require.NoError(t, c.Signal(syscall.SIGCONT, reverted...))
			if mode == "joiner" {
				var configPath string
				configPath, holderURL, _ = n.joinValidator()
				startProcess(t, "validator", "--config", configPath)
				waitForResponse(t, holderURL+"/ready", "^ready")
			}
			payerPath, payeePath := filepath.Join(t.TempDir(), "payer.json"), filepath.Join(t.TempDir(), "payee.json")
			clitest.RunCommand(t, "key", "development", "--index", "1", "--out", payerPath)
			payee := clitest.RunJSONCommand[struct{ Address string }](t, "key", "generate", "--out", payeePath).Address
			clitest.RunCommand(t, "pay", "--dir", directory, "--key", payerPath, "--to", payee, "--amount", strconv.Itoa(amount))
			// A validator that opens a later epoch holds the payment's root block, and the shard's state if it has a seat.
			paidEpoch := n.awaitEpoch(func(*rootchain.State) bool { return true }).Epoch
			if mode == "joiner" {
				paidEpoch = n.awaitEpoch(func(state *rootchain.State) bool { return state.Assignment.Shards[0].HasMember(validatorCount) }).Epoch
			}
			if holderURL != "" {
				n.waitForEpoch(holderURL, paidEpoch+1)
			} else {
				n.awaitEpoch(func(state *rootchain.State) bool { return state.Epoch > paidEpoch+1 })
			}

			require.NoError(t, c.Kill(reverted...))
			for _, revert := range reverts {
				revert()
			}
			if mode == "paused" {
				require.NoError(t, c.Signal(syscall.SIGSTOP, holder))
			}
			t.Logf("the snapshots are %s old", time.Since(snapshotTime).Round(time.Millisecond))
			require.NoError(t, c.Start(t.Context(), reverted...))
			if mode == "paused" {
				time.Sleep(8 * time.Second) // Longer than the timeouts of a dial and of its handshake.
				require.NoError(t, c.Signal(syscall.SIGCONT, holder))
			}
			require.NoError(t, c.WaitReady(t.Context(), reverted...))
			log, err := c.Validators[reverted[0]].ReadLog()
			require.NoError(t, err)
			require.NotContains(t, string(log), "is a copy", "the revert must leave no local trace")
			balance := clitest.RunJSONCommand[struct{ Balance protocol.Amount }](t, "balance", "--dir", directory, payee).Balance
			require.EqualValues(t, amount, balance)
		})
	}
}
