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

func TestOmittedHandoverIsNotReported(t *testing.T) {
	f := newPoolFixture()
	for f.State.Shards[0].Nominee == nil {
		require.Zero(t, f.State.Epoch, "shard 0 had no nominee")
		f.CommitHeaders(f.NewHeader(f.State.GetHead(0)), f.NewHeader(f.State.GetHead(1)))
	}
	nominee, timeouts := f.State.Shards[0].Nominee.ID, &f.pool.timeouts
	timeouts.addVote(f.State, nominee, f.SignTimeoutFor(protocol.TimeoutHandover, 0, nominee))
	timeouts.recordQuorums(0)
	require.Len(t, timeouts.collectCertificates(f.State), 1)
	require.Nil(t, timeouts.findOverdue(f.State, testEpochDuration))
}
