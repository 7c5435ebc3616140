package rootchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

const offenderID protocol.ValidatorID = 3

type offenderChain struct{ *rootchaintest.Chain }

func newOffenderChain() offenderChain {
	return offenderChain{rootchaintest.NewChain(rootchaintest.NewNetwork(1, 8, protocol.DefaultParameters(8, 1, 4*time.Second)))}
}

// submitAction returns the error with which a root member refuses action, or commits it.
func (c offenderChain) submitAction(action rootchain.Action) error {
	body := &protocol.RootBody{Operations: []*protocol.Operation{signOperation(c.State, action, 0, c.IdentityKeys[0])}}
	err := c.State.VerifySignatures(c.BLS, body)
	if err == nil {
		c.Commit(body)
	}
	return err
}

func (c offenderChain) signBlock(block protocol.BlockReference, isProposal bool) rootchain.SignedBlock {
	if isProposal {
		signature := c.IdentityKeys[offenderID].Sign(c.State.Network.ShardProposalMessage(block))
		return rootchain.SignedBlock{Block: block, Signature: signature[:]}
	}
	signature := c.BLS.Sign(c.VotingKeys[offenderID], c.State.Network.ShardVoteMessage(block))
	return rootchain.SignedBlock{Block: block, Signature: signature[:]}
}

func (c offenderChain) newShardConflict(isProposal bool) *rootchain.ShardConflict {
	return c.newShardConflictOf(isProposal, protocol.Origin{})
}

// newShardConflictOf gives the first block the zero origin.
func (c offenderChain) newShardConflictOf(isProposal bool, second protocol.Origin) *rootchain.ShardConflict {
	return &rootchain.ShardConflict{
		Offender: offenderID,
		First:    c.signBlock(protocol.BlockReference{Epoch: c.State.Epoch, Hash: protocol.Hash{1}}, isProposal),
		Second:   c.signBlock(protocol.BlockReference{Epoch: c.State.Epoch, Hash: protocol.Hash{2}, Origin: second}, isProposal),
	}
}

func (c offenderChain) newRootConflict(kind protocol.RootVoteKind) *rootchain.RootConflict {
	return c.newRootConflictOf(kind, protocol.Origin{})
}

// newRootConflictOf gives the first block the zero origin.
func (c offenderChain) newRootConflictOf(kind protocol.RootVoteKind, second protocol.Origin) *rootchain.RootConflict {
	conflict := &rootchain.RootConflict{Offender: offenderID, Statements: [2]protocol.RootStatement{
		{Kind: kind, View: 5, Hash: protocol.Hash{1}}, {Kind: kind, View: 5, Hash: protocol.Hash{2}, Origin: second},
	}}
	for index, statement := range conflict.Statements {
		message := statement.GetMessage(c.State.Network, 0)
		conflict.Signatures[index] = new(c.BLS.Sign(c.VotingKeys[offenderID], message))[:]
		if kind == protocol.RootPropose {
			conflict.Signatures[index] = new(c.IdentityKeys[offenderID].Sign(message))[:]
		}
	}
	return conflict
}

// newForgery proves the group of provedIndex in a block whose transfer 9 of 20 is forged.
func (c offenderChain) newForgery(provedIndex int, isProposal bool) *rootchain.Forgery {
	header, transfers := newForgedBlock(c.State.Epoch, provedIndex)
	return &rootchain.Forgery{Offender: offenderID, Header: header, Signature: c.signBlock(header.Reference(), isProposal).Signature, Transfers: transfers}
}

func newForgedBlock(epoch protocol.Epoch, provedIndex int) (protocol.ShardHeader, protocol.TransferGroup) {
	var body protocol.ShardBody
	payer := protocol.DeriveDevelopmentKey(0)
	for index := range byte(20) {
		transfer := &protocol.Transfer{Payer: payer.Public(), ID: protocol.TransferID{index}, Payments: []protocol.Payment{{Payee: protocol.Address{2}, Amount: 1}}}
		transfer.Sign(payer)
		body.Transfers = append(body.Transfers, transfer)
	}
	body.Transfers[9].Payments[0].Amount++
	return protocol.ShardHeader{Epoch: epoch, PayloadRoot: body.Hash()}, body.ProveTransfer(provedIndex)
}

