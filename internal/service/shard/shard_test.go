package shard_test

import (
	"bytes"
	"io"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/platform/crypto/cryptotest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/internal/service/beacon"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

func TestLostAtTheBoundaryPaymentsSettleThroughReshuffles(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, 6*time.Second)
	for n.root.Epoch < 5 {
		n.forwardTransfer(n.newTransfer())
		n.runUntil(n.isSettled, 1500*time.Millisecond)
	}
	balance, _ := n.final[1].GetBalance(n.findAccount(1).Public())
	require.Equal(t, protocol.DevelopmentBalance+protocol.Amount(n.transferCount), balance)
	require.Empty(t, n.world.GetHandlerErrors())
}

func TestS1InvalidBlockGetsNoVote(t *testing.T) {
	longtest.SkipIfShort(t)
	for name, alterBlock := range map[string]func(*protocol.ShardBlock){
		"payer signature": func(block *protocol.ShardBlock) { block.Body.Transfers[0].Signature[0] ^= 1 },
		"state root":      func(block *protocol.ShardBlock) { block.Header.StateRoot[0] ^= 1 },
		"timestamp":       func(block *protocol.ShardBlock) { block.Header.Timestamp++ },
		"epoch":           func(block *protocol.ShardBlock) { block.Header.Epoch++ },
		"incarnation":     func(block *protocol.ShardBlock) { block.Header.Incarnation[0]++ },
		"root id":         func(block *protocol.ShardBlock) { block.Header.RootID[0]++ },
		"root height":     func(block *protocol.ShardBlock) { block.Header.RootHeight = 0 },
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, longEpoch)
			term := n.getTerm()
			var proposal *shard.Proposal
			filterMessages(n, func(_ hosttest.Packet, sent *shard.Proposal) bool {
				if sent.Block.Header.TransferCount > 0 {
					proposal = sent
				}
				return proposal != nil
			})
			n.forwardTransfer(n.newTransfer())
			n.runUntil(func() bool { return proposal != nil }, time.Second)

			block := proposal.Block
			alterBlock(block)
			block.Header.PayloadRoot = block.Body.Hash()
			proposal.Signature = n.Keys[term.Leader].Identity.Sign(n.root.Network.ShardProposalMessage(block.Header.Reference()))
			filterMessages(n, func(_ hosttest.Packet, vote *shard.Vote) bool {
				require.NotEqual(t, block.Header.Hash(), vote.Block.Hash)
				return false
			})
			for _, member := range term.Committee.Members {
				n.world.SendMessage(term.Leader, member, proposal)
			}
			n.runUntil(func() bool { return n.root.GetHead(0).Height > block.Header.Height }, 5*time.Second)
			if name == "payer signature" {
				require.True(t, n.root.Validators[term.Leader].Penalty.IsBanned)
			}
		})
	}
}

func TestS1VotedBlockSurvivesPowerLoss(t *testing.T) {
	n := startNetwork(t, longEpoch)
	proposals, voteCount := make(map[protocol.Hash][]byte), 0
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		var proposal shard.Proposal
		var vote shard.Vote
		switch packet.Kind {
		case shard.KindProposal:
			require.NoError(t, codec.Decode(packet.Payload, &proposal))
			proposals[proposal.Block.Header.Hash()] = codec.Encode(&proposal.Block.Header)
		case shard.KindVote:
			require.NoError(t, codec.Decode(packet.Payload, &vote))
			if header, found := proposals[vote.Block.Hash]; found {
				require.True(t, bytes.Contains(readDurableShardData(t, n.disks[packet.From]), header))
				voteCount++
			}
		}
		return hosttest.DefaultLink()
	})
	n.runUntil(func() bool { return voteCount >= 50 }, 5*time.Second)
}

func readDurableShardData(t *testing.T, disk *storagetest.MemoryFS) []byte {
	disk = disk.Clone()
	disk.Crash(nil)
	var data bytes.Buffer
	for _, name := range disk.ListFiles() {
		if strings.HasPrefix(name, "shards/") {
			file, err := disk.Open(name)
			require.NoError(t, err)
			_, err = data.ReadFrom(io.NewSectionReader(file, 0, math.MaxInt32))
			require.NoError(t, err)
		}
	}
	return data.Bytes()
}

