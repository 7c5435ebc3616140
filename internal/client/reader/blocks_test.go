package reader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

func TestUnboundedGrowthByUnverifiedBlocks(t *testing.T) {
	const blockSize, blockCount = 1000, 1 << 16
	pageCount := 0
	download := blockDownload{maxUnverifiedBytes: 4 * blockSize, fetchPage: func(protocol.Height) (*salvorav1.GetFinalBlocksResponse, error) {
		pageCount++
		return &salvorav1.GetFinalBlocksResponse{Blocks: [][]byte{make([]byte, blockSize)}}, nil
	}}
	_, err := download.fetchRange(nil, 1, blockCount, protocol.Hash{})
	require.ErrorIs(t, err, codec.ErrMalformed)
	require.Less(t, pageCount, 5*16)
}

func TestS10BlocksBeyondTheUnverifiedLimitArriveInOrder(t *testing.T) {
	var encodings [][]byte
	var lastHash protocol.Hash
	for height := range protocol.Height(23) {
		block := &protocol.ShardBlock{Header: protocol.ShardHeader{Height: height + 1, Parent: lastHash}}
		block.Header.PayloadRoot, block.Header.PayloadSize = block.Body.ComputeHashAndSize()
		encodings, lastHash = append(encodings, codec.Encode(block)), block.Header.Hash()
	}
	for _, blockLimit := range []int{0, 5, len(encodings)} {
		download := blockDownload{maxUnverifiedBytes: blockLimit * len(encodings[0])}
		download.fetchPage = func(from protocol.Height) (*salvorav1.GetFinalBlocksResponse, error) {
			return &salvorav1.GetFinalBlocksResponse{Blocks: encodings[from-1 : min(int(from)+2, len(encodings))]}, nil
		}
		blocks, err := download.fetchRange(nil, 1, protocol.Height(len(encodings)), lastHash)
		require.NoError(t, err)
		require.Len(t, blocks, len(encodings))
		for index, block := range blocks {
			require.Equal(t, encodings[index], codec.Encode(block))
		}
	}
}
