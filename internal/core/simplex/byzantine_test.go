package simplex

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

func TestS5InvalidProposalGetsNoVote(t *testing.T) {
	for name, alter := range map[string]func(*cluster, *protocol.RootHeader){
		"clock jump forward":  func(_ *cluster, h *protocol.RootHeader) { h.Timestamp = h.Timestamp.Add(time.Hour) },
		"clock jump backward": func(_ *cluster, h *protocol.RootHeader) { h.Timestamp = hosttest.StartTime },
		"wrong network":       func(_ *cluster, h *protocol.RootHeader) { h.Network[0]++ },
		"wrong height":        func(_ *cluster, h *protocol.RootHeader) { h.Height++ },
		"unknown parent":      func(_ *cluster, h *protocol.RootHeader) { h.Parent[0]++ },
		"premature filler":    func(_ *cluster, h *protocol.RootHeader) { h.Kind = protocol.RootFiller },
		"application error":   func(_ *cluster, h *protocol.RootHeader) { h.StateHash[0]++ },
		"wrong body":          func(_ *cluster, h *protocol.RootHeader) { h.BodyHash[0]++ },
		"fork from genesis":   func(_ *cluster, h *protocol.RootHeader) { h.Parent, h.ParentView, h.Height = protocol.Hash{}, 0, 1 },
		"skips a view that is not nullified": func(c *cluster, h *protocol.RootHeader) {
			parent := c.validators[0].verified[h.Parent]
			h.Parent, h.ParentView, h.Height = parent.Parent, parent.ParentView, parent.Height
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{memberCount: 4})
			c.withholdFinalizeVotes()
			leader, firstView := c.getLeader(1), getRunEnd(c.validators[0].engine.instance.current.view)+1
			leader.isFaulty = true
			leader.interceptSend = func(message host.Message, peers []protocol.ValidatorID) {
				if proposal, isProposal := message.(*Proposal); isProposal {
					message = leader.alterProposal(proposal, func(header *protocol.RootHeader) { alter(c, header) })
				}
				leader.Host.Send(message, peers...)
			}
			c.RunFor(3 * time.Second)
			require.Equal(t, firstView, leader.engine.instance.voter.proposedView)
			require.Equal(t, firstView-1, c.validators[0].engine.instance.voter.notarizedView)
		})
	}
}

func TestS5EquivocatingLeaderCannotFork(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		c := startCluster(t, clusterOptions{seed: seed, memberCount: 7, epochBlocks: 13})
		for _, v := range c.validators[:2] {
			v.isFaulty = true
			v.interceptSend = func(message host.Message, peers []protocol.ValidatorID) {
				for _, peer := range peers {
					if proposal, isProposal := message.(*Proposal); isProposal && c.Random().IntN(2) == 0 {
						v.Host.Send(v.alterProposal(proposal, func(header *protocol.RootHeader) { header.Timestamp++ }), peer)
					}
					if c.Random().IntN(4) > 0 {
						v.Host.Send(message, peer)
					}
				}
			}
		}
		c.requireProgress(60, 40*time.Second)
	})
}

