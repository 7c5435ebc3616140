package rootengine

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

func measureLiveHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// The test is not parallel, because it measures the heap.
func TestUnboundedGrowthByDecodedProposalsOfTheNextEpoch(t *testing.T) {
	c := startCluster(t, clusterOptions{seed: 1, memberCount: 4})
	proposal := &simplex.Proposal{Block: &protocol.RootBlock{Header: protocol.RootHeader{Epoch: 1, Kind: protocol.RootOrdinary}}}
	claims := make([]protocol.CreditClaim, protocol.MaxShards)
	for range 100 {
		header := &protocol.CertifiedHeader{Header: protocol.ShardHeader{ClaimsHash: protocol.HashClaims(claims)}}
		header.Claims.Listed = claims
		proposal.Block.Body.Headers = append(proposal.Block.Body.Headers, header)
	}
	before := measureLiveHeap()
	for range maxEarlyMessagesPerPeer {
		c.SendMessage(1, 0, proposal)
	}
	c.RunFor(testInterval)
	require.Len(t, c.validators[0].engine.early.deliveries, maxEarlyMessagesPerPeer)
	require.Less(t, measureLiveHeap()-before, 4*maxEarlyMessagesPerPeer*len(codec.Encode(proposal)))
}
