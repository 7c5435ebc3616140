package rootnode

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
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

// findConflict returns two conflicting notarize votes of signer, ordered by hash.
func (l statementLog) findConflict(signer protocol.ValidatorID) (pair [2]simplex.Statement, isFound bool) {
	sorted := slices.SortedFunc(maps.Keys(l[signer]), func(a, b simplex.Statement) int { return slices.Compare(a.Hash[:], b.Hash[:]) })
	for _, a := range sorted {
		if index := slices.IndexFunc(sorted, a.ConflictsWith); index >= 0 && a.Kind == protocol.RootNotarize {
			return [2]simplex.Statement{a, sorted[index]}, true
		}
	}
	return pair, false
}

// submitConflict has sender submit two notarize votes of signer in the current epoch.
func (c *cluster) submitConflict(sender *testValidator, signer protocol.ValidatorID, pair [2]simplex.Statement) error {
	proof := &rootchain.RootConflict{Offender: signer, Epoch: c.head.Epoch, Statements: pair}
	for index, statement := range pair {
		proof.Signatures[index] = new(c.NewSigner(signer).SignRootVote(proof.Epoch, statement))[:]
	}
	return sender.node.SubmitAction(proof)
}

// accuseMembers has faulty submit a proof against each validator that has signed a conflict, every 10 ms for duration.
func (c *cluster) accuseMembers(faulty *testValidator, statements statementLog, duration time.Duration) (acceptedCount int) {
	const interval = 10 * time.Millisecond
	isAccused := map[protocol.ValidatorID]bool{}
	for range duration / interval {
		for _, v := range c.listOthers(faulty) {
			if isAccused[v.id] {
				continue
			}
			if pair, isFound := statements.findConflict(v.id); isFound && c.submitConflict(faulty, v.id, pair) == nil {
				isAccused[v.id] = true
			}
		}
		c.world.RunFor(interval)
	}
	return len(isAccused)
}

func countPenalties(state *rootchain.State) (count int) {
	for _, validator := range state.Validators {
		if validator.Penalty.IsActive() {
			count++
		}
	}
	return count
}

type replayOptions struct {
	isLeaderFaulty  bool // It copies the timestamp of the last lost block.
	replaysFinality bool // The members then repeat their poll, and skip the view of that block.
	revertsClocks   bool
	// proposesProofs makes the leader of the last lost block put proofs in its blocks at once, and omit the start notices for 3 s.
	proposesProofs bool
}

type replayResult struct{ conflictCount, proofCount, penaltyCount int }

