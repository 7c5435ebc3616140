package rootengine

import (
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/lab/longtest"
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
			c.requireProgress(protocol.RootRunLength-4, runDuration) // Two views of the run remain.
			c.withholdFinalizeVotes()
			leader, firstView := c.getLeader(1), simplex.GetRunEnd(c.validators[0].engine.instance.chain.GetView())+1
			leader.isFaulty = true
			leader.interceptSend = func(message host.Message, peers []protocol.ValidatorID) {
				if proposal, isProposal := message.(*simplex.Proposal); isProposal {
					message = leader.alterProposal(proposal, func(header *protocol.RootHeader) { alter(c, header) })
				}
				leader.Host.Send(message, peers...)
			}
			c.RunFor(3 * time.Second)
			require.Contains(t, []protocol.View{firstView, firstView + 1}, leader.getSignedView(protocol.RootPropose))
			require.Equal(t, firstView-1, c.validators[0].getSignedView(protocol.RootNotarize))
		})
	}
}

func TestS5EquivocatingLeaderCannotFork(t *testing.T) {
	longtest.SkipIfShort(t)
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		c := startCluster(t, clusterOptions{seed: seed, memberCount: 7, epochBlocks: 13})
		for _, v := range c.validators[:2] {
			v.isFaulty = true
			v.interceptSend = func(message host.Message, peers []protocol.ValidatorID) {
				for _, peer := range peers {
					if proposal, isProposal := message.(*simplex.Proposal); isProposal && c.Random().IntN(2) == 0 {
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
	valid := target.chain.GetHighest()[0]
	wrapCertificate := func(statement simplex.Statement, votes protocol.Certificate) host.Message {
		return &simplex.Certificates{Certificates: []*simplex.Certificate{{Statement: statement, Votes: votes}}}
	}
	nullify, oneSigner := simplex.Statement{Kind: protocol.RootNullify, View: view}, protocol.NewBitmap(4)
	oneSigner.Set(0)
	block := &protocol.RootBlock{Header: protocol.RootHeader{View: target.chain.GetView()}}
	block.Header.BodyHash = block.Body.Hash()
	for index, test := range []struct {
		message       host.Message
		expectedError string
	}{
		{wrapCertificate(nullify, protocol.Certificate{Signers: protocol.NewBitmap(4)}), "root certificate"},
		{wrapCertificate(nullify, protocol.Certificate{Signers: oneSigner, Signature: sender.signStatement(0, nullify).Signature}), "root certificate"},
		{wrapCertificate(simplex.Statement{Kind: valid.Kind, View: view, Hash: valid.Hash}, valid.Votes), "root certificate"},
		{sender.alterProposal(&simplex.Proposal{Block: block}, func(*protocol.RootHeader) {}), "leader signature"},
		{&simplex.Proposal{Block: &protocol.RootBlock{}}, "parent view"},
		{&simplex.Resignation{View: target.chain.GetView()}, "resigned"},
		{sender.signStatement(0, simplex.Statement{Kind: protocol.RootPropose, View: view}), "root vote"},
		{&simplex.Status{Votes: []*simplex.Vote{sender.signStatement(1, nullify)}}, "root vote"},
	} {
		before := target.chain.Progress
		sender.Host.Send(test.message, 1)
		c.RunFor(20 * time.Millisecond)
		require.Len(t, c.GetHandlerErrors(), index+1)
		require.ErrorContains(t, c.GetHandlerErrors()[index], test.expectedError)
		require.Equal(t, before, target.chain.Progress)
		require.Nil(t, target.chain.GetProposal())
	}
}

func TestUnboundedGrowthUnderFlood(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 4, headerCount: 4})
	sender, target := c.validators[0], c.validators[1]
	sender.isFaulty = true
	for range 300 {
		i := target.engine.instance
		for _, view := range []protocol.View{i.chain.GetView(), i.chain.GetView() + 9, math.MaxUint64} {
			for epoch := range protocol.Epoch(3) {
				hash := protocol.Hash{byte(c.Random().Uint32())}
				block := &protocol.RootBlock{Header: protocol.RootHeader{Epoch: epoch, View: view, Parent: hash}}
				block.Header.BodyHash = block.Body.Hash()
				for _, message := range []host.Message{
					&simplex.Vote{Epoch: epoch, Statement: simplex.Statement{Kind: protocol.RootNotarize, View: view, Hash: hash}},
					&simplex.Vote{Epoch: epoch, Statement: simplex.Statement{Kind: protocol.RootFinalize, View: view, Hash: hash}},
					&simplex.Vote{Epoch: epoch, Statement: simplex.Statement{Kind: protocol.RootNullify, View: view}},
					&simplex.Proposal{Block: block}, &simplex.BlockResponse{Block: block},
					&simplex.Request{Epoch: epoch, View: view}, &simplex.Resignation{Epoch: epoch, View: view},
				} {
					sender.Host.Send(message, target.id)
				}
			}
		}
		c.requireProgress(1, 3*time.Second)
		require.LessOrEqual(t, len(target.engine.early.deliveries), maxEarlyMessagesPerPeer)
		require.LessOrEqual(t, countEntries(i.tally, "collectors")+countEntries(i.chain, "notarizations")+countEntries(i.chain, "nullifications"), 10)
		require.LessOrEqual(t, countEntries(i.chain, "proposals"), 3)
		require.LessOrEqual(t, countEntries(i.chain, "blocks", "nodes"), 5*protocol.RootRunLength)
		require.Less(t, target.fs.GetUsage().ByteCount, 200<<10)
	}
}

func TestS3BlockWithAForgedBodyIsNotNotarized(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, seed uint64) {
		c := startCluster(t, clusterOptions{seed: seed, memberCount: 7})
		leader, height := c.getLeader(1), c.getHeight()
		leader.isFaulty, leader.forgedSeed = true, new(crypto.BLSSignature)
		c.isBlocked = func(packet hosttest.Packet) bool { return packet.Kind == simplex.KindStatus }
		earlierView := leader.getSignedView(protocol.RootPropose)
		require.True(t, c.RunUntil(func() bool { return leader.getSignedView(protocol.RootPropose) > earlierView }, 2*runDuration))
		view := leader.getSignedView(protocol.RootPropose)
		c.RunFor(2 * testTimeout)
		for _, v := range c.validators {
			if i := v.engine.instance; v != leader {
				require.Equal(t, []protocol.View{view, view, view - 1}, []protocol.View{i.chain.GetView(), v.getSignedView(protocol.RootNullify), v.getSignedView(protocol.RootFinalize)})
				require.Equal(t, v.id < 2, v.getSignedView(protocol.RootNotarize) == view, "only the 2 slowest members do not check the body")
			}
		}
		c.healNetwork()
		c.requireProgress(8, 5*time.Second)
		require.Zero(t, c.countBlocksBy(leader, height))
	})
}

