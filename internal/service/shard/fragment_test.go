package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/broadcast"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

type fragment = broadcast.Fragment[*shard.Proposal]

func codeAllBlocks(parameters *protocol.Parameters) { parameters.FragmentSize = 200 }

func TestCodedBlocksSettleAcrossEpochs(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, 6*time.Second, codeAllBlocks)
	filterMessages(n, func(hosttest.Packet, *shard.Proposal) bool { return true })
	for n.root.Epoch < 3 {
		n.forwardTransfer(n.newTransfer())
		n.runUntil(n.isSettled, 1500*time.Millisecond)
	}
	require.Empty(t, n.world.GetHandlerErrors())
}

func TestFaultyRelaysCostNoTerm(t *testing.T) {
	longtest.SkipIfShort(t)
	for name, test := range map[string]struct {
		faultyCount         int
		isCorrupt           bool
		expectsDirectRepair bool
	}{
		"parity covers two": {faultyCount: 2},
		"corrupt fragments": {faultyCount: 2, isCorrupt: true},
		"no honest relay":   {faultyCount: validatorCount, expectsDirectRepair: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, longEpoch, codeAllBlocks)
			term, hasDirectRepair := n.getTerm(), false
			var faulty []protocol.ValidatorID
			filterMessages(n, func(packet hosttest.Packet, f *fragment) bool {
				if f.Manifest.Slot.Stream != 0 || packet.From == term.Leader || f.Manifest.Commitment.Verify(&f.Part) != nil {
					hasDirectRepair = hasDirectRepair || packet.From == term.Leader && len(f.ForwardTo) == 0
					return false
				}
				if len(faulty) < test.faultyCount && !slices.Contains(faulty, packet.From) {
					faulty = append(faulty, packet.From)
				}
				isFaulty := slices.Contains(faulty, packet.From)
				if isFaulty && test.isCorrupt {
					f.Part.Data[0]++
					n.world.SendMessage(packet.From, packet.To, f)
				}
				return isFaulty
			})
			for range 3 {
				n.forwardTransfer(n.newTransfer())
				n.runUntil(n.isSettled, 3*time.Second)
			}
			require.Equal(t, term.Number, n.getTerm().Number)
			require.Equal(t, test.expectsDirectRepair, hasDirectRepair)
			require.Equal(t, test.isCorrupt, len(n.world.GetHandlerErrors()) > 0)
		})
	}
}

func TestMemberWithoutRootBlocksDeclinesProposals(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, longEpoch, codeAllBlocks, func(parameters *protocol.Parameters) { parameters.IdleBlockInterval = parameters.BlockInterval })
	leader, member := n.getTerm().Leader, n.getFollower()
	countPauses := func() int {
		return n.world.GetTraffic(leader, new(broadcast.Pause[*shard.Proposal]).Kind()).ReceivedMessages
	}
	startupCount := countPauses()
	n.world.RunFor(2 * time.Second)
	require.Equal(t, startupCount, countPauses())
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		if packet.To == member && packet.Kind < host.KindBaseShard {
			return hosttest.BlockedLink()
		}
		return hosttest.DefaultLink()
	})
	n.runUntil(func() bool { return countPauses() > startupCount }, 10*time.Second)
}

func TestSlowMemberWithAnOldRootStateAnswersHeartbeatsWithPauses(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, isSlow := range []bool{false, true} {
		n := startNetwork(t, longEpoch)
		member, pauseCount := n.getFollower(), 0
		n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
			if packet.From == member && packet.Kind == new(broadcast.Pause[*shard.Proposal]).Kind() {
				pauseCount++
			}
			if packet.To == member && packet.Kind != shard.KindHeartbeat {
				return hosttest.BlockedLink()
			}
			return hosttest.DefaultLink()
		})
		n.world.RunFor(n.root.Parameters.RootInterval)
		n.cores[member].Shards.ObserveRoot(&rootchain.Update{State: n.root, SyncedHeight: n.root.Height, IsSlow: isSlow})
		pauseCount = 0
		n.world.RunFor(n.root.Parameters.LeaderTimeout / 2)
		require.Zero(t, pauseCount)
		n.world.RunFor(n.root.Parameters.LeaderTimeout)
		require.Equal(t, isSlow, pauseCount > 0)
	}
}

func TestPausedSuccessorReceivesTheClosingBlock(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, 30*time.Second, codeAllBlocks, func(parameters *protocol.Parameters) { parameters.IdleBlockInterval = parameters.BlockInterval })
	term, successor, startTime := n.getTerm(), n.root.Shards[0].Successors[0].Leader, n.world.Elapsed()
	var closingTime, firstBlockTime time.Duration
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		link := hosttest.DefaultLink()
		if packet.From == successor && packet.Kind == new(shard.Vote).Kind() {
			return hosttest.BlockedLink() // A leader ignores the pauses of its signers.
		}
		if f := new(fragment); packet.Kind == f.Kind() && codec.Decode(packet.Payload, f) == nil && f.Manifest.Slot.Stream == 0 && len(f.ForwardTo) > 0 {
			if f.Manifest.Slot.Term == uint64(term.Number) {
				closingTime = n.world.Elapsed()
			} else if firstBlockTime == 0 {
				firstBlockTime = n.world.Elapsed()
			}
		}
		if elapsed := n.world.Elapsed() - startTime; packet.To == successor && elapsed < 2*time.Second {
			link.Delay += elapsed / 2
		}
		return link
	})
	n.runUntil(func() bool { return firstBlockTime > 0 }, time.Minute)
	require.Positive(t, n.world.GetTraffic(successor, new(broadcast.Pause[*shard.Proposal]).Kind()).SentBytes)
	require.Equal(t, successor, n.root.Shards[0].GetNewestTerm().Leader)
	require.Less(t, firstBlockTime-closingTime, n.root.Parameters.RootInterval)
}
