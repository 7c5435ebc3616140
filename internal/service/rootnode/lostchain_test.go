package rootnode

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto/cryptotest"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/internal/service/ancestry"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/protocol"
)

// startSecondChain reverts all validators but holder by lostDuration, and runs them without it. Every validator is a root
// member. The cluster then checks only the second chain.
func startSecondChain(t *testing.T, seed uint64, epochDuration, lostDuration time.Duration) (c *cluster, holder *testValidator) {
	return startSecondChainAfter(t, seed, epochDuration, 0, func(c *cluster) {
		c.hasAncestry = true
		c.world.RunFor(lostDuration)
	})
}

// startSecondChainAfter sets the reverted clocks back by clockLag.
func startSecondChainAfter(t *testing.T, seed uint64, epochDuration, clockLag time.Duration, runLostChain func(*cluster)) (c *cluster, holder *testValidator) {
	const validatorCount = 5
	c = startClusterOf(t, seed, rootchaintest.NewNetwork(seed, validatorCount, protocol.DefaultParameters(validatorCount, 1, epochDuration)))
	return c, c.revertAllButHolder(clockLag, runLostChain)
}

func (c *cluster) revertAllButHolder(clockLag time.Duration, runLostChain func(*cluster)) (holder *testValidator) {
	c.world.RunFor(2 * time.Second)
	holder = c.validators[0]
	reverted, commonHeight := c.listOthers(holder), c.head.Height
	revert := takeSnapshots(reverted)
	runLostChain(c)
	holder.process.Crash()
	revert()
	c.world.RunFor(time.Second)
	maps.DeleteFunc(c.updates, func(height protocol.RootHeight, _ *rootchain.Update) bool { return height > commonHeight })
	c.head = c.updates[commonHeight].State
	c.startValidators(reverted...)
	for _, v := range reverted {
		v.process.SetClockOffset(-clockLag)
	}
	c.waitUntilSynced(10 * time.Second)
	c.world.RunFor(3 * time.Second)
	return holder
}

// restartHolder starts holder on the lost chain, whose updates the cluster ignores.
func (c *cluster) restartHolder(holder *testValidator) {
	c.startValidators(holder)
	holder.isOnLostChain = true
}

func TestHolderOfALostEpochReportsItAndLeavesTheSecondChainRunning(t *testing.T) {
	t.Parallel()
	const lostDuration = 30 * time.Second
	for seed := range uint64(3) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			c, holder := startSecondChain(t, seed, testEpochDuration, lostDuration)
			c.restartHolder(holder)
			c.world.RunFor(2 * lostDuration)
			require.Contains(t, holder.wait, "is of another chain")
			holder.process.Crash()
			holder.fs, holder.isOnLostChain = storagetest.NewMemoryFS(), false
			c.startValidators(holder)
			c.waitUntilSynced(30 * time.Second)
		})
	}
}

// The holder answers the head poll with a later position, whose blocks nobody can import.
func TestSecondChainRestartsBesideAHolderOfALongerLostChain(t *testing.T) {
	t.Parallel()
	for _, epochDuration := range []time.Duration{time.Hour, testEpochDuration} {
		c, holder := startSecondChain(t, 1, epochDuration, time.Minute)
		c.restartHolder(holder)
		c.world.RunFor(10 * time.Second)
		c.crashValidators(c.listOthers(holder)...)
		c.world.RunFor(time.Second)
		height := c.head.Height
		c.startValidators(c.listOthers(holder)...)
		c.waitUntil("the second chain resumes", restart.AnswerTimeout+10*time.Second, func() bool { return c.head.Height > height+4 })
	}
}

// The restarted validators get the lost block at their next height, and the lost chain's latest epoch from a lookup.
func TestLostChainMakesNoRestartedValidatorWait(t *testing.T) {
	t.Parallel()
	for _, epochDuration := range []time.Duration{time.Hour, testEpochDuration} {
		c, holder := startSecondChain(t, 1, epochDuration, 20*time.Second)
		live, height := c.listOthers(holder), c.head.Height
		c.crashValidators(live...)
		c.startValidators(live...)
		c.world.RunFor(testRound)
		for _, v := range live {
			if lost := holder.node.store; epochDuration == time.Hour {
				blocks, err := lost.readBlocks(v.node.store.head.state.Height + 1)
				require.NoError(t, err)
				require.Error(t, v.node.importer.handleResponse(holder.id, &SyncResponse{Blocks: blocks}))
			} else {
				require.Greater(t, lost.opening.state.Epoch, c.head.Epoch)
				v.node.ObserveLaterEpoch(lost.opening.state, lost.opening.block.Proof)
			}
			require.False(t, v.node.HasLostVotes())
		}
		c.waitUntil("the second chain resumes", 5*time.Second, func() bool { return c.head.Height > height+4 })
	}
}

