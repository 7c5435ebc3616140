package probe

import (
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
)

const (
	kindRequest = host.KindBaseProbe + iota
	kindResponse
)

// Request asks a member for a Response, at once or after the work that Nonce defines.
type Request struct {
	Nonce       uint64
	IsChallenge bool
}

// Kind implements host.Message.
func (*Request) Kind() host.Kind { return kindRequest }

// Code implements codec.Value.
func (r *Request) Code(c *codec.Codec) {
	codec.Uint(c, &r.Nonce)
	c.Bool(&r.IsChallenge)
}

// Response answers the Request with the same Nonce.
type Response struct {
	Nonce uint64
	Proof []crypto.Hash // Empty for a ping.
}

// Kind implements host.Message.
func (*Response) Kind() host.Kind { return kindResponse }

// Code implements codec.Value.
func (r *Response) Code(c *codec.Codec) {
	codec.Uint(c, &r.Nonce)
	codec.List(c, &r.Proof, segmentCount)
}
