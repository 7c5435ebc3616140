package rootnode

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/protocol"
)

// requireOneChain expects all invariants with and without the trigger. prepareRevert returns a cluster
// with reverted disks, and a function that restarts its validators.
func requireOneChain(t *testing.T, prepareRevert func(t *testing.T, seed uint64, hasTrigger bool) (c *cluster, restartValidators func())) {
	for seed := range uint64(3) {
		for _, hasTrigger := range []bool{false, true} {
			t.Run(fmt.Sprintf("seed %d, trigger %t", seed, hasTrigger), func(t *testing.T) {
				t.Parallel()
				c, restartValidators := prepareRevert(t, seed, hasTrigger)
				lostHeight := c.head.Height
				restartValidators()
				c.waitUntilSynced(30 * time.Second)
				require.Greater(t, c.head.Height, lostHeight)
			})
		}
	}
}

// startJoiner registers a validator with info, and starts it with a copy of a follower's blocks.
func (c *cluster) startJoiner(info protocol.ValidatorInfo) *testValidator {
	id, sender := protocol.ValidatorID(len(c.validators)), c.findValidator(false)
	action := &rootchain.MembershipAction{MembershipRequest: protocol.MembershipRequest{Info: info}}
	action.Sign(c.head.Network, c.IdentityKeys[id], c.VotingKeys[id])
	sender.node.Submit(wrapOperation(c.NewSigner(sender.id).SignOperation(c.head.NewOperation(action))))
	c.waitUntil("the joiner is registered", 5*time.Second, func() bool { return len(sender.last.State.Validators) > int(id) })
	joiner := &testValidator{id: id, fs: sender.fs.Clone(), keyFS: storagetest.NewMemoryFS(), fileIDs: map[string]uint64{}}
	c.validators = append(c.validators, joiner)
	c.startValidators(joiner)
	c.waitUntilSynced(10 * time.Second)
	return joiner
}

// probeUnregisteredPeers drops the messages of a sender that the recipient's registry lacks, and probes it as the transport does.
// Its first dial arrives after dialDelay.
func (c *cluster) probeUnregisteredPeers(dialDelay time.Duration) {
	dialTime, nextProbeTimes := c.world.Elapsed()+dialDelay, map[protocol.ValidatorID]time.Duration{}
	c.blockPackets(func(packet hosttest.Packet) bool {
		v := c.validators[packet.To]
		if int(packet.From) < len(v.node.store.head.state.Validators) || admitsKind(v.probes, packet.Kind) {
			return false
		}
		if now := c.world.Elapsed(); now >= max(dialTime, nextProbeTimes[v.id]) && v.node.guard.IsHalted() {
			nextProbeTimes[v.id] = now + time.Second
			for _, request := range v.probes.Requests {
				c.world.DeliverPacket(hosttest.Packet{From: v.id, To: packet.From, Kind: request.Kind(), Payload: codec.Encode(request)})
			}
		}
		return true
	})
}

// prepareRevertWithJoiner makes a joiner the only holder of the lost blocks (operator-19).
func prepareRevertWithJoiner(downtime, dialDelay time.Duration) func(*testing.T, uint64, bool) (*cluster, func()) {
	return func(t *testing.T, seed uint64, joinsAfterSnapshot bool) (*cluster, func()) {
		parameters := protocol.DefaultParameters(testValidatorCount, 2, time.Minute)
		parameters.RootSize, parameters.Bond = testRootSize, 0
		network := rootchaintest.NewNetwork(seed, testValidatorCount+1, parameters)
		info := network.Genesis.Validators[testValidatorCount]
		network.Genesis.Validators = network.Genesis.Validators[:testValidatorCount]
		c := startClusterOf(t, seed, network)
		c.world.RunFor(2 * time.Second)
		founders := c.listOthers()
		revert := takeSnapshots(founders)
		holder := c.startJoiner(info)
		if !joinsAfterSnapshot {
			revert = takeSnapshots(founders)
		}
		c.world.RunFor(2 * time.Second)
		c.waitUntil("the holder has the head", time.Second, func() bool { return holder.last.State.Height == c.head.Height })
		revert()
		c.blockPackets(func(hosttest.Packet) bool { return true }) // No packet of the joiner is in flight at the restart.
		c.world.RunFor(downtime)
		c.probeUnregisteredPeers(dialDelay)
		return c, func() { c.startValidators(founders...) }
	}
}

func TestS6RevertedQuorumContinuesTheChainOfAJoiner(t *testing.T) {
	t.Parallel()
	requireOneChain(t, prepareRevertWithJoiner(5*time.Second, 0))
}

func TestS6RevertedQuorumWaitsForTheDialOfAJoiner(t *testing.T) {
	t.Parallel()
	requireOneChain(t, prepareRevertWithJoiner(10*time.Second, time.Second))
}

