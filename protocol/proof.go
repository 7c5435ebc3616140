package protocol

import (
	"errors"
	"fmt"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/merkle"
)

// ErrInvalidProof reports a proof that does not verify.
var ErrInvalidProof = errors.New("invalid proof")

// RootProof proves that Header is final: a root quorum finalized it or one of its descendants.
type RootProof struct {
	Header      RootHeader
	Descendants []RootHeader // Consecutive, from Header's child, in Header's epoch.
	Certificate Certificate  // RootFinalize votes for the last descendant, or else for Header.
}

// Code implements codec.Value.
func (p *RootProof) Code(c *codec.Codec) {
	p.Header.Code(c)
	p.codeFinality(c)
}

// HasCertificate is false for a proof that is only a header. Such a header needs a trusted hash.
func (p *RootProof) HasCertificate() bool { return len(p.Certificate.Signers) > 0 }

// CodeCompact is Code without the fields of Header that a CompactTransition omits.
func (p *RootProof) CodeCompact(c *codec.Codec) {
	p.Header.codeFields(c, false)
	p.codeFinality(c)
}

func (p *RootProof) codeFinality(c *codec.Codec) {
	codec.List(c, &p.Descendants, MaxProofDescendants)
	p.Certificate.Code(c)
}

// Verify checks the proof against committee, which must be the root committee of Header.Epoch (S10).
func (p *RootProof) Verify(bls crypto.BLS, network NetworkID, committee *Committee) error {
	if err := p.verifyFinality(bls, network, committee); err != nil {
		return fmt.Errorf("%w of root height %d: %w", ErrInvalidProof, p.Header.Height, err)
	}
	return nil
}

func (p *RootProof) verifyFinality(bls crypto.BLS, network NetworkID, committee *Committee) error {
	if err := network.checkMatch(p.Header.Network); err != nil {
		return err
	}
	// The next epoch reuses a filler's height, so a final filler is not part of the chain (S5).
	if p.Header.Kind == RootFiller {
		return errors.New("the block is a filler")
	}
	last := &p.Header
	for index := range p.Descendants {
		child := &p.Descendants[index]
		if child.Epoch != last.Epoch || child.Parent != last.Hash() {
			return fmt.Errorf("descendant %d does not extend the previous header in epoch %d", index, last.Epoch)
		}
		last = child
	}
	message := last.GetStatement(RootFinalize).GetMessage(network, last.Epoch)
	return committee.VerifyCertificate(bls, message, &p.Certificate, RootQuorum(committee.Size()))
}

// EpochTransition proves which root committee follows the epoch of a closing block.
type EpochTransition struct {
	Proof RootProof
	Next  Committee
}

// Code implements codec.Value.
func (t *EpochTransition) Code(c *codec.Codec) {
	t.Proof.Code(c)
	t.Next.Code(c)
}

// Verify checks that current, the root committee of Proof.Header.Epoch, named Next as its successor.
func (t *EpochTransition) Verify(bls crypto.BLS, network NetworkID, current *Committee) error {
	header := &t.Proof.Header
	if header.Kind != RootClosing {
		return fmt.Errorf("%w: root height %d does not close epoch %d", ErrInvalidProof, header.Height, header.Epoch)
	}
	if hash := t.Next.Hash(); hash != header.NextCommittee {
		return fmt.Errorf("%w: next committee has hash %s, expected %s", ErrInvalidProof, hash, header.NextCommittee)
	}
	return t.Proof.Verify(bls, network, current)
}

// HeaderProof proves that a shard header is final (S3). It needs both VerifyInclusion and Root.Verify;
// they are separate so that a client verifies each root block once, for all of its headers.
type HeaderProof struct {
	Header ShardHeader
	Status HeadStatus
	Path   merkle.Path // From Status.HashLeaf to Root.Header.HeadersRoot.
	Root   RootProof
}

// Code implements codec.Value.
func (p *HeaderProof) Code(c *codec.Codec) {
	p.Header.Code(c)
	p.Status.Code(c)
	p.Path.Code(c)
	p.Root.Code(c)
}

// VerifyInclusion checks that Root.Header commits to Header. It does not verify Root.
func (p *HeaderProof) VerifyInclusion() error {
	// A light client bounds a retired committee's root times, and thereby the block times that prove an expiry (S10).
	if rootTime := p.Root.Header.Timestamp; p.Header.Timestamp > rootTime {
		return fmt.Errorf("%w: block time %d is after the time of its root block, %d", ErrInvalidProof, p.Header.Timestamp, rootTime)
	}
	if err := p.Path.Verify(p.Status.HashLeaf(p.Header.Hash()), p.Root.Header.HeadersRoot); err != nil {
		return fmt.Errorf("%w of shard %d height %d: %w", ErrInvalidProof, p.Header.Shard, p.Header.Height, err)
	}
	return nil
}

// IsHead reports whether Header is its shard's newest final block at Root's height.
func (p *HeaderProof) IsHead() bool { return p.Path.Index == int(p.Header.Shard) }
