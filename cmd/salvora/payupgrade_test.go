package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/wallet"
	"github.com/salvora/salvora/internal/legacy/legacytest"
	"github.com/salvora/salvora/protocol"
)

func TestPaymentsInterruptedBeforeAMigrationPayOnce(t *testing.T) {
	for _, name := range []string{"load", "format-2-load"} {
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
	t.Parallel()
	genesisPath, key := getGenesisPath(createCluster(t, 1).Directory), protocol.DeriveDevelopmentKey(0)
	for _, recordName := range []string{"", "order"} {
		directory := t.TempDir()
		keyPath, recordPath := filepath.Join(directory, "payer.json"), ""
		clitest.RunCommand(t, "key", "development", "--index", "0", "--out", keyPath)
		transfer := &protocol.Transfer{
			Network: protocol.NetworkID{2}, Payer: key.Public(), Reference: []byte("successor " + recordName),
			Payments: []protocol.Payment{{Payee: key.Public(), Amount: 7}},
		}
		arguments := []string{
			"pay", "--genesis", genesisPath, "--timeout", "200ms", "--key", keyPath, "--to", transfer.Payer.String(), "--reference", string(transfer.Reference),
		}
		if recordName != "" {
			recordPath = filepath.Join(directory, recordName)
			arguments = append(arguments, "--record", recordPath)
		}
		index, err := wallet.OpenIndex(keyPath, transfer.Payer)
		require.NoError(t, err)
		index.Replicas = index.Replicas[:1] // The replica beside the key file.
		store, err := wallet.NewStore(index, wallet.Request{Unsigned: transfer, Networks: []protocol.NetworkID{transfer.Network}, RecordPath: recordPath})
		require.NoError(t, err)
		_, err = store.OpenPayment(t.Context(), func() (*protocol.Transfer, error) { return transfer, nil })
		require.NoError(t, errors.Join(err, store.Close(), os.RemoveAll(recordPath)))

		for amount, expectedExitCode := range map[string]int{"7": 3, "8": 1} {
			command := clitest.NewCommand(t, append(arguments, "--amount", amount)...)
			command.Env = append(command.Env, "HOME="+directory, "XDG_CONFIG_HOME=", "TMPDIR="+directory) // Other tests lock this payer's index.
			output, _ := command.CombinedOutput()
			require.Equal(t, expectedExitCode, command.ProcessState.ExitCode(), "%s", output)
			require.Equal(t, expectedExitCode == 3, strings.Contains(string(output), transfer.Network.String()+", which the genesis does not list"), "%s", output)
		}
	}
}
