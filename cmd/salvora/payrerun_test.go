package main

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
)

var recordPattern = regexp.MustCompile(`--record "([^"]+)"`)

// startBlockedPayment returns a running pay command that has stored its name, and whose submissions fail.
func startBlockedPayment(t *testing.T, c *cluster.Cluster, arguments []string) (command *exec.Cmd, name string) {
	command = clitest.NewCommand(t, slices.Concat(arguments, []string{"--url", startReadOnlyNode(t, c)})...)
	output, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() }) // It may have exited.
	for scanner := bufio.NewScanner(output); name == ""; {
		require.True(t, scanner.Scan(), "pay exited without printing a name")
		if match := recordPattern.FindStringSubmatch(scanner.Text()); match != nil {
			name = match[1]
		}
	}
	return command, name
}

func interruptPayment(t *testing.T, c *cluster.Cluster, arguments []string, signal os.Signal) {
	command, _ := startBlockedPayment(t, c, arguments)
	require.NoError(t, command.Process.Signal(signal))
	require.Error(t, command.Wait())
}

// requireAmbiguousPayment returns the name that the refused command prints.
func requireAmbiguousPayment(t *testing.T, arguments ...string) (name string) {
	output, err := clitest.NewCommand(t, arguments...).CombinedOutput()
	require.EqualError(t, err, "exit status 3", "output: %s", output)
	require.Contains(t, string(output), "--new")
	return recordPattern.FindStringSubmatch(string(output))[1]
}

func testRerunAfterKill(t *testing.T, c *cluster.Cluster) {
	for description, test := range map[string]struct {
		unwritablePaths []string
		deletedPath     string
	}{
		"temporary directory is deleted": {deletedPath: "tmp"},
		"home directory is deleted":      {deletedPath: "home"},
		"only the key file is kept":      {deletedPath: "payer.json.journal"},
		"home directory is unwritable":   {unwritablePaths: []string{"home"}, deletedPath: "tmp"},
		"both are unwritable":            {unwritablePaths: []string{"home", "payer.json.journal"}},
	} {
		t.Run(description, func(t *testing.T) {
			payee, arguments := preparePayment(t, c)
			for _, path := range test.unwritablePaths { // A file blocks the directory even for root.
				require.NoError(t, os.WriteFile(path, nil, 0o400))
			}
			interruptPayment(t, c, arguments, os.Kill)
			require.NoError(t, os.RemoveAll(test.deletedPath))
			name := requireAmbiguousPayment(t, arguments...)
			requireAmbiguousPayment(t, append(arguments, "--record", "mistyped.json")...)
			for range 2 {
				result := clitest.RunJSONCommand[paymentResult](t, append(arguments, "--record", name)...)
				require.Equal(t, client.ComputeOrderID(name).String(), result.ID)
			}
			requireBalance(t, c, payee, "250")
			clitest.RunCommand(t, arguments...)
			requireBalance(t, c, payee, "500")
		})
	}
}

func testUnreadableJournal(t *testing.T, c *cluster.Cluster) {
	payee, arguments := preparePayment(t, c)
	interruptPayment(t, c, arguments, os.Kill)
	require.NoError(t, errors.Join(os.RemoveAll("home"), os.Chmod("payer.json.journal", 0)))
	command := clitest.NewCommand(t, arguments...)
	if os.Getuid() == 0 { // Without these capabilities, file modes apply to root too.
		path, err := exec.LookPath("setpriv")
		require.NoError(t, err)
		const capabilities = "-dac_override,-dac_read_search"
		command.Path, command.Args = path, append([]string{path, "--bounding-set", capabilities, "--inh-caps", capabilities}, command.Args...)
	}
	output, err := command.CombinedOutput()
	require.NoError(t, os.Chmod("payer.json.journal", 0o700))
	require.EqualError(t, err, "exit status 3", "output: %s", output)
	require.Contains(t, string(output), "permission denied")
	requireBalance(t, c, payee, "0")
}

func testRerunAfterUnknownOutcome(t *testing.T, c *cluster.Cluster) {
	payee, arguments := preparePayment(t, c)
	interruptPayment(t, c, arguments, syscall.SIGTERM)
	clitest.RunCommand(t, append(arguments, "--new")...)
	clitest.RunCommand(t, append(arguments, "--reference", "other")...)
	requireBalance(t, c, payee, "500")
	clitest.RunCommand(t, append(arguments, "--record", requireAmbiguousPayment(t, arguments...))...)
	requireBalance(t, c, payee, "750")
}

func testEqualPaymentsStaySeparate(t *testing.T, c *cluster.Cluster) {
	const concurrentCount = 6
	payee, arguments := preparePayment(t, c)
	running, runningName := startBlockedPayment(t, c, arguments)
	require.NoError(t, running.Process.Signal(syscall.SIGSTOP))
	var group errgroup.Group
	for range concurrentCount {
		group.Go(clitest.NewCommand(t, arguments...).Run)
	}
	require.NoError(t, group.Wait())
	output, err := clitest.NewCommand(t, arguments...).CombinedOutput()
	require.NoError(t, err, "output: %s", output)

	finishedName := recordPattern.FindStringSubmatch(string(output))[1]
	require.Subset(t, clitest.RunJSONCommand[map[string]any](t, append(arguments, "--record", finishedName)...), map[string]any{"repeated": true})
	requireBalance(t, c, payee, strconv.Itoa(250*(concurrentCount+1)))
	markers, err := filepath.Glob("payer.json.journal/*.pending*")
	require.NoError(t, err)
	require.Len(t, markers, 1)
	require.Contains(t, markers[0], runningName)
}

func TestPaymentWithoutANameCannotHideALostChainFromTheJournal(t *testing.T) {
	c := startCluster(t)
	payee, arguments := preparePayment(t, c)
	validators, named := filepath.Join(c.Directory, "validators"), slices.Concat(arguments, []string{"--idempotency-key", "order-1"})
	restartCluster := func(whileStopped func() error) {
		clitest.RunCommand(t, "cluster", "down", "--dir", c.Directory)
		require.NoError(t, whileStopped())
		clitest.RunCommand(t, "cluster", "up", "--dir", c.Directory)
	}
	restartCluster(exec.Command("cp", "-a", validators, "backup").Run)
	clitest.RunCommand(t, named...)
	restartCluster(func() error {
		return errors.Join(os.RemoveAll(validators), exec.Command("cp", "-a", "backup", validators).Run())
	})
	for _, arguments := range [][]string{append(arguments, "--reference", "other"), named} {
		output, err := clitest.NewCommand(t, arguments...).CombinedOutput()
		require.Error(t, err, "output: %s", output)
		require.Contains(t, string(output), "lost chain")
	}
	requireBalance(t, c, payee, "0")
}
