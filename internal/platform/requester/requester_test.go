package requester

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
)

const (
	peerCount     = 100
	honestLatency = 100 * time.Millisecond
	testTimeout   = 500 * time.Millisecond
)

// behavior answers a request of call to peer.
type behavior func(f *fixture, call *Call[int], peer int)

func answerAfter(latency time.Duration) behavior {
	return func(f *fixture, call *Call[int], peer int) { f.loop.After(latency, func() { call.Complete(peer, 0) }) }
}

var faultyBehaviors = map[string]behavior{
	"silent":  func(*fixture, *Call[int], int) {},
	"refuses": func(f *fixture, call *Call[int], peer int) { f.loop.After(honestLatency, func() { call.Refuse(peer) }) },
	"lies":    func(f *fixture, call *Call[int], peer int) { f.loop.After(honestLatency, func() { call.Reject(peer) }) },
	"accepts and stalls": func(f *fixture, call *Call[int], peer int) {
		host.Repeat(f.loop, honestLatency, func() { call.Accept(peer, 2*testTimeout) })
	},
	"answers just in time": func(f *fixture, call *Call[int], peer int) {
		answerAfter(f.requester.GetTimeout()-time.Millisecond)(f, call, peer)
	},
}

func TestPendingBytesAddLittleToTheTimeoutOfAFastLink(t *testing.T) {
	const responseSize, callCount = 1 << 20, 8
	f := newFixture(1, nil)
	for range 3 {
		for peer := range callCount {
			call := &Call[int]{Size: responseSize, Send: func(int) {}}
			f.requester.StartAt(call, peer)
			f.loop.After(honestLatency, func() { call.Complete(peer, responseSize) })
		}
		f.world.RunFor(honestLatency)
	}
	f.requester.StartAt(&Call[int]{Size: callCount * responseSize, Send: func(int) {}}, 0)
	require.Less(t, f.requester.GetTimeout(), testTimeout+maxWindowDuration)
}

type fixture struct {
	world           *hosttest.World
	loop            host.Host
	requester       *Requester[int]
	peers, fallback []int
	selectBehavior  func(peer int) behavior
	asked           []int
}

func newFixture(seed uint64, selectBehavior func(peer int) behavior) *fixture {
	f := &fixture{world: hosttest.NewWorld(seed), selectBehavior: selectBehavior}
	f.loop = f.world.StartNode(0).NewLoop()
	f.requester = New[int](f.loop, Policy{MinTimeout: testTimeout, MaxTimeout: 20 * testTimeout, RetryInterval: testTimeout / 10, FallbackPeriod: 4})
	f.peers = f.world.Random().Perm(peerCount)
	return f
}

func newFixtureWithFaults(seed uint64, faulty behavior, isFaulty func(peer int) bool) *fixture {
	return newFixture(seed, func(peer int) behavior {
		if isFaulty(peer) {
			return faulty
		}
		return answerAfter(honestLatency)
	})
}

func (f *fixture) newCall() *Call[int] {
	call := &Call[int]{ListPeers: func() []int { return f.peers }, ListFallback: func() []int { return f.fallback }}
	call.Send = func(peer int) {
		f.asked = append(f.asked, peer)
		f.selectBehavior(peer)(f, call, peer)
	}
	return call
}

// fetchItems runs count calls in sequence, and returns their duration.
func (f *fixture) fetchItems(t *testing.T, count int) time.Duration {
	startTime := f.world.Elapsed()
	for range count {
		call := f.newCall()
		f.requester.Start(call)
		require.True(t, f.world.RunUntil(func() bool { return !call.IsOpen() }, 10*time.Minute))
	}
	require.Zero(t, f.requester.callCount)
	return f.world.Elapsed() - startTime
}

func TestFaultyFifthCostsUnderATenthOnAverage(t *testing.T) {
	const seedCount, itemCount = 100, 50
	for name, faulty := range faultyBehaviors {
		var duration time.Duration
		for seed := range uint64(seedCount) {
			duration += newFixtureWithFaults(seed, faulty, func(peer int) bool { return peer%5 == 0 }).fetchItems(t, itemCount)
		}
		t.Logf("%s: %v for each item", name, duration/(seedCount*itemCount))
		require.Less(t, duration/(seedCount*itemCount), honestLatency*11/10, name)
	}
}

func TestOneHonestHolderIsFoundAndKept(t *testing.T) {
	for name, faulty := range faultyBehaviors {
		f := newFixtureWithFaults(1, faulty, func(peer int) bool { return peer > 0 })
		f.fetchItems(t, 1000)
		require.Equal(t, 10*honestLatency, f.fetchItems(t, 10), name)
	}
}

func TestFallbackIsAskedOnlyAfterAllPeersAndThenKept(t *testing.T) {
	f := newFixtureWithFaults(1, faultyBehaviors["silent"], func(peer int) bool { return peer != 11 })
	f.peers, f.fallback = []int{0, 1}, []int{10, 11}
	f.fetchItems(t, 2)
	require.Equal(t, []int{0, 1, 0, 1, 0, 10, 1, 0, 1, 11, 11}, f.asked)
}

func TestLiarComesAfterALaterRefusal(t *testing.T) {
	behaviors := []behavior{faultyBehaviors["lies"], faultyBehaviors["refuses"], answerAfter(honestLatency)}
	f := newFixture(1, func(peer int) behavior { return behaviors[peer] })
	f.peers = []int{0, 1, 2}
	f.fetchItems(t, 1)
	behaviors[1], f.peers, f.asked = behaviors[2], []int{0, 1}, nil
	f.fetchItems(t, 1)
	require.Equal(t, []int{1}, f.asked)
}

func TestSlowLocalLinkCausesNoDuplicatesAfterTwoResponses(t *testing.T) {
	f := newFixture(1, func(int) behavior { return answerAfter(6 * testTimeout) })
	f.fetchItems(t, 2)
	f.asked = nil
	f.fetchItems(t, 3)
	require.Len(t, f.asked, 3)
}

func TestRetriesAtOneRefusingPeerBackOff(t *testing.T) {
	f := newFixture(1, func(int) behavior { return func(_ *fixture, call *Call[int], peer int) { call.Refuse(peer) } })
	f.peers = []int{0}
	f.requester.Start(f.newCall())
	f.world.RunFor(100 * testTimeout)
	require.InDelta(t, 100, len(f.asked), 5)
}

func TestQuickRefusalsDoNotShortenTheTimeoutOfALargeResponse(t *testing.T) {
	const size, transferTime = 1000, 6 * testTimeout
	f := newFixture(1, func(peer int) behavior {
		if peer > 0 {
			return faultyBehaviors["refuses"]
		}
		return func(f *fixture, call *Call[int], peer int) {
			f.loop.After(transferTime, func() { call.Complete(peer, size) })
		}
	})
	for _, f.peers = range [][]int{{0}, {1, 2}} {
		call := f.newCall()
		call.Size = size
		f.requester.Start(call)
		f.world.RunFor(transferTime + time.Millisecond)
		require.Equal(t, 2*transferTime, f.requester.GetTimeout())
	}
}
