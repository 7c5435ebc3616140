package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

func newExampleMembershipRequest() *protocol.MembershipRequest {
	identity, voting := crypto.NewSigningKey([32]byte{1}), crypto.NewBLSSecretKey([32]byte{1})
	request := &protocol.MembershipRequest{Sequence: 2, Info: protocol.ValidatorInfo{
		Identity: identity.Public(), VotingKey: voting.Public(), Possession: voting.ProvePossession(), PeerAddress: "peer.invalid:7000",
	}}
	request.Sign(protocol.NetworkID{1}, identity, voting)
	return request
}

func TestMembershipRequestIsValidOnOneNetwork(t *testing.T) {
	require.NoError(t, newExampleMembershipRequest().Verify(protocol.NetworkID{1}))
	require.ErrorContains(t, newExampleMembershipRequest().Verify(protocol.NetworkID{2}), "not signed")
}

func FuzzMembershipRequest(f *testing.F) { codectest.Fuzz(f, newExampleMembershipRequest()) }

func FuzzHeartbeat(f *testing.F) { codectest.Fuzz(f, &protocol.Heartbeat{Validator: 1, Timestamp: 2}) }
