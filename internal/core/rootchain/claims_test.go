package rootchain_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

func TestS22FormerOwnerProvesNoBalanceAfterAMove(t *testing.T) {
	d := startMove(t, nil)
	var moved, kept protocol.Address
	for slots := d.State.Slots.Moves[0].Slots; !slices.Contains(slots, moved.Slot()); {
		kept, moved = moved, protocol.Address(protocol.HashClaims([]protocol.CreditClaim{{OutboxRoot: protocol.Hash(moved)}}))
	}
	d.runLoadUntil(func() bool { return d.State.MoveCounts.Completed > 0 })
	head, _ := d.Updates[d.State.Height].ProveHeader(0, d.State.GetHead(0).Height)
	require.NoError(t, head.VerifyInclusion())
	require.Zero(t, head.Header.Slots.Version)
	require.ErrorIs(t, receipt.CheckReadable(head, moved, nil), receipt.ErrBehind)
	require.NoError(t, receipt.CheckReadable(head, kept, nil))
}

// BenchmarkApplyClaims measures a root block with two headers of each of 40 shards, which claim all other shards.
func BenchmarkApplyClaims(b *testing.B) {
	const shardCount = 40
	for name, claimCount := range map[string]protocol.ShardID{"none": 0, "all": shardCount} {
		b.Run(name, func(b *testing.B) {
			d := newDriver(b, newNetwork(4*shardCount, shardCount))
			parent, body := d.State, new(protocol.RootBody)
			var claims []protocol.CreditClaim
			for source := range claimCount {
				claims = append(claims, protocol.CreditClaim{Source: source})
			}
			for _, record := range parent.Shards {
				for header := record.Head; header.Height < 2; {
					header = d.NewHeader(header)
					header.ClaimsHash = protocol.HashClaims(claims)
					certified := d.Certify(header)
					certified.Claims.Listed, body.Headers = claims, append(body.Headers, certified)
				}
			}
			block := d.Commit(body).Block
			b.ReportAllocs()
			for b.Loop() {
				_, err := parent.Apply(block)
				require.NoError(b, err)
			}
			b.ReportMetric(float64(codec.MeasureSize(block)), "block-bytes")
		})
	}
}
