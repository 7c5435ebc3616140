package main

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/protocol"
)

const pricedAccountCount = 1000

// pricedCluster has three committees, a fee of 1 and an account price of 1,000.
type pricedCluster struct {
	*cluster.Cluster
	*testing.T
	directory string
	client    *client.Client
}

func startPricedCluster(t *testing.T) *pricedCluster {
	directory := t.TempDir()
	t.Cleanup(func() { clitest.RunCommand(t, "cluster", "down", "--dir", directory) })
	clitest.RunCommand(t, "cluster", "up", "--dir", directory, "--validators", "9", "--committees", "3", "--accounts", fmt.Sprint(pricedAccountCount),
		"--fee", "1", "--account-price", "1000")
	c, err := cluster.Open(directory)
	require.NoError(t, err)
	return &pricedCluster{c, t, directory, apitest.NewClient(t, client.Options{Genesis: c.Genesis})}
}

// submitJSON sends one payment in one call, and returns its status and reason.
func (c *pricedCluster) submitJSON(payer uint64, maxCharge protocol.Amount, payment protocol.Payment) (status, reason string) {
	transfer, err := c.client.NewTransferWithCharge(protocol.DeriveDevelopmentKey(payer), maxCharge, nil, payment)
	require.NoError(c, err)
	var response struct {
		Result struct{ Status, Reason string }
	}
	require.NoError(c, json.Unmarshal(postRequest(c.T, c.Cluster, "Submit", map[string]any{"encoded_transfer": codec.Encode(transfer), "wait_for": "STATUS_SETTLED"}), &response))
	return response.Result.Status, response.Result.Reason
}

// listInterfaces returns the functions that pay 5 with the default max_charge, and wait until that is settled.
func (c *pricedCluster) listInterfaces() map[string]func(payer uint64, payee protocol.Address) {
	return map[string]func(uint64, protocol.Address){
		"Go": func(payer uint64, payee protocol.Address) {
			_, err := c.client.Pay(c.Context(), protocol.DeriveDevelopmentKey(payer), payee, 5)
			require.NoError(c, err)
		},
		"JSON": func(payer uint64, payee protocol.Address) {
			status, reason := c.submitJSON(payer, 1, protocol.Payment{Payee: payee, Amount: 5})
			require.Equal(c, "STATUS_SETTLED", status, reason)
		},
		"CLI": func(payer uint64, payee protocol.Address) {
			keyPath := filepath.Join(c.TempDir(), "key.json")
			clitest.RunCommand(c.T, "key", "development", "--index", fmt.Sprint(payer), "--out", keyPath)
			clitest.RunCommand(c.T, "pay", "--dir", c.directory, "--key", keyPath, "--to", payee.String(), "--amount", "5")
		},
	}
}

// requireDebited waits for the payer's balance, because the client has not seen the payments of other interfaces.
func (c *pricedCluster) requireDebited(payer uint64, debitCount protocol.DebitIndex, expected protocol.Amount) {
	for {
		balance, err := c.client.GetBalance(c.Context(), protocol.DeriveDevelopmentKey(payer).Public())
		require.NoError(c, err)
		if balance.DebitCount >= debitCount {
			require.Equal(c, expected, protocol.DevelopmentBalance-balance.Amount)
			return
		}
	}
}

func TestSmallPaymentsCostTheAccountPriceOnlyForANewPayee(t *testing.T) {
	c := startPricedCluster(t)
	const funder = 99
	payer := uint64(0)
	for name, payFive := range c.listInterfaces() {
		t.Log(name)
		payer++
		for index := range uint64(8) {
			payFive(payer, protocol.DeriveDevelopmentKey(100*payer+index).Public())
		}
		c.requireDebited(payer, 8, 48)

		payment := protocol.Payment{Payee: protocol.DeriveDevelopmentKey(pricedAccountCount + payer).Public(), Amount: 5}
		status, reason := c.submitJSON(funder, 1000, payment)
		require.Equal(t, "STATUS_REFUSED", status)
		require.Contains(t, reason, "max_charge is 1000, expected at least 1001: 1 in fees and 1000 for the new account of "+payment.Payee.String())
		status, reason = c.submitJSON(funder, 1001, payment)
		require.Equal(t, "STATUS_SETTLED", status, reason)
		payFive(payer, payment.Payee)
		c.requireDebited(payer, 9, 54)
		c.requireDebited(funder, protocol.DebitIndex(payer), protocol.Amount(payer)*1006)
	}
}
