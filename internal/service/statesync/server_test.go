package statesync

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

func TestServerLimitsRatesAndServesOthers(t *testing.T) {
	for _, flooderCount := range []int{1, 8} {
		t.Run(fmt.Sprintf("%d flooders", flooderCount), func(t *testing.T) {
			const seconds = 3
			n := newTestNetwork(t, 1, 2+flooderCount, 1, largeAccountCount)
			source, joiner := n.validators[0], n.validators[1]
			for _, flooder := range n.validators[2:] {
				loop := flooder.service.loop
				host.Repeat(loop, time.Millisecond, func() { loop.Send(&ChunkRequest{Index: 2}, source.id) })
			}
			joiner.lacksGenesis = true
			joiner.openChain()
			n.world.RunFor(seconds * time.Second)
			require.True(t, joiner.isSynced())
			require.Less(t, n.world.GetTraffic(source.id).SentBytes, seconds*totalBytesPerSecond*12/10)
			require.Less(t, n.world.GetTraffic(2).ReceivedBytes, seconds*peerBytesPerSecond*11/10)
		})
	}
}

func TestUnboundedGrowthFromRenewedLeases(t *testing.T) {
	n := newTestNetwork(t, 1, 2, 1, 0)
	source := n.validators[0]
	for range 3 * maxLeaseEpochs {
		for _, leased := range source.chain.store.snapshots {
			n.validators[1].service.loop.Send(&ChunkRequest{Height: leased.header.Height}, source.id)
		}
		n.runEpochs(1, 2, source)
	}
	require.Len(t, source.listFiles(snapshotSuffix), 2+maxLeasedSnapshots)
}

func TestOutOfRangeMessagesChangeNothing(t *testing.T) {
	n := newTestNetwork(t, 1, 2, 1, 0)
	n.runRounds(3)
	target, head := n.validators[0], n.getRecord().Head
	usage := target.fs.GetUsage()
	for _, test := range []struct {
		message    host.Message
		errorCount int
	}{
		{&BlockRequest{Shard: 2}, 1},
		{&BlockRequest{Count: maxResponseHeaders + 1}, 1},
		{&BlockRequest{Height: math.MaxUint64, Count: 1}, 0},
		{&BlockRequest{Height: head.Height, Hash: head.Hash(), Count: maxResponseHeaders}, 0},
		{&ChunkRequest{Shard: math.MaxUint16}, 1},
		{&ChunkRequest{Index: math.MaxInt}, 0},
		{&ChunkRequest{Height: math.MaxUint64}, 0},
		{&BlockResponse{Shard: 2}, 0},
		{&BlockResponse{Bodies: [][]byte{{1}}}, 1},
		{&BlockResponse{Height: math.MaxUint64, Headers: []*protocol.ShardHeader{head}}, 0},
		{&ChunkResponse{Data: []byte{1}}, 0},
	} {
		before := len(n.world.GetHandlerErrors())
		n.validators[1].service.loop.Send(test.message, target.id)
		n.world.RunFor(time.Second)
		require.Len(t, n.world.GetHandlerErrors(), before+test.errorCount, "%#v", test.message)
	}
	require.Equal(t, usage, target.fs.GetUsage())
	n.requireSynced(0, target)
}

func FuzzBlockRequest(f *testing.F) {
	codectest.Fuzz(f, &BlockRequest{Shard: 1, Height: 300, Count: 2})
}

func FuzzBlockResponse(f *testing.F) {
	codectest.Fuzz(f, &BlockResponse{Height: 2, Headers: []*protocol.ShardHeader{{Height: 2}, {Height: 1}}, Bodies: [][]byte{{1, 2}}})
}

func FuzzChunkRequest(f *testing.F) {
	codectest.Fuzz(f, &ChunkRequest{Shard: 1, Height: 300, Index: 2})
}

func FuzzChunkResponse(f *testing.F) { codectest.Fuzz(f, &ChunkResponse{Data: []byte{1, 2}}) }

func FuzzBlockRecord(f *testing.F) { codectest.Fuzz(f, &blockRecord{body: []byte{1, 2}}) }

func FuzzSnapshotManifest(f *testing.F) { codectest.Fuzz(f, &snapshotManifest{}) }
