package verifier

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// newCommitteeOfOne returns a committee whose key follows from seed.
func newCommitteeOfOne(seed byte) (protocol.Committee, *crypto.BLSSecretKey) {
	key := crypto.NewBLSSecretKey([32]byte{seed})
	return protocol.Committee{Members: []protocol.ValidatorID{0}, Keys: []crypto.BLSPublicKey{key.Public()}}, key
}

// signTransition closes the epoch of one hour that follows previous, which is nil for epoch 0. It is later by delay, and signed
// with the key of seed 0.
func signTransition(previous *protocol.EpochTransition, next protocol.Committee, delay time.Duration) *protocol.EpochTransition {
	committee, key := newCommitteeOfOne(0)
	header := protocol.RootHeader{Kind: protocol.RootClosing, NextCommittee: next.Hash()}
	if previous != nil {
		header.Epoch, header.Opening = previous.Proof.Header.Epoch+1, previous.Proof.Header.Hash()
	}
	header.Height, header.Timestamp = protocol.RootHeight(header.Epoch+1), protocol.Timestamp(0).Add(time.Duration(header.Epoch+1)*time.Hour+delay)
	certificate, _ := voting.NewSingleCertificate(&committee, 0, key.Sign(header.GetStatement(protocol.RootFinalize).GetMessage(header.Network, header.Epoch)))
	return &protocol.EpochTransition{Proof: protocol.RootProof{Header: header, Certificate: certificate}, Next: next}
}

// retireFirstEpoch returns a light client that has applied first, and so many later transitions that it has retired epoch 0.
func retireFirstEpoch(t *testing.T, initial receipt.Checkpoint, first *protocol.EpochTransition) *receipt.LightClient {
	light := receipt.NewLightClient(crypto.NewBLS(), initial)
	require.NoError(t, light.ApplyTransition(first))
	for last := first; light.FindTransition(0) != nil; {
		last = signTransition(last, initial.Committee, 0)
		require.NoError(t, light.ApplyTransition(last))
	}
	return light
}

// Both chains of a fork have closed epoch 0, which the client has retired. A faulty node answers first. With reverted clocks,
// the lost transition is the newer one.
func TestHistoryKeepsNoTransitionOfALostChain(t *testing.T) {
	committee, _ := newCommitteeOfOne(0)
	other, _ := newCommitteeOfOne(1)
	initial, live := receipt.Checkpoint{Committee: committee}, signTransition(nil, committee, time.Minute)
	history := NewTransitionHistory(&Verifier{initial: initial, light: retireFirstEpoch(t, initial, live)})
	require.ErrorIs(t, history.ApplyTransition(signTransition(nil, other, time.Minute)), protocol.ErrInvalidProof)
	require.ErrorIs(t, history.ApplyTransition(signTransition(nil, committee, 0)), protocol.ErrInvalidProof)
	require.ErrorIs(t, history.ApplyTransition(signTransition(nil, committee, 2*time.Minute)), protocol.ErrInvalidProof)
	require.NoError(t, history.ApplyTransition(live))
	require.Equal(t, live, history.FindTransition(0))
}

// Both chains have the same committees, so each certificate is valid.
func TestLightClientMixesNoTransitionsOfTwoChains(t *testing.T) {
	committee, _ := newCommitteeOfOne(0)
	light := receipt.NewLightClient(crypto.NewBLS(), receipt.Checkpoint{Committee: committee})
	require.NoError(t, light.ApplyTransition(signTransition(nil, committee, 0)))
	live := signTransition(signTransition(nil, committee, time.Minute), committee, 0)
	require.ErrorContains(t, light.ApplyTransition(live), "is of another chain")
}

func TestBranchReplacesOnlyTheTransitionsAfterTheConfirmedEpoch(t *testing.T) {
	committee, _ := newCommitteeOfOne(0)
	common := signTransition(nil, committee, 0)
	lost, live := signTransition(common, committee, 0), signTransition(common, committee, time.Minute)
	light := receipt.NewLightClient(crypto.NewBLS(), receipt.Checkpoint{Committee: committee})
	outdated := receipt.NewLightClient(crypto.NewBLS(), light.GetCheckpoint())
	require.NoError(t, errors.Join(light.ApplyTransition(common), light.ApplyTransition(lost)))
	light.ConfirmHeader(&signTransition(live, committee, 0).Proof.Header)
	require.Zero(t, light.GetCheckpoint().Epoch, "the header does not name the applied transition")
	light.ConfirmHeader(&live.Proof.Header)
	branch := receipt.NewLightClient(crypto.NewBLS(), light.GetCheckpoint())
	require.NoError(t, branch.ApplyTransition(live))
	light.Replace(branch)
	light.Replace(outdated)
	require.Equal(t, common, light.FindTransition(0))
	require.Equal(t, live, light.FindTransition(1))
	require.False(t, light.HasTransition(&lost.Proof.Header))
}

func TestHistoryDiscardsTheTransitionsOfAReplacedBranch(t *testing.T) {
	committee, _ := newCommitteeOfOne(0)
	initial, lost, live := receipt.Checkpoint{Committee: committee}, signTransition(nil, committee, 0), signTransition(nil, committee, time.Minute)
	history := NewTransitionHistory(&Verifier{initial: initial, light: retireFirstEpoch(t, initial, lost)})
	require.NoError(t, history.ApplyTransition(lost))
	history.recent.light.Replace(retireFirstEpoch(t, initial, live))
	require.Nil(t, history.FindTransition(0))
	require.Zero(t, history.discardReplacedEntries())
	require.NoError(t, history.ApplyTransition(live))
	require.Equal(t, live, history.FindTransition(0))
}
