package rootnode

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/protocol"
)

// replayBlock delivers the final block of height from faulty. Each recipient gets a certificate without its own signature.
func (c *cluster) replayBlock(height protocol.RootHeight, faulty *testValidator, recipients []*testValidator) {
	update, root := c.updates[height], c.updates[height-1].State.Assignment.Root
	certified := slices.Concat([]protocol.RootHeader{update.Proof.Header}, update.Proof.Descendants)[len(update.Proof.Descendants)]
	statement := simplex.Statement{Kind: protocol.RootFinalize, View: certified.View, Hash: certified.Hash()}
	for _, v := range recipients {
		proof, signers := *update.Proof, slices.DeleteFunc(slices.Clone(root.Members), func(id protocol.ValidatorID) bool { return id == v.id })
		proof.Certificate = c.Sign(root, statement.GetMessage(c.head.Network, certified.Epoch), signers...)
		response := &SyncResponse{Blocks: []*FinalBlock{{Proof: &proof, Body: update.Block.Body}}}
		c.world.DeliverPacket(hosttest.Packet{From: faulty.id, To: v.id, Kind: response.Kind(), Payload: codec.Encode(response)})
	}
}

// One faulty member replays the lost blocks like a running chain, and omits the last ones.
func TestS6ReplayedBlocksCannotSkipTheHeadCheck(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		for _, holderDelay := range []time.Duration{300 * time.Millisecond, time.Hour} {
			t.Run(fmt.Sprintf("seed %d, delay %s during the replay", seed, holderDelay), func(t *testing.T) {
				t.Parallel()
				c, holder := revertAllButOneFollower(t, seed, 2*testEpochDuration)
				faulty, lastHeight := c.findValidator(true), c.head.Height-3
				reverted, delay := c.listOthers(holder, faulty), holderDelay
				c.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
					if packet.From == holder.id && packet.Kind == restart.KindLeaseRenewal { // Its relays are faulty too.
						return hosttest.BlockedLink()
					}
					if packet.From == holder.id || packet.To == holder.id {
						return hosttest.Link{Delay: delay}
					}
					return hosttest.DefaultLink()
				})
				c.world.RunFor(5 * time.Second)
				c.startValidators(reverted...)
				height := lastHeight
				for _, v := range reverted {
					height = min(height, v.node.store.head.state.Height+1)
				}
				for ; height <= lastHeight; height++ {
					c.world.RunFor(100 * time.Millisecond)
					c.replayBlock(height, faulty, reverted)
				}
				delay = 300 * time.Millisecond
				c.world.RunFor(5 * time.Second)
				c.startValidators(faulty) // The members have detected their loss, so they wait for every validator.
				c.waitUntilSynced(30 * time.Second)
			})
		}
	}
}

// Every member is confirmed while the holder is down. The holder starts before a root poll has a result.
func TestS6EarlyHeadCheckConfirmsNoLaterStart(t *testing.T) {
	t.Parallel()
	runForSeedsAndLags(t, func(t *testing.T, seed uint64, lag time.Duration) {
		c, holder := revertAllButOneFollower(t, seed, lag)
		holder.process.Crash()
		c.world.RunFor(5 * time.Second)
		c.blockPackets(func(packet hosttest.Packet) bool { return packet.Kind == simplex.KindPollVote })
		reverted := c.listOthers(holder)
		c.startValidators(reverted...)
		c.world.RunFor(2 * time.Second)
		root := reverted[0].node.store.head.state.Assignment.Root
		faulty := c.validators[root.Members[0]]
		position := faulty.node.engine.GetNotarizedPosition()
		for range 10 {
			for _, collector := range restart.ListCollectors(faulty.node.store.opening.state) {
				c.world.SendMessage(faulty.id, collector, &restart.HeadRequest{Nonce: protocol.Hash{1}, Position: position})
			}
			c.world.RunFor(500 * time.Millisecond)
		}
		require.Positive(t, c.world.GetTraffic(faulty.id, restart.KindHeadResult).ReceivedMessages)
		require.Empty(t, c.world.GetHandlerErrors())
		c.startValidators(holder)
		c.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
			if packet.From == holder.id && (packet.Kind == restart.KindLeaseRenewal || packet.Kind == simplex.KindQuery) { // Their recipients are faulty too.
				return hosttest.BlockedLink()
			}
			if packet.From == holder.id || packet.To == holder.id {
				return hosttest.Link{Delay: 300 * time.Millisecond}
			}
			return hosttest.DefaultLink()
		})
		c.world.RunFor(5 * time.Second)
		c.world.SetLinkHook(nil)
		c.waitUntilSynced(30 * time.Second)
	})
}

