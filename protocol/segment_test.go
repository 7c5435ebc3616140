package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

// Clients index a segment by height before they verify its finality.
func TestSegmentNeedsConsecutiveHeights(t *testing.T) {
	for lastHeight, expectedErr := range map[protocol.Height]error{2: nil, 1000: protocol.ErrInvalidProof} {
		first := &protocol.ShardBlock{Header: protocol.ShardHeader{Height: 1}}
		first.Header.PayloadRoot, first.Header.PayloadSize = first.Body.ComputeHashAndSize()
		last := new(*first)
		last.Header.Height, last.Header.Parent = lastHeight, first.Header.Hash()
		segment := protocol.Segment{Blocks: []*protocol.ShardBlock{first, last}}
		segment.Proof.Final.Header = last.Header
		require.ErrorIs(t, segment.VerifyBlocks(), expectedErr)
	}
}
