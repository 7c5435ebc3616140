package main

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/protocol"
)

// startRefusalBesideARunningCommand starts two commands for one name, with separate journals. The transfers of the first are lost
// until the second, which cannot sign, has exited. checkExitCodes waits about one execution window for that.
func startRefusalBesideARunningCommand(t *testing.T, c *cluster.Cluster) (checkExitCodes func()) {
	var isConnected atomic.Bool
	nodeURL := startFilteredNode(t, c, func(procedure string) bool { return isConnected.Load() || strings.Contains(procedure, "/Get") })
	payee := protocol.Address{2, 2}.String()
	startPayment := func(keyPath string, flags ...string) (waitForExit func() int) {
		clitest.RunCommand(t, "key", "development", "--index", "1", "--out", keyPath)
		command := clitest.NewCommand(t, append([]string{
			"pay", "--genesis", getGenesisPath(c.Directory), "--key", keyPath, "--to", payee, "--amount", "1000", "--idempotency-key", "order", "--timeout", "5m",
		}, flags...)...)
		command.Env = append(command.Env, "HOME="+t.TempDir(), "TMPDIR="+t.TempDir())
		require.NoError(t, command.Start())
		return func() int {
			_ = command.Wait() // The exit code has the result.
			return command.ProcessState.ExitCode()
		}
	}
	waitForPayment := startPayment("running.json", "--url", nodeURL)
	waitForRefusal := startPayment("refused.json", "--max-charge", "0")
	return func() {
		exitCode := waitForRefusal()
		isConnected.Store(true)
		require.Zero(t, waitForPayment())
		knownbug.Expect(t, "refusal-beside-running-command", knownbug.Checks{
			Fixed: func(t testing.TB) { require.NotEqual(t, 1, exitCode) },
			Bound: func(t testing.TB) { require.Contains(t, []int{1, 3}, exitCode) },
		})
		requireBalance(t, c, payee, "1000")
	}
}
