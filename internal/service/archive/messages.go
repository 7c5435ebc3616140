package archive

import (
	"crypto/ed25519"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// The kinds are in the upper half of state sync's range, whose low priority they share.
const (
	kindRequest = host.KindBaseStateSync + 0x10 + iota
	kindResponse
	kindHolderRequest
	kindHolderResponse
)

// Envelope identifies one attempt of a fetch. A recipient that is neither of its ends is a relay.
type Envelope struct {
	ID                uint64 // Random, so that only a recipient can answer.
	Requester, Holder protocol.ValidatorID
}

// Code implements codec.Value.
func (e *Envelope) Code(c *codec.Codec) {
	codec.Uint(c, &e.ID)
	codec.Uint(c, &e.Requester)
	codec.Uint(c, &e.Holder)
}

// Request asks for a segment, or else for its holders.
type Request struct {
	Envelope Envelope
	Query    protocol.SegmentQuery
	// LastHeight, if positive, asks only whether the holder has a copy of the blocks from Query.Height to LastHeight.
	// The answer is ResultArchived or none.
	LastHeight protocol.Height
}

// Kind implements host.Message.
func (*Request) Kind() host.Kind { return kindRequest }

// Code implements codec.Value.
func (r *Request) Code(c *codec.Codec) {
	r.Envelope.Code(c)
	r.Query.Code(c)
	codec.Uint(c, &r.LastHeight)
}

// Result is the meaning of a Response.
type Result uint8

// The results. ResultSending announces a ResultSegment, which may take seconds on a slow link.
// ResultPending comes from a holder that has not archived the block yet.
const (
	ResultMissing Result = iota
	ResultBusy
	ResultSending
	ResultSegment
	ResultPending
	ResultArchived
)

// maxReferrals bounds Response.Holders.
const maxReferrals = 2 * holderCount

// Response answers the Request with the same Envelope.
type Response struct {
	Envelope Envelope
	Result   Result
	Holders  []protocol.ValidatorID // With ResultMissing and ResultPending.
	Segment  []byte                 // With ResultSegment.
	// Signature is part of a ResultArchived only. The holder signs the whole Request, so a relay cannot change it.
	Signature [ed25519.SignatureSize]byte
}

// Kind implements host.Message.
func (*Response) Kind() host.Kind { return kindResponse }

// Code implements codec.Value.
func (r *Response) Code(c *codec.Codec) {
	r.Envelope.Code(c)
	codec.Enum(c, &r.Result, ResultArchived)
	codec.UintList(c, &r.Holders, maxReferrals)
	c.Bytes(&r.Segment, protocol.MaxMessageSize)
	if r.Result == ResultArchived {
		c.Fixed(r.Signature[:])
	}
}

// HolderRequest asks for the holder sets of all shards in a range of epochs, which includes both ends.
type HolderRequest struct{ FirstEpoch, LastEpoch protocol.Epoch }

// Kind implements host.Message.
func (*HolderRequest) Kind() host.Kind { return kindHolderRequest }

// Code implements codec.Value.
func (r *HolderRequest) Code(c *codec.Codec) {
	codec.Uint(c, &r.FirstEpoch)
	codec.Uint(c, &r.LastEpoch)
}

// HolderResponse answers Request.
type HolderResponse struct {
	Request HolderRequest
	Sets    holderSets // By shard and epoch.
}

// Kind implements host.Message.
func (*HolderResponse) Kind() host.Kind { return kindHolderResponse }

// Code implements codec.Value.
func (r *HolderResponse) Code(c *codec.Codec) {
	r.Request.Code(c)
	r.Sets.Code(c)
}
