package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/bench"
	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/lab/longtest"
)

// startCluster returns a running cluster of 8 validators, 2 committees and 100 accounts.
func startCluster(t *testing.T, flags ...string) *cluster.Cluster {
	longtest.SkipIfShort(t)
	directory := newClusterDirectory(t)
	clitest.RunCommand(t, append([]string{"cluster", "up", "--dir", directory, "--validators", "8", "--committees", "2", "--accounts", "100", "--epoch", "5s"}, flags...)...)
	c, err := cluster.Open(directory)
	require.NoError(t, err)
	return c
}

func readText(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(data)
}

func TestBenchReplaysATrace(t *testing.T) {
	directory := startCluster(t).Directory
	t.Chdir(t.TempDir())
	// The rows are concurrent. Account 2 receives nothing, so its overdraft is rejected in every order.
	trace := "Payments\r\nTime_us;From;To;Amount\r\n0;0;1;250\r\n0;0;1;250\r\n\r\n2000;2;3;1000001\r\n1000;4;4;9\r\n3000;3;5;1000000\r\n"
	require.NoError(t, os.WriteFile("trace.csv", []byte(trace), 0o600))
	require.NoError(t, os.WriteFile("bad.csv", []byte(trace+"0;0;1;1.000\r\n"), 0o600))
	for expectedError, arguments := range map[string][]string{
		`line 9: column amount: "1.000"`: {"--trace", "bad.csv"},
		"no such file":                   {"--trace", "missing.csv"},
		"another flag already uses":      {"--trace", "trace.csv", "--outcomes", "./trace.csv"},
		"[rate trace] were all set":      {"--trace", "trace.csv", "--rate", "5"},
		"--rate is 0":                    {"--rate", "0"},
		`workload is "bursty"`:           {"--rate", "5", "--workload", "bursty"},
	} {
		clitest.RequireFailure(t, expectedError, append([]string{"bench", "--dir", directory}, arguments...)...)
	}

	report := clitest.RunJSONCommand[map[string]any](t, "bench", "--dir", directory,
		"--trace", "trace.csv", "--outcomes", "outcomes.csv", "--history", "history.jsonl")
	require.Subset(t, report, map[string]any{"submitted": 5.0, "settled": 4.0, "rejected": 1.0, "expired": 0.0, "unresolved": 0.0, "passed": true})
	for _, key := range []string{"settled_per_second", "commit_p99_ms", "settle_p50_ms", "settle_p99_ms", "worst_committee_settle_p99_ms"} {
		require.Positive(t, report[key], key)
	}
	require.Contains(t, report, "reshuffle_count")
	require.Contains(t, report, "validator_cpu_seconds")
	require.Equal(t, "row,status\n0,settled\n1,settled\n2,rejected\n3,settled\n4,settled\n", readText(t, "outcomes.csv"))
	require.Contains(t, readText(t, "history.jsonl"), `"type":"read"`)

	clitest.RequireFailure(t, "another flag already uses", "audit", "--dir", directory, "--balances", filepath.Join(directory, "genesis.json"))
	clitest.RunCommand(t, "key", "development", "--index", "0", "--out", "shop.json")
	key := readText(t, "shop.json")
	require.NoError(t, os.WriteFile("rows.csv", []byte("to,amount\n"+strings.TrimSpace(string(clitest.RunCommand(t, "key", "show", "shop.json")))+",1\n"), 0o600))
	clitest.RunCommand(t, "key", "development", "--index", "1", "--out", "payer.json")
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	for _, arguments := range [][]string{
		{"audit", "--balances", "shop.json"}, {"bench", "--rate", "5", "--outcomes", "shop.json"}, {"bench", "--rate", "5", "--history", "shop.json"},
		{"pay", "--key", "payer.json", "--file", "rows.csv", "--outcomes", "shop.json"}, {"audit", "--balances", "outcomes.csv"},
	} {
		clitest.RequireFailure(t, "is not an earlier output", append(arguments, "--dir", directory)...)
	}
	require.Equal(t, key, readText(t, "shop.json"))
	require.True(t, strings.HasPrefix(readText(t, "history.jsonl"), bench.HistoryPrefix))
	audit := clitest.RunJSONCommand[map[string]any](t, "audit", "--dir", directory, "--balances", "balances.csv")
	require.Subset(t, audit, map[string]any{"account_count": 100.0, "balance_sum": "100000000", "supply": "100000000"})
	require.Positive(t, audit["root_height"])
	require.Contains(t, readText(t, "balances.csv"), "index,balance\n0,999500\n1,1000500\n2,1000000\n3,0\n4,1000000\n5,2000000\n")

	clitest.RunCommand(t, "cluster", "down", "--dir", directory)
	clitest.RequireFailure(t, "salvora cluster up", "bench", "--dir", directory, "--rate", "5")
	clitest.RequireFailure(t, "salvora cluster up", "audit", "--dir", directory)
}

func TestCommittedTransfersSurviveTheCrashOfAllValidators(t *testing.T) {
	c := startCluster(t)
	var output bytes.Buffer
	command := clitest.NewCommand(t, "bench", "--dir", c.Directory, "--rate", "200", "--duration", "8s", "--validity", "55s", "--json")
	command.Stdout = &output
	progress, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Process.Kill() })
	for lines := bufio.NewScanner(progress); !strings.HasPrefix(lines.Text(), "5s: sent"); {
		require.True(t, lines.Scan(), "bench ended before its first progress line")
	}
	require.NoError(t, c.Kill(c.ListLocal()...))
	clitest.RunCommand(t, "cluster", "up", "--dir", c.Directory)

	errorOutput, err := io.ReadAll(progress)
	require.NoError(t, err)
	require.NoError(t, command.Wait(), "%s", errorOutput)
	var report map[string]any
	require.NoError(t, json.Unmarshal(output.Bytes(), &report))
	require.Subset(t, report, map[string]any{"submitted": 1600.0, "settled": 1600.0, "passed": true})
}

func TestDemoPassesAndCleansUp(t *testing.T) {
	temporaryDirectory := t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	report := clitest.RunJSONCommand[map[string]any](t, "demo")
	require.Equal(t, report["submitted"], report["settled"])
	require.Positive(t, report["reshuffle_count"])
	require.Positive(t, report["validator_cpu_seconds"])
	entries, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
