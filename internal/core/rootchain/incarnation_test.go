package rootchain_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

func (c offenderChain) newStartNotice(sender protocol.ValidatorID, nonce byte) *protocol.RootBody {
	notice := &rootchain.StartNotice{Incarnation: c.State.GetIncarnation(), Nonce: protocol.Hash{nonce}}
	return &protocol.RootBody{Operations: []*protocol.Operation{signOperation(c.State, notice, sender, c.IdentityKeys[sender])}}
}

// recordStarts commits a notice of each sender, and then an empty block.
func (c offenderChain) recordStarts(t *testing.T, nonce byte, senders ...protocol.ValidatorID) {
	for _, sender := range senders {
		require.True(t, c.Commit(c.newStartNotice(sender, nonce)).State.HasStart(sender, protocol.Hash{nonce}))
	}
	c.Commit(new(protocol.RootBody))
}

// forEachVersion runs test on a new chain of network for each protocol version.
func forEachVersion(t *testing.T, network *rootchaintest.Network, test func(t *testing.T, newChain func() offenderChain)) {
	for _, version := range []protocol.Version{0, protocol.Version5} {
		network.Genesis.ProtocolVersion = version
		t.Run(fmt.Sprint("version ", network.Genesis.GetRules().ProtocolVersion), func(t *testing.T) {
			test(t, func() offenderChain { return offenderChain{rootchaintest.NewChain(network)} })
		})
	}
}

func TestS13StartsOfAThirdOfTheRootVoidEarlierConflicts(t *testing.T) {
	forEachVersion(t, newOffenderChain().Network, func(t *testing.T, newChain func() offenderChain) { checkStartsVoidConflicts(t, newChain()) })
}

func checkStartsVoidConflicts(t *testing.T, c offenderChain) {
	proofs := []rootchain.Action{c.newShardConflict(false), c.newShardConflict(true), c.newRootConflict(protocol.RootNotarize), c.newRootConflict(protocol.RootPropose)}
	first := c.newStartNotice(0, 1)
	require.False(t, c.State.IsRepeatable(first.Operations[0]))
	for nonce := range byte(3) { // The quorum is 6 of 8, so a notarization has 4 honest signers.
		c.recordStarts(t, nonce, 0, 1, 2)
		require.NoError(t, c.State.CheckIncarnation(protocol.RootID{}))
		require.Equal(t, c.State.ProtocolVersion >= protocol.Version5, c.State.GetIncarnation() != protocol.RootID{})
	}
	require.True(t, c.State.IsRepeatable(first.Operations[0]))
	require.Empty(t, c.State.Filter(c.newStartNotice(0, 2)).Operations, "the notice is recorded")

	c.recordStarts(t, 1, 3)
	require.Equal(t, c.Updates[c.State.Height-1].State.GetRootID(), c.State.GetIncarnation())
	for _, proof := range proofs {
		require.ErrorContains(t, c.submitAction(proof), "incarnation")
	}
	require.Empty(t, c.State.Filter(first).Operations, "the notice is of the previous incarnation")
	require.NoError(t, c.submitAction(c.newForgery(9, true)))
	require.Equal(t, c.State.GetIncarnation(), c.Updates[c.State.Height].Block.Header.Incarnation)
}

func TestS13StartsCountOnlyInTheCurrentRoot(t *testing.T) {
	parameters := protocol.DefaultParameters(40, 1, 4*time.Second)
	parameters.RootSize = 4
	forEachVersion(t, rootchaintest.NewNetwork(1, 40, parameters), func(t *testing.T, newChain func() offenderChain) { checkStartsOfNextRoot(t, newChain()) })
}

func checkStartsOfNextRoot(t *testing.T, c offenderChain) {
	before := c.State
	c.Commit(&protocol.RootBody{Seed: c.SignSeed(1)})
	joiners := slices.DeleteFunc(slices.Clone(c.State.NextAssignment.Root.Members), c.State.Assignment.Root.HasMember)
	require.Empty(t, before.Filter(c.newStartNotice(joiners[0], 1)).Operations, "the sender has no seat yet")
	c.recordStarts(t, 1, joiners[:2]...)
	updates := c.CloseEpoch()
	require.NoError(t, c.State.CheckIncarnation(protocol.RootID{}))

	var err error
	c.State, err = schedule.DecodeState(c.State.Encode(), &updates[len(updates)-1].Block.Header)
	require.NoError(t, err)
	c.Commit(new(protocol.RootBody))
	require.Error(t, c.State.CheckIncarnation(protocol.RootID{}))
	require.NoError(t, c.State.CheckIncarnation(c.State.GetIncarnation()))
}