// restartBesideAWithheldResult starts the reverted validators while holder is down. Every member is confirmed, but only a faulty
// collector gets their poll votes. deliverResult sends its blocked result to all.
func (c *cluster) restartBesideAWithheldResult(holder *testValidator) (faulty *testValidator, deliverResult func()) {
	holder.process.Crash()
	c.world.RunFor(5 * time.Second)
	reverted, nonces := c.listOthers(holder), map[protocol.ValidatorID]protocol.Hash{}
	c.blockPackets(func(packet hosttest.Packet) bool {
		if query := new(simplex.Query); packet.Kind == simplex.KindQuery && codec.Decode(packet.Payload, query) == nil {
			nonces[packet.From] = query.Nonce
		}
		return packet.Kind == simplex.KindPollVote
	})
	c.startValidators(reverted...)
	c.world.RunFor(7 * time.Second)
	root := reverted[0].node.store.head.state.Assignment.Root
	faulty = c.validators[root.Members[0]]
	position := faulty.node.engine.GetNotarizedPosition()
	return faulty, func() {
		for _, v := range reverted {
			tree := merkle.NewTree([]protocol.Hash{nonces[v.id]})
			subject := simplex.PollSubject{Epoch: position.Epoch, View: position.View + simplex.PollViews, NonceRoot: tree.Root()}
			result := &simplex.PollResult{Subject: subject, IsBlocked: true, Votes: c.Sign(root, subject.GetMessage(c.head.Network, true)), Path: tree.Prove(0)}
			c.world.DeliverPacket(hosttest.Packet{From: faulty.id, To: v.id, Kind: result.Kind(), Payload: codec.Encode(result)})
		}
	}
}

// The result arrives once the holder has started, which then accepts connections but is paused.
func TestS6FaultyCollectorCannotSkipTheRecheck(t *testing.T) {
	t.Parallel()
	runForSeedsAndLags(t, func(t *testing.T, seed uint64, lag time.Duration) {
		c, holder := revertAllButOneFollower(t, seed, lag)
		_, deliverResult := c.restartBesideAWithheldResult(holder)
		c.startValidators(holder)
		c.world.RunFor(0)
		holder.process.Pause()
		deliverResult()
		c.requireHalt(c.listOthers(holder))
		c.world.SetLinkHook(nil)
		holder.process.Resume()
		c.waitUntilSynced(30 * time.Second)
	})
}

// The lost blocks follow the polled view. The members get them just after the result, or before it. No vote arrives.
func TestS6LostBlocksEndNoCatchUpAfterABlockedResult(t *testing.T) {
	t.Parallel()
	for _, isResultFirst := range []bool{false, true} {
		c, holder := startLargeCluster(t, 0, 30*time.Second)
		reverted := c.revertAllButHolders(holder)
		faulty, deliverResult := c.restartBesideAWithheldResult(holder)
		c.blockPackets(func(packet hosttest.Packet) bool {
			return packet.Kind == simplex.KindPollVote || packet.Kind == simplex.KindVote || packet.Kind == simplex.KindStatus || packet.Kind == kindProofResponse
		})
		if isResultFirst {
			deliverResult()
			c.world.RunFor(time.Second)
		}
		for height := faulty.node.store.head.state.Height; height <= c.head.Height; height++ {
			c.replayBlock(height, faulty, reverted)
			c.world.RunFor(time.Millisecond)
		}
		if c.world.RunFor(3 * time.Second); !isResultFirst {
			deliverResult()
		}
		c.world.RunFor(time.Second)
		for _, v := range reverted {
			require.Equal(t, c.head.Height, v.last.State.Height)
			require.False(t, v.node.engine.IsCaughtUp(), "validator %d", v.id)
		}
	}
}

