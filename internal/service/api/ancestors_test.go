package api_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

func TestJSONReadsAreStaleInAHaltUnlessMaxAgeAllowsIt(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, apitest.Options{Age: 20 * time.Second, RunPast: func(simulation *querytest.Network) {
		simulation.RunRounds(2)
		simulation.IsHalted = true
	}})
	for method, request := range map[string]object{"GetBalance": {"address": protocol.Address(network.GetAccount(0, 0).Public())}, "GetHeads": {}} {
		response := postJSON(t, network, method, request)
		require.Equal(t, "unavailable", response.Code, method)
		require.Regexp(t, "^stale: ", response.Message)

		request["max_age_ms"] = 120_000
		response = postJSON(t, network, method, request)
		require.Empty(t, response.Code, method)
		var asOf protocol.Timestamp
		require.NoError(t, json.Unmarshal([]byte(response.AsOfMs), &asOf))
		require.WithinDuration(t, network.Genesis.Timestamp.Time(), asOf.Time(), time.Second)
	}
}

func TestS25JSONCallsRefuseATokenOfALostChain(t *testing.T) {
	t.Parallel()
	lost := apitest.NewNetwork(t, apitest.Options{Age: time.Second})
	payer, payee := lost.GetAccount(1, 0), lost.GetAccount(0, 0)
	paid := postJSON(t, lost, "Submit", object{"transfer": formatTransfer(lost.NewTransfer(payer, payee, 25)), "wait_for": "STATUS_SETTLED"})
	read := object{"address": protocol.Address(payee.Public()), "after": paid.Result.Tokens}
	require.Equal(t, "1000025", postJSON(t, lost, "GetBalance", read).Balance)

	live := lost.Revert(t)
	submission := object{"transfer": formatTransfer(live.NewTransfer(payee, payer, 1)), "after": paid.Result.Tokens}
	for method, request := range map[string]object{"GetBalance": read, "Submit": submission} {
		response := postJSON(t, live, method, request)
		require.Equal(t, "data_loss", response.Code, method)
		require.Regexp(t, "^forked: ", response.Message)
	}
}

func TestGetRootAncestorsRefusesAnInvalidRequest(t *testing.T) {
	t.Parallel()
	network, root := apitest.NewNetwork(t, apitest.Options{Age: time.Second}), make([]byte, len(protocol.Hash{}))
	for message, request := range map[string]object{
		"heights has 0 elements":     {"root_height": 5, "ancestors_root": root},
		"heights has 257 elements":   {"root_height": 5, "ancestors_root": root, "heights": make([]int, protocol.MaxAncestorProofs+1)},
		"ancestors_root has 0 bytes": {"root_height": 5, "heights": []int{1}},
		"below root_height 5":        {"root_height": 5, "ancestors_root": root, "heights": []int{5}},
		"behind: ":                   {"root_height": "18446744073709551615", "ancestors_root": root, "heights": []int{1}},
		"another ancestors_root":     {"root_height": 5, "ancestors_root": root, "heights": []int{1}},
	} {
		require.Contains(t, postJSON(t, network, "GetRootAncestors", request).Message, message)
	}
}