// countEntries returns the length of the unexported map that fieldNames lead to.
func countEntries(pointer any, fieldNames ...string) int {
	value := reflect.ValueOf(pointer)
	for _, name := range fieldNames {
		value = value.Elem().FieldByName(name)
	}
	return value.Len()
}

// getSignedView returns the highest view for which the validator has sent a statement of kind.
func (v *testValidator) getSignedView(kind protocol.RootVoteKind) (view protocol.View) {
	for _, statements := range v.votes {
		for _, statement := range statements {
			if statement.Kind == kind {
				view = max(view, statement.View)
			}
		}
	}
	return view
}

func TestS5ConflictingEarlyProposalsAreReported(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 4})
	leader, target := c.getLeader(1), c.getLeader(2)
	i := target.engine.instance
	require.True(t, c.RunUntil(func() bool { return i.getLeader() == leader.id }, 2*runDuration))
	leader.isFaulty = true
	block := &protocol.RootBlock{Header: protocol.RootHeader{View: i.chain.GetView() + 1}}
	block.Header.BodyHash = block.Body.Hash()
	for timestamp := range protocol.Timestamp(2) {
		proposal := leader.alterProposal(&simplex.Proposal{Block: block}, func(header *protocol.RootHeader) { header.Timestamp = timestamp })
		require.NoError(t, i.handleProposal(leader.id, proposal))
	}
	require.Equal(t, []protocol.ValidatorID{leader.id}, target.conflictSigners)
}