func TestInvalidMessageIsRefused(t *testing.T) {
	const view = 1000
	c := startCluster(t, clusterOptions{memberCount: 4})
	sender, target := c.validators[0], c.validators[1].engine.instance
	sender.isFaulty = true
	c.isBlocked = func(packet hosttest.Packet) bool { return packet.From != sender.id }
	valid := target.certificates.getHighest()[0]
	wrapCertificate := func(statement Statement, votes protocol.Certificate) host.Message {
		return &Certificates{Certificates: []*Certificate{{statement, votes}}}
	}
	nullify, oneSigner := Statement{Kind: protocol.RootNullify, View: view}, protocol.NewBitmap(4)
	oneSigner.Set(0)
	block := &protocol.RootBlock{Header: protocol.RootHeader{View: target.current.view}}
	block.Header.BodyHash = block.Body.Hash()
	for index, test := range []struct {
		message       host.Message
		expectedError string
	}{
		{wrapCertificate(nullify, protocol.Certificate{Signers: protocol.NewBitmap(4)}), "root certificate"},
		{wrapCertificate(nullify, protocol.Certificate{Signers: oneSigner, Signature: sender.signStatement(0, nullify).Signature}), "root certificate"},
		{wrapCertificate(Statement{valid.Kind, view, valid.Hash}, valid.Votes), "root certificate"},
		{sender.alterProposal(&Proposal{Block: block}, func(*protocol.RootHeader) {}), "leader signature"},
		{&Proposal{Block: &protocol.RootBlock{}}, "parent view"},
		{&Resignation{View: target.current.view}, "resigned"},
		{sender.signStatement(0, Statement{Kind: protocol.RootPropose, View: view}), "root vote"},
		{&Status{Votes: []*Vote{sender.signStatement(1, nullify)}}, "root vote"},
	} {
		before := target.certificates.progress
		sender.Host.Send(test.message, 1)
		c.RunFor(20 * time.Millisecond)
		require.Len(t, c.GetHandlerErrors(), index+1)
		require.ErrorContains(t, c.GetHandlerErrors()[index], test.expectedError)
		require.Equal(t, before, target.certificates.progress)
		require.Nil(t, target.current.proposal)
	}
}

func TestUnboundedGrowthUnderFlood(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 4, headerCount: 4})
	sender, target := c.validators[0], c.validators[1]
	sender.isFaulty = true
	for range 300 {
		i := target.engine.instance
		for _, view := range []protocol.View{i.current.view, i.current.view + 9, math.MaxUint64} {
			for epoch := range protocol.Epoch(3) {
				hash := protocol.Hash{byte(c.Random().Uint32())}
				block := &protocol.RootBlock{Header: protocol.RootHeader{Epoch: epoch, View: view, Parent: hash}}
				block.Header.BodyHash = block.Body.Hash()
				for _, message := range []host.Message{
					&Vote{Epoch: epoch, Statement: Statement{protocol.RootNotarize, view, hash}},
					&Vote{Epoch: epoch, Statement: Statement{protocol.RootFinalize, view, hash}},
					&Vote{Epoch: epoch, Statement: Statement{Kind: protocol.RootNullify, View: view}},
					&Proposal{Block: block}, &BlockResponse{Block: block},
					&Request{Epoch: epoch, View: view}, &Resignation{Epoch: epoch, View: view},
				} {
					sender.Host.Send(message, target.id)
				}
			}
		}
		c.requireProgress(1, 3*time.Second)
		require.LessOrEqual(t, len(target.engine.early.deliveries), maxEarlyMessagesPerPeer)
		require.LessOrEqual(t, len(i.collectors)+len(i.certificates.notarizations)+len(i.certificates.nullifications), 10)
		require.LessOrEqual(t, len(i.blocks.nodes), retainedFinalViews+protocol.RootRunLength)
		require.Less(t, target.fs.GetUsage().ByteCount, 200<<10)
	}
}

func TestS3NotarizedBlockWithAForgedBodyIsNeitherFinalizedNorExtended(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, seed uint64) {
		c := startCluster(t, clusterOptions{seed: seed, memberCount: 7})
		leader, omitted, height := c.getLeader(1), c.getLeader(2), c.getHeight()
		leader.isFaulty, leader.forgedSeed = true, new(crypto.BLSSignature)
		// The next leader learns of the block only from its notarization.
		c.isBlocked = func(packet hosttest.Packet) bool {
			return packet.Kind == KindProposal && packet.From == leader.id && packet.To == omitted.id || packet.Kind == KindStatus
		}
		store := omitted.engine.instance.certificates
		require.True(t, c.RunUntil(func() bool { return store.held[leader.engine.instance.voter.proposedView] != nil }, 2*time.Second))
		view := store.getHighestView()
		c.RunFor(2 * testTimeout)
		for _, v := range c.validators {
			if i := v.engine.instance; v != leader {
				require.Equal(t, []protocol.View{view, view, view - 1}, []protocol.View{i.current.view, i.voter.nullifiedView, i.voter.finalizedView})
			}
		}
		c.healNetwork()
		c.requireProgress(8, 5*time.Second)
		require.Zero(t, c.countBlocksBy(leader, height))
	})
}