// The snapshots are about 4 s old, so the clocks show an ordinary reboot.
func TestS6QuickRevertWaitsForTheDialOfAJoiner(t *testing.T) {
	t.Parallel()
	requireOneChain(t, prepareRevertWithJoiner(time.Second, time.Second))
}

func TestS6QuickRevertWaitsForTheLateDialOfAJoiner(t *testing.T) {
	t.Parallel()
	requireOneChain(t, prepareRevertWithJoiner(testRound, restart.DialTimeout-2*testRound))
}

// startLargeCluster returns early in epoch 1. The network is so large that a member rarely asks the holder for blocks by chance.
func startLargeCluster(t *testing.T, seed uint64, epochDuration time.Duration) (c *cluster, holder *testValidator) {
	const validatorCount = 64
	parameters := protocol.DefaultParameters(validatorCount, 2, epochDuration)
	parameters.RootSize = testRootSize
	c = startClusterOf(t, seed, rootchaintest.NewNetwork(seed, validatorCount, parameters))
	c.waitUntil("epoch 1 opens", 3*epochDuration, func() bool { return c.head.Epoch == 1 })
	c.world.RunFor(1100 * time.Millisecond)
	return c, c.findValidator(false)
}

// restartWithReplay starts exactly a root quorum, calls replayBlocks, and then starts the other reverted validators.
// Until then, faulty signs no poll as blocked. The holder answers every query within 600 ms throughout.
func (c *cluster) restartWithReplay(holder, faulty *testValidator, replayBlocks func(quorum []*testValidator)) {
	root, quorum, isReplaying := c.head.Assignment.Root, []*testValidator{faulty}, true
	for _, id := range root.Members {
		if id != faulty.id && len(quorum) < protocol.RootQuorum(root.Size()) {
			quorum = append(quorum, c.validators[id])
		}
	}
	c.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		switch vote := new(simplex.PollVote); {
		case isReplaying && packet.From == faulty.id && packet.Kind == simplex.KindPoll,
			isReplaying && packet.From == faulty.id && packet.Kind == simplex.KindPollVote && codec.Decode(packet.Payload, vote) == nil && vote.IsBlocked,
			packet.From == holder.id && packet.Kind == restart.KindLeaseRenewal: // Its relays are faulty too.
			return hosttest.BlockedLink()
		case packet.From == holder.id || packet.To == holder.id:
			return hosttest.Link{Delay: 300 * time.Millisecond}
		}
		return hosttest.DefaultLink()
	})
	c.startValidators(quorum...)
	replayBlocks(quorum)
	c.world.RunFor(5 * time.Second)
	isReplaying = false
	c.startValidators(c.listOthers(append(quorum, holder)...)...)
}

// With reverted clocks, replayed blocks seem to be notarized after the start. In the control, the clocks are correct.
func TestS6ReplayToRevertedClocksCannotSkipTheHeadCheck(t *testing.T) {
	t.Parallel()
	requireOneChain(t, func(t *testing.T, seed uint64, revertsClocks bool) (*cluster, func()) {
		c, holder := startLargeCluster(t, seed, 20*time.Second)
		faulty, snapshotHeight, snapshotTime := c.findValidator(true), c.head.Height, c.world.Elapsed()
		revert := takeSnapshots(c.listOthers(holder))
		c.world.RunFor(15 * time.Second)
		c.waitUntil("the holder has the head", time.Second, func() bool { return holder.last.State.Height == c.head.Height })
		revert()
		c.world.RunFor(5 * time.Second)
		lastHeight := c.head.Height - 3
		return c, func() {
			c.restartWithReplay(holder, faulty, func(quorum []*testValidator) {
				if revertsClocks {
					for _, v := range quorum {
						v.process.SetClockOffset(snapshotTime - c.world.Elapsed())
					}
				}
				for height := snapshotHeight; height <= lastHeight; height++ {
					c.world.RunFor(testRound)
					c.replayBlock(height, faulty, quorum)
				}
			})
		}
	})
}

// interceptClosingBlock returns the next proposed closing block, which no other member receives, once its parent is final.
func (c *cluster) interceptClosingBlock() (closing *protocol.RootBlock) {
	c.blockPackets(func(packet hosttest.Packet) bool {
		proposal := new(simplex.Proposal)
		if closing == nil && packet.Kind == simplex.KindProposal && codec.Decode(packet.Payload, proposal) == nil && proposal.Block.Header.Kind == protocol.RootClosing {
			closing = proposal.Block
			c.world.SendMessage(packet.From, packet.To, &simplex.Certificates{Epoch: closing.Header.Epoch, Certificates: proposal.Certificates})
		}
		return closing != nil && packet.Kind == simplex.KindProposal
	})
	c.waitUntil("a closing block is proposed", 3*testEpochDuration, func() bool { return closing != nil })
	c.waitUntil("every validator has its parent", 2*time.Second, func() bool {
		return !slices.ContainsFunc(c.validators, func(v *testValidator) bool { return v.last.State.BlockHash != closing.Header.Parent })
	})
	return closing
}