// The holder's epoch marker stays ahead of the second chain.
func TestWipedHolderOfALostChainVotesInTheSecondChain(t *testing.T) {
	t.Parallel()
	for _, epochDuration := range []time.Duration{time.Hour, testEpochDuration} {
		c, holder := startSecondChain(t, 1, epochDuration, time.Minute)
		holder.fs, holder.isRestored = storagetest.NewMemoryFS(), true
		c.crashValidators(c.validators[1])
		c.validators[1].fs, c.validators[1].isRestored = storagetest.NewMemoryFS(), true
		c.startValidators(holder, c.validators[1]) // The latter needs every validator's head vote.
		c.waitUntilSynced(15 * time.Second)
	}
}

// The holder gets blocks, a checkpoint whose state has the hash at its height, or one whose state lacks it.
func TestHolderOfAShorterLostChainReportsItAndKeepsItsBlocks(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ epochDuration, absence time.Duration }{
		{time.Hour, 5 * time.Second}, {testEpochDuration, 5 * time.Second}, {testEpochDuration, 30 * time.Second},
		{testEpochDuration, 2 * time.Minute}, {time.Hour, 4 * time.Minute},
	} {
		t.Run(fmt.Sprintf("epochs of %s, absent for %s", test.epochDuration, test.absence), func(t *testing.T) {
			t.Parallel()
			c, holder := startSecondChainAfter(t, 1, test.epochDuration, 0, func(c *cluster) {
				c.hasAncestry = true
				c.world.RunFor(3 * time.Second)
			})
			lostHead := holder.node.store.head.state
			c.world.RunFor(test.absence)
			require.Greater(t, c.head.Height, lostHead.Height)
			c.restartHolder(holder)
			c.world.RunFor(15 * time.Second)
			require.Contains(t, holder.wait, "is of another chain")
			require.Equal(t, lostHead.BlockHash, holder.node.store.head.state.BlockHash)
		})
	}
}

func TestValidatorOfTheLiveChainInstallsACheckpointAfterItsAncestryCheck(t *testing.T) {
	t.Parallel()
	for name, arePagesLost := range map[string]bool{"peers have the pages": false, "no peer has them": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, rootchaintest.NewNetwork(1, 5, protocol.DefaultParameters(5, 1, testEpochDuration)))
			c.hasAncestry = true
			c.startValidators(c.validators...)
			c.waitUntilSynced(10 * time.Second)
			absent := c.validators[0]
			absent.process.Crash()
			c.world.RunFor(2 * time.Minute)
			require.Greater(t, c.head.Ancestors.CountClosedPages(0), 2)
			head := absent.node.store.head.state
			c.blockPackets(func(packet hosttest.Packet) bool {
				return arePagesLost && packet.Kind == new(ancestry.PageResponse).Kind()
			})
			c.startValidators(absent)
			if arePagesLost {
				c.world.RunFor(3 * ancestry.LookupTimeout)
				require.Equal(t, head.BlockHash, absent.node.store.head.state.BlockHash)
				require.Contains(t, absent.wait, "no peer has proved")
				c.world.SetLinkHook(nil)
			}
			c.waitUntilSynced(5 * time.Second)
		})
	}
}

