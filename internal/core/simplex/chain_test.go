package simplex

import (
	"errors"
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// chainFixture is a testMember's voter, and its Application.
type chainFixture struct {
	Application
	*Voter
	t                               *testing.T
	blockErr, signatureErr, failure error
}

func newChainFixture(t *testing.T) *chainFixture {
	f := &chainFixture{Voter: newTestMember(t).restartVoter(), t: t}
	config := &Config{Signer: f.signer, Log: f.log, Application: f, Logger: slog.New(slog.DiscardHandler), Fail: func(err error) { f.failure = err }}
	f.chain.GetIdentity = func(protocol.ValidatorID) protocol.Address { return f.signer.GetIdentity() }
	_, f.Voter = NewInstance(config, f.chain.EpochConfig)
	return f
}

func (*chainFixture) MayNotarize(*protocol.RootBlock) bool               { return true }
func (*chainFixture) GetPermission() Permission                          { return SignAll }
func (*chainFixture) SyncFinalBlocks() bool                              { return false }
func (f *chainFixture) VerifyBlock(*protocol.RootBlock) error            { return f.blockErr }
func (f *chainFixture) VerifySignatures(*protocol.RootBlock, Part) error { return f.signatureErr }

func (f *chainFixture) BuildBlock(_ protocol.Hash, view, _ protocol.View) *protocol.RootBlock {
	return f.buildChild(f.chain.GetProposal(), view)
}

// buildChild returns an empty block of view. A nil parent stands for the anchor.
func (f *chainFixture) buildChild(parent *protocol.RootBlock, view protocol.View) *protocol.RootBlock {
	node := f.chain.blocks.applied
	if parent != nil {
		node = newTreeNode(parent)
	}
	block := buildFiller(node, view)
	block.Header.Kind = protocol.RootOrdinary
	return block
}

func (f *chainFixture) signProposal(block *protocol.RootBlock) *Proposal {
	return &Proposal{Block: block, Signature: f.signer.SignRootProposal(&block.Header)}
}

func (f *chainFixture) signCertificate(statement Statement) []*Certificate {
	votes, _ := voting.NewSingleCertificate(f.chain.Committee, 0, f.signStatement(statement).Signature)
	return []*Certificate{{statement, votes}}
}

func (f *chainFixture) importCertificate(statement Statement) {
	_, err := f.chain.ImportCertificates(f.signCertificate(statement))
	require.NoError(f.t, err)
}

func (f *chainFixture) certifyBlock(kind protocol.RootVoteKind, block *protocol.RootBlock) *protocol.RootBlock {
	f.importCertificate(block.Header.GetStatement(kind))
	require.NoError(f.t, f.chain.ImportBlock(block))
	f.chain.ReleaseCertificates()
	return block
}

func (f *chainFixture) requestVote(block *protocol.RootBlock) *Vote {
	require.NoError(f.t, f.chain.ImportProposal(f.signProposal(block)))
	require.Same(f.t, block, f.chain.GetProposal())
	return f.Notarize(0, 0)
}

func TestS5OnlyAValidChildGetsAVote(t *testing.T) {
	type header = protocol.RootHeader
	for name, alter := range map[string]func(*chainFixture, *header){
		"valid":            func(*chainFixture, *header) {},
		"parent":           func(_ *chainFixture, h *header) { h.Parent[0]++ },
		"skipped view":     func(f *chainFixture, h *header) { *h = f.buildChild(nil, 2).Header },
		"early filler":     func(_ *chainFixture, h *header) { h.Kind = protocol.RootFiller },
		"network":          func(_ *chainFixture, h *header) { h.Network[0]++ },
		"height":           func(_ *chainFixture, h *header) { h.Height++ },
		"equal timestamp":  func(_ *chainFixture, h *header) { h.Timestamp-- },
		"future timestamp": func(_ *chainFixture, h *header) { h.Timestamp = h.Timestamp.Add(MaxTimestampLead) },
		"application":      func(f *chainFixture, _ *header) { f.blockErr = errors.New("invalid block") },
	} {
		f := newChainFixture(t)
		child := f.buildChild(f.certifyBlock(protocol.RootNotarize, f.buildChild(nil, 1)), 2)
		alter(f, &child.Header)
		require.Equal(t, name == "valid", f.requestVote(child) != nil, name)
		f.blockErr = nil
		require.Nil(t, f.Notarize(0, 0), name)
	}
}

func TestS5OnlyAFillerFollowsTheClosingBlock(t *testing.T) {
	for _, kind := range []protocol.RootBlockKind{protocol.RootOrdinary, protocol.RootFiller} {
		f := newChainFixture(t)
		closing := f.buildChild(nil, 1)
		closing.Header.Kind = protocol.RootClosing
		child := f.buildChild(f.certifyBlock(protocol.RootNotarize, closing), 2)
		child.Header.Kind = kind
		require.Equal(t, kind == protocol.RootFiller, f.requestVote(child) != nil)
	}
}

// Only a faulty quorum can both nullify and finalize a view.
func TestS5NoVoteSkipsAFinalBlock(t *testing.T) {
	f := newChainFixture(t)
	f.importCertificate(Statement{Kind: protocol.RootNullify, View: 1})
	f.certifyBlock(protocol.RootFinalize, f.buildChild(nil, 1))
	require.Nil(t, f.requestVote(f.buildChild(nil, f.chain.GetView())))
}

func TestS5NotarizationOfAnInvalidBlockStopsTheValidator(t *testing.T) {
	f := newChainFixture(t)
	block := f.buildChild(nil, 2)
	block.Header.ParentView = 1
	f.certifyBlock(protocol.RootNotarize, block)
	require.ErrorContains(t, f.failure, "parent view 1")
}

func TestS5NotarizedBlockThatPrecedesTheFinalTimeIsNoProgress(t *testing.T) {
	f := newChainFixture(t)
	lost := f.buildChild(nil, 1)
	lost.Header.Timestamp--
	f.certifyBlock(protocol.RootNotarize, lost)
	require.NoError(t, f.failure)
	require.Empty(t, f.chain.held)
	require.Zero(t, f.chain.NotarizedView)
}

func TestS5SecondProposalOfAViewNeedsTheLeadersSignature(t *testing.T) {
	f := newChainFixture(t)
	require.NotNil(t, f.requestVote(f.buildChild(nil, 1)))
	forged := f.signProposal(f.buildChild(nil, 1))
	forged.Block.Header.Timestamp++
	require.ErrorContains(t, f.chain.ImportProposal(forged), "leader signature")
}

func TestS5CertificateThatDoesNotConnectIsNoProgress(t *testing.T) {
	f := newChainFixture(t)
	lost := f.buildChild(nil, 2)
	lost.Header.Height = 0
	f.certifyBlock(protocol.RootNotarize, lost)
	f.certifyBlock(protocol.RootFinalize, lost)
	require.Empty(t, f.chain.held)
	for view := range protocol.View(100) {
		f.importCertificate(Statement{Kind: protocol.RootNullify, View: view + 2})
		f.importCertificate(Statement{Kind: protocol.RootNotarize, View: view + 1, Hash: protocol.Hash{1}})
		f.importCertificate(Statement{Kind: protocol.RootFinalize, View: view + 1, Hash: protocol.Hash{1}})
	}
	f.chain.ReleaseCertificates()
	require.NoError(t, f.failure)
	require.Zero(t, f.chain.Progress)
	require.Len(t, f.chain.held, maxHeldCertificates)
	require.NotNil(t, f.requestVote(f.buildChild(nil, 1)))
	f.certifyBlock(protocol.RootFinalize, f.buildChild(nil, 1))
	require.EqualValues(t, 1, f.chain.FinalizedView)
}

func TestMemberThatIsBehindVerifiesNoCertificateThatItWouldDrop(t *testing.T) {
	f := newChainFixture(t)
	const viewCount = 4 * maxHeldCertificates
	for view := range protocol.View(viewCount) {
		f.importCertificate(Statement{Kind: protocol.RootFinalize, View: view + 1, Hash: protocol.Hash{1}})
	}
	importUnsigned := func(view protocol.View) error {
		_, err := f.chain.ImportCertificates([]*Certificate{{Statement: Statement{Kind: protocol.RootFinalize, View: view, Hash: protocol.Hash{1}}}})
		return err
	}
	for view := range protocol.View(viewCount) {
		require.NoError(t, importUnsigned(view+1))
	}
	require.ErrorIs(t, importUnsigned(viewCount+1), protocol.ErrInvalidCertificate)
}

func TestS3EveryQuorumHasAsManyCheckersAsAForkNeeds(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, seatCount := range []int{1, 3, 4, 5, 6, 7, 200, 260} {
		f := newChainFixture(t)
		f.signatureErr = protocol.ErrInvalidSignature
		epoch := *f.chain.EpochConfig
		epoch.Committee = &protocol.Committee{Members: make([]protocol.ValidatorID, seatCount)}
		voteCount := 0
		for rank := range seatCount {
			epoch.SlowestFirst = append(slices.Repeat([]protocol.ValidatorID{1}, rank), f.signer.ID())
			f.chain.config.Log = newTestMember(t).restartVoter().log
			_, f.Voter = NewInstance(f.chain.config, &epoch)
			if f.requestVote(f.buildChild(nil, 1)) != nil {
				voteCount++
			}
		}
		require.Equal(t, protocol.CountRootForkSeats(seatCount), protocol.RootQuorum(seatCount)-voteCount, "%d seats", seatCount)
	}
}

func TestS5CheckedChildOfAnotherBlockGetsNoVote(t *testing.T) {
	f := newChainFixture(t)
	first, second := f.buildChild(nil, 1), f.buildChild(nil, 1)
	second.Header.Timestamp++
	require.NotNil(t, f.requestVote(first))
	require.NoError(t, f.chain.ImportProposal(f.signProposal(f.buildChild(first, 2))))
	f.chain.CheckNextProposal()
	require.True(t, f.chain.proposals[2].isAccepted)
	f.certifyBlock(protocol.RootNotarize, second)
	require.EqualValues(t, 2, f.chain.GetView())
	require.Nil(t, f.Notarize(0, 0))
}

func TestS5ForgedMessagesAreRefused(t *testing.T) {
	f := newChainFixture(t)
	for cause, alter := range map[string]func(*Proposal){
		"leader signature": func(p *Proposal) { p.Signature[0]++ },
		"body hash":        func(p *Proposal) { p.Block.Body.Seed = new(crypto.BLSSignature) },
		"parent view":      func(p *Proposal) { p.Block.Header.ParentView = 1 },
	} {
		proposal := f.signProposal(f.buildChild(nil, 1))
		alter(proposal)
		require.ErrorContains(t, f.chain.ImportProposal(proposal), cause)
	}
	certificates := f.signCertificate(Statement{Kind: protocol.RootNotarize, View: 1})
	certificates[0].Kind = protocol.RootFinalize
	_, err := f.chain.ImportCertificates(certificates)
	require.ErrorIs(t, err, protocol.ErrInvalidCertificate)

	block := f.buildChild(nil, 1)
	f.importCertificate(block.Header.GetStatement(protocol.RootNotarize))
	block.Body.Seed = new(crypto.BLSSignature)
	require.ErrorContains(t, f.chain.ImportBlock(block), "body hash")
}

func TestS6MemberSignsNothingForAnotherEpoch(t *testing.T) {
	member := newTestMember(t)
	voter := member.restartVoter()
	require.Nil(t, voter.SignPoll(PollSubject{Epoch: 1}, false))
	_, later := NewInstance(voter.chain.config, &EpochConfig{Epoch: 1, Committee: voter.chain.Committee})
	require.NotNil(t, later.Nullify())
	voter = member.restartVoter()
	require.Nil(t, voter.Nullify())
	require.Nil(t, voter.SignPoll(PollSubject{}, false))
}

func TestS6OnlyABlockAboveThePolledViewEndsTheCatchUp(t *testing.T) {
	voter, nonce := newTestMember(t).restartVoter(), protocol.Hash{1}
	restart := NewRestart(voter, nonce)
	restart.ApplyResult(signPollResult(voter, 1, nonce, false))
	for view := protocol.View(1); view <= 2; view++ {
		voter.chain.ObserveFinal(&protocol.RootProof{Header: protocol.RootHeader{View: view, Height: protocol.RootHeight(view)}})
		require.Equal(t, view == 2, restart.IsCaughtUp())
	}
}

func TestS5ProposalIsDurableBeforeItIsSigned(t *testing.T) {
	member := newTestMember(t)
	voter := member.restartVoter()
	voter.chain.blocks.application = newChainFixture(t)
	require.NotNil(t, voter.Propose())
	require.False(t, member.restartVoter().PermitsVote(protocol.RootPropose, 1))
}

func TestS5VotesOutliveFinalBlocksThatAreNotDurable(t *testing.T) {
	f := newChainFixture(t)
	for view := protocol.View(1); view <= 2*pruneIntervalViews; view++ {
		f.chain.ObserveFinal(&protocol.RootProof{Header: protocol.RootHeader{View: view, Height: protocol.RootHeight(view)}})
	}
	require.Zero(t, f.chain.prunedView)
}

// A second process with the leader's keys can get another block of view 1 notarized.
func TestLeaderExtendsItsProposalOnlyIfItsParentIsNotarized(t *testing.T) {
	for _, isParentNotarized := range []bool{true, false} {
		f := newChainFixture(t)
		first := *f.Propose().Block
		require.Equal(t, first.Header.Hash(), f.Propose().Block.Header.Parent)
		if !isParentNotarized {
			first.Header.Timestamp++
		}
		f.certifyBlock(protocol.RootNotarize, &first)
		require.Equal(t, protocol.View(2), f.chain.GetView())
		require.Equal(t, isParentNotarized, f.Propose() != nil)
	}
}
