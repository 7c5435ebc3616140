package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// signPaymentWithLeaf returns a small payment to a payee in a run that an earlier payment has made shard 0 remember.
func (n *network) signPaymentWithLeaf() *protocol.Transfer {
	payees := make(map[byte]protocol.Address) // By partition.
	for index := 0; ; index++ {
		var payee protocol.Address = ledgertest.FindAccount(n.root.Slots.SlotTable, 1, index).Public()
		partition := payee.AccountKey()[0] >> (8 - protocol.TableAccounts.GetLayout().PartitionBits)
		if earlier, found := payees[partition]; found {
			n.requireSettled(n.getFollower(), n.signPayments(n.findAccount(0), fee, protocol.Payment{Payee: earlier, Amount: 5}))
			return n.signPayments(n.findAccount(0), fee, protocol.Payment{Payee: payee, Amount: 5})
		}
		payees[partition] = payee
	}
}

// Each member first gets a copy of the proposal without its leaves. Another member cannot sign that copy, so it displaces
// nothing. The leader can, and gets no vote.
func TestS23ProposalWithoutItsLeavesGetsNoVote(t *testing.T) {
	for _, isLeaderFaulty := range []bool{false, true} {
		n := startPricedNetwork(t)
		transfer, term := n.signPaymentWithLeaf(), n.getTerm()
		var reference protocol.BlockReference
		voters := make(map[protocol.ValidatorID]bool)
		n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
			var proposal shard.Proposal
			var vote shard.Vote
			if packet.Kind == shard.KindVote && codec.Decode(packet.Payload, &vote) == nil && vote.Block == reference && packet.From != term.Leader {
				voters[packet.From] = true
			}
			hasLeaves := func(transfer *protocol.Transfer) bool { return len(transfer.Witness.GetLeaves()) > 0 }
			if packet.Kind != shard.KindProposal || codec.Decode(packet.Payload, &proposal) != nil || !slices.ContainsFunc(proposal.Block.Body.Transfers, hasLeaves) {
				return hosttest.DefaultLink()
			}
			sender := n.getFollower()
			if proposal.Block, reference = codec.Clone(proposal.Block), proposal.Block.Header.Reference(); isLeaderFaulty {
				sender, proposal.LeavesSignature = term.Leader, n.Keys[term.Leader].Identity.Sign(n.root.Network.LeavesMessage(proposal.Block))
			}
			n.world.After(0, func() { n.world.SendMessage(sender, packet.To, &proposal) })
			return hosttest.Link{Delay: 100 * time.Millisecond}
		})
		n.submitTransfer(n.getFollower(), transfer)
		n.runUntil(func() bool { return reference.Height > 0 }, time.Second)
		n.world.RunFor(250 * time.Millisecond)
		require.Len(t, voters, map[bool]int{false: term.Committee.Size() - 1, true: 0}[isLeaderFaulty])
	}
}