// The reverted clocks make the lost blocks the newer ones. A faulty peer sends them to a validator that restarts.
func TestNewerBlocksOfALostChainStopNoValidatorOfTheLiveChain(t *testing.T) {
	t.Parallel()
	for _, isHalted := range []bool{false, true} {
		c, faulty := startSecondChainAfter(t, 1, time.Hour, time.Minute, func(c *cluster) {
			c.crashValidators(c.validators...)
			c.world.RunFor(30 * time.Second)
			c.startValidators(c.validators...)
			c.world.RunFor(30 * time.Second)
		})
		victim := c.validators[1]
		victim.process.Crash()
		if isHalted {
			c.crashValidators(c.validators[2:]...)
		}
		c.startValidators(victim)
		victim.process.SetClockOffset(-time.Minute)
		c.world.RunFor(time.Millisecond)
		head := victim.node.store.head.state
		blocks, err := faulty.node.store.readBlocks(head.Height + 1)
		require.NoError(t, err)
		require.True(t, isOfLaterChain(&blocks[0].Proof.Header, head))
		require.NoError(t, victim.node.importer.handleResponse(faulty.id, &SyncResponse{Blocks: blocks}))
		require.NotEmpty(t, victim.node.proofs.describeDivergence())
		c.world.RunFor(20 * time.Second)
		if isHalted {
			require.NoError(t, victim.process.Err())
			c.startValidators(c.validators[2:]...)
			for _, v := range c.validators[2:] {
				v.process.SetClockOffset(-time.Minute)
			}
			c.world.RunFor(10 * time.Second)
		}
		require.NoError(t, victim.process.Err())
		require.Greater(t, victim.node.store.head.state.Height, head.Height)
		require.Empty(t, victim.node.proofs.describeDivergence())
	}
}

// In the same epoch, the holder sends its certificates before it learns of the second chain. With a later epoch, it stands
// in for a faulty one, because it receives no proof of that chain.
func TestSecondChainIgnoresTheCertificatesOfALostChain(t *testing.T) {
	t.Parallel()
	for _, epochDuration := range []time.Duration{time.Hour, testEpochDuration} {
		c, holder := startSecondChain(t, 1, epochDuration, 12*time.Second)
		c.blockPackets(func(packet hosttest.Packet) bool {
			return epochDuration == testEpochDuration && packet.To == holder.id && packet.Kind == kindProofResponse
		})
		c.restartHolder(holder)
		c.world.RunFor(time.Minute)
		height := c.head.Height
		c.world.RunFor(10 * time.Second)
		require.Greater(t, c.head.Height, height)
	}
}

func TestSecondChainImportsNoTransitionOrCheckpointOfALostChain(t *testing.T) {
	t.Parallel()
	c, holder := startSecondChain(t, 1, testEpochDuration, 30*time.Second)
	live, lost := c.validators[1].node, holder.node.store
	progress := live.store.getProgress()
	transitions, err := lost.transitions.readRange(progress.TransitionCount, maxResponseItems)
	require.NoError(t, err)
	require.NotEmpty(t, transitions)
	require.NoError(t, live.importer.importResponse(&SyncResponse{Transitions: transitions}))
	require.NoError(t, live.importer.importResponse(&SyncResponse{Checkpoint: lost.opening.encodeCheckpoint()}))
	require.Equal(t, progress, live.store.getProgress())
}

// A faulty member has recorded the lost chain's messages. Every other view, it sends each validator those of the next views, and
// those of the last. The lost chain has nullified runs, because a member was paused.
func TestSecondChainSurvivesAReplayOfTheLostChain(t *testing.T) {
	t.Parallel()
	const lostDuration, windowViews = 60 * time.Second, 6
	for name, kinds := range map[string][]host.Kind{
		"certificates":            {simplex.KindCertificates},
		"certificates and blocks": {simplex.KindCertificates, simplex.KindBlockResponse},
		"proposals too":           {simplex.KindCertificates, simplex.KindBlockResponse, simplex.KindProposal, simplex.KindProposalSignature},
	} {
		for _, epochDuration := range []time.Duration{time.Hour, testEpochDuration} {
			for _, clockLag := range []time.Duration{0, lostDuration} {
				t.Run(fmt.Sprintf("%s, epochs of %s, clocks %s behind", name, epochDuration, clockLag), func(t *testing.T) {
					t.Parallel()
					recorded := map[simplex.Position][]host.Message{}
					c, faulty := startSecondChainAfter(t, 1, epochDuration, clockLag, func(c *cluster) {
						c.blockPackets(func(packet hosttest.Packet) bool {
							recordConsensusMessage(recorded, packet)
							return false
						})
						c.world.RunFor(lostDuration / 2)
						c.validators[4].process.Pause()
						c.world.RunFor(lostDuration / 2)
						c.world.SetLinkHook(nil)
					})
					positions := slices.SortedFunc(maps.Keys(recorded), simplex.Position.Compare)
					for range 2 * lostDuration / (2 * testRound) {
						current := c.validators[1].node.engine.GetNotarizedPosition()
						first, _ := slices.BinarySearchFunc(positions, current, simplex.Position.Compare)
						end, _ := slices.BinarySearchFunc(positions, simplex.Position{Epoch: current.Epoch + 1}, simplex.Position.Compare)
						for _, position := range slices.Concat(positions[first:min(first+windowViews, end)], positions[max(end-2, first):end]) {
							for _, message := range recorded[position] {
								for _, v := range c.listOthers(faulty) {
									if slices.Contains(kinds, message.Kind()) {
										c.world.DeliverPacket(hosttest.Packet{From: faulty.id, To: v.id, Kind: message.Kind(), Payload: codec.Encode(message)})
									}
								}
							}
						}
						c.world.RunFor(2 * testRound)
					}
					height := c.head.Height
					c.world.RunFor(10 * time.Second)
					require.Greater(t, c.head.Height, max(height, protocol.RootHeight(lostDuration/testRound)))
					requireNoPenalty(t, c.head)
				})
			}
		}
	}
}

