package protocol_test

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestPaymentRequestHasOneMeaning(t *testing.T) {
	payee := protocol.Address(protocol.DeriveDevelopmentKey(1).Public())
	request := protocol.PaymentRequest{Network: protocol.NetworkID{0xab}, Payment: protocol.Payment{Payee: payee, Amount: 1<<53 + 1}, Reference: "order 1&é+"}
	prefix, network := "salvora:"+payee.String(), "network="+request.Network.String()
	require.Equal(t, prefix+"?amount=9007199254740993&"+network+"&reference=order+1%26%C3%A9%2B", request.String())
	parsed, err := protocol.ParsePaymentRequest(" " + strings.Replace(request.String(), prefix, strings.ToUpper(prefix), 1) + "\n")
	require.NoError(t, err)
	require.Equal(t, request, parsed)
	require.Error(t, parsed.Validate(protocol.NetworkID{1}))
}

// The TypeScript client checks the same file. Each valid URI asks for an amount of 5.
func TestPaymentRequestVectors(t *testing.T) {
	var vectors struct {
		Payee      protocol.Address
		Network    protocol.NetworkID
		References map[string]string // By valid URI.
		Invalid    []string
	}
	data, err := os.ReadFile("testdata/payment_request_vectors.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &vectors))
	require.NotEmpty(t, vectors.References)
	placeholders := strings.NewReplacer("PAYEE", vectors.Payee.String(), "NETWORK", vectors.Network.String())
	for uri, reference := range vectors.References {
		actual, err := protocol.ParsePaymentRequest(placeholders.Replace(uri))
		require.NoError(t, err, "%q", uri)
		require.Equal(t, protocol.PaymentRequest{Network: vectors.Network, Payment: protocol.Payment{Payee: vectors.Payee, Amount: 5}, Reference: reference}, actual, "%q", uri)
	}
	for _, uri := range vectors.Invalid {
		_, err := protocol.ParsePaymentRequest(placeholders.Replace(uri))
		require.Error(t, err, "%q", uri)
	}
}
