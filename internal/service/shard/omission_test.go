package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

func TestRootLeadersThatOmitHeadersEndNoTerm(t *testing.T) {
	longtest.SkipIfShort(t)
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
	term, hasTimeoutVote := n.getTerm(), false
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		var proposal shard.Proposal
		if packet.From == term.Leader && packet.Kind == shard.KindProposal && codec.Decode(packet.Payload, &proposal) == nil {
			omitted := &shard.OmittedHeader{Certified: protocol.CertifiedHeader{Header: proposal.Block.Header}}
			n.world.After(100*time.Millisecond, func() { n.world.SendMessage(term.Leader, packet.To, omitted) })
		}
		hasTimeoutVote = hasTimeoutVote || packet.Kind == shard.KindTimeoutVote
		if packet.Kind == shard.KindVote && term.Committee.HasMember(packet.From) {
			return hosttest.BlockedLink()
		}
		return hosttest.DefaultLink()
	})
	n.runUntil(func() bool { return hasTimeoutVote }, n.root.Parameters.IdleBlockInterval+n.root.Parameters.LeaderTimeout)
}

// Every member has a backlog of distinct transfers when the root resumes.
func TestL3RootStallUnderLoadCausesNoTimeoutVote(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, longEpoch)
	term, stallStart := n.getTerm(), n.world.Elapsed()+5*time.Second
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		require.NotEqual(t, shard.KindTimeoutVote, packet.Kind)
		if elapsed := n.world.Elapsed() - stallStart; packet.Kind < host.KindBaseRoot && elapsed > 0 && elapsed < 8*time.Second {
			return hosttest.BlockedLink()
		}
		return hosttest.Link{Delay: 30 * time.Millisecond}
	})
	payee := n.findAccount(1).Public()
	var payers []*protocol.SigningKey
	var funding []protocol.Payment
	for index := uint64(accountCount); len(payers) < 1500; index++ {
		if key := protocol.DeriveDevelopmentKey(index); n.root.Slots.GetOwner(key.Public()) == 0 {
			payers, funding = append(payers, key), append(funding, protocol.Payment{Payee: key.Public(), Amount: 100})
		}
	}
	signTransfer := func(payer *protocol.SigningKey, payments ...protocol.Payment) *protocol.Transfer {
		return ledgertest.SignTransfer(n.root.Network, payer, n.world.Random().Uint64(), n.world.Now().Add(ledgertest.MaxValidity/2), payments...)
	}
	for payments := range slices.Chunk(funding, protocol.MaxPayees) {
		n.forwardTransfer(signTransfer(n.findAccount(0), payments...))
	}
	n.world.RunFor(3 * time.Second)
	for index := range 1500 {
		transfer := signTransfer(payers[index%len(payers)], slices.Repeat([]protocol.Payment{{Payee: payee, Amount: 1}}, 32)...)
		options := ingress.StreamOptions{Timeout: query.MaxTimeout, OnReport: func(*ingress.Report) {}}
		n.cores[term.Committee.Members[index%term.Committee.Size()]].Ingress.OpenStream(options).Add([]*protocol.Transfer{transfer}, nil)
		n.world.RunFor(10 * time.Millisecond)
	}
	require.Less(t, n.world.Now().Sub(n.root.GetHead(0).Timestamp), 2*time.Second, "the root has resumed")
}

func FuzzOmittedHeader(f *testing.F) {
	codectest.Fuzz(f, &shard.OmittedHeader{})
}
