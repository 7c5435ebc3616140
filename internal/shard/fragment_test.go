package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/codec"
	"github.com/salvora/salvora/internal/codec/codectest"
	"github.com/salvora/salvora/internal/erasure"
	"github.com/salvora/salvora/internal/host/hosttest"
	"github.com/salvora/salvora/internal/shard"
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
					n.sendMessage(packet.From, packet.To, fragment)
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

func TestManifestOfAnotherMemberIsRefused(t *testing.T) {
	n := startNetwork(t, longEpoch, codeAllBlocks)
	term, fragment := n.getTerm(), newExampleFragment()
	fragment.Manifest.Block = protocol.BlockReference{Term: term.Number, Height: n.root.GetHead(0).Height + 4}
	fragment.Manifest.Signature = n.Keys[n.getFollower()].Identity.Sign(n.root.Network.ManifestMessage(fragment.Manifest.Block, &fragment.Manifest.Commitment))
	for _, member := range term.Committee.Members {
		n.sendMessage(n.getFollower(), member, fragment)
	}
	n.runUntil(func() bool { return n.root.GetHead(0).Height > fragment.Manifest.Block.Height }, 6*time.Second)
	require.Equal(t, term.Number, n.getTerm().Number)
	require.Len(t, n.world.GetHandlerErrors(), term.Committee.Size())
}

func newExampleFragment() *shard.Fragment {
	commitment, parts := erasure.Encode(codec.Encode(&shard.Proposal{Block: &protocol.ShardBlock{}}), 1)
	return &shard.Fragment{Manifest: shard.Manifest{Commitment: commitment}, Part: parts[0]}
}

func FuzzFragment(f *testing.F)        { codectest.Fuzz(f, newExampleFragment()) }
func FuzzFragmentRequest(f *testing.F) { codectest.Fuzz(f, &shard.FragmentRequest{Held: 5}) }
func FuzzRelayPause(f *testing.F)      { codectest.Fuzz(f, &shard.RelayPause{Shard: 1}) }