// replayLostChain lets a faulty peer replay all but the last block of the lost chain, so the reverted members sign
// that block's view again, on the same parent.
func replayLostChain(t *testing.T, options replayOptions) replayResult {
	c := startClusterOf(t, 1, rootchaintest.NewNetwork(1, 7, protocol.DefaultParameters(7, 1, time.Hour)))
	statements, snapshotHeight, revert := statementLog{}, c.head.Height, takeSnapshots(c.validators)
	var blockedView protocol.View
	var omitter *testValidator
	c.blockPackets(func(packet hosttest.Packet) bool {
		statements.recordPacket(packet)
		proposal := new(simplex.Proposal)
		return packet.Kind == proposal.Kind() && codec.Decode(packet.Payload, proposal) == nil && proposal.Block.Header.View == blockedView ||
			omitter != nil && packet.Kind == new(Submission).Kind() && packet.From != omitter.id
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
	if options.proposesProofs {
		omitter, leader.node.application.isRecorded = leader, true
		c.world.After(3*time.Second, func() { omitter = nil })
	}
	proofCount := c.accuseMembers(leader, statements, 20*time.Second)

	siblingCount, conflictCount := statements.countPairs()
	require.True(t, siblingCount > 0 || options.replaysFinality, "no member has signed the view again")
	require.Greater(t, leader.node.store.head.state.Height, last.Header.Height)
	return replayResult{conflictCount, proofCount, countPenalties(leader.node.store.head.state)}
}

func TestS13NoReplayMakesARevertedValidatorSignAConflict(t *testing.T) {
	t.Parallel()
	for _, options := range []replayOptions{{}, {isLeaderFaulty: true}, {replaysFinality: true}, {isLeaderFaulty: true, replaysFinality: true}} {
		t.Run(fmt.Sprintf("%+v", options), func(t *testing.T) {
			t.Parallel()
			require.Zero(t, replayLostChain(t, options))
		})
	}
}

func TestS13RestartedValidatorsWithRevertedClocksGetNoPenalty(t *testing.T) {
	t.Parallel()
	for _, options := range []replayOptions{{}, {proposesProofs: true}, {isLeaderFaulty: true}, {isLeaderFaulty: true, proposesProofs: true}} {
		t.Run(fmt.Sprintf("%+v", options), func(t *testing.T) {
			t.Parallel()
			options.revertsClocks = true
			result := replayLostChain(t, options)
			require.NotZero(t, result.proofCount, "no conflict was submitted")
			require.Zero(t, result.penaltyCount)
		})
	}
}

func newEquivocation(state *rootchain.State) (pair [2]simplex.Statement) {
	for index := range pair {
		pair[index] = simplex.Statement{Kind: protocol.RootNotarize, View: 1, Hash: protocol.Hash{byte(index)}, Origin: protocol.Origin{Incarnation: state.GetIncarnation()}}
	}
	return pair
}

func TestS13EquivocationIsPenalizedAfterAnyNumberOfRestarts(t *testing.T) {
	t.Parallel()
	for restartCount := range testRootSize + 1 {
		t.Run(strconv.Itoa(restartCount), func(t *testing.T) {
			t.Parallel()
			c := startClusterOf(t, 1, rootchaintest.NewNetwork(1, testRootSize, protocol.DefaultParameters(testRootSize, 1, time.Hour)))
			c.crashValidators(c.validators[:restartCount]...)
			c.startValidators(c.validators[:restartCount]...)
			c.waitUntilSynced(30 * time.Second)
			c.waitUntil("every start is recorded", 2*time.Second, func() bool {
				return !slices.ContainsFunc(c.validators, func(v *testValidator) bool { return !v.node.application.isRecorded })
			})
			c.world.RunFor(time.Second)
			require.Equal(t, restartCount >= 3, c.head.CheckIncarnation(protocol.RootID{}) != nil)
			require.NoError(t, c.submitConflict(c.validators[0], 1, newEquivocation(c.head)))
			c.waitUntil("the penalty", 2*time.Second, func() bool { return countPenalties(c.head) == 1 })
		})
	}
}

// The members that refuse the proof cannot lead, so only the blocks without it can record their notices.
func TestS13ProofThatRestartedMembersRefuseHaltsNothing(t *testing.T) {
	t.Parallel()
	c := startClusterOf(t, 1, rootchaintest.NewNetwork(1, testRootSize, protocol.DefaultParameters(testRootSize, 1, time.Hour)))
	refusers := c.validators[:3]
	c.blockPackets(func(packet hosttest.Packet) bool {
		return packet.Kind == simplex.KindProposal && int(packet.From) < len(refusers)
	})
	require.NoError(t, c.submitConflict(c.validators[3], 4, newEquivocation(c.head)))
	for _, v := range refusers {
		v.node.application.isRecorded = false
	}
	c.waitUntil("the first incarnation is void", 15*time.Second, func() bool { return c.head.CheckIncarnation(protocol.RootID{}) != nil })
	require.Zero(t, countPenalties(c.head))
}

// The processes return to snapshots of their memory and clocks, so nothing shows them the revert.
func TestValidatorsResumedFromMemoryWithRevertedClocksGetNoPenalty(t *testing.T) {
	t.Parallel()
	c, lost := prepareMemorySnapshot(t, 1, 0)
	statements, faulty := statementLog{}, c.findValidator(true)
	for run, delay := range map[*cluster]time.Duration{lost: time.Millisecond, c: 20 * time.Millisecond} {
		run.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
			statements.recordPacket(packet)
			return hosttest.Link{Delay: delay}
		})
	}
	lost.world.RunFor(2 * time.Second)
	c.accuseMembers(faulty, statements, 3*time.Second)
	_, conflictCount := statements.countPairs()
	knownbug.Expect(t, "reverted-clocks", knownbug.Checks{
		Fixed: func(t testing.TB) { require.Zero(t, countPenalties(c.head)) },
		// One view has conflicts: a proposal and the votes of all members, in both orders.
		Bound: func(t testing.TB) { require.LessOrEqual(t, conflictCount, 2*(1+testRootSize)) },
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
