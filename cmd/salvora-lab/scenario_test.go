package main

import (
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/lab/scenario"
)

// writeScenario returns the arguments that run text on 8 validators, and the cluster's directory.
func writeScenario(t *testing.T, text string) (arguments []string, directory string) {
	directory = t.TempDir()
	path := filepath.Join(directory, "scenario.toml")
	text += "\n" + `cluster = { validators = 8, committees = 2, accounts = 100, epoch = "4s" }`
	require.NoError(t, os.WriteFile(path, []byte(text), 0o644))
	return []string{"scenario", path, "--dir", directory}, directory
}

func TestScenarioKeepsGuaranteesUnderEveryFault(t *testing.T) {
	t.Parallel()
	arguments, directory := writeScenario(t, `
workload = { rate = 50, duration = "8s" }
limits = { max_memory_mib = 4096 }
faults = [
  { at = "0s", action = "backup", targets = { indices = [1] } },
  { at = "0s", action = "partition", targets = { share = 0.5 } },
  { at = "2s", action = "heal" },
  { at = "4s", action = "pause", targets = { role = "root-leader" } },
  { at = "4.5s", action = "heal" },
  { at = "5s", action = "rollback" },
  { at = "5s", action = "wipe", targets = { indices = [1] } },
  { at = "6s", action = "kill", targets = { role = "all" } },
  { at = "6s", action = "restart" },
  { at = "6s", action = "audit" },
]`)
	report := clitest.RunJSONCommand[scenario.Report](t, arguments...)
	require.True(t, report.Passed)
	require.Empty(t, report.Violations)
	require.Equal(t, 400, report.Settled)
	require.Equal(t, 400, report.Checker.TransferCount)
	require.Equal(t, 3, report.Checker.AuditCount)
	require.Len(t, report.Faults[8].Targets, 8)
	require.Positive(t, report.PeakMemoryMiB)

	stopped, err := cluster.Open(directory)
	require.NoError(t, err)
	require.ErrorContains(t, stopped.CheckRunning(), "no validator")
}

func TestScenarioFailsWhenPartitionExceedsLimit(t *testing.T) {
	t.Parallel()
	arguments, _ := writeScenario(t, `
workload = { rate = 50, duration = "5s" }
faults = [{ action = "partition", targets = { share = 0.5 } }, { delay = "5s", action = "heal" }]
limits.latency = [{ settle_p99 = "3s" }]`)
	output, err := clitest.NewCommand(t, append(arguments, "--json")...).Output()
	require.EqualError(t, err, "exit status 1")
	var report scenario.Report
	require.NoError(t, json.Unmarshal(output, &report))
	require.False(t, report.Passed)
	require.Len(t, report.Violations, 1)
	require.Contains(t, report.Violations[0], "limits.latency[0].settle_p99 is 3s")
}

func TestLoadWaitsForItsStartEpoch(t *testing.T) {
	t.Parallel()
	arguments, _ := writeScenario(t, `workload = { rate = 50, duration = "1s", start_epoch = 3 }`)
	report := clitest.RunJSONCommand[scenario.Report](t, arguments...)
	require.True(t, report.Passed)
	require.Greater(t, report.Checker.EpochCount, 3)
}

// reservePorts returns the first of a range of free ports, which an unstarted cluster supplies.
func reservePorts(t *testing.T) string {
	t.Helper()
	unstarted, err := cluster.Create(t.Context(), t.TempDir(), cluster.Options{ValidatorCount: 8, CommitteeCount: 1, AccountCount: 1})
	require.NoError(t, err)
	_, basePort, err := net.SplitHostPort(unstarted.Genesis.Validators[0].PeerAddress)
	require.NoError(t, err)
	return basePort
}

func TestLoadMachineChoosesTheTimesAndReportsForAllHosts(t *testing.T) {
	t.Parallel()
	arguments, directory := writeScenario(t, `
workload = { rate = 50, duration = "3s" }
limits.max_memory_mib = 1`)
	arguments = append(arguments[:2], "--json", "--hosts", "127.0.0.1,127.0.0.1", "--base-port", reservePorts(t), "--load-address", "127.0.0.1:"+reservePorts(t))
	getArguments := func(hostIndex string) []string {
		return slices.Concat(arguments, []string{"--dir", filepath.Join(directory, hostIndex), "--host-index", hostIndex})
	}
	var hosts errgroup.Group
	for _, hostIndex := range []string{"0", "1"} {
		hosts.Go(clitest.NewCommand(t, getArguments(hostIndex)...).Run)
	}
	output, err := clitest.NewCommand(t, getArguments("-1")...).Output()
	require.NoError(t, hosts.Wait())
	require.EqualError(t, err, "exit status 1")
	var report scenario.Report
	require.NoError(t, json.Unmarshal(output, &report))
	require.Len(t, report.Violations, 1)
	require.Contains(t, report.Violations[0], "limits.max_memory_mib is 1")
	part, err := cluster.Open(filepath.Join(directory, "0"))
	require.NoError(t, err)
	require.Zero(t, part.Validators[part.ListLocal()[0]].FindPID())
}

func TestEachHostAppliesItsPartOfAFault(t *testing.T) {
	t.Parallel()
	arguments, directory := writeScenario(t, `
workload = { rate = 50, duration = "3s" }
faults = [{ at = "1s", action = "kill", targets = { indices = [5] } }]`)
	now := time.Now()
	arguments = append(arguments[:2], "--json", "--hosts", "127.0.0.1,127.0.0.1", "--base-port", reservePorts(t),
		"--genesis-time", now.Format(time.RFC3339), "--load-time", now.Add(15*time.Second).Format(time.RFC3339))
	var machines errgroup.Group
	for _, hostIndex := range []string{"0", "1", "-1"} {
		machines.Go(clitest.NewCommand(t, slices.Concat(arguments, []string{"--dir", filepath.Join(directory, hostIndex), "--host-index", hostIndex})...).Run)
	}
	runErr := machines.Wait()
	var running []int
	for _, hostIndex := range []string{"0", "1"} {
		part, err := cluster.Open(filepath.Join(directory, hostIndex))
		require.NoError(t, err)
		running = append(running, slices.DeleteFunc(part.ListLocal(), func(index int) bool { return part.Validators[index].FindPID() == 0 })...)
		require.NoError(t, part.Down())
	}
	require.NoError(t, runErr)
	require.Equal(t, []int{0, 1, 2, 3, 4, 6, 7}, running)
}

func TestInvalidScenarioCreatesNoCluster(t *testing.T) {
	arguments, directory := writeScenario(t, `workload = { rate = 50, length = "5s" }`)
	clitest.RequireFailure(t, `line 1: unknown key "length"`, arguments...)
	require.NoDirExists(t, filepath.Join(directory, "validators"))
}
