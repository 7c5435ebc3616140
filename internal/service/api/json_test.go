package api_test

import (
	"encoding/hex"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

type object = map[string]any

// jsonResponse has the fields of all responses that the tests read.
type jsonResponse struct {
	Code, Message string
	Balance       string
	AsOfMs        string `json:"as_of_ms"`
	Shard         *int
	GenesisJSON   string `json:"genesis_json"`
	Result        struct {
		Status, Reason string
		Tokens         []string
		HeaderProof    []byte `json:"header_proof"`
		TransferProof  []byte `json:"transfer_proof"`
		Heads          []struct{ Proof []byte }
	}
}

func postJSON(t *testing.T, network *apitest.Network, method string, request any) (response jsonResponse) {
	t.Helper()
	body, isText := request.(string)
	if !isText {
		data, err := json.Marshal(request)
		require.NoError(t, err)
		body = string(data)
	}
	reply, err := http.Post(network.GetURL(0)+"/salvora.v1.LedgerService/"+method, "application/json", strings.NewReader(body))
	require.NoError(t, err)
	defer reply.Body.Close()
	require.NoError(t, json.NewDecoder(reply.Body).Decode(&response))
	return response
}

func formatTransfer(transfer *protocol.Transfer) object {
	return object{
		"network_id": transfer.Network, "payer": transfer.Payer, "id": transfer.ID, "anchor_time_ms": transfer.AnchorTime, "max_charge": transfer.MaxCharge,
		"reference": transfer.Reference, "signature": hex.EncodeToString(transfer.Signature[:]),
		"payments": []object{{"payee": transfer.Payments[0].Payee, "amount": transfer.Payments[0].Amount}},
	}
}

func TestJSONPaymentHasVerifiableProofs(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, apitest.Options{})
	payer, payee := network.GetAccount(1, 0), network.GetAccount(0, 0)
	transfer := network.NewTransfer(payer, payee, 25, func(transfer *protocol.Transfer) { transfer.Reference = []byte("order 1") })
	message := formatTransfer(transfer)
	require.Equal(t, "STATUS_UNKNOWN", postJSON(t, network, "AwaitStatus", object{"transfer": message}).Result.Status)
	// Submit returns the latest status, so the transfer must not commit before the response.
	network.Do(func(simulation *querytest.Network) { simulation.Shards[1].IsFrozen = true })
	require.Equal(t, "STATUS_PENDING", postJSON(t, network, "Submit", object{"transfer": message}).Result.Status)
	network.Do(func(simulation *querytest.Network) { simulation.Shards[1].IsFrozen = false })
	delete(message, "signature")
	committed := postJSON(t, network, "AwaitStatus", object{"transfer": message, "wait_for": "STATUS_COMMITTED"}).Result
	require.Equal(t, "STATUS_COMMITTED", committed.Status)

	balance := postJSON(t, network, "GetBalance", object{"address": protocol.Address(payee.Public()), "after": committed.Tokens})
	require.Equal(t, "1000025", balance.Balance)
	require.Equal(t, new(0), balance.Shard)

	settled := postJSON(t, network, "Submit", object{"encoded_transfer": codec.Encode(transfer), "wait_for": "STATUS_SETTLED"}).Result
	require.Equal(t, "STATUS_SETTLED", settled.Status)
	genesis, err := protocol.ParseGenesis([]byte(postJSON(t, network, "GetGenesis", object{}).GenesisJSON))
	require.NoError(t, err)
	light := receipt.NewLightClient(crypto.NewBLS(), receipt.NewGenesisCheckpoint(genesis))
	var final, head protocol.HeaderProof
	var proof receipt.TransferProof
	require.NoError(t, codec.Decode(settled.HeaderProof, &final))
	require.NoError(t, codec.Decode(settled.Heads[0].Proof, &head))
	require.NoError(t, codec.Decode(settled.TransferProof, &proof))
	require.NoError(t, light.VerifyHeader(&final))
	require.NoError(t, light.VerifyHeader(&head))
	result, err := proof.Verify(&final, new(receipt.NewSubject(transfer)))
	require.NoError(t, err)
	require.Equal(t, result.Tokens[1].Destination, head.Header.Shard)
	require.NoError(t, receipt.CheckReflected(&head.Header, result.Tokens))

	other := network.NewTransfer(payer, payee, 26, func(other *protocol.Transfer) { other.ID = transfer.ID })
	require.Equal(t, "STATUS_CONFLICT", postJSON(t, network, "Submit", object{"transfer": formatTransfer(other)}).Result.Status)
}

