package rootnode

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/broadcast"
	"github.com/salvora/salvora/protocol"
)

// laggingFollower lacks at least maxPartialBlocks final blocks, and receives only what sendShare sends.
type laggingFollower struct {
	*testValidator
	cluster *cluster
}

func startLaggingFollower(t *testing.T) laggingFollower {
	c := startCluster(t, 1)
	c.world.RunFor(time.Second)
	f := laggingFollower{c.findValidator(false), c}
	for _, v := range c.validators {
		v.interceptResponse = func(func()) {}
	}
	c.waitUntil("the follower lags", 5*time.Second, func() bool { return c.head.Height > f.last.State.Height+maxPartialBlocks })
	return f
}

// sendShare sends a share that suffices to decode body, and then proof.
func (f laggingFollower) sendShare(sourceIndex int, proof *protocol.RootProof, body *protocol.RootBody) {
	encoding, source := codec.Encode(body), f.node.follower.subscriber.sources[sourceIndex].id
	share := broadcast.EncodeShares(encoding, 2*len(encoding), broadcast.MaxShares)[0]
	loop := f.cluster.validators[source].process.NewLoop()
	loop.Send(&BlockShare{Height: proof.Header.Height, Share: share}, f.id)
	f.cluster.world.RunFor(hosttest.DefaultLink().Delay + hosttest.DefaultLink().Jitter)
	loop.Send(&BlockProof{Proof: proof, Commitment: share.Commitment}, f.id)
	f.cluster.world.RunFor(hosttest.DefaultLink().Delay + hosttest.DefaultLink().Jitter)
}

func TestForgedBlockSharesAreNotKeptDecoded(t *testing.T) {
	const sourceCount = 3
	measureHeap := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // Empties each sync.Pool.
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	f, body, claims := startLaggingFollower(t), new(protocol.RootBody), make([]protocol.CreditClaim, protocol.MaxShards)
	for range 100 {
		header := &protocol.CertifiedHeader{Header: protocol.ShardHeader{ClaimsHash: protocol.HashClaims(claims)}}
		header.Claims.Listed = claims
		body.Headers = append(body.Headers, header)
	}
	before := measureHeap()
	for offset := protocol.RootHeight(2); offset <= maxPartialBlocks; offset++ {
		proof := *f.cluster.updates[f.last.State.Height+offset].Proof
		for index := range sourceCount {
			f.sendShare(index, &proof, body)
			proof.Header.BodyHash = body.Hash() // Only the first source has a valid proof.
		}
	}
	const shareCount = sourceCount * (maxPartialBlocks - 1)
	require.Less(t, measureHeap()-before, 4*shareCount*codec.MeasureSize(body))
	require.Len(t, f.cluster.world.GetHandlerErrors(), shareCount)
}

func TestForgedBlockSharesDisplaceNoValidOneInAnyOrder(t *testing.T) {
	t.Parallel()
	f := startLaggingFollower(t)
	head := f.last.State.Height
	for height := head + maxPartialBlocks; height > head; height-- {
		update := f.cluster.updates[height]
		forged := *update.Proof
		forged.Certificate = f.cluster.updates[head].Proof.Certificate
		f.sendShare(0, &forged, &update.Block.Body)
		require.Equal(t, head, f.last.State.Height)
		f.sendShare(1, update.Proof, &update.Block.Body)
		f.sendShare(2, &forged, &update.Block.Body)
	}
	require.Equal(t, head+maxPartialBlocks, f.last.State.Height)
}

func TestFinalBlockReplacesTheSharesOfASkippedOne(t *testing.T) {
	f := startLaggingFollower(t)
	update := f.cluster.updates[f.last.State.Height+1]
	skipped := broadcast.EncodeShares([]byte("skipped"), testFragmentSize, broadcast.MaxShares)[0]
	source := f.cluster.validators[f.node.follower.subscriber.sources[0].id]
	source.process.NewLoop().Send(&BlockShare{Height: update.State.Height, Share: skipped}, f.id)
	f.cluster.world.RunFor(testRound)
	f.sendShare(0, update.Proof, &update.Block.Body)
	require.Equal(t, update.State.Height, f.last.State.Height)
}

func TestSharesPrecedeFinality(t *testing.T) {
	c := startCluster(t, 1)
	c.world.RunFor(time.Second)
	height, shareCount := c.head.Height, 0
	c.blockPackets(func(packet hosttest.Packet) bool {
		if share := new(BlockShare); packet.Kind == kindBlockShare {
			require.NoError(t, codec.Decode(packet.Payload, share))
			require.Greater(t, share.Height, c.validators[packet.From].last.State.Height)
			shareCount++
		}
		return packet.Kind == kindBlockProof
	})
	c.isFinalizationWithheld = true
	c.world.RunFor(3 * testRound)
	require.LessOrEqual(t, c.head.Height, height+1)
	require.GreaterOrEqual(t, shareCount, 2*(testValidatorCount-testRootSize))
}
