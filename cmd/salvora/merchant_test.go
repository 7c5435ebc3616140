package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/command/payout"
	"github.com/salvora/salvora/protocol"
)

func TestMerchantCommands(t *testing.T) {
	c := startCluster(t)
	t.Run("S7 killed payouts pay each row once", func(t *testing.T) { testKilledPayouts(t, c) })
	t.Run("ambiguous payouts stop", func(t *testing.T) { testAmbiguousPayouts(t, c) })
	t.Run("a killed payment gets its proof", func(t *testing.T) { testResumedProof(t, c) })
	t.Run("S10 a proof verifies offline", func(t *testing.T) { testOfflineProof(t, c) })
}

// killPayout kills the command at delay after it has started to sign, which it shows by emptying --outcomes.
func killPayout(t *testing.T, delay time.Duration, arguments []string) {
	require.NoError(t, os.WriteFile("outcomes.csv", []byte(payout.OutcomesHeader), 0o600))
	command := clitest.NewCommand(t, append(arguments, "--outcomes", "outcomes.csv")...)
	require.NoError(t, command.Start())
	require.Eventually(t, func() bool { return readText(t, "outcomes.csv") == "" }, time.Minute, time.Millisecond)
	time.Sleep(delay)
	require.NoError(t, command.Process.Kill())
	require.EqualError(t, command.Wait(), "signal: killed")
}

func testKilledPayouts(t *testing.T, c *cluster.Cluster) {
	const rowCount, payeeCount, killCount = 40_000, 10, 12
	preparePayment(t, c)
	t.Setenv("HOME", t.TempDir()) // With the next line, this moves os.UserConfigDir on Linux and macOS.
	t.Setenv("XDG_CONFIG_HOME", "")
	random, expected := rand.New(rand.NewPCG(1, 2)), make(map[string]int)
	var rows []string
	for index := range rowCount {
		payee, amount := protocol.Address{2, byte(index % payeeCount)}.String(), 1+random.IntN(9)
		rows = append(rows, fmt.Sprintf("%s,%d,order %d\n", payee, amount, index%100))
		expected[payee] += amount
	}
	saveFile := func(name string, replacements ...string) {
		random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
		text := strings.NewReplacer(replacements...).Replace("to,amount,reference\n" + strings.Join(rows, ""))
		require.NoError(t, os.WriteFile(name, []byte(text), 0o600))
	}
	arguments := []string{"pay", "--genesis", getGenesisPath(c.Directory), "--key", "payer.json", "--file", "payouts.csv"}
	require.NoError(t, os.WriteFile("payouts.csv", []byte("to,amount,reference\n"+rows[0]+"Total,5\n"), 0o600))
	clitest.RequireFailure(t, "payouts.csv: line 3: column to", arguments...)
	require.NoDirExists(t, "payer.json.journal")

	for kill := range killCount {
		saveFile("payouts.csv", ",", []string{",", ";", "\t"}[kill%3], "\n", []string{"\n", "\r\n"}[kill%2])
		killPayout(t, time.Duration(4*kill*kill)*time.Millisecond, arguments)
	}
	require.Subset(t, clitest.RunJSONCommand[map[string]any](t, arguments...), map[string]any{"paid": float64(rowCount)})
	rerun := clitest.RunJSONCommand[map[string]any](t, append(arguments, "--outcomes", "outcomes.csv")...)
	require.Subset(t, rerun, map[string]any{"paid_earlier": float64(rowCount)})
	require.Equal(t, rowCount, strings.Count(readText(t, "outcomes.csv"), ",paid,"))
	if runtime.GOOS == "linux" { // Only it has a device that is always full.
		clitest.RequireFailure(t, "--outcomes is incomplete", append(arguments, "--outcomes", "/dev/full")...)
	}
	require.NoError(t, os.WriteFile("copy.json", []byte(readText(t, "payer.json")), 0o600))
	copyRerun := clitest.RunJSONCommand[map[string]any](t, append(arguments, "--key", "copy.json")...)
	// Tokens name the heads that a run has read, so they differ between runs. Those of each run must cover every row.
	for _, report := range []map[string]any{rerun, copyRerun} {
		require.NotEmpty(t, report["tokens"])
		read := []string{"balance", "--genesis", getGenesisPath(c.Directory)}
		for _, token := range report["tokens"].([]any) {
			read = append(read, "--after", token.(string))
		}
		for payee, amount := range expected {
			require.Equal(t, strconv.Itoa(amount)+"\n", string(clitest.RunCommand(t, append(read, payee)...)))
		}
		delete(report, "tokens")
	}
	require.Equal(t, rerun, copyRerun)
	saveFile("copy.csv")
	clitest.RequireFailure(t, "equals a payment of another file", append(arguments, "--file", "copy.csv")...)
	saveFile("payouts.csv", "order 7\n", "Order 7\n")
	clitest.RequireFailure(t, "may be an edit of an earlier payment", arguments...)
	for payee, amount := range expected {
		requireBalance(t, c, payee, strconv.Itoa(amount))
	}
}