// newConflictIn returns two proposals, one in each of the incarnations.
func (c offenderChain) newConflictIn(first, second protocol.RootID) *rootchain.ShardConflict {
	sign := func(hash byte, incarnation protocol.RootID) rootchain.SignedBlock {
		return c.signBlock(protocol.BlockReference{Epoch: c.State.Epoch, Hash: protocol.Hash{hash}, Origin: protocol.Origin{Incarnation: incarnation}}, true)
	}
	return &rootchain.ShardConflict{Offender: offenderID, First: sign(0, first), Second: sign(1, second)}
}

// submitConflictAfterNotices lets a faulty fifth of a root of 100 sign a conflict, and record its notices before the proof.
func (c offenderChain) submitConflictAfterNotices(t *testing.T, nonce byte) error {
	proof := c.newConflictIn(c.State.GetIncarnation(), c.State.GetIncarnation())
	c.recordStarts(t, nonce, c.State.Assignment.Root.Members[:20]...)
	return c.submitAction(proof)
}

func TestS13EarlierRestartsOfHonestMembersVoidNoConflict(t *testing.T) {
	network := rootchaintest.NewNetwork(1, 100, protocol.DefaultParameters(100, 1, time.Hour))
	forEachVersion(t, network, func(t *testing.T, newChain func() offenderChain) {
		restartCounts := []int{13, 14}
		if network.Genesis.ProtocolVersion >= protocol.Version5 {
			restartCounts = append(restartCounts, 33, 80)
		}
		for _, restartCount := range restartCounts {
			c := newChain()
			for nonce := range byte(2) {
				c.recordStarts(t, nonce, c.State.Assignment.Root.Members[100-restartCount:]...)
			}
			isVoid := c.State.ProtocolVersion < protocol.Version5 && restartCount >= 14
			require.Equal(t, isVoid, c.submitConflictAfterNotices(t, 1) != nil, "%d restarts", restartCount)
		}
	})
}

func TestS13ConflictNeedsTwoValidIncarnations(t *testing.T) {
	c := newOffenderChain()
	var incarnations []protocol.RootID
	for sender := range protocol.ValidatorID(4) {
		incarnations = append(incarnations, c.State.GetIncarnation())
		c.recordStarts(t, 1, sender)
	}
	require.ErrorContains(t, c.submitAction(c.newConflictIn(incarnations[0], incarnations[1])), "void")
	require.ErrorContains(t, c.submitAction(c.newConflictIn(incarnations[1], incarnations[0])), "void")
	require.NoError(t, c.submitAction(c.newConflictIn(incarnations[1], incarnations[3])))
}

func TestS13NoticeOfAnEndedIncarnationCountsOnce(t *testing.T) {
	c := newOffenderChain()
	delayed := c.newStartNotice(0, 1)
	c.recordStarts(t, 1, 1)
	require.True(t, c.Commit(delayed).State.HasStart(0, protocol.Hash{1}))
	c.Commit(new(protocol.RootBody))
	c.recordStarts(t, 2, 0)
	require.Empty(t, c.State.Filter(delayed).Operations)
}

func TestS13RepeatedNoticesBoundTheStateAndVoidOnlyOldConflicts(t *testing.T) {
	const maxEndedIncarnations = 4096
	c := offenderChain{rootchaintest.NewChain(rootchaintest.NewNetwork(1, 8, protocol.DefaultParameters(8, 1, time.Hour)))}
	for index := range maxEndedIncarnations + 2 {
		c.Commit(c.newStartNotice(protocol.ValidatorID(index%2), byte(index)))
		require.NoError(t, c.State.CheckIncarnation(protocol.RootID{}))
	}
	c.Commit(new(protocol.RootBody))
	require.Error(t, c.State.CheckIncarnation(protocol.RootID{}))
	require.NoError(t, c.State.CheckIncarnation(c.Updates[4].State.GetIncarnation()))
}

func TestS13StartsOfVersion4CountInVersion5(t *testing.T) {
	d := newMembershipDriver(t, 8, 1, func(p *protocol.Parameters) { p.UpgradeNotice = 10 * time.Second }).withVersion4()
	c := offenderChain{d.Chain}
	for id := range c.IdentityKeys {
		c.IdentityKeys[id] = newOperatorKeys(id).identity
	}
	c.recordStarts(t, 1, 0, 1, 2)
	d.activateNextVersion()
	activation := slices.IndexFunc(c.Updates, func(update *rootchain.Update) bool { return update.State.ProtocolVersion == protocol.Version5 })
	require.Zero(t, c.Updates[activation].State.GetIncarnation(), "version 4 applies the block that activates")
	second := c.Commit(new(protocol.RootBody)).State.GetIncarnation()
	require.NoError(t, c.State.CheckIncarnation(protocol.RootID{}))
	c.recordStarts(t, 1, 3)
	require.Error(t, c.State.CheckIncarnation(protocol.RootID{}))
	require.NoError(t, c.State.CheckIncarnation(second))
}

func FuzzStartNotice(f *testing.F) {
	codectest.Fuzz(f, &rootchain.StartNotice{Nonce: protocol.Hash{1}})
}
