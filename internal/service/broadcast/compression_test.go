package broadcast

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

const transferCount = 1500

// encodeHotBlock returns a body in which two thirds of the transfers have the same payer.
func encodeHotBlock() []byte {
	random := rand.NewChaCha8([32]byte{})
	var body protocol.ShardBody
	for index := range transferCount {
		transfer := &protocol.Transfer{AnchorTime: 1_800_000_000_000 + protocol.Timestamp(index/9), Payments: []protocol.Payment{{Amount: 1}}}
		for _, field := range [][]byte{transfer.Payer[:], transfer.ID[:], transfer.Payments[0].Payee[:], transfer.Signature[:]} {
			_, _ = random.Read(field)
		}
		if index%3 > 0 {
			transfer.Payer = body.Transfers[0].Payer
		}
		body.Transfers = append(body.Transfers, transfer)
	}
	return codec.Encode(&body)
}

func TestCompressionRemovesRepeatedPayers(t *testing.T) {
	payload := encodeHotBlock()
	compressed := compressPayload(payload)
	require.Less(t, len(compressed), len(payload)*9/10)
	decompressed, err := DecompressPayload(compressed)
	require.NoError(t, err)
	require.Equal(t, payload, decompressed)
}

func TestDecompressionRefusesInvalidInput(t *testing.T) {
	_, err := DecompressPayload(compressPayload(make([]byte, protocol.MaxMessageSize+1)))
	require.ErrorContains(t, err, "exceeds the limit")
	_, err = DecompressPayload([]byte{0xff})
	require.Error(t, err)
}

func TestPayloadExpandsByABoundedFactor(t *testing.T) {
	payload := make([]byte, protocol.MaxMessageSize)
	_, err := DecompressPayload(dictionary.Encode(nil, payload))
	require.ErrorContains(t, err, "exceeds the limit")
	decompressed, err := DecompressPayload(compressPayload(payload[1:]))
	require.NoError(t, err)
	require.Equal(t, payload[1:], decompressed)
}

func BenchmarkCompressPayload(b *testing.B) {
	payload, size := encodeHotBlock(), 0
	for b.Loop() {
		size = len(compressPayload(payload))
	}
	b.ReportMetric(float64(size)/float64(len(payload)), "ratio")
}
