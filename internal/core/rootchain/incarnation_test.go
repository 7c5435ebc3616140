package rootchain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/lab/knownbug"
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

func TestS13StartsOfAThirdOfTheRootVoidEarlierConflicts(t *testing.T) {
	c := newOffenderChain()
	proofs := []rootchain.Action{c.newShardConflict(false), c.newShardConflict(true), c.newRootConflict(protocol.RootNotarize), c.newRootConflict(protocol.RootPropose)}
	first := c.newStartNotice(0, 1)
	require.False(t, c.State.IsRepeatable(first.Operations[0]))
	for nonce := range byte(3) { // The quorum is 6 of 8, so a notarization has 4 honest signers.
		c.recordStarts(t, nonce, 0, 1, 2)
		require.Zero(t, c.State.GetIncarnation())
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
	c := offenderChain{rootchaintest.NewChain(rootchaintest.NewNetwork(1, 40, parameters))}
	before := c.State
	c.Commit(&protocol.RootBody{Seed: c.SignSeed(1)})
	joiners := slices.DeleteFunc(slices.Clone(c.State.NextAssignment.Root.Members), c.State.Assignment.Root.HasMember)
	require.Empty(t, before.Filter(c.newStartNotice(joiners[0], 1)).Operations, "the sender has no seat yet")
	c.recordStarts(t, 1, joiners[:2]...)
	updates := c.CloseEpoch()
	require.Zero(t, c.State.GetIncarnation())

	var err error
	c.State, err = schedule.DecodeState(c.State.Encode(), &updates[len(updates)-1].Block.Header)
	require.NoError(t, err)
	require.NotZero(t, c.Commit(new(protocol.RootBody)).State.GetIncarnation())
}

// submitConflictAfterNotices lets a faulty fifth of a root of 100 sign a conflict, and record its notices before the proof.
func (c offenderChain) submitConflictAfterNotices(t *testing.T, nonce byte) error {
	proof := &rootchain.ShardConflict{Offender: offenderID}
	for index, signed := range []*rootchain.SignedBlock{&proof.First, &proof.Second} {
		origin := protocol.Origin{Incarnation: c.State.GetIncarnation()}
		*signed = c.signBlock(protocol.BlockReference{Hash: protocol.Hash{byte(index)}, Origin: origin}, true)
	}
	c.recordStarts(t, nonce, c.State.Assignment.Root.Members[:20]...)
	return c.submitAction(proof)
}

func TestS13EarlierRestartsOfHonestMembersVoidNoConflict(t *testing.T) {
	newRestartedChain := func(restartCount int) offenderChain {
		c := offenderChain{rootchaintest.NewChain(rootchaintest.NewNetwork(1, 100, protocol.DefaultParameters(100, 1, time.Hour)))}
		c.recordStarts(t, 1, c.State.Assignment.Root.Members[100-restartCount:]...)
		return c
	}
	belowThresholdErr := newRestartedChain(13).submitConflictAfterNotices(t, 1)
	c := newRestartedChain(14)
	firstErr := c.submitConflictAfterNotices(t, 1)
	secondErr := c.submitConflictAfterNotices(t, 2)
	knownbug.Expect(t, "voided-conflicts", knownbug.Checks{
		Fixed: func(t testing.TB) { require.NoError(t, firstErr) },
		Bound: func(t testing.TB) {
			require.NoError(t, belowThresholdErr)
			require.NoError(t, secondErr, "the same restarts have voided a second conflict")
		},
	})
}

func FuzzStartNotice(f *testing.F) {
	codectest.Fuzz(f, &rootchain.StartNotice{Nonce: protocol.Hash{1}})
}
