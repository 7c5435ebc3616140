package rootnode

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/rootengine"
	"github.com/salvora/salvora/protocol"
)

// statementLog holds the distinct proposals and notarize votes that each validator has sent.
type statementLog map[protocol.ValidatorID]map[simplex.Statement]bool

func (l statementLog) recordPacket(packet hosttest.Packet) {
	if l[packet.From] == nil {
		l[packet.From] = map[simplex.Statement]bool{}
	}
	if vote := new(simplex.Vote); packet.Kind == vote.Kind() && codec.Decode(packet.Payload, vote) == nil && vote.Statement.Kind == protocol.RootNotarize {
		l[packet.From][vote.Statement] = true
	}
	if proposal := new(simplex.Proposal); packet.Kind == proposal.Kind() && codec.Decode(packet.Payload, proposal) == nil {
		l[packet.From][proposal.Block.Header.GetStatement(protocol.RootPropose)] = true
	}
}

// countPairs compares the statements of each validator for one view and parent.
func (l statementLog) countPairs() (siblingCount, conflictCount int) {
	for _, statements := range l {
		for a := range statements {
			for b := range statements {
				if a != b && a.Kind == b.Kind && a.View == b.View && a.Origin.Parent == b.Origin.Parent {
					siblingCount++
				}
				if a.ConflictsWith(b) {
					conflictCount++
				}
			}
		}
	}
	return siblingCount, conflictCount
}

type replayOptions struct {
	isLeaderFaulty  bool // It copies the timestamp of the last lost block.
	replaysFinality bool // The members then repeat their poll, and skip the view of that block.
	revertsClocks   bool
}

// countConflictsAfterAReplay lets a faulty peer replay all but the last block of the lost chain, so the reverted members sign
// that block's view again, on the same parent.
func countConflictsAfterAReplay(t *testing.T, options replayOptions) int {
	c := startClusterOf(t, 1, rootchaintest.NewNetwork(1, 7, protocol.DefaultParameters(7, 1, time.Hour)))
	statements, snapshotHeight, revert := statementLog{}, c.head.Height, takeSnapshots(c.validators)
	var blockedView protocol.View
	c.blockPackets(func(packet hosttest.Packet) bool {
		statements.recordPacket(packet)
		proposal := new(simplex.Proposal)
		return packet.Kind == proposal.Kind() && codec.Decode(packet.Payload, proposal) == nil && proposal.Block.Header.View == blockedView
	})
	c.waitUntil("the lost chain ends within a run", time.Minute, func() bool {
		view := c.updates[c.head.Height].Block.Header.View
		return view > 8*protocol.RootRunLength && view%protocol.RootRunLength == protocol.RootRunLength/2
	})
	last := *c.updates[c.head.Height].Block
	leader := c.validators[c.head.Assignment.GetRootLeader(last.Header.View.GetRun())]
	revert()
	c.world.RunFor(rootengine.MaxClockGap)

	lost := maps.Clone(c.updates)
	maps.DeleteFunc(c.updates, func(height protocol.RootHeight, _ *rootchain.Update) bool { return height >= last.Header.Height })
	c.head, c.interceptUpdate = c.updates[last.Header.Height-1].State, func(update *rootchain.Update) {
		if !options.revertsClocks {
			require.Equal(t, update.State.Height < last.Header.Height, update.MayBeReplayed, "height %d", update.State.Height)
		}
	}
	c.startValidators(c.validators...)
	if options.revertsClocks {
		for _, v := range c.validators {
			v.process.SetClockOffset(-rootengine.MaxClockGap - protocol.MaxConflictInterval) // To before the end of the lost chain.
		}
	}
	c.world.RunFor(time.Millisecond)
	c.waitUntil("every member has its horizon", 10*time.Second, func() bool {
		return !slices.ContainsFunc(c.validators, func(v *testValidator) bool { return strings.Contains(v.node.engine.DescribeWait(), "to confirm") })
	})
	if options.isLeaderFaulty {
		blockedView = last.Header.View
	}
	for height := snapshotHeight + 1; height < last.Header.Height; height++ {
		for _, v := range c.validators {
			c.replayNotarizedBlock(lost[height].Block, leader, []*testValidator{v})
		}
		if options.replaysFinality {
			c.replayBlock(height, leader, c.validators)
		}
	}
	if options.isLeaderFaulty {
		c.world.RunFor(time.Millisecond)
		parent := lost[last.Header.Height-1]
		block, _ := parent.State.Build(last.Header.View, parent.Block.Header.View, last.Header.Timestamp+1, &protocol.RootBody{})
		payload := codec.Encode(&simplex.Proposal{Block: block, Signature: c.NewSigner(leader.id).SignRootProposal(&block.Header)})
		for _, v := range c.listOthers(leader) {
			c.world.DeliverPacket(hosttest.Packet{From: leader.id, To: v.id, Kind: simplex.KindProposal, Payload: payload})
		}
	}
	c.world.RunFor(20 * time.Second)

	siblingCount, conflictCount := statements.countPairs()
	require.True(t, siblingCount > 0 || options.replaysFinality, "no member has signed the view again")
	require.Greater(t, leader.node.store.head.state.Height, last.Header.Height)
	return conflictCount
}