func TestProofOfMisbehaviorPenalizesOnce(t *testing.T) {
	signer := newOffenderChain()
	for name, test := range map[string]struct {
		proof    rootchain.Action
		isBanned bool
	}{
		"shard votes":     {signer.newShardConflict(false), false},
		"root votes":      {signer.newRootConflict(protocol.RootNotarize), false},
		"shard proposals": {signer.newShardConflict(true), false},
		"root proposals":  {signer.newRootConflict(protocol.RootPropose), false},
		"forged proposal": {signer.newForgery(9, true), true},
		"forged vote":     {signer.newForgery(15, false), true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newOffenderChain()
			parent := c.State
			require.NoError(t, c.submitAction(test.proof))
			require.False(t, parent.Validators[offenderID].Penalty.IsActive(), "the parent state changed")
			require.Equal(t, test.isBanned, c.State.Validators[offenderID].Penalty.IsBanned)
			require.Equal(t, parent.Validators[offenderID].Score, c.State.Validators[offenderID].Score, "a frozen score changed")
			require.ErrorContains(t, c.submitAction(test.proof), "already penalized")
			c.CloseEpoch()
			require.Zero(t, c.State.Validators[offenderID].Trust)
			require.Zero(t, c.State.Validators[offenderID].WorkShare)
			require.NotContains(t, c.State.Assignment.RootLeaders, offenderID)
		})
	}
}

func TestProofEndsTheOffendersTermAtOnce(t *testing.T) {
	signer := newOffenderChain()
	for _, proof := range []rootchain.Action{signer.newForgery(9, true), signer.newShardConflict(false)} {
		c := newOffenderChain()
		for c.State.Shards[0].Term.Leader != offenderID {
			c.TakeOver(0)
			require.Less(t, c.State.Height, protocol.RootHeight(100))
		}
		require.NoError(t, c.submitAction(proof))
		require.NotEqual(t, offenderID, c.State.Shards[0].Term.Leader)
	}
}

func TestProofExpiresAfterTheWindow(t *testing.T) {
	c := newOffenderChain()
	proof := c.newShardConflict(false)
	for range c.State.Parameters.WindowEpochs + 1 {
		c.CloseEpoch()
	}
	require.ErrorContains(t, c.submitAction(proof), "outside the window")
}

