package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

type paymentResult struct {
	Status  string   `json:"status"`
	IsFinal bool     `json:"final"`
	ID      string   `json:"id"`
	Tokens  []string `json:"tokens"`
}

// postJSON calls an API method as curl would, over HTTP/1.1.
func postJSON(t *testing.T, apiURL, method string, request any) (answer map[string]any) {
	t.Helper()
	body, err := json.Marshal(request)
	require.NoError(t, err)
	response, err := http.Post(apiURL+"/salvora.v1.LedgerService/"+method, "application/json", bytes.NewReader(body))
	require.NoError(t, err)
	defer response.Body.Close()
	require.NoError(t, json.NewDecoder(response.Body).Decode(&answer))
	return answer
}

// preparePayment creates payer.json and payee.json in a new working directory. It returns the payee's
// address, and the arguments of a payment of 250 units to it.
func preparePayment(t *testing.T, c *cluster.Cluster) (payee string, arguments []string) {
	directory := t.TempDir()
	t.Chdir(directory)
	require.NoError(t, os.Mkdir("tmp", 0o700))
	t.Setenv("TMPDIR", filepath.Join(directory, "tmp"))
	t.Setenv("HOME", filepath.Join(directory, "home"))
	t.Setenv("XDG_CONFIG_HOME", "")
	clitest.RunCommand(t, "key", "development", "--index", "0", "--out", "payer.json")
	payee = strings.TrimSpace(string(clitest.RunCommand(t, "key", "generate", "--out", "payee.json")))
	return payee, []string{"pay", "--genesis", getGenesisPath(c.Directory), "--key", "payer.json", "--to", payee, "--amount", "250"}
}

// getGenesisPath returns the value of --genesis for the cluster in directory. Users of a real network have no --dir.
func getGenesisPath(directory string) string { return filepath.Join(directory, "genesis.json") }

func requireBalance(t *testing.T, c *cluster.Cluster, address, expected string) {
	t.Helper()
	require.Equal(t, expected+"\n", string(clitest.RunCommand(t, "balance", "--genesis", getGenesisPath(c.Directory), newAfterFlag(t, c.Directory), address)))
}

func TestPayments(t *testing.T) {
	c := startCluster(t)
	for name, runTest := range map[string]func(*testing.T, *cluster.Cluster){
		"every validator serves the balance":    testPayAndRead,
		"a retry pays once":                     testRetryPaysOnce,
		"a rerun after a kill stops":            testRerunAfterKill,
		"a rerun after unknown stops":           testRerunAfterUnknownOutcome,
		"equal payments stay separate":          testEqualPaymentsStaySeparate,
		"an unreadable directory stops a rerun": testUnreadableJournal,
		"one proof path serves one payment":     testConcurrentProofs,
		"bad arguments change nothing":          testBadPayArguments,
		"no repeated flag is dropped":           testRepeatedFlags,
		"outcomes are of one payout":            testOutcomesOfAnotherPayout,
		"bad transfers change nothing":          testBadTransfers,
	} {
		t.Run(name, func(t *testing.T) { runTest(t, c) })
	}
}

func testPayAndRead(t *testing.T, c *cluster.Cluster) {
	payee, arguments := preparePayment(t, c)
	result := clitest.RunJSONCommand[paymentResult](t, arguments...)
	require.Equal(t, "settled", result.Status)
	requireBalance(t, c, payee, "250")
	for _, validator := range c.Validators {
		answer := postJSON(t, validator.APIURL, "GetBalance", map[string]any{"address": payee, "after": result.Tokens})
		require.Equal(t, "250", answer["balance"], "answer: %v", answer)
	}
	remote := []string{"--genesis", filepath.Join(c.Directory, "genesis.json"), "--url", c.Validators[3].APIURL}
	balance := clitest.RunJSONCommand[map[string]any](t, append([]string{"balance", payee, "--after", strings.Join(result.Tokens, ",")}, remote...)...)
	require.Subset(t, balance, map[string]any{"balance": "250", "exists": true})
	status := clitest.RunJSONCommand[map[string]any](t, append([]string{"status", "--validators"}, remote...)...)
	require.Equal(t, 3.0, status["validator"])
	require.Len(t, status["validators"], len(c.Validators))
}

