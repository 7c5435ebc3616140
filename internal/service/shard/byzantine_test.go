package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto/cryptotest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// newForgedPush returns credits of shard 0 for shard 1 that no header proves.
func newForgedPush(height protocol.Height, creditCount int) *shard.CreditPush {
	return &shard.CreditPush{Destination: 1, Delivery: &protocol.Delivery{Height: height, Batches: [][]protocol.Payment{make([]protocol.Payment, creditCount)}}}
}

// withholdCredits drops the valid pushes of shard 0's leader.
func (n *network) withholdCredits() {
	filterMessages(n, func(packet hosttest.Packet, push *shard.CreditPush) bool {
		return packet.From == n.getTerm().Leader && push.Delivery.Path.Count > 0
	})
}

func TestS9ForgedPushesDoNotSuppressPulls(t *testing.T) {
	n := startNetwork(t, longEpoch)
	n.withholdCredits()
	var pushForgery func()
	pushForgery = func() {
		n.world.SendMessage(n.getTerm().Leader, n.root.Shards[1].Term.Leader, newForgedPush(1, 1))
		n.world.After(200*time.Microsecond, pushForgery)
	}
	pushForgery()
	n.forwardTransfer(n.newTransfer())
	n.runUntil(n.isSettled, 2*time.Second)
}

func TestS9FullCreditBufferAdmitsPulledCredits(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, longEpoch)
	leader := n.root.Shards[1].Term.Leader
	filterMessages(n, func(packet hosttest.Packet, _ *shard.CreditPush) bool { return packet.To == leader })
	const batchCount = 8
	for batchIndex := range byte(batchCount) {
		batch := n.newTransfer()
		batch.Payments = nil
		for payeeIndex := range protocol.MaxPayees {
			batch.Payments = append(batch.Payments, protocol.Payment{Payee: protocol.Address{batchIndex, byte(payeeIndex)}, Amount: 1})
		}
		batch.Sign(n.findAccount(0))
		n.forwardTransfer(batch)
	}
	n.runUntil(func() bool { return n.root.GetHead(0).TransferCount > 0 && n.root.GetHead(0).Load.QueuedPayments == 0 }, 3*time.Second)
	// Each asked member first answers with non-final deliveries of every size, which exhaust a shared quota.
	filterMessages(n, func(_ hosttest.Packet, push *shard.CreditPush) bool { return push.Delivery.Path.Count > 0 })
	for _, member := range n.getTerm().Committee.Members {
		for hashCount := 1 << 16; hashCount > 0; hashCount /= 2 {
			push := newForgedPush(1<<40, 1)
			push.Delivery.LaterBatches = make([]protocol.Hash, hashCount)
			n.world.SendMessage(member, leader, push)
		}
		n.world.RunFor(20 * time.Millisecond)
	}
	n.withholdCredits()
	n.runUntil(func() bool { return n.root.GetHead(1).Cursors[0] > 0 }, 1500*time.Millisecond)
	require.Equal(t, leader, n.root.Shards[1].Term.Leader)
}

func TestRepeatedPullsGetBoundedAnswers(t *testing.T) {
	n := startNetwork(t, longEpoch)
	source, answerCount := n.getFollower(), 0
	filterMessages(n, func(packet hosttest.Packet, _ *shard.CreditPush) bool {
		if packet.From == source {
			answerCount++
		}
		return true
	})
	n.forwardTransfer(n.newTransfer())
	n.world.RunFor(time.Second)
	answerCount = 0
	for range 1000 {
		n.world.SendMessage(n.root.Shards[1].Term.Leader, source, &shard.CreditPull{Destination: 1})
		n.world.RunFor(time.Millisecond)
	}
	require.Positive(t, answerCount)
	require.LessOrEqual(t, answerCount, 10)
}

func TestS3SuccessorOfAnotherClosingBlockStartsAnotherAttempt(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, longEpoch)
	n.runUntil(func() bool { return n.root.Shards[0].IsHandoverDue }, longEpoch)
	term, successor := n.getTerm(), n.root.Shards[0].Successors[0]
	// The leader hands over one closing block, which gets no votes, and gives the root another with a colluders' certificate.
	var closing protocol.ShardHeader
	hasSuccessorBlock := false
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		var proposal shard.Proposal
		var vote shard.Vote
		if packet.Kind == shard.KindProposal && codec.Decode(packet.Payload, &proposal) == nil && proposal.Block.Header.Shard == 0 {
			if proposal.Block.Header.Closing {
				closing = proposal.Block.Header
			}
			hasSuccessorBlock = hasSuccessorBlock || packet.From == successor.Leader
		}
		if packet.Kind == shard.KindVote && codec.Decode(packet.Payload, &vote) == nil && vote.Block.Hash == closing.Hash() {
			return hosttest.BlockedLink()
		}
		return hosttest.DefaultLink()
	})
	n.runUntil(func() bool { return hasSuccessorBlock && n.final[0].HeaderHash() == closing.Parent }, time.Second)

	other, _ := n.final[0].Build(n.root, ledger.Draft{Term: term.NewAttempt(n.root.Height).Number, Closing: true})
	reference := other.Block.Header.Reference()
	message := n.root.Network.ShardVoteMessage(reference)
	votes := voting.NewCollector(cryptotest.NewFastBLS(), term.Committee, message)
	for _, member := range term.Committee.Members {
		votes.Add(member, cryptotest.NewFastBLS().Sign(n.Keys[member].Voting, message))
		n.world.SendMessage(term.Leader, member, &shard.Proposal{Block: other.Block, Signature: n.Keys[term.Leader].Identity.Sign(n.root.Network.ShardProposalMessage(reference))})
	}
	certificate, _ := votes.Certify(1)
	for _, member := range n.root.Assignment.Root.Members {
		n.world.SendMessage(term.Leader, member, &rootnode.Submission{Items: protocol.RootBody{Headers: []*protocol.CertifiedHeader{other.Block.Certify(certificate)}}})
	}
	n.runUntil(func() bool { return n.root.Shards[0].HeadHash == reference.Hash }, 2*time.Second)
	n.runUntil(func() bool { return n.root.GetHead(0).Term.GetIndex() == successor.GetIndex() }, n.root.Parameters.LeaderTimeout/2)
	require.Empty(t, n.listFailedLeaders())
}
