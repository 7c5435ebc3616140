package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/legacy/legacytest"
	"github.com/salvora/salvora/protocol"
)

func TestPaymentsInterruptedBeforeAMigrationPayOnce(t *testing.T) {
	for _, name := range []string{"load", "format-2-load", "format-3-load"} {
		t.Run(name, func(t *testing.T) { testInterruptedPayments(t, fixture(legacytest.Extract(t, name))) })
	}
}

func testInterruptedPayments(t *testing.T, f fixture) {
	c := f.migrateToFreePorts(t)
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", "")
	t.Setenv("TMPDIR", t.TempDir())
	pay := []string{"pay", "--genesis", getGenesisPath(c.Directory), "--key", f.getPath("payer.json")}

	// A default record of v0.1.0 differs from a named one only in its path.
	defaultPath := filepath.Join(os.TempDir(), "salvora-payment-"+strings.Repeat("ab", len(protocol.TransferID{}))+".json")
	require.NoError(t, os.WriteFile(defaultPath, []byte(readText(t, f.getPath("interrupted-payment.json"))), 0o600))
	interrupted := slices.Concat(pay, []string{"--to", getFixturePayee(), "--amount", "5"})
	require.Equal(t, defaultPath, requireAmbiguousPayment(t, interrupted...))

	for _, arguments := range slices.Repeat([][]string{ // The CSV files have moved, and so need --resume.
		{"--file", f.getPath("paid.csv"), "--record", f.getPath("paid-payout"), "--resume"},
		{"--file", f.getPath("interrupted.csv"), "--record", f.getPath("interrupted-payout"), "--resume"},
		{"--to", getFixturePayee(), "--amount", "7", "--reference", "invoice-1", "--record", f.getPath("paid-payment.json")},
		{"--to", getFixturePayee(), "--amount", "5", "--record", f.getPath("interrupted-payment.json")},
		{"--to", getFixturePayee(), "--amount", "5", "--record", defaultPath},
	}, 2) {
		clitest.RunCommand(t, slices.Concat(pay, arguments)...)
	}
	for name, order := range map[string][]string{
		"paid-payment.json":        {"--to", getFixturePayee(), "--amount", "7", "--reference", "invoice-1"},
		"interrupted-payment.json": {"--to", getFixturePayee(), "--amount", "5"},
	} {
		proofPath := f.getPath(name + ".proof")
		clitest.RunCommand(t, slices.Concat(pay, order, []string{"--record", f.getPath(name), "--proof", proofPath})...)
		clitest.RunCommand(t, slices.Concat([]string{"verify", proofPath, "--genesis", f.getPath("cluster/genesis.json")}, order)...)
	}
	require.Contains(t, auditBalances(t, c.Directory), fmt.Sprintf("\n1,%d\n", protocol.DevelopmentBalance+(3+150)*10+7+5))
	clitest.RunCommand(t, interrupted...) // The outcome has been reported, so this is a new payment.
}

func TestDefaultRecordsOfFormat3ContinueAfterAMigration(t *testing.T) {
	f := fixture(legacytest.Extract(t, "format-3-continued"))
	c := f.migrateToFreePorts(t)
	t.Setenv("HOME", t.TempDir()) // The fixture's other replica has absolute paths.
	t.Setenv("XDG_CONFIG_HOME", "")
	t.Setenv("TMPDIR", t.TempDir())
	payee := strings.TrimSpace(string(clitest.RunCommand(t, "key", "show", f.getPath("payee.json"))))
	pay := []string{"pay", "--genesis", getGenesisPath(c.Directory), "--key", f.getPath("payer.json")}
	payout, payment := slices.Concat(pay, []string{"--file", f.getPath("interrupted.csv")}), slices.Concat(pay, []string{"--to", payee, "--amount", "5"})

	name := requireAmbiguousPayment(t, payment...)
	for range 2 {
		clitest.RunCommand(t, payout...) // Each of its recorded transfers has expired.
		clitest.RunCommand(t, append(payment, "--record", name)...)
		require.NoError(t, os.RemoveAll(f.getPath("payer.json.journal")))
	}
	require.NoError(t, os.RemoveAll(f.getPath("payer.json.payouts")))
	require.EqualError(t, clitest.NewCommand(t, payout...).Run(), "exit status 3")
	clitest.RunCommand(t, payment...) // The outcome has been reported, so this is a new payment, which settles after the rows.
	requireBalance(t, c, payee, strconv.Itoa(59+150*10+2*5))
}

func TestInterruptedPaymentIsUnknownWhileTheGenesisOrTheKeyIsUnreadable(t *testing.T) {
	f := fixture(legacytest.Extract(t, "load"))
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", "")
	t.Setenv("TMPDIR", t.TempDir())
	name := "salvora-payment-" + strings.Repeat("ab", len(protocol.TransferID{}))
	require.NoError(t, os.Mkdir(f.getPath("payer.json.payments"), 0o700))
	for recordPath, markerSuffix := range map[string]string{filepath.Join(os.TempDir(), name+".json"): "", f.getPath("payer.json.payments/" + name + "-00.json"): ".pending"} {
		for _, path := range []string{recordPath, recordPath + markerSuffix} {
			require.NoError(t, os.WriteFile(path, []byte(readText(t, f.getPath("interrupted-payment.json"))), 0o600))
		}
		pay := []string{"pay", "--genesis", f.getPath("cluster/genesis.json"), "--key", f.getPath("payer.json"), "--to", getFixturePayee(), "--amount"}
		for range 2 { // The genesis has an old format, and then the key is empty too.
			require.EqualError(t, clitest.NewCommand(t, append(pay, "5")...).Run(), "exit status 3")
			clitest.RequireFailure(t, "genesis version is 1", append(pay, "6")...)
			require.NoError(t, os.Truncate(f.getPath("payer.json"), 0))
		}
		require.NoError(t, errors.Join(os.Remove(recordPath), os.RemoveAll(recordPath+markerSuffix)))
	}
}

func TestPaymentOnASuccessorIsUnknownWithTheOutdatedGenesis(t *testing.T) {
	outdatedPath, successor := getGenesisPath(createCluster(t, 1).Directory), startCluster(t)
	_, arguments := preparePayment(t, successor)
	interruptPayment(t, successor, arguments, os.Kill)
	arguments = append(arguments, "--genesis", outdatedPath, "--timeout", "200ms")
	for extra, expectedExitCode := range map[string]int{"--amount=250": 3, "--amount=251": 1, "--record=order": 3} {
		command := clitest.NewCommand(t, append(arguments, extra)...)
		output, _ := command.CombinedOutput()
		require.Equal(t, expectedExitCode, command.ProcessState.ExitCode(), "%s", output)
	}
}
