package rootengine

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/protocol"
)

// testValidator is a validator's Application, and the Host that observes what its engine sends.
type testValidator struct {
	host.Host
	cluster  *cluster
	id       protocol.ValidatorID
	key      *crypto.BLSSecretKey
	identity *crypto.SigningKey
	node     *hosttest.Node
	engine   *Engine
	disk
	verified map[protocol.Hash]protocol.RootHeader
	// votes holds every statement sent, across restarts.
	votes map[epochRun][]simplex.Statement
	// isFaulty exempts the validator's messages from all checks.
	isFaulty             bool
	skipsChecks          bool
	checkedPart          simplex.Part         // Of the latest block.
	forgedSeed           *crypto.BLSSignature // Goes into each block that the validator builds.
	isPenalized          bool
	hasClosedConnections bool
	omitsHeaders         bool
	// headPollDuration is the time from a start until the head poll confirms this validator.
	headPollDuration time.Duration
	isSuspended      bool
	// conflictSigners holds the signers that ReportConflict received.
	conflictSigners []protocol.ValidatorID
	// interceptSend replaces Host.Send, and wrapHandler decorates Host.Register.
	interceptSend func(message host.Message, peers []protocol.ValidatorID)
	wrapHandler   func(host.Kind, host.Handler) host.Handler
}

func (v *testValidator) isRunning() bool { return v.node != nil && v.node.IsRunning() }

func (v *testValidator) checkFailure() {
	if v.node != nil && !errors.Is(v.node.Err(), storagetest.ErrInjected) {
		require.NoError(v.cluster.t, v.node.Err())
	}
}

func (v *testValidator) start() {
	v.checkFailure()
	v.fs.Crash(v.cluster.Random())
	v.node = v.cluster.StartNode(v.id)
	v.Host = v.node.NewLoop()
	v.startEngine()
}

func (v *testValidator) startEngine() {
	c := v.cluster
	parameters := protocol.Parameters{RootInterval: testInterval, RootTimeout: testTimeout}
	engine, err := New(v, v.fs, voting.NewSigner(c.bls, c.network, v.id, v.identity, v.key), c.network, parameters, v)
	require.NoError(c.t, err)
	v.engine, v.verified = engine, map[protocol.Hash]protocol.RootHeader{}
	v.reportHeight()
	// Members synchronize only on ReportLag. Non-members poll, in place of block dissemination.
	host.Repeat(v, testInterval/2, func() {
		if !v.engine.instance.chain.IsMember {
			v.ReportLag(protocol.ValidatorID(c.Random().IntN(len(c.validators))))
		}
	})
}

// reportHeight tells the engine about the application's epoch and last final block.
func (v *testValidator) reportHeight() {
	c, config := v.cluster, EpochConfig{}
	if c.epochBlocks > 0 && v.height >= c.epochBlocks {
		closing := c.chain[v.height-v.height%c.epochBlocks-1].Header
		config.Epoch, config.Anchor = closing.Epoch+1, simplex.Anchor{Hash: closing.Hash(), Height: closing.Height, Timestamp: closing.Timestamp}
	}
	if v.engine.instance == nil || v.engine.instance.chain.Epoch < config.Epoch {
		config.Committee = c.getCommittee(config.Epoch)
		members := config.Committee.Members
		offset := int(config.Epoch) % len(members)
		config.Leaders = slices.Concat(members[offset:], members[:offset])
		config.Leaders = slices.DeleteFunc(config.Leaders, func(id protocol.ValidatorID) bool { return slices.Contains(c.outboundOnly, id) })
		config.SlowestFirst = members
		config.GetIdentity = func(id protocol.ValidatorID) protocol.Address { return c.validators[id].identity.Public() }
		v.engine.StartEpoch(config)
	}
	if v.height > 0 {
		v.engine.ObserveFinal(c.chain[v.height-1])
	}
}

func (v *testValidator) getParent(hash protocol.Hash) protocol.RootHeader {
	if parent, isVerified := v.verified[hash]; isVerified && parent.Height >= v.height {
		return parent
	}
	if v.height == 0 {
		require.Zero(v.cluster.t, hash, "parent is neither genesis nor verified")
		return protocol.RootHeader{}
	}
	final := v.cluster.chain[v.height-1].Header
	require.Equal(v.cluster.t, final.Hash(), hash, "parent is neither final nor verified")
	return final
}

func (v *testValidator) getKind(height protocol.RootHeight) protocol.RootBlockKind {
	if v.cluster.epochBlocks > 0 && height%v.cluster.epochBlocks == 0 {
		return protocol.RootClosing
	}
	return protocol.RootOrdinary
}

