package protocol_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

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
			parent := header
			header.Parent, header.Height, header.StateRoot = header.Hash(), header.Height+1, protocol.Hash{3, byte(shard), byte(index)}
			header.Sent = slices.Repeat([]protocol.Position{1<<24 + protocol.Position(index)}, shardCount)
			body.Headers = append(body.Headers, (&protocol.CertifiedHeader{Header: header, Claims: claims}).SubtractParent(&parent))
		}
	}
	return body
}

func TestRootBodyCodesRepeatedClaimsOnce(t *testing.T) {
	body, plainSize := newLoadedRootBody(40), 0
	for _, header := range body.Headers {
		plainSize += len(header.Difference) + codec.MeasureSize(&header.Claims)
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

func deriveRootID(height protocol.RootHeight) protocol.RootID {
	return protocol.RootID{1, byte(height)}
}

func TestHeaderDifferenceRestoresTheHeader(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawHeader := func() protocol.ShardHeader {
			counters := rapid.SampledFrom([]protocol.Position{0, 0, 1, 300, math.MaxUint64})
			positions := rapid.SliceOfN(counters, 1, 8)
			return protocol.ShardHeader{
				Shard: 3, Height: protocol.Height(counters.Draw(t, "height")), Fees: protocol.Amount(counters.Draw(t, "fees")),
				StateRoot: protocol.Hash{byte(counters.Draw(t, "root"))}, Sent: positions.Draw(t, "sent"), Cursors: positions.Draw(t, "cursors"),
			}
		}
		parent, child := drawHeader(), &protocol.CertifiedHeader{Header: drawHeader()}
		child.Header.Parent, child.Header.RootID = parent.Hash(), deriveRootID(child.Header.RootHeight)
		listed := child.SubtractParent(&parent)
		restored, err := listed.AddParent(&parent, parent.Hash(), deriveRootID)
		require.NoError(t, err)
		require.Equal(t, child.Header.Hash(), restored.Header.Hash())
		listed.Difference = listed.Difference[:len(listed.Difference)-1]
		_, err = listed.AddParent(&parent, parent.Hash(), deriveRootID)
		require.Error(t, err)
	})
}

func TestUnchangedStreamsTakeNoBytes(t *testing.T) {
	measureSize := func(shardCount int) int {
		positions := slices.Repeat([]protocol.Position{1 << 40}, shardCount)
		parent := protocol.ShardHeader{Sent: positions, Cursors: positions}
		child := &protocol.CertifiedHeader{Header: *codec.Clone(&parent)}
		child.Header.Sent[2] += 100
		return len(child.SubtractParent(&parent).Difference)
	}
	require.Equal(t, measureSize(4), measureSize(127))
}

func FuzzHeaderDifference(f *testing.F) {
	f.Add(newLoadedRootBody(3).Headers[1].Difference)
	f.Fuzz(func(t *testing.T, difference []byte) {
		parent := &protocol.ShardHeader{Sent: []protocol.Position{1, 2, 3}}
		if header, err := (&protocol.CertifiedHeader{Difference: difference}).AddParent(parent, protocol.Hash{}, deriveRootID); err == nil {
			require.Equal(t, header.Header.Hash(), codec.Clone(&header.Header).Hash())
		}
	})
}
