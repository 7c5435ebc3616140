package protocol

import (
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/merkle"
)

const (
	// AncestryHorizon is the number of newest root blocks whose ancestry validators prove: 388 days at 500 ms.
	AncestryHorizon RootHeight = 1 << 26
	// MaxAncestorProofs bounds the heights of one request.
	MaxAncestorProofs = 256

	rootReferenceFormat = "%d-%d-%s"
)

// ErrForked reports that the live root chain does not contain a block that was final.
var ErrForked = errors.New("forked")

// RootID is the prefix of a root block's hash. It is compared only at one height, so 16 bytes suffice.
type RootID [16]byte

// NewRootID returns the RootID of the block with hash.
func NewRootID(hash Hash) RootID { return RootID(hash[:len(RootID{})]) }

// Code implements codec.Value.
func (i *RootID) Code(c *codec.Codec) { c.Fixed(i[:]) }

// String returns the hexadecimal form.
func (i RootID) String() string { return hex.EncodeToString(i[:]) }

// RootReference names one root block, and thereby the chain up to it. The zero value names none.
type RootReference struct {
	Height    RootHeight
	Timestamp Timestamp
	ID        RootID
}

// GetReference returns the RootReference of h.
func (h *RootHeader) GetReference() RootReference {
	return RootReference{Height: h.Height, Timestamp: h.Timestamp, ID: NewRootID(h.Hash())}
}

// IsZero reports whether r names no block.
func (r RootReference) IsZero() bool { return r.ID == RootID{} }

// ParseRootReference is the inverse of RootReference.String.
func ParseRootReference(text string) (RootReference, error) {
	var reference RootReference
	var id []byte
	_, err := fmt.Sscanf(text, rootReferenceFormat, &reference.Height, &reference.Timestamp, &id)
	if err != nil || crypto.DecodeHex(reference.ID[:], id, "root block id") != nil || reference.String() != text {
		return RootReference{}, fmt.Errorf("invalid root block %.80q: expected HEIGHT-TIME-ID, with an id of 32 hexadecimal digits", text)
	}
	return reference, nil
}

// String returns the text form.
func (r RootReference) String() string {
	return fmt.Sprintf(rootReferenceFormat, r.Height, r.Timestamp, r.ID)
}

// MarshalText implements encoding.TextMarshaler.
func (r RootReference) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *RootReference) UnmarshalText(text []byte) error {
	return unmarshalText(r, text, ParseRootReference)
}

// Code implements codec.Value.
func (r *RootReference) Code(c *codec.Codec) {
	codec.Uint(c, &r.Height)
	codec.Uint(c, &r.Timestamp)
	r.ID.Code(c)
}

// AncestorProof proves which block a root header has as its ancestor at the height Path.Index.
type AncestorProof struct {
	Hash Hash
	Path merkle.Path // From Hash to RootHeader.AncestorsRoot.
}

// Code implements codec.Value.
func (p *AncestorProof) Code(c *codec.Codec) {
	p.Hash.Code(c)
	p.Path.Code(c)
}

// Verify checks that Hash is the block at height in the chain of a header with ancestorsRoot.
func (p *AncestorProof) Verify(height RootHeight, ancestorsRoot Hash) error {
	if RootHeight(p.Path.Index) != height {
		return fmt.Errorf("%w: the ancestor is of root height %d, expected %d", ErrInvalidProof, p.Path.Index, height)
	}
	if err := p.Path.Verify(p.Hash, ancestorsRoot); err != nil {
		return fmt.Errorf("%w of the ancestor at root height %d: %w", ErrInvalidProof, height, err)
	}
	return nil
}
