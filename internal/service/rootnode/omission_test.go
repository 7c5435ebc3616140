package rootnode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/protocol"
)

func TestBacklogOfOneShardDisplacesNoOtherShard(t *testing.T) {
	chain := rootchaintest.NewChain(newTestNetwork(1))
	var headers []*protocol.CertifiedHeader
	for height := protocol.Height(2 * maxBuiltHeaders); height > 0; height-- {
		header := &protocol.CertifiedHeader{Header: protocol.ShardHeader{Height: height}}
		headers = append(headers, header, new(*header))
	}
	other := chain.Certify(chain.NewHeader(chain.State.GetHead(1)))
	limited := limitHeaders(chain.State, append(headers, other))
	require.Len(t, limited, maxBuiltHeaders)
	require.Same(t, other, limited[1])
	require.EqualValues(t, maxBuiltHeaders-1, limited[maxBuiltHeaders-1].Header.Height)

	block := &protocol.RootBlock{Body: protocol.RootBody{Headers: limited}}
	require.False(t, hasPlace(block, chain.State, other), "the block is full, and serves the shard")
	limited[1] = limited[0]
	require.True(t, hasPlace(block, chain.State, other))
}
