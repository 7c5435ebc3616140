package verifier

import (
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

// signTransition closes an epoch of one hour, later by delay, with the key of seed 0.
func signTransition(epoch protocol.Epoch, next protocol.Committee, delay time.Duration) *protocol.EpochTransition {
	committee, key := newCommitteeOfOne(0)
	header := protocol.RootHeader{
		Epoch: epoch, Height: protocol.RootHeight(epoch + 1), Kind: protocol.RootClosing, NextCommittee: next.Hash(),
		Timestamp: protocol.Timestamp(0).Add(time.Duration(epoch+1)*time.Hour + delay),
	}
	certificate, _ := voting.NewSingleCertificate(&committee, 0, key.Sign(header.GetStatement(protocol.RootFinalize).GetMessage(header.Network, epoch)))
	return &protocol.EpochTransition{Proof: protocol.RootProof{Header: header, Certificate: certificate}, Next: next}
}

// retireFirstEpoch returns a light client that has applied first, and so many later transitions that it has retired epoch 0.
func retireFirstEpoch(t *testing.T, initial receipt.Checkpoint, first *protocol.EpochTransition) *receipt.LightClient {
	light := receipt.NewLightClient(crypto.NewBLS(), initial)
	require.NoError(t, light.ApplyTransition(first))
	for light.FindCheckpoint(0) != nil {
		require.NoError(t, light.ApplyTransition(signTransition(light.GetEpoch(), initial.Committee, 0)))
	}
	return light
}

// Both chains of a fork have closed epoch 0, which the client has retired. A faulty node answers first.
func TestHistoryKeepsNoTransitionOfALostChain(t *testing.T) {
	committee, _ := newCommitteeOfOne(0)
	other, _ := newCommitteeOfOne(1)
	initial, live := receipt.Checkpoint{Committee: committee}, signTransition(0, committee, time.Minute)
	history := NewTransitionHistory(&Verifier{initial: initial, light: retireFirstEpoch(t, initial, live)})
	require.ErrorIs(t, history.ApplyTransition(signTransition(0, other, time.Minute)), protocol.ErrInvalidProof)
	require.ErrorIs(t, history.ApplyTransition(signTransition(0, committee, 0)), protocol.ErrInvalidProof)
	require.NoError(t, history.ApplyTransition(live))
	require.Equal(t, live, history.FindTransition(0))
}

// Both chains have the same committees, so the light client has passed the lost transition without an error.
func TestHistoryAcceptsTheLiveTransitionAfterTheLightClientAppliedALostOne(t *testing.T) {
	committee, _ := newCommitteeOfOne(0)
	initial, live := receipt.Checkpoint{Committee: committee}, signTransition(0, committee, time.Minute)
	history := NewTransitionHistory(&Verifier{initial: initial, light: retireFirstEpoch(t, initial, signTransition(0, committee, 0))})
	require.NoError(t, history.ApplyTransition(live))
	require.Equal(t, live, history.FindTransition(0))
}

func TestHistoryDiscardsTheTransitionsOfAReplacedBranch(t *testing.T) {
	committee, _ := newCommitteeOfOne(0)
	initial, lost, live := receipt.Checkpoint{Committee: committee}, signTransition(0, committee, 0), signTransition(0, committee, time.Minute)
	history := NewTransitionHistory(&Verifier{initial: initial, light: retireFirstEpoch(t, initial, lost)})
	require.NoError(t, history.ApplyTransition(lost))
	history.recent.light.Replace(retireFirstEpoch(t, initial, live))
	require.Nil(t, history.FindTransition(0))
	require.Zero(t, history.discardReplacedEntries())
	require.NoError(t, history.ApplyTransition(live))
	require.Equal(t, live, history.FindTransition(0))
}
