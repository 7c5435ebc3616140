package main

import (
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/protocol"
)

// preparePayout is preparePayment, and also returns the arguments of a named payout of 5 units to the payee.
func preparePayout(t *testing.T, c *cluster.Cluster) (payee string, payment, payout []string) {
	payee, payment = preparePayment(t, c)
	require.NoError(t, os.WriteFile("rows.csv", []byte("to,amount\n"+payee+",5\n"), 0o600))
	payout = []string{"pay", "--genesis", getGenesisPath(c.Directory), "--key", "payer.json", "--file", "rows.csv", "--record", "march", "--outcomes", "outcomes.csv"}
	return payee, slices.Clip(append(payment, "--record", "order")), payout
}

func TestOneJournalPaysOnTwoUnrelatedNetworks(t *testing.T) {
	first, second := startCluster(t), startCluster(t)
	payee, payment, payout := preparePayout(t, first)
	for _, c := range []*cluster.Cluster{first, second, first, second} {
		for _, arguments := range [][]string{payment, payout} {
			clitest.RunCommand(t, append(arguments, "--genesis", getGenesisPath(c.Directory))...)
		}
		clitest.RunCommand(t, "pay", "--dir", c.Directory, "--key", "payer.json", "--to", payee, "--amount", "1000", "--record", "last") // It settles after the row.
		requireBalance(t, c, payee, "1255")
	}
}

func TestRepetitionAfterAMoveReportsNoPaidRowAsUnpaidAndNoOldToken(t *testing.T) {
	c := startCluster(t)
	payee, payment, payout := preparePayout(t, c)
	require.NoError(t, os.WriteFile("outdated.json", []byte(readText(t, getGenesisPath(c.Directory))), 0o600))
	clitest.RunCommand(t, payment...)
	request := string(clitest.RunCommand(t, "request", "--dir", c.Directory, "--to", payee, "--amount", "250"))
	require.NoError(t, c.Kill(c.ListLocal()...))
	clitest.RunCommand(t, "migrate", "--dir", c.Directory, "--fee", "1", "--account-price", "0")
	clitest.RunCommand(t, "cluster", "up", "--dir", c.Directory)

	read := []string{"balance", "--dir", c.Directory, payee}
	for _, token := range clitest.RunJSONCommand[paymentResult](t, payment...).Tokens {
		read = append(read, "--after", token)
	}
	require.Equal(t, "250\n", string(clitest.RunCommand(t, read...)))

	requested := []string{"pay", "--dir", c.Directory, "--key", "payer.json", "--request", request}
	clitest.RunCommand(t, append(requested, "--record", "order")...)
	clitest.RequireFailure(t, "wrong network", requested...)

	clitest.RunCommand(t, payout...)
	outcomes := readText(t, "outcomes.csv")
	for _, deletedPath := range []string{"", "payer.json.journal"} {
		require.NoError(t, os.RemoveAll(deletedPath))
		output, err := clitest.NewCommand(t, append(payout, "--genesis", "outdated.json", "--timeout", "2s")...).CombinedOutput()
		require.EqualError(t, err, "exit status 3", "output: %s", output)
		require.Contains(t, string(output), "Unpaid: 0\nUnknown: 1\n")
		require.Equal(t, outcomes, readText(t, "outcomes.csv"))
	}
	payer := protocol.Address(protocol.DeriveDevelopmentKey(0).Public()).String()
	requireBalance(t, c, payer, strconv.Itoa(1_000_000-250-5-2))
}
