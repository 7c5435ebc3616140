package protocol

import "github.com/salvora/salvora/internal/platform/codec"

// RootVoteKind is the kind of a RootStatement.
type RootVoteKind uint8

// The statements of Simplex consensus.
const (
	RootPropose RootVoteKind = iota
	RootNotarize
	RootNullify
	RootFinalize
)

// Code implements codec.Value.
func (k *RootVoteKind) Code(c *codec.Codec) { codec.Enum(c, k, RootFinalize) }

func (k RootVoteKind) hasOrigin() bool { return k == RootPropose || k == RootNotarize }

// RootStatement is what a root signature asserts within an epoch.
type RootStatement struct {
	Kind   RootVoteKind
	View   View
	Hash   Hash   // Zero for RootNullify.
	Origin Origin // Zero for RootNullify and RootFinalize.
}

// GetStatement returns the statement of kind, which must not be RootNullify, for the block of h.
func (h *RootHeader) GetStatement(kind RootVoteKind) RootStatement {
	return h.GetStatementWithHash(kind, h.Hash())
}

// GetStatementWithHash is GetStatement for a caller that has computed the hash of h.
func (h *RootHeader) GetStatementWithHash(kind RootVoteKind, hash Hash) RootStatement {
	statement := RootStatement{Kind: kind, View: h.View, Hash: hash}
	if kind.hasOrigin() {
		statement.Origin = Origin{h.Parent, h.Timestamp, h.Incarnation}
	}
	return statement
}

// Code implements codec.Value.
func (s *RootStatement) Code(c *codec.Codec) {
	s.Kind.Code(c)
	codec.Uint(c, &s.View)
	if s.Kind != RootNullify {
		s.Hash.Code(c)
	}
	if s.Kind.hasOrigin() {
		s.Origin.Code(c)
	}
}

// GetMessage returns the signed bytes (S5).
func (s RootStatement) GetMessage(network NetworkID, epoch Epoch) []byte {
	return network.encodeMessage(messageRoot, func(c *codec.Codec) {
		s.Kind.Code(c)
		codec.Uint(c, &epoch)
		codec.Uint(c, &s.View)
		if s.Hash.Code(c); s.Kind.hasOrigin() {
			s.Origin.Code(c)
		}
	})
}

// ConflictsWith reports whether no honest validator signs both s and other in one epoch of valid incarnations. A finalize
// vote conflicts with none: it takes effect only for a notarized block, and two of those need conflicting votes to notarize.
func (s RootStatement) ConflictsWith(other RootStatement) bool {
	return s.Kind.hasOrigin() && s.Kind == other.Kind && s.View == other.View && s.Hash != other.Hash && s.Origin.isConcurrentWith(other.Origin)
}