// The collectors start first, and a faulty member makes them poll. The holder starts before the quorum.
func TestS6EarlyHeadCheckConfirmsNoLateMember(t *testing.T) {
	t.Parallel()
	runForSeedsAndLags(t, func(t *testing.T, seed uint64, lag time.Duration) {
		c, holder := revertAllButOneFollower(t, seed, lag)
		holder.process.Crash()
		c.world.RunFor(5 * time.Second)
		c.startValidators(c.listOthers(holder)...)
		c.world.RunFor(testRound / 5)
		sample := c.listOthers(holder)[0].node
		root, collectors := sample.store.head.state.Assignment.Root, restart.ListCollectors(sample.store.opening.state)
		others := slices.DeleteFunc(slices.Clone(root.Members), func(id protocol.ValidatorID) bool { return slices.Contains(collectors, id) })
		var late []*testValidator // The root has no quorum without them.
		for _, id := range slices.Backward(slices.Concat(collectors, others)) {
			if id != holder.id && len(late) < protocol.CountRootStallSeats(root.Size()) {
				late = append(late, c.validators[id])
				c.validators[id].process.Crash()
			}
		}
		c.world.RunFor(2 * time.Second)
		faulty := c.validators[collectors[slices.IndexFunc(collectors, func(id protocol.ValidatorID) bool { return id != holder.id })]]
		position := faulty.node.engine.GetNotarizedPosition()
		for range 10 {
			for _, collector := range restart.ListCollectors(faulty.node.store.opening.state) {
				c.world.SendMessage(faulty.id, collector, &restart.HeadRequest{Nonce: protocol.Hash{1}, Position: position})
			}
			c.world.RunFor(500 * time.Millisecond)
		}
		require.Positive(t, c.world.GetTraffic(faulty.id, restart.KindHeadResult).ReceivedMessages)
		require.Empty(t, c.world.GetHandlerErrors())
		c.startValidators(append(late, holder)...)
		c.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
			if packet.From == holder.id && (packet.Kind == restart.KindLeaseRenewal || packet.Kind == simplex.KindQuery) { // Their recipients are faulty too.
				return hosttest.BlockedLink()
			}
			if packet.From == holder.id || packet.To == holder.id {
				return hosttest.Link{Delay: 300 * time.Millisecond}
			}
			return hosttest.DefaultLink()
		})
		c.world.RunFor(5 * time.Second)
		c.world.SetLinkHook(nil)
		c.waitUntilSynced(30 * time.Second)
	})
}

// The holder's blocks or checkpoint take longer than restart.DialTimeout, and no collector can dial it.
func TestS6RevertedQuorumWaitsForAnOutboundOnlyHolderWithASlowUplink(t *testing.T) {
	t.Parallel()
	runForSeedsAndLags(t, func(t *testing.T, seed uint64, lag time.Duration) {
		c, holder := revertAllButOneFollower(t, seed, lag)
		c.hideFromCollectors(holder)
		holder.interceptResponse = func(send func()) { c.world.After(6*time.Second, send) }
		c.world.RunFor(5 * time.Second)
		c.startValidators(c.listOthers(holder)...)
		c.waitUntilSynced(time.Minute)
	})
}

