package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestResendGetsAnotherNodeDespiteOtherCalls(t *testing.T) {
	first, second := new(endpoint), new(endpoint)
	selector, hash := &relaySelector{directory: &directory{entries: pool{endpoints: []*endpoint{first, second}}}}, protocol.Hash{1}
	require.Same(t, first, selector.selectNode(true, hash))
	selector.avoidNode(first)
	require.Same(t, second, selector.selectNode(false, hash))
	selector.avoidNode(second)
	require.Same(t, second, selector.selectNode(true, protocol.Hash{2}, hash))
	require.Same(t, second, selector.selectNode(true, protocol.Hash{3}), "a new transfer follows the resend")
	for index := range 3 * maxRecentRequests {
		selector.selectNode(true, protocol.Hash{0, byte(index), byte(index >> 8), byte(index >> 16)})
	}
	require.LessOrEqual(t, len(selector.recentNodes)+len(selector.olderNodes), 2*maxRecentRequests)
}

func TestResendsReachEveryEntryNodeInTurn(t *testing.T) {
	nodes := []*endpoint{{}, {}, {}}
	selector := &relaySelector{directory: &directory{entries: pool{endpoints: nodes}}}
	for index := range 6 {
		require.Same(t, nodes[index%len(nodes)], selector.selectNode(true, protocol.Hash{1}))
	}
}