// startReadOnlyNode returns the URL of a proxy that aborts every submission.
func startReadOnlyNode(t *testing.T, c *cluster.Cluster) string {
	return startFilteredNode(t, c, func(procedure string) bool { return strings.Contains(procedure, "/Get") })
}

// startFilteredNode returns the URL of a proxy that aborts each call unless isAllowed.
func startFilteredNode(t *testing.T, c *cluster.Cluster, isAllowed func(procedure string) bool) string {
	target, err := url.Parse(c.Validators[0].APIURL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !isAllowed(request.URL.Path) {
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(writer, request)
	}))
	node.Config.Protocols = new(http.Protocols)
	node.Config.Protocols.SetUnencryptedHTTP2(true)
	node.Start()
	t.Cleanup(node.Close)
	return node.URL
}

func testRetryPaysOnce(t *testing.T, c *cluster.Cluster) {
	payee, arguments := preparePayment(t, c)
	arguments = slices.Clip(append(arguments, "--record", "payment.json"))
	output, err := clitest.NewCommand(t, append(arguments, "--url", startReadOnlyNode(t, c), "--timeout", "3s", "--json")...).Output()
	require.EqualError(t, err, "exit status 3")
	var first paymentResult
	require.NoError(t, json.Unmarshal(output, &first))
	require.Equal(t, paymentResult{Status: "unknown", ID: first.ID}, first)

	for attempt := range 3 {
		retry := clitest.RunJSONCommand[paymentResult](t, arguments...)
		require.Equal(t, paymentResult{Status: "settled", IsFinal: true, ID: first.ID, Tokens: retry.Tokens}, retry)
		if attempt == 0 {
			require.NoError(t, os.RemoveAll("payer.json.journal"))
		}
	}
	require.EqualError(t, clitest.NewCommand(t, append(arguments, "--genesis", "missing")...).Run(), "exit status 3")
	for _, badArguments := range [][]string{{"--unknown"}, {"--timeout", "soon"}, {"--resume"}, {"positional"}} {
		require.EqualError(t, clitest.NewCommand(t, slices.Concat(arguments[:1], badArguments, arguments[1:])...).Run(), "exit status 3", badArguments)
	}
	clitest.RequireFailure(t, "another payee, amount or reference", append(arguments, "--amount", "251")...)
	requireBalance(t, c, payee, "250")
}

func testConcurrentProofs(t *testing.T, c *cluster.Cluster) {
	payee, arguments := preparePayment(t, c)
	commands := make(map[string]*exec.Cmd)
	for _, amount := range []string{"1", "2", "3", "4"} {
		commands[amount] = clitest.NewCommand(t, append(arguments, "--amount", amount, "--proof", "proof.json")...)
		require.NoError(t, commands[amount].Start())
	}
	var provenAmounts []string
	for amount, command := range commands {
		if command.Wait() == nil {
			provenAmounts = append(provenAmounts, amount)
		}
	}
	require.Len(t, provenAmounts, 1)
	clitest.RunCommand(t, "verify", "proof.json", "--genesis", getGenesisPath(c.Directory), "--to", payee, "--amount", provenAmounts[0])
}

func testBadPayArguments(t *testing.T, c *cluster.Cluster) {
	payee, arguments := preparePayment(t, c)
	for expectedError, override := range map[string][]string{
		"amount is zero":             {"--amount", "0"},
		`amount "1,000"`:             {"--amount", "1,000"},
		"overflows 64 bits":          {"--amount", "18446744073709551616"},
		"insufficient funds":         {"--amount", "9007199254740993"},
		"checksum mismatch":          {"--to", strings.Replace(protocol.Address{}.String(), "q", "p", 1)},
		"reference is too long":      {"--reference", strings.Repeat("x", 33)},
		"does not exist":             {"--key", "payee.json"},
		"invalid read token":         {"--after", "t1.5"},
		`node URL ""`:                {"--url", ""},
		"--record is empty":          {"--record", ""},
		"--idempotency-key is empty": {"--idempotency-key", ""},
		"--created-at needs":         {"--created-at", "2027-01-01T00:00:00Z"},
		"expected UTF-8 text":        {"--idempotency-key", "m\xe4rz"},
		`amount "1.5"`:               {"--max-charge", "1.5"},
	} {
		clitest.RequireFailure(t, expectedError, append(arguments, override...)...)
	}
	requireBalance(t, c, payee, "0")
}

