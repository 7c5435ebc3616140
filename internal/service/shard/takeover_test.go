package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto/cryptotest"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// signTakeover returns a certificate of signers for the current term of shard 0.
func (n *network) signTakeover(signers []protocol.ValidatorID) *shard.Takeover {
	term := n.getTerm()
	timeout := protocol.Timeout{Term: term.GetIndex()}
	message := n.root.Network.TimeoutMessage(timeout)
	votes := voting.NewCollector(cryptotest.NewFastBLS(), term.Committee, message)
	for _, id := range signers {
		votes.Add(id, cryptotest.NewFastBLS().Sign(n.Keys[id].Voting, message))
	}
	certificate, _ := votes.Certify(1)
	return &shard.Takeover{Timeout: timeout, Certificate: *certificate}
}

// measureSettlement returns the time that one payment takes.
func (n *network) measureSettlement() time.Duration {
	start := n.world.Elapsed()
	n.forwardTransfer(n.newTransfer())
	n.runUntil(n.isSettled, 5*time.Second)
	return n.world.Elapsed() - start
}

func TestL3SuccessorProposesWhileTheRootStalls(t *testing.T) {
	n := startNetwork(t, longEpoch)
	term, successor, hasVote := n.getTerm(), n.root.Shards[0].Successors[0], false
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		var vote shard.Vote
		if packet.Kind == shard.KindVote && codec.Decode(packet.Payload, &vote) == nil && vote.Block.Shard == 0 {
			hasVote = hasVote || vote.Block.Term.GetIndex() == successor.GetIndex()
		}
		if packet.Kind < host.KindBaseRoot {
			return hosttest.BlockedLink()
		}
		return hosttest.DefaultLink()
	})
	n.nodes[term.Leader].Crash()
	n.runUntil(func() bool { return hasVote }, time.Second)
}

// The leader gets a block certified, shows it to neither the root nor its successor, and stops.
func TestL3SuccessorKeepsACertifiedBlockThatItMustFetch(t *testing.T) {
	n := startNetwork(t, longEpoch)
	term, successor := n.getTerm(), n.root.Shards[0].Successors[0]
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		var submission rootnode.Submission
		if packet.From == term.Leader && packet.Kind == submission.Kind() && codec.Decode(packet.Payload, &submission) == nil &&
			slices.ContainsFunc(submission.Items.Headers, func(h *protocol.CertifiedHeader) bool { return h.Header.TransferCount > 0 }) {
			n.nodes[term.Leader].Crash()
			return hosttest.BlockedLink()
		}
		isProposal := packet.From == term.Leader && packet.Kind == shard.KindProposal && packet.To == successor.Leader
		if isProposal || packet.Kind == shard.KindVote && term.Committee.HasMember(packet.To) && packet.To != term.Leader && packet.To != successor.Leader {
			return hosttest.BlockedLink()
		}
		return hosttest.DefaultLink()
	})
	n.measureSettlement() // Nobody forwards the transfer again.
	n.runUntil(func() bool { return n.root.GetHead(0).Term.GetIndex() == successor.GetIndex() }, time.Second)
}

// The votes on a block reach its collectors after the successor has proposed, and before its first certificate.
func TestL4LateCertificateDisplacesNoBlockOfTheSuccessor(t *testing.T) {
	n := startNetwork(t, longEpoch)
	term, successor, height := n.getTerm(), n.root.Shards[0].Successors[0], protocol.Height(0)
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		var vote shard.Vote
		if packet.Kind != shard.KindVote || codec.Decode(packet.Payload, &vote) != nil || vote.Block.Shard != 0 {
			return hosttest.DefaultLink()
		}
		if height == 0 && vote.Block.Term == term.Number {
			height = vote.Block.Height
		}
		return hosttest.Link{Delay: 600 * time.Millisecond}
	})
	n.runUntil(func() bool { return height > 0 }, time.Second)
	n.world.RunFor(300 * time.Millisecond)
	require.Equal(t, height-1, n.root.GetHead(0).Height)
	takeover := n.signTakeover(term.Committee.Members)
	for _, member := range term.Committee.Members {
		n.world.SendMessage(successor.Leader, member, takeover)
	}
	n.runUntil(func() bool { return n.root.GetHead(0).Height >= height }, 2*time.Second)
	require.Equal(t, successor.GetIndex(), n.root.GetHead(0).Term.GetIndex())
}

