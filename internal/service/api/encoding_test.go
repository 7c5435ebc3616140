package api

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// FuzzParseTransfer requires that peers can decode every transfer that the API accepts.
func FuzzParseTransfer(f *testing.F) {
	network, address := protocol.NetworkID{1}, protocol.Address(protocol.DeriveDevelopmentKey(0).Public())
	seed := fmt.Appendf(nil, `{"transfer":{"network_id":%q,"payer":%q,"id":%q,"anchor_time_ms":1,"max_charge":"0",`+
		`"reference":"YQ==","payments":[{"payee":%q,"amount":"25"}]}}`,
		network, address, protocol.TransferID{2}, address)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		request := new(salvorav1.SubmitRequest)
		jsonErr := jsonCodec("").Unmarshal(data, request)
		transfer, err := parseTransfer(request)
		if jsonErr != nil || err != nil || transfer.Validate(network) != nil {
			require.NotEqual(t, seed, data)
			return
		}
		var decoded protocol.Transfer
		require.NoError(t, codec.Decode(codec.Encode(transfer), &decoded))
		require.Equal(t, transfer.BodyHash(), decoded.BodyHash())
	})
}
