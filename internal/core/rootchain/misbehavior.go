package rootchain

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

var errNoConflict = errors.New("the two statements do not conflict")

// offense is what a proof of misbehavior establishes.
type offense struct {
	offender  protocol.ValidatorID
	epoch     protocol.Epoch
	isBanning bool // False for an equivocation, which a second process with an honest validator's keys can sign.
}

func (o offense) checkState(s *State) error {
	validator, err := findValidator(s, o.offender)
	if err != nil {
		return err
	}
	if o.epoch > s.Epoch || s.Epoch-o.epoch > protocol.Epoch(s.Parameters.WindowEpochs) {
		return fmt.Errorf("misbehavior in epoch %d is outside the window of epoch %d", o.epoch, s.Epoch)
	}
	if p := validator.Penalty; p.IsBanned || p.HasEquivocated && !o.isBanning {
		return fmt.Errorf("validator %d is already penalized", o.offender)
	}
	return nil
}

// applyTo leaves the score to the next closing block, because it is frozen for the pending seed (S12).
func (o offense) applyTo(t *transition) {
	p := &t.editValidator(o.offender).Penalty
	p.Timestamp = t.state.Timestamp
	if o.isBanning {
		p.IsBanned = true
	} else {
		p.HasEquivocated = true
	}
	for _, committee := range t.state.recentCommittees {
		if _, isMember := slices.BinarySearch(committee.members, o.offender); isMember {
			countOffenders(t.state, committee.members)
		}
	}
}

// SignedBlock is a shard leader's proposal signature or a member's vote, told apart by their lengths.
type SignedBlock struct {
	Block     protocol.BlockReference
	Signature []byte
}

// Code implements codec.Value.
func (b *SignedBlock) Code(c *codec.Codec) {
	b.Block.Code(c)
	c.Bytes(&b.Signature, ed25519.SignatureSize)
}

func (b *SignedBlock) isProposal() bool { return len(b.Signature) == ed25519.SignatureSize }

// ConflictsWith reports whether no honest validator signs both b and other.
func (b *SignedBlock) ConflictsWith(other *SignedBlock) bool {
	return b.Block.ConflictsWith(other.Block) && len(b.Signature) == len(other.Signature)
}

func (b *SignedBlock) verifySigner(s *State, bls crypto.BLS, id protocol.ValidatorID) error {
	message := s.Network.ShardVoteMessage(b.Block)
	if b.isProposal() {
		message = s.Network.ShardProposalMessage(b.Block)
	}
	return s.Validators[id].verifySignature(bls, b.Block.Epoch, b.isProposal(), message, b.Signature)
}

// verifySignature checks a statement of epoch. A replacement of keys excuses no earlier statement, and the retired keys
// cannot incriminate the validator in a later epoch.
func (v *Validator) verifySignature(bls crypto.BLS, epoch protocol.Epoch, isProposal bool, message, signature []byte) error {
	if v.hadOtherKeys(epoch) && v.RetiredKeys.verifySignature(bls, isProposal, message, signature) == nil {
		return nil
	}
	return (&OnlineKeys{Identity: v.Identity, VotingKey: v.VotingKey}).verifySignature(bls, isProposal, message, signature)
}

// verifySignature checks a proposal against the identity key, and a vote against the voting key.
func (k *OnlineKeys) verifySignature(bls crypto.BLS, isProposal bool, message, signature []byte) error {
	switch {
	case !isProposal && len(signature) == len(crypto.BLSSignature{}):
		return bls.Verify([]crypto.BLSPublicKey{k.VotingKey}, message, crypto.BLSSignature(signature))
	case isProposal && len(signature) == ed25519.SignatureSize && crypto.VerifySignature(k.Identity, message, [ed25519.SignatureSize]byte(signature)):
		return nil
	}
	return fmt.Errorf("%w: %d bytes by identity %s", protocol.ErrInvalidSignature, len(signature), k.Identity)
}

// ShardConflict proves that Offender proposed, or voted for, two blocks of one term, height and origin.
type ShardConflict struct {
	Offender      protocol.ValidatorID
	First, Second SignedBlock
}

// Code implements codec.Value.
func (p *ShardConflict) Code(c *codec.Codec) {
	codec.Uint(c, &p.Offender)
	p.First.Code(c)
	p.Second.Code(c)
}

func (*ShardConflict) getKind() protocol.OperationKind { return kindShardConflict }

func (p *ShardConflict) getOffense() offense {
	return offense{p.Offender, p.First.Block.Epoch, false}
}