// A quorum of the next root has no seat in the reverted one, whose members have signed a blocked poll for it.
// A faulty collector delivers that result, and replays the rest of the epoch.
func TestS6NextRootCannotSkipTheHeadCheck(t *testing.T) {
	t.Parallel()
	const validatorCount = 64
	parameters := protocol.DefaultParameters(validatorCount, 2, testEpochDuration)
	parameters.RootSize = 4
	c := startClusterOf(t, 1, rootchaintest.NewNetwork(1, validatorCount, parameters))
	c.runEpochs(1)
	c.world.RunFor(1100 * time.Millisecond)
	root, subject := c.head.Assignment.Root, simplex.PollSubject{Epoch: c.head.Epoch, View: c.updates[c.head.Height].Proof.Header.View + simplex.PollViews}
	reverts := map[protocol.ValidatorID]func(){}
	for _, v := range c.validators {
		reverts[v.id] = takeSnapshots([]*testValidator{v})
	}
	c.runEpochs(1)
	closingHeight := c.head.Height
	var nextMembers []*testValidator
	for _, id := range c.head.Assignment.Root.Members {
		if !root.HasMember(id) {
			nextMembers = append(nextMembers, c.validators[id])
		}
	}
	require.GreaterOrEqual(t, len(nextMembers), protocol.RootQuorum(parameters.RootSize))
	c.world.RunFor(3 * time.Second)
	holder := c.findValidator(false)
	c.stopAtHead(holder)
	for _, v := range c.listOthers(holder) {
		reverts[v.id]()
	}
	c.world.RunFor(5 * time.Second)

	faulty := c.validators[root.Members[0]]
	c.blockPackets(func(packet hosttest.Packet) bool {
		if query := new(simplex.Query); packet.Kind == simplex.KindQuery && codec.Decode(packet.Payload, query) == nil && query.Epoch == subject.Epoch {
			tree := merkle.NewTree([]protocol.Hash{query.Nonce})
			subject.NonceRoot = tree.Root()
			result := &simplex.PollResult{Subject: subject, IsBlocked: true, Votes: c.Sign(root, subject.GetMessage(c.head.Network, true)), Path: tree.Prove(0)}
			c.world.DeliverPacket(hosttest.Packet{From: faulty.id, To: packet.From, Kind: result.Kind(), Payload: codec.Encode(result)})
		}
		return false
	})
	c.startValidators(nextMembers...)
	c.world.RunFor(time.Second)
	c.startValidators(holder)
	c.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		if packet.From == holder.id || packet.To == holder.id {
			return hosttest.Link{Delay: 300 * time.Millisecond}
		}
		return hosttest.DefaultLink()
	})
	for height := protocol.RootHeight(1); height <= closingHeight; height++ {
		c.replayBlock(height, faulty, nextMembers)
	}
	c.world.RunFor(5 * time.Second)
	c.startValidators(c.listOthers(nextMembers...)...)
	c.world.SetLinkHook(nil)
	c.waitUntilSynced(30 * time.Second)
}

// As above, but the reverted root is unconfirmed, and the faulty collector has to poll it.
func TestS6RevertedRootSignsNoPollForTheNextRoot(t *testing.T) {
	t.Parallel()
	const validatorCount = 64
	parameters := protocol.DefaultParameters(validatorCount, 2, testEpochDuration)
	parameters.RootSize = 4
	c := startClusterOf(t, 1, rootchaintest.NewNetwork(1, validatorCount, parameters))
	c.runEpochs(1)
	c.world.RunFor(1100 * time.Millisecond)
	root := c.head.Assignment.Root
	reverts := map[protocol.ValidatorID]func(){}
	for _, v := range c.validators {
		reverts[v.id] = takeSnapshots([]*testValidator{v})
	}
	c.runEpochs(1)
	closingHeight := c.head.Height
	var nextMembers []*testValidator
	for _, id := range c.head.Assignment.Root.Members {
		if !root.HasMember(id) {
			nextMembers = append(nextMembers, c.validators[id])
		}
	}
	require.GreaterOrEqual(t, len(nextMembers), protocol.RootQuorum(parameters.RootSize))
	c.world.RunFor(3 * time.Second)
	holder := c.findValidator(false)
	c.stopAtHead(holder)
	for _, v := range c.listOthers(holder) {
		reverts[v.id]()
	}
	c.world.RunFor(5 * time.Second)

	faulty := c.validators[root.Members[0]]
	c.blockPackets(func(packet hosttest.Packet) bool {
		require.NotEqual(t, simplex.KindPollVote, packet.Kind, "the reverted root signs no poll")
		return false
	})
	for _, id := range root.Members {
		c.startValidators(c.validators[id])
	}
	c.startValidators(nextMembers...)
	c.world.RunFor(testRound)
	for _, id := range root.Members {
		position := c.validators[id].node.engine.GetNotarizedPosition()
		c.world.SendMessage(faulty.id, id, &simplex.Poll{Subject: simplex.PollSubject{Epoch: position.Epoch, View: position.View + 1}})
	}
	c.world.RunFor(time.Second - testRound)
	c.startValidators(holder)
	c.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		if packet.From == holder.id || packet.To == holder.id {
			return hosttest.Link{Delay: 300 * time.Millisecond}
		}
		return hosttest.DefaultLink()
	})
	for height := protocol.RootHeight(1); height <= closingHeight; height++ {
		c.replayBlock(height, faulty, nextMembers)
	}
	c.world.RunFor(5 * time.Second)
	c.startValidators(c.listOthers(nextMembers...)...)
	c.world.SetLinkHook(nil)
	c.waitUntilSynced(30 * time.Second)
}