func TestS13NoReplayMakesARevertedValidatorSignAConflict(t *testing.T) {
	t.Parallel()
	for _, options := range []replayOptions{{}, {isLeaderFaulty: true}, {replaysFinality: true}, {isLeaderFaulty: true, replaysFinality: true}} {
		t.Run(fmt.Sprintf("%+v", options), func(t *testing.T) {
			t.Parallel()
			require.Zero(t, countConflictsAfterAReplay(t, options))
		})
	}
}

func TestNoReplayMakesAValidatorWithARevertedClockSignAConflict(t *testing.T) {
	t.Parallel()
	conflictCount := countConflictsAfterAReplay(t, replayOptions{revertsClocks: true})
	knownbug.Expect(t, "reverted-clocks", knownbug.Checks{
		Fixed: func(t testing.TB) { require.Zero(t, conflictCount) },
		Bound: func(t testing.TB) { require.LessOrEqual(t, conflictCount, 20) },
	})
}

func TestS4ForgedBlockOfALaterChainIsRefused(t *testing.T) {
	c := startCluster(t, 1)
	c.world.RunFor(time.Second)
	node := c.validators[0].node
	forged := codec.Clone(node.store.head.block)
	forged.Proof.Header.Timestamp++
	require.ErrorIs(t, node.importer.handleResponse(1, &SyncResponse{Blocks: []*FinalBlock{forged}}), protocol.ErrInvalidProof)
	require.Empty(t, node.proofs.describeDivergence())
}

func TestS4AncestryResultForAnEarlierHeadInstallsNoCheckpoint(t *testing.T) {
	c := startCluster(t, 1)
	node, answer := c.validators[0].node, func() {}
	node.importer.commitCheckpoint = func(finalState) { t.Error("the checkpoint was installed") }
	node.importer.findAncestor = func(state *rootchain.State, _ protocol.RootHeight, _ protocol.ValidatorID, done func(protocol.Hash, bool)) {
		answer = func() { done(state.BlockHash, true) }
	}
	height := node.store.head.state.Height
	node.importer.checkAncestry(node.store.head)
	c.waitUntil("a new head", time.Second, func() bool { return node.store.head.state.Height > height })
	answer()
}

func TestS4CheckpointWithoutTheHeadAsItsAncestorIsNotInstalled(t *testing.T) {
	c := startCluster(t, 1)
	node := c.validators[0].node
	node.importer.commitCheckpoint = func(finalState) { t.Error("the checkpoint was installed") }
	for isFound, cause := range map[bool]string{false: "no peer has proved", true: "is of another chain"} {
		node.importer.findAncestor = func(_ *rootchain.State, _ protocol.RootHeight, _ protocol.ValidatorID, done func(protocol.Hash, bool)) {
			done(protocol.Hash{1}, isFound)
		}
		node.importer.checkAncestry(node.store.head)
		require.Contains(t, node.proofs.describeDivergence(), cause)
	}
}
