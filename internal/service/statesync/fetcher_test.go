package statesync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestS4FetchedHeaderMustHaveTheFinalHash(t *testing.T) {
	n := newTestNetwork(t, 1, 1, 1, 0)
	n.runRounds(2)
	header := *n.root.GetHead(0)
	fetcher, response := &n.validators[0].chain.fetcher, &BlockResponse{Height: header.Height, Headers: []*protocol.ShardHeader{&header}}
	require.NoError(t, fetcher.storeResponse(response, 0))
	header.StateRoot[0]++
	require.ErrorContains(t, fetcher.storeResponse(response, 0), "has hash")
}
