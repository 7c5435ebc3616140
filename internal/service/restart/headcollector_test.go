package restart

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

// The collector opens its batch at an old head, and gets the first vote before it has the voter's new key.
func TestS6CollectorCountsTheVoteOfAReplacedKey(t *testing.T) {
	const requester, voter = 1, 3
	n, replaced := newScriptNode(t), rootchaintest.NewNetwork(2, 4, protocol.DefaultParameters(4, 1, time.Hour))
	n.network.VotingKeys[voter] = replaced.VotingKeys[voter]
	deliverMessage := func(from protocol.ValidatorID, message host.Message) {
		n.world.DeliverPacket(hosttest.Packet{From: from, To: 0, Kind: message.Kind(), Payload: codec.Encode(message)})
	}
	var result HeadResult
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		if query := new(HeadQuery); packet.To == voter && packet.Kind == KindHeadQuery && codec.Decode(packet.Payload, query) == nil {
			deliverMessage(voter, &HeadVote{query.HeadSubject, n.network.NewSigner(voter).SignHeadVote(query.NonceRoot, 0, 0)})
		} else if packet.To == requester && packet.Kind == KindHeadResult {
			require.NoError(t, codec.Decode(packet.Payload, &result))
		}
		return hosttest.BlockedLink()
	})
	isCounted := func() bool {
		for range 5 {
			deliverMessage(requester, &HeadRequest{Nonce: protocol.Hash{1}})
			n.world.RunFor(time.Second)
		}
		return result.Certificates[0].Votes.Signers.Has(voter)
	}
	n.startProcess()
	require.False(t, isCounted())
	n.state.Validators[voter].VotingKey = replaced.VotingKeys[voter].Public()
	require.True(t, isCounted())
}
