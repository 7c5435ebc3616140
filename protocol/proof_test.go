package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

func TestS10RootProofNeedsFinalizedDescendant(t *testing.T) {
	bls, network, committee := crypto.NewBLS(), getExampleNetwork(), newCommittee(0, 4)
	indirect := newExampleHeaderProof(t).Root
	direct := protocol.RootProof{Header: indirect.Header, Certificate: signRootVote(t, protocol.RootFinalize, &indirect.Header, 3)}
	require.NoError(t, indirect.Verify(bls, network, committee))
	require.NoError(t, direct.Verify(bls, network, committee))
	require.ErrorIs(t, direct.Verify(bls, protocol.NetworkID{1}, committee), protocol.ErrWrongNetwork)
	require.ErrorIs(t, direct.Verify(bls, network, newCommittee(1, 4)), protocol.ErrInvalidCertificate)

	for name, alter := range map[string]func(proof *protocol.RootProof, filler *protocol.RootHeader){
		"altered header":     func(p *protocol.RootProof, _ *protocol.RootHeader) { p.Header.HeadersRoot[0]++ },
		"altered descendant": func(_ *protocol.RootProof, filler *protocol.RootHeader) { filler.Timestamp++ },
		"missing descendant": func(p *protocol.RootProof, _ *protocol.RootHeader) { p.Descendants = nil },
		"filler as header":   func(p *protocol.RootProof, filler *protocol.RootHeader) { p.Header, p.Descendants = *filler, nil },
		"only notarized": func(p *protocol.RootProof, filler *protocol.RootHeader) {
			p.Certificate = signRootVote(t, protocol.RootNotarize, filler, 4)
		},
		"below quorum": func(p *protocol.RootProof, filler *protocol.RootHeader) {
			p.Certificate = signRootVote(t, protocol.RootFinalize, filler, 2)
		},
		"descendant in next epoch": func(p *protocol.RootProof, filler *protocol.RootHeader) {
			filler.Epoch++
			p.Certificate = signRootVote(t, protocol.RootFinalize, filler, 4)
		},
	} {
		proof := newExampleHeaderProof(t).Root
		alter(&proof, &proof.Descendants[0])
		require.ErrorIs(t, proof.Verify(bls, network, committee), protocol.ErrInvalidProof, name)
	}
}

func TestS10EpochTransitionAuthenticatesNextCommittee(t *testing.T) {
	bls, network, committee := crypto.NewBLS(), getExampleNetwork(), newCommittee(0, 4)
	require.NoError(t, newExampleTransition(t).Verify(bls, network, committee))
	for expected, alter := range map[string]func(*protocol.EpochTransition){
		"does not close epoch 2":  func(e *protocol.EpochTransition) { e.Proof.Header.Kind = protocol.RootOrdinary },
		"next committee has hash": func(e *protocol.EpochTransition) { e.Next.Keys[0] = committee.Keys[0] },
		"does not extend":         func(e *protocol.EpochTransition) { e.Next, e.Proof.Header.NextCommittee = *committee, committee.Hash() },
	} {
		transition := newExampleTransition(t)
		alter(transition)
		require.ErrorContains(t, transition.Verify(bls, network, committee), expected)
	}
}

func TestS3HeaderProofNeedsInclusionInRootBlock(t *testing.T) {
	proof := newExampleHeaderProof(t)
	require.NoError(t, proof.VerifyInclusion())
	require.True(t, proof.IsHead())

	proof.Header.StateRoot[0]++
	require.ErrorIs(t, proof.VerifyInclusion(), protocol.ErrInvalidProof)
}

func TestSupersededHeaderCannotBePresentedAsHead(t *testing.T) {
	proof := newExampleHeaderProof(t)
	tree := merkle.NewTree([]protocol.Hash{{1}, {2}, {3}, proof.Header.Hash()})
	proof.Root.Header.HeadersRoot, proof.Path = tree.Root(), tree.Prove(3)
	require.NoError(t, proof.VerifyInclusion())
	require.False(t, proof.IsHead())

	proof.Path.Index = int(proof.Header.Shard)
	require.ErrorIs(t, proof.VerifyInclusion(), protocol.ErrInvalidProof)
}
