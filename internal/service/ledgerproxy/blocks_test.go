package ledgerproxy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

func TestS10ProxyRefusesAPageWithAnotherBlock(t *testing.T) {
	for name, alter := range map[string]func(*protocol.ShardBlock, *headerCache){
		"valid":        func(*protocol.ShardBlock, *headerCache) {},
		"other shard":  func(block *protocol.ShardBlock, _ *headerCache) { block.Header.Shard++ },
		"other height": func(block *protocol.ShardBlock, _ *headerCache) { block.Header.Height++ },
		"other body":   func(block *protocol.ShardBlock, _ *headerCache) { block.Body.BlocksCaptures = true },
		"other head":   func(_ *protocol.ShardBlock, c *headerCache) { c.addHeader(&protocol.ShardHeader{Height: 2}, nil) },
		"other parent": func(_ *protocol.ShardBlock, c *headerCache) { c.addHeader(&protocol.ShardHeader{Height: 1}, nil) },
	} {
		block, cache := &protocol.ShardBlock{Header: protocol.ShardHeader{Height: 2}}, &headerCache{shards: map[protocol.ShardID][]*cachedHeader{}}
		block.Header.PayloadRoot, block.Header.PayloadSize = block.Body.ComputeHashAndSize()
		alter(block, cache)
		require.Equal(t, name == "valid", cache.checkPage(new(nodepool.Endpoint), 0, 2, [][]byte{codec.Encode(block)}) == nil, name)
	}
}
