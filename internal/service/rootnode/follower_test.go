package rootnode

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/internal/service/broadcast"
	"github.com/salvora/salvora/protocol"
)

// maxPushLag is the simulated time of a few hops. A block that needs a poll takes at least a round.
const maxPushLag = 50 * time.Millisecond

func TestFollowersReceivePushesAcrossEpochs(t *testing.T) {
	c := startCluster(t, 1)
	for _, v := range c.validators {
		v.lags = nil
	}
	c.runEpochs(5)
	for _, v := range c.validators {
		require.Less(t, slices.Max(v.lags), maxPushLag, "validator %d", v.id)
		require.LessOrEqual(t, c.world.GetTraffic(v.id, kindBlockShare).ReceivedMessages, int(c.head.Height)*broadcast.MaxShares)
		received := c.world.GetTraffic(v.id, kindSyncResponse).ReceivedMessages
		require.LessOrEqual(t, received, int(c.head.Height)/10, "validator %d receives duplicates", v.id)
	}
}

func TestFollowerDoesNotSyncEachBlock(t *testing.T) {
	c := startCluster(t, 1)
	v := c.findValidator(false)
	syncCount, height := v.fs.GetUsage().SyncCount, v.last.State.Height
	c.waitUntil("10 blocks", testEpochDuration, func() bool { return v.last.State.Height == height+10 })
	require.Equal(t, syncCount, v.fs.GetUsage().SyncCount)
}

func TestFollowerReplacesAFaultySource(t *testing.T) {
	delayResponses := func(c *cluster, _, source *testValidator) {
		var delay time.Duration // It grows too slowly to cause a timeout.
		source.interceptResponse = func(send func()) {
			delay += testRound / 2
			c.world.After(delay, send)
		}
	}
	dropKind := func(kind host.Kind) func(*cluster, *testValidator, *testValidator) {
		return func(c *cluster, _, source *testValidator) {
			c.blockPackets(func(packet hosttest.Packet) bool { return packet.From == source.id && packet.Kind == kind })
		}
	}
	faults := map[string]func(c *cluster, follower, source *testValidator){
		"crashed":   func(c *cluster, _, source *testValidator) { c.crashValidators(source) },
		"silent":    func(_ *cluster, _, source *testValidator) { source.interceptResponse = func(func()) {} },
		"late":      delayResponses,
		"no shares": dropKind(kindBlockShare),
		"no proofs": dropKind(kindBlockProof),
		"late, with the local clock behind": func(c *cluster, follower, source *testValidator) {
			follower.process.SetClockOffset(-time.Hour)
			delayResponses(c, follower, source)
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 2)
			v := c.findValidator(false)
			source := v.node.follower.subscriber.sources[0].id
			injectFault(c, v, c.validators[source])
			v.lags = nil
			c.waitUntil("another source", 16*testRound, func() bool { return v.node.follower.subscriber.findSource(source) != 0 })
			c.world.RunFor(2 * time.Second)
			require.Less(t, slices.Max(v.lags), maxPushLag)
			require.Zero(t, c.head.Epoch, "the epoch switch, not the fault, changed the source")
		})
	}
}

func TestFollowerFindsTheOnlyTimelySource(t *testing.T) {
	c := startCluster(t, 2)
	v := c.findValidator(false)
	v.process.SetClockOffset(-time.Hour)
	for _, entry := range v.node.follower.subscriber.sources[:testRootSize-1] {
		c.validators[entry.id].interceptResponse = func(func()) {}
	}
	c.world.RunFor(2 * time.Second)
	v.lags = nil
	c.world.RunFor(2 * time.Second)
	require.Less(t, slices.Max(v.lags), 2*testRound)
}

func TestSilentRelaysCostNoView(t *testing.T) {
	for silentCount, maxLag := range map[int]time.Duration{2: testRound / 2, testRootSize: 4 * testRound} {
		c := startCluster(t, 1)
		silent, first, fragmentCount := c.head.Assignment.Root.Members[:silentCount], c.updates[c.head.Height].Block.Header, 0
		c.blockPackets(func(packet hosttest.Packet) bool {
			fragment := new(broadcast.Fragment[*simplex.Proposal])
			if packet.Kind != fragment.Kind() {
				return false
			}
			require.NoError(t, codec.Decode(packet.Payload, fragment))
			fragmentCount++
			leader, _ := c.validators[packet.From].node.engine.FindRecentLeader(protocol.View(fragment.Manifest.Slot.Sequence))
			return packet.From != leader && slices.Contains(silent, packet.From)
		})
		c.waitUntil("8 blocks", testEpochDuration, func() bool { return c.head.Height == first.Height+8 })
		last := c.updates[c.head.Height].Block.Header
		require.Positive(t, fragmentCount)
		// Without any relay, each block needs a repair, so a run reaches its time limit before its last view (L4).
		require.True(t, silentCount == testRootSize || last.View == first.View+8)
		for height := first.Height + 1; height <= last.Height; height++ {
			header := c.updates[height].Block.Header
			require.LessOrEqual(t, header.View.GetRun(), header.ParentView.GetRun()+1, "a run has no block")
			require.Less(t, header.Timestamp.Sub(c.updates[height-1].State.Timestamp), maxLag+testRound)
		}
		require.Less(t, c.world.Now().Sub(last.Timestamp), maxLag)
	}
}

