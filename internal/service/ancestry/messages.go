package ancestry

import (
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

// The kinds follow the archive's in state sync's range, whose low priority they share.
const (
	kindPageRequest = host.KindBaseStateSync + 0x18 + iota
	kindPageResponse
	kindProofRequest
	kindProofResponse
)

// ListKinds returns the kinds of all messages of a Service. None depends on the identity of its sender.
func ListKinds() []host.Kind {
	return []host.Kind{kindPageRequest, kindPageResponse, kindProofRequest, kindProofResponse}
}

// PageRequest asks a peer for a closed page.
type PageRequest struct{ ID merkle.PageID }

// Kind implements host.Message.
func (*PageRequest) Kind() host.Kind { return kindPageRequest }

// Code implements codec.Value.
func (r *PageRequest) Code(c *codec.Codec) { r.ID.Code(c) }

// PageResponse answers a PageRequest.
type PageResponse struct {
	ID     merkle.PageID
	Hashes [merkle.PageSize]protocol.Hash
}

// Kind implements host.Message.
func (*PageResponse) Kind() host.Kind { return kindPageResponse }

// Code implements codec.Value.
func (r *PageResponse) Code(c *codec.Codec) {
	r.ID.Code(c)
	for index := range r.Hashes {
		r.Hashes[index].Code(c)
	}
}

// ProofRequest asks a peer for its block at Height, proved against its header at RootHeight.
type ProofRequest struct{ Height, RootHeight protocol.RootHeight }

// Kind implements host.Message.
func (*ProofRequest) Kind() host.Kind { return kindProofRequest }

// Code implements codec.Value.
func (r *ProofRequest) Code(c *codec.Codec) {
	codec.Uint(c, &r.Height)
	codec.Uint(c, &r.RootHeight)
}

// ProofResponse answers a ProofRequest.
type ProofResponse struct{ protocol.AncestorProof }

// Kind implements host.Message.
func (*ProofResponse) Kind() host.Kind { return kindProofResponse }
