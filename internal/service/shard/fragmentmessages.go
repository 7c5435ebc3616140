package shard

import (
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/erasure"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// Manifest is a leader's signed commitment to the fragments of an encoded Proposal. As a message, it asks
// a member whose vote is overdue for that vote or for a FragmentRequest.
type Manifest struct {
	Block      protocol.BlockReference
	Commitment erasure.Commitment
	Signature  [64]byte
}

// Kind implements host.Message.
func (*Manifest) Kind() host.Kind { return KindManifest }

// Code implements codec.Value.
func (m *Manifest) Code(c *codec.Codec) {
	m.Block.Code(c)
	m.Commitment.Code(c)
	c.Fixed(m.Signature[:])
}

func (m *Manifest) getSignedMessage(network protocol.NetworkID) []byte {
	return network.ManifestMessage(m.Block, &m.Commitment)
}

// Fragment carries a part of a large Proposal.
type Fragment struct {
	Manifest Manifest
	Part     erasure.Fragment
	// IsForRelay, in a message from the leader, asks the recipient to send the fragment to every member.
	IsForRelay bool
}

// Kind implements host.Message.
func (*Fragment) Kind() host.Kind { return KindFragment }

// Code implements codec.Value.
func (f *Fragment) Code(c *codec.Codec) {
	f.Manifest.Code(c)
	f.Part.Code(c)
	c.Bool(&f.IsForRelay)
}

// FragmentRequest tells a leader that a member holds too few fragments of a block.
type FragmentRequest struct {
	Block protocol.BlockReference
	Held  erasure.IndexSet
}

// Kind implements host.Message.
func (*FragmentRequest) Kind() host.Kind { return KindFragmentRequest }

// Code implements codec.Value.
func (r *FragmentRequest) Code(c *codec.Codec) {
	r.Block.Code(c)
	codec.Uint(c, &r.Held)
}

// RelayPause asks a relay to omit the sender for a LeaderTimeout. The sender is too far behind to use new
// blocks, which would only take its link and its CPU from the root chain and from catching up.
type RelayPause struct {
	Shard protocol.ShardID
}

// Kind implements host.Message.
func (*RelayPause) Kind() host.Kind { return KindRelayPause }

// Code implements codec.Value.
func (p *RelayPause) Code(c *codec.Codec) { codec.Uint(c, &p.Shard) }