func testAmbiguousPayouts(t *testing.T, c *cluster.Cluster) {
	payee, payment := preparePayment(t, c)
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", "")
	directory, err := os.Getwd()
	require.NoError(t, err)
	// A payout ends before its credits settle. They have settled once a later payment to the same payee has.
	settleCredits := func() {
		clitest.RunCommand(t, append(payment, "--key", filepath.Join(directory, "payer.json"), "--amount", "1000")...)
	}
	path, text := filepath.Join(directory, "salaries.csv"), "to,amount\n"+payee+",100\n"
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	arguments := []string{"pay", "--genesis", getGenesisPath(c.Directory), "--key", filepath.Join(directory, "payer.json"), "--file", path, "--outcomes", path + ".outcomes"}
	clitest.RunCommand(t, append(arguments, "--record", "2027-03")...)
	t.Chdir(t.TempDir())
	require.Subset(t, clitest.RunJSONCommand[map[string]any](t, append(arguments, "--record", "2027-03")...), map[string]any{"paid_earlier": 1.0})
	require.Contains(t, readText(t, path+".outcomes"), ",paid,")
	clitest.RequireFailure(t, "pass --new", arguments...)
	require.Contains(t, readText(t, path+".outcomes"), ",unknown,", "the payment is of another payout")
	require.NoError(t, os.WriteFile("april.csv", []byte(text), 0o600))
	clitest.RequireFailure(t, "equals a payment of another file", append(arguments, "--file", "april.csv", "--record", "2027-03")...)
	require.EqualError(t, clitest.NewCommand(t, append(arguments, "--record", filepath.Join(directory, "2027-03"))...).Run(), "exit status 3")
	settleCredits()
	requireBalance(t, c, payee, "1100")

	clitest.RunCommand(t, append(arguments, "--record", "2027-04")...)
	clitest.RunCommand(t, append(arguments, "--new")...)
	require.NoError(t, os.WriteFile(path, []byte(text+payee+",7\n"), 0o600))
	clitest.RequireFailure(t, "pass --resume", arguments...)
	clitest.RunCommand(t, append(arguments, "--resume")...)
	settleCredits()
	requireBalance(t, c, payee, "2307")
}

func testResumedProof(t *testing.T, c *cluster.Cluster) {
	payee, arguments := preparePayment(t, c)
	arguments = slices.Clip(append(arguments, "--record", "record.json"))
	require.NoError(t, os.WriteFile("record.json", nil, 0o600))
	clitest.RunCommand(t, arguments...)
	require.EqualError(t, clitest.NewCommand(t, append(arguments, "--proof", "missing/proof.json")...).Run(), "exit status 4")
	for range 2 {
		clitest.RunCommand(t, append(arguments, "--proof", "proof.json")...)
	}
	require.FileExists(t, "proof.json")
	requireBalance(t, c, payee, "250")
}

func testOfflineProof(t *testing.T, c *cluster.Cluster) {
	const reference = "order 7\x1b[2J"
	payee, arguments := preparePayment(t, c)
	arguments = slices.Clip(append(arguments, "--reference", reference, "--proof", "proof.json"))
	// In epoch 0, a proof from the checkpoint would also verify from the genesis.
	node := []string{"--genesis", getGenesisPath(c.Directory), "--url", c.Validators[0].APIURL}
	clitest.RunCommand(t, append([]string{"assignment", "--epoch", "1"}, node...)...)
	require.NoError(t, os.WriteFile("checkpoint.json", clitest.RunCommand(t, append([]string{"checkpoint"}, node...)...), 0o600))
	clitest.RunCommand(t, arguments...)
	clitest.RequireFailure(t, "nothing was sent: --proof: proof.json exists", arguments...)
	clitest.RunCommand(t, append(arguments, "--proof", "short.json", "--checkpoint", "checkpoint.json")...)
	clitest.RunCommand(t, "cluster", "down", "--dir", c.Directory)

	verification := []string{"verify", "proof.json", "--genesis", getGenesisPath(c.Directory), "--to", payee, "--amount", "250", "--reference", reference}
	require.Contains(t, string(clitest.RunCommand(t, verification...)), `Reference: "order 7\x1b[2J"`+"\nPaid 250 to "+payee)
	for _, name := range []string{"proof.json", "short.json"} {
		require.Equal(t, "committed", clitest.RunJSONCommand[paymentResult](t, "verify", name, "--checkpoint", "checkpoint.json").Status)
	}
	clitest.RequireFailure(t, "epoch", "verify", "short.json", "--genesis", getGenesisPath(c.Directory))
	clitest.RequireFailure(t, "payment_proof_version is 0", "verify", "checkpoint.json", "--genesis", getGenesisPath(c.Directory))
	for expectedError, override := range map[string][]string{
		"received 250, expected 251": {"--amount", "251"},
		"received 0, expected 250":   {"--to", protocol.Address{2}.String()},
		`expected ""`:                {"--reference", ""},
		"wrong network":              {"--genesis", getGenesisPath(createCluster(t, 1).Directory)},
	} {
		clitest.RequireFailure(t, expectedError, append(verification, override...)...)
	}
}