func TestL3BackupsSubmitTheCertificatesThatALeaderWithholds(t *testing.T) {
	n := startNetwork(t, longEpoch)
	term, normal, hasBackupSubmitted := n.getTerm(), n.measureSettlement(), false
	filterMessages(n, func(packet hosttest.Packet, submission *rootnode.Submission) bool {
		hasHeader := slices.ContainsFunc(submission.Items.Headers, func(h *protocol.CertifiedHeader) bool { return h.Header.Shard == 0 })
		hasBackupSubmitted = hasBackupSubmitted || hasHeader && packet.From != term.Leader
		return packet.From == term.Leader
	})
	// The filter withholds nothing while term.Leader also leads the root. Only the first overdue header may be slow.
	for !hasBackupSubmitted {
		n.measureSettlement()
	}
	for range 5 {
		require.LessOrEqual(t, n.measureSettlement(), normal+n.root.Parameters.RootInterval)
	}
	require.Equal(t, term.Number, n.getTerm().Number)
}

func TestL3BackupsSubmitCertificatesWhileEveryLeaderWithholds(t *testing.T) {
	n := startNetwork(t, longEpoch)
	term, otherTerm := n.getTerm(), n.root.Shards[1].Term
	filterMessages(n, func(packet hosttest.Packet, _ *rootnode.Submission) bool {
		return packet.From == term.Leader || packet.From == otherTerm.Leader
	})
	for range 5 {
		require.LessOrEqual(t, n.measureSettlement(), 3*time.Second)
	}
	require.Equal(t, term.Number, n.getTerm().Number)
}

func TestL4SuccessorGetsNoVoteWithoutATimeoutQuorum(t *testing.T) {
	n := startNetwork(t, longEpoch)
	term, successor := n.getTerm(), n.root.Shards[0].Successors[0]
	takeover := n.signTakeover(term.Committee.Members[:protocol.TimeoutQuorum(term.Committee.Size())-1])
	filterMessages(n, func(_ hosttest.Packet, vote *shard.Vote) bool {
		require.False(t, vote.Block.Shard == 0 && vote.Block.Term >= successor.Number)
		return false
	})
	execution, _ := n.final[0].Build(n.root, ledger.Draft{Term: successor.NewAttempt(n.root.Height).Number})
	signature := n.Keys[successor.Leader].Identity.Sign(n.root.Network.ShardProposalMessage(execution.Block.Header.Reference()))
	for _, member := range term.Committee.Members {
		n.world.SendMessage(successor.Leader, member, takeover)
		n.world.SendMessage(successor.Leader, member, &shard.Proposal{Block: execution.Block, Signature: signature})
	}
	n.measureSettlement()
	require.Len(t, n.world.GetHandlerErrors(), term.Committee.Size())
	require.Equal(t, term.Number, n.getTerm().Number)
}

// A faulty successor shows its certificate to too few members for a timeout, and leaves too few for a block.
func TestL4MembersInTwoTermsReachTheSameOne(t *testing.T) {
	n := startNetwork(t, longEpoch)
	term, successor := n.getTerm(), n.root.Shards[0].Successors[0]
	takeover := n.signTakeover(term.Committee.Members)
	others := slices.DeleteFunc(slices.Clone(term.Committee.Members), func(id protocol.ValidatorID) bool { return id == term.Leader || id == successor.Leader })
	for _, member := range others[:len(others)/2] {
		n.world.SendMessage(successor.Leader, member, takeover)
	}
	n.world.RunFor(20 * time.Millisecond)
	n.nodes[successor.Leader].Crash()
	n.nodes[term.Leader].Crash()
	n.runUntil(func() bool { return n.root.GetHead(0).Term.GetIndex() > successor.GetIndex() }, 2*n.root.Parameters.LeaderTimeout)
}

