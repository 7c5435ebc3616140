package shard_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

// silenceLeader blocks the messages of kinds from the leader of shard 0, once its term has a final block. It blocks no root message,
// so that the root needs no new leader too.
func (n *network) silenceLeader(kinds ...host.Kind) (isReplaced func() bool) {
	n.runUntil(func() bool { return n.root.GetHead(0).Term == n.getTerm().Number }, time.Second)
	term := n.getTerm()
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		if packet.From == term.Leader && slices.Contains(kinds, packet.Kind) {
			return hosttest.BlockedLink()
		}
		return hosttest.DefaultLink()
	})
	return func() bool { return n.getTerm().Number > term.Number }
}

func TestL3DeadLeaderIsReplacedWithinOneSecond(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, longEpoch)
	for range 4 {
		n.runUntil(n.silenceLeader(shard.KindHeartbeat, shard.KindProposal, shard.KindVote), time.Second)
	}
}

// The leader's vote makes its successor wait for a block in transit. The second then ends with a root block, so jitter would decide a timeout.
func TestL3LeaderThatOnlyVotesIsReplacedWithinOneSecondOfRootBlocks(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, longEpoch)
	for range 4 {
		isReplaced := n.silenceLeader(shard.KindHeartbeat, shard.KindProposal)
		lastHeight := n.root.Height + protocol.RootHeight(time.Second/n.root.Parameters.RootInterval)
		n.runUntil(isReplaced, time.Second+n.root.Parameters.RootInterval)
		require.LessOrEqual(t, n.root.Height, lastHeight)
	}
}

func TestL3LeaderWithoutAConnectionIsReplacedAtOnce(t *testing.T) {
	n := startNetwork(t, longEpoch)
	term, successors, hasTakenOver := n.getTerm(), n.root.Shards[0].Successors, false
	for _, id := range []protocol.ValidatorID{term.Leader, successors[0].Leader} {
		n.nodes[id].Crash()
		n.isDisconnected[id] = true
	}
	filterMessages(n, func(packet hosttest.Packet, _ *shard.Proposal) bool {
		hasTakenOver = hasTakenOver || packet.From == successors[1].Leader
		return false
	})
	n.runUntil(func() bool { return hasTakenOver }, 2*n.root.Parameters.RootInterval)
}

func TestL4DeadSuccessorIsWithdrawnBeforeItsTerm(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, longEpoch)
	term, dead := n.getTerm(), n.root.Shards[0].Successors[0].Leader
	n.nodes[dead].Crash()
	n.runUntil(func() bool { return n.getTerm().Number > term.Number }, longEpoch)
	require.NotEqual(t, dead, n.getTerm().Leader)
	require.Empty(t, n.listFailedLeaders())
}

// Each member in turn hears nothing from its leader for 750 ms, so that all of them vote within one term.
func TestL4SuspicionsAtDifferentTimesEndNoTerm(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, longEpoch)
	term := n.getTerm()
	for _, member := range term.Committee.Members {
		n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
			if packet.From == term.Leader && packet.To == member {
				return hosttest.Link{Delay: 750 * time.Millisecond}
			}
			return hosttest.DefaultLink()
		})
		n.world.RunFor(750 * time.Millisecond)
	}
	require.Equal(t, term.Number, n.getTerm().Number)
}

func TestL5NetworkWithLongAndUnevenDelaysKeepsPaying(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, seed := range []uint64{1, 85, 94, 103} {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) { checkLongAndUnevenDelays(t, seed) })
	}
}

func checkLongAndUnevenDelays(t *testing.T, seed uint64) {
	n := startSeededNetwork(t, seed, longEpoch)
	n.world.SetLinkHook(func(hosttest.Packet) hosttest.Link {
		return hosttest.Link{Delay: 300 * time.Millisecond, Jitter: time.Second}
	})
	first := n.getTerm()
	n.world.RunFor(20 * time.Second)
	height := n.root.GetHead(0).Height
	n.world.RunFor(30 * time.Second)
	require.Greater(t, n.root.GetHead(0).Height, height+15)
	require.LessOrEqual(t, n.root.Shards[0].Term.GetIndex(), first.GetIndex()+4)
}