func TestS6RestartedLeaderResumesNoAttempt(t *testing.T) {
	n := startNetwork(t, longEpoch)
	term := n.getTerm()
	n.startValidator(term.Leader)
	filterMessages(n, func(packet hosttest.Packet, proposal *shard.Proposal) bool {
		require.False(t, packet.From == term.Leader && proposal.Block.Header.Term == term.Number)
		return false
	})
	n.runUntil(func() bool { return n.root.GetHead(0).Term > term.Number }, 4*time.Second)
}

func TestS6RestartedMemberSkipsThePipeline(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, longEpoch)
	follower, headHeight := n.getFollower(), n.root.GetHead(0).Height
	n.startValidator(follower)
	var firstVote *shard.Vote
	filterMessages(n, func(packet hosttest.Packet, vote *shard.Vote) bool {
		if packet.From == follower && firstVote == nil {
			firstVote = vote
		}
		return false
	})
	n.runUntil(func() bool { return firstVote != nil }, 12*time.Second)
	require.Greater(t, firstVote.Block.Height, headHeight+protocol.MaxPipelineDepth)
}

func TestSilentLeaderIsReplaced(t *testing.T) {
	n := startNetwork(t, longEpoch)
	term := n.getTerm()
	n.nodes[term.Leader].Crash()
	n.runUntil(func() bool { return n.getTerm().Leader != term.Leader }, 3*time.Second)
	n.forwardTransfer(n.newTransfer())
	n.runUntil(n.isSettled, 2*time.Second)
}

func TestSilentRelaysCostNoTerm(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, longEpoch)
	term := n.getTerm()
	filterMessages(n, func(packet hosttest.Packet, proposal *shard.Proposal) bool {
		return proposal.Block.Header.Shard == 0 && packet.From != term.Leader
	})
	for range 5 {
		n.forwardTransfer(n.newTransfer())
		n.runUntil(n.isSettled, 2*time.Second)
	}
	require.Equal(t, term.Number, n.getTerm().Number)
}

func TestS9LostCreditsArePulled(t *testing.T) {
	n := startNetwork(t, longEpoch)
	filterMessages(n, func(packet hosttest.Packet, _ *shard.CreditPush) bool { return packet.From == n.getTerm().Leader })
	n.forwardTransfer(n.newTransfer())
	n.runUntil(n.isSettled, 2*time.Second)
}

func TestLeaderThatAppliesNoCreditsIsReplaced(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, longEpoch)
	leader := n.root.Shards[1].Term.Leader
	filterMessages(n, func(packet hosttest.Packet, _ *shard.CreditPush) bool { return packet.To == leader })
	n.forwardTransfer(n.newTransfer())
	n.runUntil(n.isSettled, 9*time.Second)
	require.NotEqual(t, leader, n.root.Shards[1].Term.Leader)
}

func TestUnfairScoreOmittedVotesReachTheRoot(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, 8*time.Second)
	omitted, absent := n.getFollower(), n.root.Shards[1].Term.Committee.Members[0]
	n.nodes[absent].Crash()
	filterMessages(n, func(packet hosttest.Packet, _ *shard.Vote) bool { return packet.From == omitted })
	n.runUntil(func() bool { return n.root.Epoch == 4 }, time.Minute)
	for _, other := range n.root.Validators {
		require.GreaterOrEqual(t, n.root.Validators[omitted].WorkShare, other.WorkShare*99/100)
	}
	require.Less(t, n.root.Validators[absent].WorkShare, n.root.Validators[omitted].WorkShare*9/10)
}

func TestForgedForwardIsRefused(t *testing.T) {
	n := startNetwork(t, longEpoch)
	transfer := n.newTransfer()
	transfer.Signature[0] ^= 1
	n.forwardTransfer(transfer)
	require.False(t, n.world.RunUntil(n.isSettled, 2*time.Second))
	n.forwardTransfer(transfer) // Verification is asynchronous, so the error applies to the next message.
	require.False(t, n.world.RunUntil(n.isSettled, 2*time.Second))
	require.Len(t, n.world.GetHandlerErrors(), 1)
	require.ErrorIs(t, n.world.GetHandlerErrors()[0].Err, protocol.ErrInvalidSignature)
}