func (v *testValidator) BuildBlock(parentHash protocol.Hash, view, parentView protocol.View) *protocol.RootBlock {
	parent := v.getParent(parentHash)
	block := &protocol.RootBlock{Header: protocol.RootHeader{
		Network: v.cluster.network, Epoch: v.engine.instance.chain.Epoch, View: view, Height: parent.Height + 1, Parent: parentHash,
		ParentView: parentView, Timestamp: max(v.Now(), parent.Timestamp+1), Kind: v.getKind(parent.Height + 1),
	}}
	binary.BigEndian.PutUint64(block.Header.HeadersRoot[:], v.Random().Uint64())
	for range v.cluster.headerCount {
		block.Body.Headers = append(block.Body.Headers, &protocol.CertifiedHeader{})
	}
	block.Body.Seed = v.forgedSeed
	if !v.omitsHeaders {
		v.cluster.pendingHeader = nil
	}
	block.Header.BodyHash = block.Body.Hash()
	v.verified[block.Header.Hash()] = block.Header
	return block
}

func (v *testValidator) VerifyBlock(block *protocol.RootBlock) error {
	parent := v.getParent(block.Header.Parent)
	if block.Header.Kind != v.getKind(parent.Height+1) || block.Header.StateHash != (protocol.Hash{}) {
		return errors.New("block has an invalid kind or state hash")
	}
	v.verified[block.Header.Hash()] = block.Header
	return nil
}

func (*testValidator) ObserveNotarized(*protocol.RootBlock) {}

// VerifySignatures treats any seed as forged.
func (v *testValidator) VerifySignatures(block *protocol.RootBlock, part simplex.Part) error {
	v.getParent(block.Header.Parent)
	if v.checkedPart = part; !v.skipsChecks && block.Body.SelectPart(part.Index, part.Count).Seed != nil {
		return protocol.ErrInvalidSignature
	}
	return nil
}

func (v *testValidator) Finalize(block *protocol.RootBlock, proof *protocol.RootProof) {
	c := v.cluster
	v.height++
	require.Nil(c.t, block.Body.Seed, "a block with a forged signature is final")
	require.NoError(c.t, proof.Verify(c.bls, c.network, c.getCommittee(block.Header.Epoch)))
	if v.height > c.getHeight() {
		c.chain, c.finalTimes = append(c.chain, proof), append(c.finalTimes, c.Now())
	}
	expected := c.chain[v.height-1].Header
	if block.Header != expected || expected.Height != v.height || v.verified[expected.Hash()] != expected {
		c.t.Fatalf("seed %d: validator %d finalized %+v at height %d, expected the verified block %+v", c.seed, v.id, block.Header, v.height, expected)
	}
	v.reportHeight()
}

func (*testValidator) SyncFinalBlocks() bool { return true }

func (v *testValidator) IsPenalized(id protocol.ValidatorID) bool {
	return v.cluster.validators[id].isPenalized
}

func (v *testValidator) ReportConflict(signer protocol.ValidatorID, _ protocol.Epoch, _, _ *simplex.SignedStatement) {
	v.conflictSigners = append(v.conflictSigners, signer)
}

func (v *testValidator) CheckHeaders(block *protocol.RootBlock, minAge time.Duration, _ []protocol.ValidatorID) bool {
	if v.cluster.hasHeaderStream {
		return v.Now().Sub(block.Header.Timestamp) >= minAge
	}
	return v.cluster.pendingHeader != nil && v.cluster.Elapsed()-v.cluster.pendingTime >= minAge
}

func (v *testValidator) HasConnection(peer protocol.ValidatorID) bool {
	return !v.cluster.validators[peer].hasClosedConnections
}

func (v *testValidator) IsIdle(*protocol.RootBlock) bool { return v.cluster.isIdle }

func (v *testValidator) GetPermission() simplex.Permission {
	if v.isSuspended {
		return simplex.SignNothing
	}
	if v.Elapsed() >= v.headPollDuration || v.engine.IsCaughtUp() {
		return simplex.SignAll
	}
	return simplex.SignAboveHorizon
}

func (*testValidator) ReportMissingVote() bool { return true }
func (*testValidator) ReportClockGap()         {}

func (*testValidator) MayNotarize(*protocol.RootBlock) bool { return true }

func (v *testValidator) RecheckHead() bool { return v.GetPermission() == simplex.SignAll }