func TestBadInputNamesTheCauseAndChangesNothing(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, apitest.Options{})
	transfer := network.NewTransfer(network.GetAccount(0, 0), network.GetAccount(1, 0), 1)
	address := transfer.Payer.String()
	mistyped := address[:len(address)-6] + "qqqqqq"
	replaceField := func(name string, value any) object {
		message := formatTransfer(transfer)
		message[name] = value
		return object{"transfer": message}
	}
	replaceAmounts := func(amounts ...string) object {
		payments := []object{}
		for _, amount := range amounts {
			payments = append(payments, object{"payee": address, "amount": amount})
		}
		return replaceField("payments", payments)
	}
	for _, test := range []struct {
		method  string
		request any
		cause   string
	}{
		{"Submit", replaceAmounts("2"), "invalid payer signature"},
		{"Submit", replaceField("signature", ""), "invalid payer signature"},
		{"Submit", replaceField("signature", "ab"), "signature has 2 characters"},
		{"Submit", replaceField("network_id", strings.Repeat("0", 32)), "wrong network"},
		{"Submit", replaceField("id", "1"), "transfer id has 1 characters"},
		{"Submit", replaceField("payer", mistyped), "payer: invalid address"},
		{"Submit", replaceField("reference", make([]byte, 33)), "reference is too long"},
		{"Submit", replaceAmounts(), "no payments"},
		{"Submit", replaceAmounts("0"), "amount is zero"},
		{"Submit", replaceAmounts("1,000"), `amount "1,000" is not`},
		{"Submit", replaceAmounts("18446744073709551616"), "overflows"},
		{"Submit", replaceAmounts("18446744073709551615", "1"), "overflows"},
		{"Submit", replaceAmounts(strings.Split(strings.Repeat("1", 257), "")...), "too many payees"},
		{"Submit", object{}, "transfer or encoded_transfer is required"},
		{"Submit", object{"encoded_transfer": codec.Encode(transfer)[:40]}, "malformed encoding"},
		{"Submit", object{"transfer": formatTransfer(transfer), "wait_for": "STATUS_EXPIRED"}, "wait_for is STATUS_EXPIRED"},
		{"Submit", object{"transfer": formatTransfer(transfer), "timeout_ms": 30001}, "timeout_ms 30001 exceeds"},
		{"Submit", `{"transfer":`, "unmarshal"},
		{"GetBalance", object{"address": mistyped}, "checksum mismatch"},
		{"GetBalance", object{"address": address, "tokens": []string{"t1.1.0.0.1"}}, `unknown field "tokens"`},
		{"GetBalance", object{"address": address, "after": []string{"7"}}, "after: invalid read token"},
		{"GetBalance", object{"address": address, "after": []string{"t1.1.2.0.1"}}, "the network has 2 shards"},
		{"GetStateChunk", object{"shard": 65536}, "shard 65536 is not one of the 2 shards"},
		{"GetFinalBlocks", object{"shard": 2, "from_height": 1}, "shard 2 is not one"},
		{"GetFinalBlocks", object{}, "from_height is 0"},
	} {
		response := postJSON(t, network, test.method, test.request)
		require.Contains(t, response.Message, test.cause)
		require.Equal(t, "invalid_argument", response.Code, test.cause)
	}
	oversized := postJSON(t, network, "Submit", object{"encoded_transfer": make([]byte, 128<<10)})
	require.Equal(t, "invalid_argument", oversized.Code)
	require.Contains(t, oversized.Message, "131072")

	// Any accepted variant would have used the id or the funds before the original.
	require.Equal(t, "STATUS_SETTLED", postJSON(t, network, "Submit", object{"transfer": formatTransfer(transfer), "wait_for": "STATUS_SETTLED"}).Result.Status)
	require.Equal(t, "999999", postJSON(t, network, "GetBalance", object{"address": " " + strings.ToUpper(address)}).Balance)
}

func TestTimeoutReturnsLatestStatusAndReadIsBehind(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, apitest.Options{})
	transfer := network.NewTransfer(network.GetAccount(0, 0), network.GetAccount(1, 0), 1)
	network.Do(func(simulation *querytest.Network) {
		simulation.Shards[1].IsFrozen = true
		require.NoError(t, simulation.Shards[0].QueueTransfer(transfer))
	})
	result := postJSON(t, network, "AwaitStatus", object{"transfer": formatTransfer(transfer), "wait_for": "STATUS_SETTLED", "timeout_ms": 1500}).Result
	require.Equal(t, "STATUS_COMMITTED", result.Status)
	require.NotEmpty(t, result.TransferProof)

	response := postJSON(t, network, "GetBalance", object{"address": transfer.Payments[0].Payee, "after": result.Tokens, "timeout_ms": 200})
	require.Equal(t, "unavailable", response.Code)
	require.Regexp(t, "^behind: shard 1", response.Message)
}

func TestFalseHealthFailsReadiness(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, apitest.Options{})
	hasReadiness := func(code int, text string) bool {
		response, err := http.Get(network.GetURL(0) + "/ready")
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		return err == nil && response.StatusCode == code && strings.Contains(string(body), text)
	}
	require.True(t, hasReadiness(http.StatusOK, "ready"))
	network.Do(func(simulation *querytest.Network) { simulation.Shards[1].IsFrozen = true })
	require.Eventually(t, func() bool { return hasReadiness(http.StatusServiceUnavailable, "committee 1 is stalled") }, 20*time.Second, 50*time.Millisecond)
}

func TestStatusValuesMatchTheProtoEnum(t *testing.T) {
	require.Len(t, salvorav1.Status_name, int(receipt.StatusPruned)+1)
	for status := receipt.StatusUnknown; status <= receipt.StatusPruned; status++ {
		require.Equal(t, "STATUS_"+strings.ToUpper(status.String()), salvorav1.Status(status).String())
	}
}
