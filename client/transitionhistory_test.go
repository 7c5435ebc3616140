package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// newCommitteeOfOne returns a committee whose key follows from seed.
func newCommitteeOfOne(seed byte) (protocol.Committee, *crypto.BLSSecretKey) {
	key := crypto.NewBLSSecretKey([32]byte{seed})
	return protocol.Committee{Members: []protocol.ValidatorID{0}, Keys: []crypto.BLSPublicKey{key.Public()}}, key
}

// signTransition closes an epoch of one hour with the key of seed 0.
func signTransition(epoch protocol.Epoch, next protocol.Committee) *protocol.EpochTransition {
	committee, key := newCommitteeOfOne(0)
	header := protocol.RootHeader{
		Epoch: epoch, Height: protocol.RootHeight(epoch + 1), Kind: protocol.RootClosing, NextCommittee: next.Hash(),
		Timestamp: protocol.Timestamp(0).Add(time.Duration(epoch+1) * time.Hour),
	}
	certificate, _ := voting.NewSingleCertificate(&committee, 0, key.Sign(header.GetStatement(protocol.RootFinalize).GetMessage(header.Network, epoch)))
	return &protocol.EpochTransition{Proof: protocol.RootProof{Header: header, Certificate: certificate}, Next: next}
}

// Both chains of a fork have closed epoch 0, which the client has retired. A faulty node answers first.
func TestHistoryKeepsNoTransitionOfALostChain(t *testing.T) {
	live, _ := newCommitteeOfOne(0)
	lost, _ := newCommitteeOfOne(1)
	initial := Checkpoint{Committee: live}
	recent := &verifier{initial: initial, light: receipt.NewLightClient(crypto.NewBLS(), initial)}
	for epoch := protocol.Epoch(0); recent.light.FindCheckpoint(0) != nil; epoch++ {
		require.NoError(t, recent.light.ApplyTransition(signTransition(epoch, live)))
	}
	history := newTransitionHistory(recent)
	_ = history.ApplyTransition(signTransition(0, lost)) // A fix may refuse it.
	require.NoError(t, history.ApplyTransition(signTransition(0, live)))
	knownbug.Expect(t, "lost-transition", func(t testing.TB) { require.Equal(t, live, history.findTransition(0).Next) })
}
