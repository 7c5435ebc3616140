package protocol_test

import (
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

	for _, query := range []string{
		"", "amount=0", "amount=1.5", "amount=1e3", "amount=1,000", "amount=-5", "amount=18446744073709551616", "amount=5&amount=6", "amount=5&expires=1",
		"amount=5#x", "amount=5&reference=%ff", "amount=5&reference=" + strings.Repeat("x", 33),
	} {
		_, err := protocol.ParsePaymentRequest(prefix + "?" + network + "&" + query)
		require.Error(t, err, query)
	}
	for _, uri := range []string{"bitcoin:" + payee.String() + "?amount=5&" + network, prefix + "?amount=5", prefix[:len(prefix)-1] + "?amount=5&" + network} {
		_, err := protocol.ParsePaymentRequest(uri)
		require.Error(t, err, uri)
	}
}