func testRepeatedFlags(t *testing.T, c *cluster.Cluster) {
	payee, arguments := preparePayment(t, c)
	for _, arguments := range [][]string{
		append(arguments, "--amount=7"),
		{"verify", "proof.json", "--dir", c.Directory, "--to", protocol.Address{2}.String(), "--to", payee},
		{"key", "generate", "--out", "first.json", "--out", "second.json"},
	} {
		output, err := clitest.NewVerbatimCommand(t, arguments...).CombinedOutput()
		require.EqualError(t, err, "exit status 1", "%s", output)
		require.Contains(t, string(output), "expected one")
	}
	clitest.RequireFailure(t, "--proof is empty", append(arguments, "--proof", "")...)
	clitest.RequireFailure(t, "--url needs --online", "verify", "proof.json", "--dir", c.Directory, "--url", c.Validators[0].APIURL)
	output, err := clitest.NewVerbatimCommand(t, "balance", "--dir", c.Directory, "--dir", c.Directory, "--url", c.Validators[0].APIURL, "--url", c.Validators[1].APIURL, payee).Output()
	require.NoError(t, err)
	require.Equal(t, "0\n", string(output))
}

func testOutcomesOfAnotherPayout(t *testing.T, c *cluster.Cluster) {
	_, _, payout := preparePayout(t, c)
	require.NoError(t, os.WriteFile("invalid.csv", []byte("to,amount\nnobody,5\n"), 0o600))
	for _, flags := range [][]string{{"--url", startFilteredNode(t, c, func(string) bool { return false }), "--timeout", "1s"}, {"--genesis", "missing"}, {"--file", "invalid.csv"}, {"--unknown"}} {
		clitest.RunCommand(t, payout...)
		earlier, err := os.Open("outcomes.csv")
		require.NoError(t, err)
		require.Error(t, clitest.NewCommand(t, slices.Concat(payout, flags, []string{"--record", "april"})...).Run())
		require.NotContains(t, readText(t, "outcomes.csv"), "paid,", flags)
		text, err := io.ReadAll(earlier)
		require.NoError(t, errors.Join(err, earlier.Close()))
		require.Contains(t, string(text), ",paid,", "a reader keeps the complete earlier file")
	}
	clitest.RunCommand(t, payout...)
	clitest.RunCommand(t, "key", "generate", "--out", "other.json")
	require.Error(t, clitest.NewCommand(t, append(payout, "--key", "other.json", "--genesis", "missing")...).Run())
	require.NotContains(t, readText(t, "outcomes.csv"), "paid,", "another payer has the same name and rows")
}

