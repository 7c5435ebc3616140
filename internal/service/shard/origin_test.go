package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/protocol"
)

func TestLeaderAnswersNoOriginOutsideItsCommittee(t *testing.T) {
	n := startNetwork(t, longEpoch)
	term, outsider := n.getTerm(), n.root.Shards[1].Term.Leader
	var recipients []protocol.ValidatorID
	filterMessages(n, func(packet hosttest.Packet, _ *ingress.Acknowledgement) bool {
		recipients = append(recipients, packet.To)
		return false
	})
	for _, origin := range []protocol.ValidatorID{outsider, n.getFollower()} {
		n.world.SendMessage(n.getFollower(), term.Leader, &ingress.Forward{Origin: origin, Term: term.Number, Transfers: []*protocol.Transfer{n.newTransfer()}})
	}
	n.world.RunFor(time.Second)
	require.Equal(t, []protocol.ValidatorID{n.getFollower()}, recipients)
}
