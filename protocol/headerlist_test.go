package protocol_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/protocol"
)

// newLoadedRootBody returns two headers of each shard, which all claim one block of every shard.
func newLoadedRootBody(shardCount int) *protocol.RootBody {
	var claims protocol.CreditClaims
	for source := range protocol.ShardID(shardCount) {
		claims.Listed = append(claims.Listed, protocol.CreditClaim{Source: source, Height: 1003, OutboxRoot: protocol.Hash{1, byte(source)}})
	}
	body := new(protocol.RootBody)
	for shard := range protocol.ShardID(shardCount) {
		header := protocol.ShardHeader{Network: protocol.NetworkID{2}, Shard: shard, Height: 1000}
		for index := range 2 {
			header.Parent, header.Height, header.StateRoot = header.Hash(), header.Height+1, protocol.Hash{3, byte(shard), byte(index)}
			header.Sent = slices.Repeat([]protocol.Position{1<<24 + protocol.Position(index)}, shardCount)
			body.Headers = append(body.Headers, &protocol.CertifiedHeader{Header: header, Claims: claims})
		}
	}
	return body
}

func TestRootBodyCodesSharedValuesOnce(t *testing.T) {
	body, plainSize := newLoadedRootBody(40), 0
	for _, header := range body.Headers {
		plainSize += codec.MeasureSize(header)
	}
	require.Equal(t, newLoadedRootBody(40), codec.Clone(body))
	require.Less(t, codec.MeasureSize(body), plainSize/5)
}

func FuzzRootBodyHeaders(f *testing.F) { codectest.Fuzz(f, newLoadedRootBody(2)) }

func TestRepeatedClaimsExpandNoFurtherThanAPlainMessage(t *testing.T) {
	header := &protocol.CertifiedHeader{Claims: protocol.CreditClaims{Listed: make([]protocol.CreditClaim, protocol.MaxShards)}}
	data := codec.Encode(&protocol.RootBody{Headers: slices.Repeat([]*protocol.CertifiedHeader{header}, 300)})
	require.ErrorContains(t, codec.Decode(data, new(protocol.RootBody)), "listed claims")
}