func TestHonestValidatorCannotBeFramed(t *testing.T) {
	c := newOffenderChain()
	alterConflict := func(alter func(*rootchain.ShardConflict)) rootchain.Action {
		conflict := c.newShardConflict(true)
		alter(conflict)
		return conflict
	}
	alteredGroup, otherKind := c.newForgery(0, true), c.newRootConflict(protocol.RootNotarize)
	alteredGroup.Transfers.Transfers[0].Signature[0] ^= 1
	otherKind.Signatures[1] = c.newRootConflict(protocol.RootFinalize).Signatures[1]
	oneRootBlock, otherForger := c.newRootConflict(protocol.RootPropose), c.newForgery(9, true)
	oneRootBlock.Statements[1], oneRootBlock.Signatures[1] = oneRootBlock.Statements[0], oneRootBlock.Signatures[0]
	otherForger.Offender++
	for name, proof := range map[string]rootchain.Action{
		"one root block twice":  oneRootBlock,
		"other forger":          otherForger,
		"unsigned second block": alterConflict(func(p *rootchain.ShardConflict) { p.Second.Block.Hash[1]++ }),
		"one block twice":       alterConflict(func(p *rootchain.ShardConflict) { p.Second = p.First }),
		"two heights":           alterConflict(func(p *rootchain.ShardConflict) { p.Second = c.signBlock(protocol.BlockReference{Height: 1}, true) }),
		"proposal and vote":     alterConflict(func(p *rootchain.ShardConflict) { p.Second = c.signBlock(p.Second.Block, false) }),
		"unsigned block":        alterConflict(func(p *rootchain.ShardConflict) { p.First.Block.Hash[1]++ }),
		"other signer":          alterConflict(func(p *rootchain.ShardConflict) { p.Offender++ }),
		"unknown validator":     alterConflict(func(p *rootchain.ShardConflict) { p.Offender = 99 }),
		"future epoch": alterConflict(func(p *rootchain.ShardConflict) {
			p.First.Block.Epoch, p.Second.Block.Epoch = ^protocol.Epoch(0), ^protocol.Epoch(0)
			p.First, p.Second = c.signBlock(p.First.Block, true), c.signBlock(p.Second.Block, true)
		}),
		"finalize votes":   c.newRootConflict(protocol.RootFinalize),
		"two kinds":        otherKind,
		"valid transfers":  c.newForgery(19, true),
		"altered transfer": alteredGroup,
	} {
		require.Error(t, c.submitAction(proof), name)
	}
	operation := signOperation(c.State, c.newShardConflict(true), 1, c.IdentityKeys[0])
	require.ErrorIs(t, c.State.VerifySignatures(c.BLS, &protocol.RootBody{Operations: []*protocol.Operation{operation}}), protocol.ErrInvalidSignature)
}

func TestS13OnlyBlocksThatNoRevertSeparatesConflict(t *testing.T) {
	limit := protocol.Timestamp(0).Add(protocol.MaxConflictInterval)
	for origin, isConflict := range map[protocol.Origin]bool{
		{Timestamp: limit}: true, {Timestamp: limit + 1}: false, {Parent: protocol.Hash{1}}: false,
		{Incarnation: protocol.RootID{1}}: false,
	} {
		signer := newOffenderChain()
		shardVotes, rootVotes := signer.newShardConflictOf(false, origin), signer.newRootConflictOf(protocol.RootNotarize, origin)
		for _, proof := range []rootchain.Action{shardVotes, rootVotes, signer.newShardConflictOf(true, origin), signer.newRootConflictOf(protocol.RootPropose, origin)} {
			require.Equal(t, isConflict, newOffenderChain().submitAction(proof) == nil, "%T with origin %v", proof, origin)
		}
		shardVotes.Second.Block.Origin, rootVotes.Statements[1].Origin = protocol.Origin{}, protocol.Origin{}
		require.ErrorContains(t, signer.submitAction(shardVotes), "signature", "the signature does not cover origin %v", origin)
		require.ErrorContains(t, signer.submitAction(rootVotes), "signature", "the signature does not cover origin %v", origin)
	}
}

func FuzzShardConflict(f *testing.F) { codectest.Fuzz(f, newOffenderChain().newShardConflict(true)) }
func FuzzRootConflict(f *testing.F)  { codectest.Fuzz(f, &rootchain.RootConflict{}) }
func FuzzForgery(f *testing.F)       { codectest.Fuzz(f, newOffenderChain().newForgery(9, true)) }
func FuzzKeyDealing(f *testing.F) {
	codectest.Fuzz(f, &rootchain.KeyDealing{Dealing: &crypto.Dealing{}})
}
func FuzzKeyComplaint(f *testing.F)    { codectest.Fuzz(f, &rootchain.KeyComplaint{}) }
func FuzzKeyConfirmation(f *testing.F) { codectest.Fuzz(f, &rootchain.KeyConfirmation{}) }

func signOperation(state *rootchain.State, action rootchain.Action, sender protocol.ValidatorID, key *crypto.SigningKey) *protocol.Operation {
	return voting.NewSigner(nil, state.Network, sender, key, nil).SignOperation(state.NewOperation(action))
}
