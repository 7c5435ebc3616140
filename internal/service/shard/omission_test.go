package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

func TestRootLeadersThatOmitHeadersEndNoTerm(t *testing.T) {
	n := startNetwork(t, longEpoch)
	term := n.getTerm()
	omissionEnd := n.world.Elapsed() + 4*n.root.Parameters.RootTimeout
	filterMessages(n, func(_ hosttest.Packet, submission *rootnode.Submission) bool {
		return len(submission.Items.Headers) > 0 && n.world.Elapsed() < omissionEnd
	})
	n.forwardTransfer(n.newTransfer())
	n.runUntil(n.isSettled, 8*time.Second)
	n.world.RunFor(2 * time.Second)
	require.Equal(t, term.Number, n.getTerm().Number)
}

func TestLeaderThatStopsWithABlockInFlightIsReplacedEarly(t *testing.T) {
	n := startNetwork(t, longEpoch)
	term := n.getTerm()
	filterMessages(n, func(packet hosttest.Packet, _ *shard.Vote) bool {
		if packet.To == term.Leader && packet.From != term.Leader && n.transferCount > 10 {
			n.nodes[term.Leader].Crash()
		}
		return false
	})
	for n.nodes[term.Leader].IsRunning() {
		n.forwardTransfer(n.newTransfer())
		n.world.RunFor(50 * time.Millisecond)
	}
	n.runUntil(func() bool { return n.getTerm().Number > term.Number }, n.root.Parameters.LeaderTimeout)
}

func TestMembersSubmitNoHeadersWhileTheRootStalls(t *testing.T) {
	n := startNetwork(t, longEpoch)
	term, omittedCount := n.getTerm(), 0
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		switch submission := new(rootnode.Submission); {
		case packet.Kind < host.KindBaseRoot:
			return hosttest.BlockedLink()
		case packet.Kind == shard.KindOmittedHeader && packet.From == term.Leader:
			omittedCount++
		case packet.Kind == submission.Kind() && packet.From != term.Leader && term.Committee.HasMember(packet.From):
			require.NoError(t, codec.Decode(packet.Payload, submission))
			require.Empty(t, submission.Items.Headers)
		}
		return hosttest.DefaultLink()
	})
	n.forwardTransfer(n.newTransfer())
	n.world.RunFor(4 * time.Second)
	require.Positive(t, omittedCount)
}

func TestOmittedHeaderNeedsAValidCertificate(t *testing.T) {
	n := startNetwork(t, longEpoch)
	filterMessages(n, func(hosttest.Packet, *shard.Vote) bool { return true })
	n.world.RunFor(n.root.Parameters.LeaderTimeout / 2)
	term := n.getTerm()
	header := protocol.ShardHeader{Term: term.Number, Height: n.root.GetHead(0).Height + 1, Parent: n.root.Shards[0].HeadHash}
	n.world.SendMessage(term.Leader, n.getFollower(), &shard.OmittedHeader{Certified: protocol.CertifiedHeader{Header: header}})
	n.runUntil(func() bool { return len(n.world.GetHandlerErrors()) > 0 }, time.Second)
	require.ErrorContains(t, n.world.GetHandlerErrors()[0], "omitted header")
}

func FuzzOmittedHeader(f *testing.F) {
	codectest.Fuzz(f, &shard.OmittedHeader{})
}