func buildFiller(parent *protocol.RootHeader) *protocol.RootBlock {
	return &protocol.RootBlock{Header: protocol.RootHeader{
		Network: parent.Network, Epoch: parent.Epoch, View: parent.View + 1, Height: parent.Height + 1, Parent: parent.Hash(),
		ParentView: parent.View, Timestamp: parent.Timestamp + 1, Kind: protocol.RootFiller, BodyHash: new(protocol.RootBody).Hash(),
	}}
}

// replayNotarizedBlock is replayBlock for a block that never became final.
func (c *cluster) replayNotarizedBlock(block *protocol.RootBlock, faulty *testValidator, recipients []*testValidator) {
	root, statement := c.head.Assignment.Root, block.Header.GetStatement(protocol.RootNotarize)
	for _, v := range recipients {
		signers := slices.DeleteFunc(slices.Clone(root.Members), func(id protocol.ValidatorID) bool { return id == v.id })
		votes := c.Sign(root, statement.GetMessage(c.head.Network, block.Header.Epoch), signers...)
		response := &simplex.BlockResponse{Block: block, Certificates: []*simplex.Certificate{{Statement: statement, Votes: votes}}}
		c.world.DeliverPacket(hosttest.Packet{From: faulty.id, To: v.id, Kind: response.Kind(), Payload: codec.Encode(response)})
	}
}

// finalizeEmptyBlock signs a child of the head in view, with a timestamp 1 ms later, and delivers it to holder.
func (c *cluster) finalizeEmptyBlock(view protocol.View, leader, holder *testValidator) {
	block, state := c.head.Build(view, c.updates[c.head.Height].Proof.Header.View, c.head.Timestamp+1, &protocol.RootBody{})
	require.Equal(c.t, protocol.RootOrdinary, block.Header.Kind)
	statement := simplex.Statement{Kind: protocol.RootFinalize, View: view, Hash: state.BlockHash}
	proof := &protocol.RootProof{Header: block.Header, Certificate: c.Sign(c.head.Assignment.Root, statement.GetMessage(c.head.Network, c.head.Epoch))}
	response := &SyncResponse{Blocks: []*FinalBlock{{Proof: proof, Body: block.Body}}}
	c.world.DeliverPacket(hosttest.Packet{From: leader.id, To: holder.id, Kind: response.Kind(), Payload: codec.Encode(response)})
	c.waitUntil("the holder has the block", time.Second, func() bool { return holder.last.State.Height == state.Height })
}

// The lost chain notarizes a closing block and its fillers, and then finalizes ordinary blocks on the closing block's
// parent (operator-20). The test signs that chain with the members' keys. The control has only 15 fillers.
func TestS6ReplayedFillersCannotSkipTheHeadCheck(t *testing.T) {
	t.Parallel()
	requireOneChain(t, func(t *testing.T, seed uint64, exceedsRunLength bool) (*cluster, func()) {
		c, holder := startLargeCluster(t, seed, testEpochDuration)
		abandoned, fillerCount := []*protocol.RootBlock{c.interceptClosingBlock()}, protocol.RootRunLength-1
		if exceedsRunLength {
			fillerCount++
		}
		for index := range fillerCount {
			abandoned = append(abandoned, buildFiller(&abandoned[index].Header))
		}
		const runCount = 4 // From the closing block to the faulty leader's run, which follows the horizon of a poll at the last filler.
		faulty := c.validators[c.findValidator(true).node.engine.GetUpcomingLeaders(runCount + 1)[runCount]]
		for _, v := range c.listOthers(holder) {
			v.process.Crash() // The disks now equal snapshots from before the lost chain.
		}
		snapshotHeight, firstView := c.head.Height, simplex.GetRunEnd(abandoned[0].Header.View)+(runCount-1)*protocol.RootRunLength+1
		for offset := range protocol.View(6) {
			c.finalizeEmptyBlock(firstView+offset, faulty, holder)
		}
		c.world.RunFor(20 * time.Second)
		return c, func() {
			c.restartWithReplay(holder, faulty, func(quorum []*testValidator) {
				for _, block := range abandoned {
					c.world.RunFor(100 * time.Millisecond)
					c.replayNotarizedBlock(block, faulty, quorum)
				}
				c.world.RunFor(time.Second) // Enough for a poll. After a few seconds, the follower can reach the holder.
				for height := snapshotHeight + 1; height <= snapshotHeight+3; height++ {
					c.world.RunFor(testRound)
					c.replayBlock(height, faulty, quorum)
				}
			})
		}
	})
}