func requireNoPenalty(t *testing.T, state *rootchain.State) {
	for id := range state.Validators {
		require.False(t, state.Validators[id].Penalty.IsActive(), "validator %d is penalized", id)
	}
}

// recordConsensusMessage keeps each certificate and proposal once, in every form in which a peer can send it.
func recordConsensusMessage(recorded map[simplex.Position][]host.Message, packet hosttest.Packet) {
	addMessage := func(epoch protocol.Epoch, view protocol.View, message host.Message) {
		position := simplex.Position{Epoch: epoch, View: view}
		if !slices.ContainsFunc(recorded[position], func(other host.Message) bool { return reflect.DeepEqual(other, message) }) {
			recorded[position] = append(recorded[position], message)
		}
	}
	if message := new(simplex.Certificates); packet.Kind == message.Kind() && codec.Decode(packet.Payload, message) == nil && packet.To == 0 {
		for _, certificate := range message.Certificates {
			addMessage(message.Epoch, certificate.View, &simplex.Certificates{Epoch: message.Epoch, Certificates: []*simplex.Certificate{certificate}})
		}
	}
	if proposal := new(simplex.Proposal); packet.Kind == proposal.Kind() && codec.Decode(packet.Payload, proposal) == nil {
		header := &proposal.Block.Header
		addMessage(header.Epoch, header.View+1, &simplex.BlockResponse{Block: proposal.Block})
		addMessage(header.Epoch, header.View, proposal)
		addMessage(header.Epoch, header.View, &simplex.ProposalSignature{Epoch: header.Epoch, Statement: header.GetStatement(protocol.RootPropose), Signature: proposal.Signature})
	}
}

// An honest peer's proof of another opening can fail too, so the transport penalizes no such failure.
func TestForgedProofsOfAnotherOpeningCostOnePairingCheckPerMinute(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.waitUntil("a block of epoch 1", time.Minute, func() bool { return c.head.Epoch == 1 })
	c.world.RunFor(time.Second)
	victim := c.findValidator(true)
	counter := &cryptotest.CountingBLS{BLS: victim.node.proofs.bls}
	victim.node.proofs.bls = counter
	sendForgeries := func(sender *testValidator) {
		for index := range 100 {
			block := codec.Clone(victim.node.store.head.block)
			block.Proof.Header.Opening = protocol.Hash{1}
			block.Proof.Header.Timestamp += protocol.Timestamp(index % 2) // Only a newer block conflicts with the head.
			require.NoError(t, victim.node.importer.handleResponse(sender.id, &SyncResponse{Blocks: []*FinalBlock{block}}))
		}
	}
	senders := c.listOthers(victim)
	sendForgeries(senders[0])
	require.Equal(t, 1, counter.VerifyCount)
	sendForgeries(senders[1])
	require.Equal(t, 2, counter.VerifyCount, "each sender has its own limit")
	c.world.RunFor(time.Minute)
	sendForgeries(senders[0])
	require.Equal(t, 3, counter.VerifyCount)
}