func TestL3SharedTransferOfAnImportedPayerEndsNoTerm(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, longEpoch)
	var payers []*protocol.SigningKey
	for index := range uint64(accountCount) {
		if key := protocol.DeriveDevelopmentKey(index); n.root.Slots.GetOwner(key.Public()) == 0 {
			payers = append(payers, key)
		}
	}
	for !n.world.RunUntil(func() bool { return len(n.root.Slots.Moves) > 0 }, 100*time.Millisecond) {
		require.Less(t, n.world.Elapsed(), longEpoch)
		for _, payer := range payers {
			n.forwardTransfer(n.newTransferFrom(payer))
		}
	}
	payer := payers[slices.IndexFunc(payers, func(key *protocol.SigningKey) bool {
		return slices.Contains(n.root.Slots.Moves[0].Slots, protocol.Address(key.Public()).Slot())
	})]
	n.runUntil(func() bool { _, exists := n.final[1].GetBalance(payer.Public()); return exists }, 5*time.Second)
	n.world.RunFor(50 * time.Millisecond)
	require.Zero(t, n.root.Slots.GetOwner(payer.Public()))
	filterMessages(n, func(hosttest.Packet, *shard.TimeoutVote) bool {
		t.Error("a member expects a transfer that its shard may not debit")
		return false
	})
	n.shareTransfer(n.root.Shards[1].Term.Committee.Members[0], 1, n.newTransferFrom(payer))
	n.world.RunFor(3 * time.Second)
}

func FuzzHeartbeat(f *testing.F) { codectest.Fuzz(f, &shard.Heartbeat{Shard: 1, Term: 2}) }

// The leader sends its proposals to a bare quorum, of which a third collude and cast no timeout vote.
func TestL3MembersJudgeTheFinalBlocksThatALeaderWithholds(t *testing.T) {
	longtest.SkipIfShort(t)
	for name, ignoredKind := range map[string]host.Kind{"credits": shard.KindCreditPush, "transfers": ingress.KindForward} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, longEpoch)
			term := n.root.Shards[1].Term
			followers := slices.DeleteFunc(slices.Clone(term.Committee.Members), func(id protocol.ValidatorID) bool { return id == term.Leader })
			recipients := followers[:protocol.ShardQuorum(term.Committee.Size())-1]
			n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
				if packet.Kind == shard.KindProposal && slices.Contains(followers[len(recipients):], packet.To) ||
					packet.Kind == ignoredKind && packet.To == term.Leader || packet.Kind == shard.KindTimeoutVote && slices.Contains(recipients[:len(recipients)/3], packet.From) {
					return hosttest.BlockedLink()
				}
				return hosttest.DefaultLink()
			})
			n.forwardTransfer(n.newTransfer())
			n.shareTransfer(followers[0], 1, n.newTransferFrom(n.findAccount(1)))
			n.runUntil(func() bool { return n.root.Shards[1].Term.GetIndex() > term.GetIndex() }, 5*time.Second)
		})
	}
}

// All members outside a bare quorum get no blocks, and one inside it casts no timeout vote.
func TestL3LaggingMembersVoteAgainstSilenceAndLateStaging(t *testing.T) {
	for name, fault := range map[string]struct {
		delayedKinds   []host.Kind // To or from the leader.
		delay, timeout time.Duration
	}{
		"silence":      {[]host.Kind{shard.KindHeartbeat, shard.KindProposal}, time.Minute, time.Second},
		"late staging": {[]host.Kind{shard.KindCreditPush}, 600 * time.Millisecond, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, longEpoch)
			term, isFaulty, hasTakeover := n.root.Shards[1].Term, false, false
			followers := slices.DeleteFunc(slices.Clone(term.Committee.Members), func(id protocol.ValidatorID) bool { return id == term.Leader })
			lagging := followers[protocol.ShardQuorum(term.Committee.Size())-1:]
			n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
				hasTakeover = hasTakeover || packet.Kind == shard.KindTakeover && slices.Contains(followers[1:], packet.From)
				isTimeout := packet.Kind == shard.KindTimeoutVote || packet.Kind == shard.KindTakeover
				hasBlock := packet.Kind == shard.KindProposal || packet.Kind.GetPriority() == host.KindBaseStateSync.GetPriority()
				switch {
				case hasBlock && slices.Contains(lagging, packet.To) || isTimeout && packet.From == followers[0]:
					return hosttest.BlockedLink()
				case isFaulty && slices.Contains(fault.delayedKinds, packet.Kind) && (packet.From == term.Leader || packet.To == term.Leader):
					return hosttest.Link{Delay: fault.delay}
				}
				return hosttest.DefaultLink()
			})
			runPayments := func(duration time.Duration) {
				for endTime := n.world.Elapsed() + duration; n.world.Elapsed() < endTime && !hasTakeover; n.world.RunFor(50 * time.Millisecond) {
					n.forwardTransfer(n.newTransfer())
				}
			}
			height := n.root.GetHead(1).Height
			runPayments(4 * time.Second)
			require.Greater(t, n.root.GetHead(1).Height, height+2*protocol.MaxPipelineDepth)
			require.False(t, hasTakeover)
			isFaulty = true
			runPayments(fault.timeout)
			require.True(t, hasTakeover)
		})
	}
}
