package nodepool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestResendGetsAnotherNodeDespiteOtherCalls(t *testing.T) {
	first, second := new(Endpoint), new(Endpoint)
	selector, hash := &ResendSelector{nodes: &Pool{entries: ring{endpoints: []*Endpoint{first, second}}}}, protocol.Hash{1}
	require.Same(t, first, selector.SelectNode(true, hash))
	selector.AvoidNode(first)
	require.Same(t, second, selector.SelectNode(false, hash))
	selector.AvoidNode(second)
	require.Same(t, second, selector.SelectNode(true, protocol.Hash{2}, hash))
	require.Same(t, second, selector.SelectNode(true, protocol.Hash{3}), "a new transfer follows the resend")
	for index := range 3 * maxRecentRequests {
		selector.SelectNode(true, protocol.Hash{0, byte(index), byte(index >> 8), byte(index >> 16)})
	}
	require.LessOrEqual(t, len(selector.recentNodes)+len(selector.olderNodes), 2*maxRecentRequests)
}

func TestResendsReachEveryEntryNodeInTurn(t *testing.T) {
	nodes := []*Endpoint{{}, {}, {}}
	selector := &ResendSelector{nodes: &Pool{entries: ring{endpoints: nodes}}}
	for index := range 6 {
		require.Same(t, nodes[index%len(nodes)], selector.SelectNode(true, protocol.Hash{1}))
	}
}
