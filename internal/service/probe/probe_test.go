package probe

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

const (
	termDuration = 10 * time.Second
	// outsider is the only validator without a seat.
	outsider = protocol.ValidatorID(4)
)

// testNetwork has one committee, which validator 0 leads. Validator i uploads a proof in i times 10 ms.
type testNetwork struct {
	*hosttest.World
	committee *protocol.Committee
	nodes     []*hosttest.Node
	services  []*Service
	// getExtraDelay adds distance or queueing to a packet.
	getExtraDelay func(hosttest.Packet) time.Duration
}

func isProof(packet hosttest.Packet) bool { return len(packet.Payload) > reputation.ProbeSize }

func newTestNetwork() *testNetwork {
	n := &testNetwork{
		World:         hosttest.NewWorld(1),
		committee:     &protocol.Committee{Members: []protocol.ValidatorID{0, 1, 2, 3}},
		getExtraDelay: func(hosttest.Packet) time.Duration { return 0 },
	}
	n.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		delay := time.Millisecond + n.getExtraDelay(packet)
		if isProof(packet) {
			delay += time.Duration(packet.From) * 10 * time.Millisecond
		}
		return hosttest.Link{Delay: delay}
	})
	for id := range outsider + 1 {
		n.nodes = append(n.nodes, n.StartNode(id))
		n.services = append(n.services, NewService(Config{Loop: n.nodes[id].NewLoop(), Self: id, Parameters: protocol.DefaultParameters(5, 1, 3*termDuration)}))
	}
	n.startTerm(1, 0)
	return n
}

func (n *testNetwork) startTerm(index protocol.TermIndex, leader protocol.ValidatorID) {
	root := &rootchain.State{Shards: []*rootchain.ShardRecord{{Term: rootchain.Term{Number: protocol.NewTermNumber(index, 0), Leader: leader, Committee: n.committee}}}}
	for _, service := range n.services {
		service.ObserveRoot(root)
	}
}

// runTerm returns the delays that validator 0 reports afterwards.
func (n *testNetwork) runTerm() []uint16 {
	n.RunFor(termDuration)
	return n.services[0].GetDelays(n.committee)
}

func TestUnfairScoreDistanceCostsNoCapacity(t *testing.T) {
	for _, distance := range []time.Duration{0, 50 * time.Millisecond, 300 * time.Millisecond} {
		n := newTestNetwork()
		n.getExtraDelay = func(hosttest.Packet) time.Duration { return distance }
		require.Equal(t, make([]uint16, 4), n.services[0].GetDelays(n.committee), "nothing is measured yet")
		require.Equal(t, []uint16{reputation.NoDelay, 100, 200, 300}, n.runTerm(), "distance %v", distance)
		require.Empty(t, n.GetHandlerErrors())
	}
}

func TestOneDelayedResponseDoesNotChangeTheResult(t *testing.T) {
	for delayedIndex := range 3 {
		n, responseCount := newTestNetwork(), 0
		n.getExtraDelay = func(packet hosttest.Packet) time.Duration {
			if packet.From == 1 {
				responseCount++
				if responseCount-1 == delayedIndex {
					return 200 * time.Millisecond
				}
			}
			return 0
		}
		n.RunFor(time.Second)
		require.Equal(t, uint16(100), n.runTerm()[1], "response %d is delayed", delayedIndex)
	}
}

func TestFaultyMembers(t *testing.T) {
	n := newTestNetwork()
	n.nodes[1].Crash()
	n.services[2].config.Difficulty++
	n.getExtraDelay = func(packet hosttest.Packet) time.Duration {
		if packet.From == 3 && !isProof(packet) {
			return time.Second
		}
		return 0
	}
	delays := n.runTerm()
	require.Equal(t, reputation.MaxDelay, delays[1], "no answer")
	require.Equal(t, reputation.MaxDelay, delays[2], "wrong proof")
	require.Equal(t, reputation.NoDelay, delays[3], "pings slower than challenges")
	require.ErrorContains(t, n.GetHandlerErrors()[0], "probe proof is wrong")
}

func TestProberEndsWithItsTermAndTheNextOneStartsEmpty(t *testing.T) {
	n := newTestNetwork()
	expected := n.runTerm()
	n.RunFor(time.Second)
	n.startTerm(2, 1)
	requestCount := n.GetTraffic(0, kindRequest).SentMessages
	require.Equal(t, expected, n.runTerm(), "a report can follow the end of the term")
	require.Equal(t, requestCount, n.GetTraffic(0, kindRequest).SentMessages)

	n.nodes[3].Crash()
	n.startTerm(3, 0)
	require.Equal(t, reputation.MaxDelay, n.runTerm()[3])
}

func TestOnlyTheLeaderCanDemandWorkAndAtABoundedRate(t *testing.T) {
	n, proofCounts := newTestNetwork(), make(map[[2]protocol.ValidatorID]int)
	n.getExtraDelay = func(packet hosttest.Packet) time.Duration {
		if isProof(packet) && (packet.From == 1 || packet.From == outsider) {
			proofCounts[[2]protocol.ValidatorID{packet.From, packet.To}]++
		}
		return 0
	}
	for _, sender := range []protocol.ValidatorID{0, 2} {
		loop := n.services[sender].config.Loop
		host.Repeat(loop, 10*time.Millisecond, func() { loop.Send(&Request{IsChallenge: true}, 1, outsider) })
	}
	n.runTerm()
	require.Equal(t, map[[2]protocol.ValidatorID]int{{1, 0}: 2 * challengesPerTerm}, proofCounts)
}

func TestVerifyProof(t *testing.T) {
	random, proof := rand.New(rand.NewPCG(1, 1)), computeProof(7, Difficulty)
	require.NoError(t, verifyProof(7, proof, Difficulty, random))
	require.ErrorContains(t, verifyProof(7, proof[1:], Difficulty, random), "255 segments")
	require.ErrorContains(t, verifyProof(8, proof, Difficulty, random), "is wrong", "the proof for another nonce")
}

func FuzzRequest(f *testing.F) { codectest.Fuzz(f, &Request{Nonce: 1, IsChallenge: true}) }

func FuzzResponse(f *testing.F) { codectest.Fuzz(f, &Response{Nonce: 1, Proof: []crypto.Hash{{2}}}) }

func BenchmarkComputeProof(b *testing.B) {
	for b.Loop() {
		computeProof(1, Difficulty)
	}
}