func (p *ShardConflict) checkState(s *State, _ protocol.ValidatorID) error {
	if !p.First.ConflictsWith(&p.Second) {
		return errNoConflict
	}
	return cmp.Or(s.CheckIncarnation(p.First.Block.Origin.Incarnation), s.CheckIncarnation(p.Second.Block.Origin.Incarnation), p.getOffense().checkState(s))
}

func (p *ShardConflict) verifyProof(s *State, bls crypto.BLS, _ protocol.ValidatorID) error {
	if err := p.Second.verifySigner(s, bls, p.Offender); err != nil {
		return err
	}
	return p.First.verifySigner(s, bls, p.Offender)
}

func (p *ShardConflict) applyTo(t *transition, _ protocol.ValidatorID) { p.getOffense().applyTo(t) }

// RootConflict proves that Offender proposed, or voted to notarize, two root blocks of one view and origin. A
// nullify and a finalize vote are no such proof: an honest member with a restored disk can sign both (S6).
type RootConflict struct {
	Offender   protocol.ValidatorID
	Epoch      protocol.Epoch
	Statements [2]protocol.RootStatement
	Signatures [2][]byte // As in SignedBlock.
}

// Code implements codec.Value.
func (p *RootConflict) Code(c *codec.Codec) {
	codec.Uint(c, &p.Offender)
	codec.Uint(c, &p.Epoch)
	for index := range p.Statements {
		p.Statements[index].Code(c)
		c.Bytes(&p.Signatures[index], ed25519.SignatureSize)
	}
}

func (*RootConflict) getKind() protocol.OperationKind { return kindRootConflict }

func (p *RootConflict) getOffense() offense {
	return offense{p.Offender, p.Epoch, false}
}

func (p *RootConflict) checkState(s *State, _ protocol.ValidatorID) error {
	if !p.Statements[0].ConflictsWith(p.Statements[1]) {
		return errNoConflict
	}
	return cmp.Or(s.CheckIncarnation(p.Statements[0].Origin.Incarnation), s.CheckIncarnation(p.Statements[1].Origin.Incarnation), p.getOffense().checkState(s))
}

// IsApplicable reports whether s would record the proof, if its signatures are valid.
func (p *RootConflict) IsApplicable(s *State) bool { return p.checkState(s, p.Offender) == nil }

func (p *RootConflict) verifyProof(s *State, bls crypto.BLS, _ protocol.ValidatorID) error {
	for index, statement := range p.Statements {
		message := statement.GetMessage(s.Network, p.Epoch)
		if err := s.Validators[p.Offender].verifySignature(bls, p.Epoch, statement.Kind == protocol.RootPropose, message, p.Signatures[index]); err != nil {
			return fmt.Errorf("statement %d of validator %d: %w", index, p.Offender, err)
		}
	}
	return nil
}

func (p *RootConflict) applyTo(t *transition, _ protocol.ValidatorID) { p.getOffense().applyTo(t) }

// Forgery proves that Offender proposed, or voted for, a block with an invalid payer signature.
type Forgery struct {
	Offender  protocol.ValidatorID
	Header    protocol.ShardHeader
	Signature []byte // As in SignedBlock.
	Transfers protocol.TransferGroup
}

// Code implements codec.Value.
func (p *Forgery) Code(c *codec.Codec) {
	codec.Uint(c, &p.Offender)
	p.Header.Code(c)
	c.Bytes(&p.Signature, ed25519.SignatureSize)
	p.Transfers.Code(c)
}

func (*Forgery) getKind() protocol.OperationKind { return kindForgery }

func (p *Forgery) getOffense() offense { return offense{p.Offender, p.Header.Epoch, true} }

func (p *Forgery) checkState(s *State, _ protocol.ValidatorID) error {
	return p.getOffense().checkState(s)
}

func (p *Forgery) verifyProof(s *State, bls crypto.BLS, _ protocol.ValidatorID) error {
	if err := p.Transfers.VerifyInclusion(&p.Header); err != nil {
		return err
	}
	if len(protocol.VerifySignatures(p.Transfers.Transfers)) == 0 {
		return errors.New("every payer signature is valid")
	}
	signed := SignedBlock{p.Header.Reference(), p.Signature}
	return signed.verifySigner(s, bls, p.Offender)
}

func (p *Forgery) applyTo(t *transition, _ protocol.ValidatorID) { p.getOffense().applyTo(t) }