func TestBacklogFromEveryMemberAppliesOnce(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, longEpoch)
	var backlog ingress.Forward
	for range ingress.MaxBatchTransfers {
		backlog.Transfers = append(backlog.Transfers, n.newTransfer())
	}
	term := n.getTerm()
	for _, member := range term.Committee.Members {
		n.forwardFrom(member, backlog.Transfers...)
	}
	n.world.RunFor(2 * time.Second)
	balance, _ := n.final[1].GetBalance(backlog.Transfers[0].Payments[0].Payee)
	require.EqualValues(t, protocol.DevelopmentBalance+ingress.MaxBatchTransfers, balance)
	require.Equal(t, term.Number, n.getTerm().Number)
}

func FuzzProposal(f *testing.F) { codectest.Fuzz(f, &shard.Proposal{Block: &protocol.ShardBlock{}}) }
func FuzzVote(f *testing.F)     { codectest.Fuzz(f, &shard.Vote{}) }
func FuzzCreditPush(f *testing.F) {
	codectest.Fuzz(f, &shard.CreditPush{Delivery: &protocol.Delivery{}})
}
func FuzzTimeoutVote(f *testing.F)        { codectest.Fuzz(f, &shard.TimeoutVote{}) }
func FuzzTakeover(f *testing.F)           { codectest.Fuzz(f, &shard.Takeover{}) }
func FuzzCreditSubscription(f *testing.F) { codectest.Fuzz(f, &shard.CreditSubscription{}) }
func FuzzProposalRequest(f *testing.F)    { codectest.Fuzz(f, &shard.ProposalRequest{}) }
func FuzzCreditPull(f *testing.F)         { codectest.Fuzz(f, &shard.CreditPull{Start: 1}) }
func FuzzComparison(f *testing.F) {
	codectest.Fuzz(f, &shard.Comparison{Proposals: make([]shard.SignedProposal, 1)})
}

func TestEquivocatingLeaderIsPenalized(t *testing.T) {
	n := startNetwork(t, longEpoch)
	leader, follower := n.getTerm().Leader, n.getFollower()
	var second *shard.Proposal
	filterMessages(n, func(packet hosttest.Packet, proposal *shard.Proposal) bool {
		if second == nil && packet.To == follower {
			second = proposal
			second.Block.Header.StateRoot[0] ^= 1
			second.Signature = n.Keys[leader].Identity.Sign(n.root.Network.ShardProposalMessage(second.Block.Header.Reference()))
			n.world.After(0, func() { n.world.SendMessage(leader, follower, second) })
			return true
		}
		return false
	})
	n.runUntil(func() bool { return n.root.Validators[leader].Penalty.HasEquivocated }, 3*time.Second)
}

func TestConflictingVoterIsPenalized(t *testing.T) {
	n := startNetwork(t, longEpoch)
	follower, hasSent := n.getFollower(), false
	filterMessages(n, func(packet hosttest.Packet, vote *shard.Vote) bool {
		if packet.From == follower && !hasSent {
			hasSent = true
			vote.Block.Hash[0] ^= 1
			vote.Signature = cryptotest.NewFastBLS().Sign(n.Keys[follower].Voting, n.root.Network.ShardVoteMessage(vote.Block))
			n.world.After(0, func() { n.world.SendMessage(follower, packet.To, vote) })
		}
		return false
	})
	n.runUntil(func() bool { return n.root.Validators[follower].Penalty.HasEquivocated }, 3*time.Second)
	require.False(t, n.root.Validators[follower].Penalty.IsBanned)
}

func TestKeyGenerationHaltsTheChainPaymentsContinue(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, 4*time.Second)
	filterMessages(n, func(hosttest.Packet, *beacon.Share) bool { return true })
	n.runUntil(func() bool { return n.root.NextBeacon != nil && n.root.NextBeacon.Number >= 2 }, time.Minute)
	epoch, term := n.root.Epoch, n.getTerm()
	for id := range protocol.ValidatorID(validatorCount) {
		n.startValidator(id)
	}
	n.runUntil(func() bool { return n.root.GetHead(0).Term > term.Number+1 }, 8*time.Second)
	n.forwardTransfer(n.newTransfer())
	n.runUntil(n.isSettled, 2*time.Second)
	require.Equal(t, epoch, n.root.Epoch)
	n.world.SetLinkHook(nil)
	n.runUntil(func() bool { return n.root.Epoch > epoch }, 15*time.Second)
}
func FuzzSlotPush(f *testing.F) {
	codectest.Fuzz(f, &shard.SlotPush{Copy: &ledger.SlotCopy{}})
}
