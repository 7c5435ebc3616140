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
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
)

var recordPattern = regexp.MustCompile(`--record "([^"]+)"`)

// startBlockedPayment returns a running pay command that has written its record, and whose submissions fail.
func startBlockedPayment(t *testing.T, c *cluster.Cluster, arguments []string) (command *exec.Cmd, recordPath string) {
	command = clitest.NewCommand(t, slices.Concat(arguments, []string{"--url", startReadOnlyNode(t, c)})...)
	output, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() }) // It may have exited.
	for scanner := bufio.NewScanner(output); recordPath == ""; {
		require.True(t, scanner.Scan(), "pay exited without naming a record")
		if match := recordPattern.FindStringSubmatch(scanner.Text()); match != nil {
			recordPath = match[1]
		}
	}
	return command, recordPath
}

func interruptPayment(t *testing.T, c *cluster.Cluster, arguments []string, signal os.Signal) {
	command, _ := startBlockedPayment(t, c, arguments)
	require.NoError(t, command.Process.Signal(signal))
	require.Error(t, command.Wait())
}

// requireAmbiguousPayment returns the record that the refused command names.
func requireAmbiguousPayment(t *testing.T, arguments ...string) (recordPath string) {
	output, err := clitest.NewCommand(t, arguments...).CombinedOutput()
	require.EqualError(t, err, "exit status 3", "output: %s", output)
	require.Contains(t, string(output), "--new")
	return recordPattern.FindStringSubmatch(string(output))[1]
}

func testRerunAfterKill(t *testing.T, c *cluster.Cluster) {
	for name, test := range map[string]struct {
		unwritablePaths []string
		deletedPath     string
	}{
		"temporary directory is deleted": {deletedPath: "tmp"},
		"home directory is deleted":      {deletedPath: "home"},
		"only the key file is kept":      {deletedPath: "payer.json.payments"},
		"home directory is unwritable":   {unwritablePaths: []string{"home"}, deletedPath: "tmp"},
		"both are unwritable":            {unwritablePaths: []string{"home", "payer.json.payments"}},
	} {
		t.Run(name, func(t *testing.T) {
			payee, arguments := preparePayment(t, c)
			for _, path := range test.unwritablePaths { // A file blocks the directory even for root.
				require.NoError(t, os.WriteFile(path, nil, 0o400))
			}
			interruptPayment(t, c, arguments, os.Kill)
			require.NoError(t, os.RemoveAll(test.deletedPath))
			recordPath := requireAmbiguousPayment(t, arguments...)
			requireAmbiguousPayment(t, append(arguments, "--record", "mistyped.json")...)
			for range 2 {
				result := clitest.RunJSONCommand[paymentResult](t, append(arguments, "--record", recordPath)...)
				require.Contains(t, recordPath, result.ID)
			}
			requireBalance(t, c, payee, "250")
			clitest.RunCommand(t, arguments...)
			requireBalance(t, c, payee, "500")
		})
	}
}

func testUnreadableDefaultRecord(t *testing.T, c *cluster.Cluster) {
	payee, arguments := preparePayment(t, c)
	interruptPayment(t, c, arguments, os.Kill)
	require.NoError(t, errors.Join(os.RemoveAll("home"), os.Chmod("payer.json.payments", 0)))
	command := clitest.NewCommand(t, arguments...)
	if os.Getuid() == 0 { // Without these capabilities, file modes apply to root too.
		path, err := exec.LookPath("setpriv")
		require.NoError(t, err)
		const capabilities = "-dac_override,-dac_read_search"
		command.Path, command.Args = path, append([]string{path, "--bounding-set", capabilities, "--inh-caps", capabilities}, command.Args...)
	}
	output, err := command.CombinedOutput()
	require.NoError(t, os.Chmod("payer.json.payments", 0o700))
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
	running, runningPath := startBlockedPayment(t, c, arguments)
	require.NoError(t, running.Process.Signal(syscall.SIGSTOP))
	var group errgroup.Group
	for range concurrentCount {
		group.Go(clitest.NewCommand(t, arguments...).Run)
	}
	require.NoError(t, group.Wait())
	output, err := clitest.NewCommand(t, arguments...).CombinedOutput()
	require.NoError(t, err, "output: %s", output)

	deletedPath := recordPattern.FindStringSubmatch(string(output))[1]
	require.EqualError(t, clitest.NewCommand(t, append(arguments, "--record", deletedPath)...).Run(), "exit status 3")
	requireBalance(t, c, payee, strconv.Itoa(250*(concurrentCount+1)))
	paths, err := filepath.Glob(filepath.Join(filepath.Dir(runningPath), "*"))
	require.NoError(t, err)
	indexPath := filepath.Join(filepath.Dir(runningPath), strings.TrimSpace(string(clitest.RunCommand(t, "key", "show", "payer.json"))))
	require.Equal(t, []string{indexPath, runningPath, runningPath + ".pending"}, paths)
}