// ReportLag copies the peer's height after one round trip, if both directions are open.
func (v *testValidator) ReportLag(peer protocol.ValidatorID) {
	c, request := v.cluster, hosttest.Packet{From: v.id, To: peer, Kind: host.KindBaseRoot}
	response := hosttest.Packet{From: peer, To: v.id, Kind: host.KindBaseRoot}
	if source := c.validators[peer]; source.isRunning() && !c.isBlocked(request) && !c.isBlocked(response) {
		height := source.height
		v.After(2*c.getLink(request).Delay, func() {
			v.height = max(v.height, height)
			v.reportHeight()
		})
	}
}

func (v *testValidator) Register(kind host.Kind, handler host.Handler) {
	if v.wrapHandler != nil {
		handler = v.wrapHandler(kind, handler)
	}
	if handler != nil {
		v.Host.Register(kind, handler)
	}
}

func (v *testValidator) Send(message host.Message, peers ...protocol.ValidatorID) {
	switch m := message.(type) {
	case *simplex.Vote:
		v.checkVote(m.Epoch, m.Statement)
	case *simplex.Status:
		for _, vote := range m.Votes {
			v.checkVote(m.Epoch, vote.Statement)
		}
	case *simplex.Proposal:
		if header, i := &m.Block.Header, v.engine.instance; header.Epoch == i.chain.Epoch && i.chain.GetLeader(header.View.GetRun()) == v.id {
			v.checkVote(header.Epoch, simplex.Statement{Kind: protocol.RootPropose, View: header.View, Hash: header.Hash()})
		}
	}
	if v.interceptSend != nil {
		v.interceptSend(message, peers)
	} else {
		v.Host.Send(message, peers...)
	}
}

// checkVote fails the test if statement conflicts with one that the validator sent before.
func (v *testValidator) checkVote(epoch protocol.Epoch, statement simplex.Statement) {
	coversFinalize := func(a, b simplex.Statement) bool {
		return a.Kind == protocol.RootNullify && b.Kind == protocol.RootFinalize && a.View <= b.View
	}
	key := epochRun{epoch, statement.View.GetRun()}
	for _, earlier := range v.votes[key] {
		isEquivocation := earlier.Kind == statement.Kind && earlier.View == statement.View && earlier.Hash != statement.Hash
		if !v.isFaulty && (isEquivocation || coversFinalize(earlier, statement) || coversFinalize(statement, earlier)) {
			v.cluster.t.Fatalf("seed %d: validator %d signed %+v and %+v in epoch %d", v.cluster.seed, v.id, earlier, statement, epoch)
		}
	}
	v.votes[key] = appendDistinct(v.votes[key], statement)
}

// signStatement signs without the voting rules.
func (v *testValidator) signStatement(epoch protocol.Epoch, statement simplex.Statement) *simplex.Vote {
	return &simplex.Vote{Epoch: epoch, Statement: statement, Signature: v.cluster.bls.Sign(v.key, statement.GetMessage(v.cluster.network, epoch))}
}

// alterProposal returns a copy of proposal with an altered header and a valid signature.
func (v *testValidator) alterProposal(proposal *simplex.Proposal, alter func(*protocol.RootHeader)) *simplex.Proposal {
	altered, block := *proposal, *proposal.Block
	alter(&block.Header)
	altered.Block = &block
	altered.Signature = v.identity.Sign(block.Header.GetStatement(protocol.RootPropose).GetMessage(v.cluster.network, block.Header.Epoch))
	return &altered
}

// dropMessages makes the validator withhold the messages that satisfy predicate.
func (v *testValidator) dropMessages(predicate func(host.Message) bool) {
	v.interceptSend = func(message host.Message, peers []protocol.ValidatorID) {
		if !predicate(message) {
			v.Host.Send(message, peers...)
		}
	}
}

// startTwins runs two engines with the validator's key. Both receive every message, and each
// proposes its own block.
func (v *testValidator) startTwins() {
	handlers := map[host.Kind]host.Handler{}
	v.isFaulty = true
	v.wrapHandler = func(kind host.Kind, handler host.Handler) host.Handler {
		return func(from protocol.ValidatorID, payload []byte) error {
			return errors.Join(handler(from, payload), handlers[kind](from, payload))
		}
	}
	v.start()
	twin := *v
	twin.disk = disk{fs: storagetest.NewMemoryFS()}
	twin.wrapHandler = func(kind host.Kind, handler host.Handler) host.Handler {
		handlers[kind] = handler
		return nil
	}
	twin.startEngine()
}

func hasCertificate(message host.Message, kind protocol.RootVoteKind) bool {
	certificates, isCertificates := message.(*simplex.Certificates)
	return isCertificates && slices.ContainsFunc(certificates.Certificates, func(c *simplex.Certificate) bool { return c.Kind == kind })
}
