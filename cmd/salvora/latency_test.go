package main

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/protocol"
)

// BenchmarkUserLatency times the calls that a user waits for, one at a time, against validator processes.
func BenchmarkUserLatency(b *testing.B) {
	for _, size := range []struct {
		name                                     string
		committeeCount, accountCount, payeeCount int
	}{{"small", 2, 1000, 1}, {"large", 10, 7_500_000, protocol.MaxPayees}} {
		b.Run(size.name, func(b *testing.B) {
			directory := b.TempDir()
			defer clitest.RunCommand(b, "cluster", "down", "--dir", directory)
			clitest.RunCommand(b, "cluster", "up", "--dir", directory, "--epoch", "1h", "--validators", fmt.Sprint(3*size.committeeCount),
				"--committees", fmt.Sprint(size.committeeCount), "--accounts", fmt.Sprint(size.accountCount))
			c, err := cluster.Open(directory)
			require.NoError(b, err)
			runLatencyBenchmarks(b, c, size.payeeCount)
		})
	}
}

func runLatencyBenchmarks(b *testing.B, c *cluster.Cluster, payeeCount int) {
	ledgerClient := apitest.NewClient(b, client.Options{Genesis: c.Genesis})
	payer := protocol.DeriveDevelopmentKey(0)
	address := protocol.Address(payer.Public())
	measureCall := func(name string, call func(*testing.B)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				call(b)
			}
		})
	}

	var balance struct{ Proof []byte }
	require.NoError(b, json.Unmarshal(postRequest(b, c, "GetBalance", map[string]any{"address": address}), &balance))
	checkpoint, bls := ledgerClient.GetCheckpoint(), crypto.NewBLS()
	measureCall("proof-check", func(b *testing.B) {
		var proof receipt.BalanceProof
		require.NoError(b, codec.Decode(balance.Proof, &proof))
		require.NoError(b, receipt.NewLightClient(bls, checkpoint).VerifyHeader(&proof.Final))
		_, err := proof.Verify(address, nil)
		require.NoError(b, err)
	})
	measureCall("json-balance", func(b *testing.B) { postRequest(b, c, "GetBalance", map[string]any{"address": address}) })
	measureCall("verified-balance", func(b *testing.B) {
		_, err := ledgerClient.GetBalance(b.Context(), address)
		require.NoError(b, err)
	})
	measureCall("balance-command", func(b *testing.B) { clitest.RunCommand(b, "balance", "--dir", c.Directory, address.String()) })
	measureCall("audit-command", func(b *testing.B) { clitest.RunCommand(b, "audit", "--dir", c.Directory) })

	payments, paymentObjects := make([]protocol.Payment, payeeCount), make([]map[string]any, payeeCount)
	for index := range payments {
		payments[index] = protocol.Payment{Payee: address, Amount: 1}
		paymentObjects[index] = map[string]any{"payee": address, "amount": "1"}
	}
	paymentsJSON, err := json.Marshal(paymentObjects)
	require.NoError(b, err)
	var payerIndex uint64 // One payer would exceed its share of the queue.
	measureCall("json-submit", func(b *testing.B) {
		payerIndex = (payerIndex + 1) % c.Genesis.DevelopmentAccountCount
		payer := protocol.DeriveDevelopmentKey(payerIndex)
		transfer, err := ledgerClient.NewTransfer(payer, nil, payments...)
		require.NoError(b, err)
		response := postRequest(b, c, "Submit", map[string]any{"transfer": map[string]any{
			"network_id": transfer.Network, "payer": transfer.Payer, "id": transfer.ID, "anchor_time_ms": transfer.AnchorTime, "max_charge": transfer.MaxCharge,
			"payments": json.RawMessage(paymentsJSON), "signature": hex.EncodeToString(transfer.Signature[:]),
		}})
		require.Contains(b, string(response), "STATUS_PENDING")
	})
}

func postRequest(b testing.TB, c *cluster.Cluster, method string, request any) []byte {
	body, err := json.Marshal(request)
	require.NoError(b, err)
	response, err := http.Post(c.Validators[0].APIURL+"/salvora.v1.LedgerService/"+method, "application/json", bytes.NewReader(body))
	require.NoError(b, err)
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	require.NoError(b, err)
	require.Equal(b, http.StatusOK, response.StatusCode, "%s", body)
	return body
}
