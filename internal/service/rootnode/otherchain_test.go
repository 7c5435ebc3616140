package rootnode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

// startClusterWithIsolatedMember restarts a member within epoch, and lets no packet reach it.
func startClusterWithIsolatedMember(t *testing.T, epoch protocol.Epoch) (c *cluster, victim *testValidator, sender protocol.ValidatorID) {
	t.Parallel()
	c = startCluster(t, 1)
	c.waitUntil("the epoch", 5*time.Minute, func() bool { return c.head.Epoch == epoch })
	c.world.RunFor(2 * time.Second)
	victim = c.findValidator(true)
	c.blockPackets(func(packet hosttest.Packet) bool { return packet.To == victim.id })
	c.crashValidators(victim)
	c.startValidators(victim)
	c.world.RunFor(time.Second)
	require.Equal(t, epoch, victim.node.store.head.state.Epoch)
	return c, victim, c.listOthers(victim)[0].id
}

// signEditedBlock returns the proof of an edited header, which the committee of the original has signed.
func (c *cluster) signEditedBlock(original protocol.RootHeader, edit func(*protocol.RootHeader)) *protocol.RootProof {
	proof := &protocol.RootProof{Header: original}
	edit(&proof.Header)
	message := proof.Header.GetStatement(protocol.RootFinalize).GetMessage(original.Network, original.Epoch)
	proof.Certificate = c.Sign(c.updates[original.Height-1].State.Assignment.Root, message)
	return proof
}

func TestS25OnlyAValidProofOfATrustedEpochShowsAnotherChain(t *testing.T) {
	c, victim, sender := startClusterWithIsolatedMember(t, 6)
	proofs, store := victim.node.proofs, victim.node.store
	postdate := func(header *protocol.RootHeader) { header.Timestamp = store.head.state.Timestamp + 1 }

	forged := *store.head.block.Proof
	postdate(&forged.Header)
	require.ErrorIs(t, proofs.handleProofResponse(sender, &proofResponse{forged}), protocol.ErrInvalidProof)
	require.ErrorIs(t, victim.node.importer.handleResponse(sender, &SyncResponse{Blocks: []*FinalBlock{{Proof: &forged}}}), protocol.ErrInvalidProof)
	forged.Header.Opening = protocol.Hash{1}
	require.NoError(t, proofs.handleProofResponse(sender, &proofResponse{forged}))
	require.Empty(t, proofs.describeDivergence())

	retired := c.signEditedBlock(store.transitions.readProof(0).Header, postdate)
	require.NoError(t, proofs.handleProofResponse(sender, &proofResponse{*retired}))
	require.Empty(t, proofs.describeDivergence(), "the committee of epoch 0 had retired before the start")

	require.NoError(t, proofs.handleProofResponse(sender, &proofResponse{*c.signEditedBlock(store.head.block.Proof.Header, postdate)}))
	require.NotEmpty(t, proofs.describeDivergence())
}

func TestS25TransitionLogHoldsOnlyTheChainOfTheHead(t *testing.T) {
	c, victim, sender := startClusterWithIsolatedMember(t, 3)
	log := victim.node.store.transitions
	transitions, err := log.readRange(0, 3)
	require.NoError(t, err)
	sendTransition := func(epoch protocol.Epoch, edit func(*protocol.RootHeader)) protocol.Epoch {
		transition := &protocol.EpochTransition{Proof: *c.signEditedBlock(transitions[epoch].Proof.Header, edit), Next: transitions[epoch].Next}
		require.NoError(t, victim.node.importer.handleResponse(sender, &SyncResponse{Transitions: []*protocol.EpochTransition{transition}}))
		return log.getCount()
	}
	require.EqualValues(t, 3, sendTransition(2, func(header *protocol.RootHeader) { header.Timestamp++ }), "the head confirms the stored one")

	require.NoError(t, log.truncateLog(1))
	require.EqualValues(t, 1, sendTransition(1, func(header *protocol.RootHeader) {
		header.Opening, header.Timestamp = protocol.Hash{1}, transitions[0].Proof.Header.Timestamp
	}))
	require.EqualValues(t, 2, sendTransition(1, func(*protocol.RootHeader) {}))
	require.EqualValues(t, 2, sendTransition(2, func(header *protocol.RootHeader) { header.Timestamp++ }), "the head names another opening")
	require.EqualValues(t, 3, sendTransition(2, func(*protocol.RootHeader) {}))
}
