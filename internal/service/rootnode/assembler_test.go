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

// sendShare sends a share that suffices to decode body.
func (f laggingFollower) sendShare(sourceIndex int, proof *protocol.RootProof, body *protocol.RootBody) {
	encoding, source := codec.Encode(body), f.node.follower.subscriber.sources[sourceIndex].id
	share := broadcast.EncodeShares(encoding, len(encoding), broadcast.MaxShares)[0]
	f.cluster.validators[source].process.NewLoop().Send(&BlockShare{Proof: proof, Share: share}, f.id)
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