func TestL4UncertifiedClosingBlockCostsOnlyItsLeadersTerm(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, longEpoch)
	n.runUntil(func() bool { return n.getTerm().Number.GetIndex() > 1 }, longEpoch)
	term, closingHashes := n.getTerm(), map[protocol.Hash]bool{}
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		var proposal shard.Proposal
		var vote shard.Vote
		if packet.From == term.Leader && packet.Kind == shard.KindProposal && codec.Decode(packet.Payload, &proposal) == nil && proposal.Block.Header.Closing {
			closingHashes[proposal.Block.Header.Hash()] = true
		}
		if packet.Kind == shard.KindVote && codec.Decode(packet.Payload, &vote) == nil && closingHashes[vote.Block.Hash] {
			return hosttest.BlockedLink()
		}
		return hosttest.DefaultLink()
	})
	n.runUntil(func() bool { return n.root.GetHead(0).Term.GetIndex() > term.GetIndex() }, longEpoch)
	require.Equal(t, []protocol.ValidatorID{term.Leader}, n.listFailedLeaders())
}

// Members end the closing term while its successor is late. Their votes on the closing block follow that certificate.
func TestL4TakeoverDropsNoBlockAfterACertifiedClosingBlock(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, longEpoch)
	n.runUntil(func() bool { return n.root.Shards[0].IsHandoverDue }, longEpoch)
	term, successor, takeover := n.getTerm(), n.root.Shards[0].Successors[0], n.signTakeover(n.getTerm().Committee.Members)
	attempts := map[protocol.TermNumber]bool{}
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		var vote shard.Vote
		switch {
		case packet.Kind != shard.KindVote || codec.Decode(packet.Payload, &vote) != nil || vote.Block.Shard != 0:
			return hosttest.DefaultLink()
		case vote.Block.Term.GetIndex() == term.GetIndex():
			return hosttest.Link{Delay: 150 * time.Millisecond}
		}
		attempts[vote.Block.Term] = true
		return hosttest.Link{Delay: 600 * time.Millisecond}
	})
	n.runUntil(func() bool { return len(attempts) > 0 }, time.Second)
	for _, member := range term.Committee.Members {
		n.world.SendMessage(term.Leader, member, takeover)
	}
	n.runUntil(func() bool { return n.root.GetHead(0).Term.GetIndex() > term.GetIndex() }, 3*time.Second)
	require.Equal(t, successor.GetIndex(), n.root.GetHead(0).Term.GetIndex())
	require.Equal(t, map[protocol.TermNumber]bool{n.root.GetHead(0).Term: true}, attempts)
}

func TestL4TwoColludersEndNoHonestTermAfterTheLoadHasFallen(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, longEpoch)
	for first := n.getTerm().Number; n.getTerm().Number == first; n.world.RunFor(100 * time.Millisecond) {
		n.forwardTransfer(n.newTransfer(), n.newTransfer(), n.newTransfer(), n.newTransfer())
	}
	term := n.getTerm()
	followers := slices.DeleteFunc(slices.Clone(term.Committee.Members), func(id protocol.ValidatorID) bool { return id == term.Leader })
	for index := range 12 {
		n.shareTransfer(followers[index%2], 0, n.newTransfer())
		n.world.RunFor(250 * time.Millisecond)
	}
	require.Empty(t, n.listFailedLeaders())
	require.Equal(t, term.Number, n.getTerm().Number)
}

// No vote reaches the leader, so its backups certify every block.
func TestLeaderKeepsProposingWhileBackupsCertifyItsBlocks(t *testing.T) {
	n := startNetwork(t, longEpoch)
	term, startHeight := n.getTerm(), n.root.GetHead(0).Height
	filterMessages(n, func(packet hosttest.Packet, _ *shard.Vote) bool { return packet.To == term.Leader })
	for n.root.GetHead(0).Height < startHeight+3*proposer.MaxUncertifiedBlocks {
		n.measureSettlement()
	}
	require.Equal(t, term.Number, n.getTerm().Number)
}