func TestPayStopsAtItsMaxCharge(t *testing.T) {
	c := startCluster(t, "--fee", "1", "--account-price", "1000")
	payee, arguments := preparePayment(t, c)
	arguments = slices.Clip(append(arguments, "--idempotency-key", "order-1"))
	// Each refusal of a name takes an execution window.
	var refusals sync.WaitGroup
	defer refusals.Wait()
	defer startRefusalBesideARunningCommand(t, c)()
	for name, flags := range map[string][]string{"default": nil, "too low": {"--max-charge", "1000"}, "zero": {"--max-charge", "0"}} {
		expected := map[bool]string{true: "pass --max-charge 1\n", false: "pass --max-charge 1001"}[name == "zero"]
		command := clitest.NewCommand(t, slices.Concat(arguments, flags, []string{"--to", protocol.Address{2, 1}.String(), "--idempotency-key", name})...)
		refusals.Go(func() {
			output, err := command.CombinedOutput()
			assert.EqualError(t, err, "exit status 1", "%s", output)
			assert.Contains(t, string(output), expected)
		})
	}
	unanswered := clitest.NewCommand(t, append(arguments, "--max-charge", "1001", "--url", startReadOnlyNode(t, c), "--timeout", "2s")...)
	require.EqualError(t, unanswered.Run(), "exit status 3")
	require.EqualError(t, clitest.NewCommand(t, arguments...).Run(), "exit status 3", "the signed transfer can still execute")
	require.NoError(t, os.WriteFile("copy.json", []byte(readText(t, "payer.json")), 0o600))
	otherMachine := clitest.NewCommand(t, append(arguments, "--key", "copy.json", "--timeout", "10s")...)
	otherMachine.Env = append(otherMachine.Env, "HOME="+t.TempDir())
	require.EqualError(t, otherMachine.Run(), "exit status 3", "no journal shows that transfer")
	require.Contains(t, string(clitest.RunCommand(t, append(arguments, "--max-charge", "5000")...)), "Charge: at most 1001\n")
	clitest.RunCommand(t, append(arguments, "--max-charge", "0")...)
	require.Contains(t, string(clitest.RunCommand(t, append(arguments, "--idempotency-key", "order-2")...)), "Charge: 1\n")

	rows := "to,amount\n" + payee + ",5\n" + strings.Repeat(protocol.Address{2}.String()+",5\n", 8)
	require.NoError(t, os.WriteFile("rows.csv", []byte(rows), 0o600))
	payout := []string{"pay", "--genesis", getGenesisPath(c.Directory), "--key", "payer.json", "--file", "rows.csv"}
	clitest.RequireFailure(t, "belongs to a single payment", append(payout, "--idempotency-key", "order-1")...)
	payout = append(payout, "--idempotency-key", "payout")
	clitest.RequireFailure(t, "pass --max-charge 1010", payout...)
	require.Subset(t, clitest.RunJSONCommand[map[string]any](t, append(payout, "--max-charge", "1010")...), map[string]any{"paid": 9.0, "max_charge": "1010"})
	clitest.RequireFailure(t, "belongs to a payout", append(arguments, "--idempotency-key", "payout")...)
	requireBalance(t, c, protocol.Address(protocol.DeriveDevelopmentKey(0).Public()).String(), strconv.Itoa(1_000_000-2*250-1002-9*5-1010))
}

func TestPayTakesARequestURI(t *testing.T) {
	c := startCluster(t)
	payee, _ := preparePayment(t, c)
	uri := string(clitest.RunCommand(t, "request", "--dir", c.Directory, "--to", payee, "--amount", "40", "--reference", "order 7"))
	pay := []string{"pay", "--genesis", getGenesisPath(c.Directory), "--key", "payer.json"}
	clitest.RequireFailure(t, "wrong network", append(pay, "--request", strings.Replace(uri, c.Genesis.NetworkID().String(), protocol.NetworkID{1}.String(), 1))...)
	clitest.RequireFailure(t, "none of the others can be", append(pay, "--request", uri, "--to", payee, "--amount", "1")...)
	clitest.RunCommand(t, append(pay, "--request", uri, "--idempotency-key", "7")...)
	clitest.RunCommand(t, append(pay, "--to", payee, "--amount", "40", "--reference", "order 7", "--idempotency-key", "7")...)
	requireBalance(t, c, payee, "40")
}

func testBadTransfers(t *testing.T, c *cluster.Cluster) {
	key := protocol.DeriveDevelopmentKey(50)
	for expectedError, editTransfer := range map[string]func(*protocol.Transfer){
		"invalid payer signature": func(transfer *protocol.Transfer) { transfer.Payments[0].Amount++ },
		"wrong network":           func(transfer *protocol.Transfer) { transfer.Network[0]++; transfer.Sign(key) },
		"amount is zero":          func(transfer *protocol.Transfer) { transfer.Payments[0].Amount = 0; transfer.Sign(key) },
	} {
		transfer := &protocol.Transfer{
			Network: c.Genesis.NetworkID(), Payer: key.Public(), Payments: []protocol.Payment{{Payee: protocol.Address{2}, Amount: 5}},
			AnchorTime: protocol.GetAnchorTime(protocol.NewTimestamp(time.Now().Add(time.Minute))),
		}
		transfer.Sign(key)
		editTransfer(transfer)
		answer := postJSON(t, c.Validators[0].APIURL, "Submit", map[string]any{"encodedTransfer": codec.Encode(transfer)})
		require.Contains(t, answer["message"], expectedError, "answer: %v", answer)
	}
	requireBalance(t, c, protocol.Address(key.Public()).String(), "1000000")
}
