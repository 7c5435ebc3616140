package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/platform/erasure"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

func codeAllBlocks(parameters *protocol.Parameters) { parameters.MinCodedBlockSize = 1 }

func TestCodedBlocksSettleAcrossEpochs(t *testing.T) {
	n := startNetwork(t, 6*time.Second, codeAllBlocks)
	filterMessages(n, func(hosttest.Packet, *shard.Proposal) bool { return true })
	for n.root.Epoch < 3 {
		n.forwardTransfer(n.newTransfer())
		n.runUntil(n.isSettled, 1500*time.Millisecond)
	}
	require.Empty(t, n.world.GetHandlerErrors())
}

func TestFaultyRelaysCostNoTerm(t *testing.T) {
	for name, test := range map[string]struct {
		faultyCount         int
		isCorrupt           bool
		expectsDirectRepair bool
	}{
		"parity covers one":  {faultyCount: 1},
		"corrupt fragments":  {faultyCount: 1, isCorrupt: true},
		"a spare covers two": {faultyCount: 2},
		"no honest relay":    {faultyCount: validatorCount, expectsDirectRepair: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, longEpoch, codeAllBlocks)
			term, hasDirectRepair := n.getTerm(), false
			var faulty []protocol.ValidatorID
			filterMessages(n, func(packet hosttest.Packet, fragment *shard.Fragment) bool {
				if fragment.Manifest.Block.Shard != 0 || packet.From == term.Leader || fragment.Manifest.Commitment.Verify(&fragment.Part) != nil {
					hasDirectRepair = hasDirectRepair || packet.From == term.Leader && !fragment.IsForRelay
					return false
				}
				if len(faulty) < test.faultyCount && !slices.Contains(faulty, packet.From) {
					faulty = append(faulty, packet.From)
				}
				isFaulty := slices.Contains(faulty, packet.From)
				if isFaulty && test.isCorrupt {
					fragment.Part.Data[0]++
					n.world.SendMessage(packet.From, packet.To, fragment)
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

func TestNewLeaderAvoidsAnInactiveRelay(t *testing.T) {
	n := startNetwork(t, longEpoch, codeAllBlocks, func(parameters *protocol.Parameters) {
		// Each interval must hold a sample's report, or live members count as inactive and too few relays remain.
		parameters.TermDuration, parameters.SampleInterval = 8*time.Second, 2*time.Second
	})
	term := n.getTerm()
	silent := slices.DeleteFunc(rootchain.RankByCapacity(n.root, term.Committee), func(id protocol.ValidatorID) bool { return id == term.Leader })[0]
	filterMessages(n, func(packet hosttest.Packet, fragment *shard.Fragment) bool {
		require.False(t, packet.To == silent && fragment.IsForRelay && fragment.Manifest.Block.Term > term.Number)
		return false
	})
	n.nodes[silent].Crash()
	n.runUntil(func() bool { return n.root.GetHead(0).Term > term.Number }, 12*time.Second)
}

func TestDirectProposalIsNotRelayed(t *testing.T) {
	n := startNetwork(t, longEpoch)
	leader, firstHeight := n.getTerm().Leader, n.root.GetHead(0).Height+3
	filterMessages(n, func(packet hosttest.Packet, proposal *shard.Proposal) bool {
		if header := &proposal.Block.Header; header.Shard != 0 || header.Height < firstHeight {
			return false
		}
		require.Equal(t, leader, packet.From)
		if proposal.IsDirect {
			return false
		}
		proposal.IsDirect = true
		n.world.SendMessage(leader, packet.To, proposal)
		return true
	})
	n.runUntil(func() bool { return n.root.GetHead(0).Height > firstHeight }, 6*time.Second)
}

func TestManifestOfAnotherMemberIsRefused(t *testing.T) {
	n := startNetwork(t, longEpoch, codeAllBlocks)
	term, fragment := n.getTerm(), newExampleFragment()
	fragment.Manifest.Block = protocol.BlockReference{Term: term.Number, Height: n.root.GetHead(0).Height + 4}
	fragment.Manifest.Signature = n.Keys[n.getFollower()].Identity.Sign(n.root.Network.ManifestMessage(fragment.Manifest.Block, &fragment.Manifest.Commitment))
	for _, member := range term.Committee.Members {
		n.world.SendMessage(n.getFollower(), member, fragment)
	}
	n.runUntil(func() bool { return n.root.GetHead(0).Height > fragment.Manifest.Block.Height }, 6*time.Second)
	require.Equal(t, term.Number, n.getTerm().Number)
	require.Len(t, n.world.GetHandlerErrors(), term.Committee.Size())
}

func TestCodedProposalMustMatchItsManifest(t *testing.T) {
	n := startNetwork(t, longEpoch)
	term, member := n.getTerm(), n.getFollower()
	var proposal *shard.Proposal
	filterMessages(n, func(_ hosttest.Packet, sent *shard.Proposal) bool {
		if proposal == nil && sent.Block.Header.Shard == 0 && sent.Block.Header.Height > 3 {
			proposal = sent
		}
		return proposal != nil
	})
	n.runUntil(func() bool { return proposal != nil }, 6*time.Second)
	hasVoted := false
	filterMessages(n, func(packet hosttest.Packet, vote *shard.Vote) bool {
		hasVoted = hasVoted || packet.From == member && vote.Block == proposal.Block.Header.Reference()
		return false
	})
	commitment, parts := erasure.Encode(codec.Encode(proposal), 1)
	manifest := shard.Manifest{Block: proposal.Block.Header.Reference(), Commitment: commitment}
	manifest.Block.Height++
	manifest.Signature = n.Keys[term.Leader].Identity.Sign(n.root.Network.ManifestMessage(manifest.Block, &commitment))
	for _, part := range parts {
		n.world.SendMessage(term.Leader, member, &shard.Fragment{Manifest: manifest, Part: part})
	}
	n.world.RunFor(n.root.Parameters.BlockInterval) // The leader's retry comes later.
	require.False(t, hasVoted)
}

func TestFragmentFarFromTheHeadPausesItsRelay(t *testing.T) {
	n := startNetwork(t, longEpoch)
	n.runUntil(func() bool { return n.root.GetHead(0).Height > protocol.MaxPipelineDepth }, 10*time.Second)
	head := n.root.GetHead(0).Height
	for height, expected := range map[protocol.Height]bool{1: true, head: false, head + 2*protocol.MaxPipelineDepth: true} {
		isPaused, fragment := false, newExampleFragment()
		filterMessages(n, func(hosttest.Packet, *shard.RelayPause) bool {
			isPaused = true
			return true
		})
		fragment.Manifest.Block.Height = height
		n.world.SendMessage(n.getTerm().Leader, n.getFollower(), fragment)
		n.world.RunFor(50 * time.Millisecond)
		require.Equal(t, expected, isPaused, "height %d", height)
	}
}

func TestRelayPauseLastsOneLeaderTimeout(t *testing.T) {
	n := startNetwork(t, longEpoch, codeAllBlocks)
	term, paused, hasFragment := n.getTerm(), n.getFollower(), false
	for _, member := range term.Committee.Members {
		n.world.SendMessage(paused, member, &shard.RelayPause{})
	}
	n.world.RunFor(n.root.Parameters.LeaderTimeout / 10)
	filterMessages(n, func(packet hosttest.Packet, _ *shard.Fragment) bool {
		hasFragment = hasFragment || packet.To == paused && packet.From != term.Leader
		return false
	})
	n.world.RunFor(n.root.Parameters.LeaderTimeout * 8 / 10)
	require.False(t, hasFragment)
	n.runUntil(func() bool { return hasFragment }, n.root.Parameters.LeaderTimeout)
}

func newExampleFragment() *shard.Fragment {
	commitment, parts := erasure.Encode(codec.Encode(&shard.Proposal{Block: &protocol.ShardBlock{}}), 1)
	return &shard.Fragment{Manifest: shard.Manifest{Commitment: commitment}, Part: parts[0]}
}

func FuzzFragment(f *testing.F)        { codectest.Fuzz(f, newExampleFragment()) }
func FuzzFragmentRequest(f *testing.F) { codectest.Fuzz(f, &shard.FragmentRequest{Held: 5}) }
func FuzzRelayPause(f *testing.F)      { codectest.Fuzz(f, &shard.RelayPause{Shard: 1}) }