func TestSyncTrappedOneHonestPeerIsEnough(t *testing.T) {
	editBlocks := func(edit func(*FinalBlock)) func(*SyncResponse) {
		return func(response *SyncResponse) {
			for _, block := range response.Blocks {
				edit(block)
			}
			if response.Checkpoint != nil {
				edit(response.Checkpoint.Block)
			}
		}
	}
	lies := map[string]func(*SyncResponse){
		"empty responses":    func(response *SyncResponse) { *response = SyncResponse{HasMore: true} },
		"invented heights":   editBlocks(func(block *FinalBlock) { block.Proof.Header.Height += 1000 }),
		"forged certificate": editBlocks(func(block *FinalBlock) { block.Proof.Certificate.Signature[0]++ }),
		"altered body":       editBlocks(func(block *FinalBlock) { block.Body.Ready = append(block.Body.Ready, &protocol.ReadyCertificate{}) }),
		"altered state": func(response *SyncResponse) {
			if response.Checkpoint != nil {
				response.Checkpoint.State[100]++
			}
		},
		"altered committee": func(response *SyncResponse) {
			for _, transition := range response.Transitions {
				slices.Reverse(transition.Next.Keys)
			}
		},
		"one item at a time": func(response *SyncResponse) {
			*response = SyncResponse{
				Transitions: response.Transitions[:min(1, len(response.Transitions))],
				Blocks:      response.Blocks[:min(1, len(response.Blocks))],
			}
		},
	}
	for name, editResponse := range lies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			c.runEpochs(3)
			v := c.findValidator(false)
			c.crashValidators(v)
			v.fs = storagetest.NewMemoryFS()
			genesis := c.updates[0].State
			honest := newSourceList(genesis, v.id).peers[testValidatorCount-2]
			c.editResponses(v.id, honest, editResponse)
			c.startValidators(v)
			c.waitUntilSynced(30 * time.Second)
			c.checkTransitions(v)
			for _, refusal := range c.world.GetHandlerErrors() {
				require.NotEqual(t, honest, refusal.From)
			}
		})
	}
}

// editResponses alters each SyncResponse to recipient, except those from honest.
func (c *cluster) editResponses(recipient, honest protocol.ValidatorID, edit func(*SyncResponse)) {
	isEdited := false
	c.blockPackets(func(packet hosttest.Packet) bool {
		if isEdited || packet.Kind != kindSyncResponse || packet.To != recipient || packet.From == honest {
			return false
		}
		var response SyncResponse
		require.NoError(c.t, codec.Decode(packet.Payload, &response))
		edit(&response)
		packet.Payload, isEdited = codec.Encode(&response), true
		c.world.SendPacket(packet)
		isEdited = false
		return true
	})
}

func TestServerLimitsTheBytesSentToOnePeer(t *testing.T) {
	c := startCluster(t, 4)
	c.runEpochs(1)
	requester, source := c.findValidator(false), c.findValidator(true)
	c.crashValidators(requester)
	before := c.world.GetTraffic(source.id, kindSyncResponse).SentBytes
	for range 2000 {
		c.world.SendMessage(requester.id, source.id, &SyncRequest{})
	}
	c.world.RunFor(testRound)
	sent := c.world.GetTraffic(source.id, kindSyncResponse).SentBytes - before
	require.InDelta(t, int(peerBurst/bounded.ByteCost), sent, targetResponseSize)
}

func TestServerAcceptsExtremeRequests(t *testing.T) {
	c := startCluster(t, 5)
	c.runEpochs(3)
	values := []uint64{0, 1, 1 << 63, 1<<64 - 1}
	for _, height := range values {
		for _, epoch := range values {
			for _, count := range values {
				request := SyncRequest{Height: protocol.RootHeight(height), Epoch: protocol.Epoch(epoch), TransitionCount: protocol.Epoch(count)}
				response, err := c.validators[0].node.server.buildResponse(&request)
				require.NoError(t, err)
				require.NoError(t, codec.Decode(codec.Encode(response), new(SyncResponse)))
			}
		}
	}
}

func TestFalseLagHintsNeitherStopThePushesNorCausePolls(t *testing.T) {
	c := startCluster(t, 2)
	c.world.RunFor(2 * time.Second)
	v, cheater := c.findValidator(false), c.findValidator(true)
	old, err := cheater.node.server.buildResponse(&SyncRequest{})
	require.NoError(t, err)
	require.Greater(t, len(old.Blocks), maxPartialBlocks)
	hintedCount, otherCount := 0, 0
	c.blockPackets(func(packet hosttest.Packet) bool {
		if packet.From != v.id || packet.Kind != kindSyncRequest {
			return false
		}
		if packet.To != cheater.id {
			otherCount++
			return false
		}
		hintedCount++
		c.world.After(0, func() { c.world.SendMessage(cheater.id, v.id, old) })
		return true
	})
	v.lags = nil
	host.Repeat(v.node.loop, testRound/8, func() { v.node.proofs.ReportLag(cheater.id) })
	c.world.RunFor(12 * testRound)
	require.Greater(t, hintedCount, 8)
	require.LessOrEqual(t, otherCount, 1, "the standby's poll")
	require.Less(t, slices.Max(v.lags), maxPushLag)
}
