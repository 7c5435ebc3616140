package statesync

import (
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// Message kinds.
const (
	KindBlockRequest = host.KindBaseStateSync + iota
	KindBlockResponse
	KindChunkRequest
	KindChunkResponse
)

const (
	maxResponseHeaders = 256
	maxResponseBodies  = 32
	// targetResponseSize bounds the bodies of a response, unless the first one alone is larger.
	targetResponseSize = 256 << 10
)

// BlockRequest asks for Count blocks: the one with Height and Hash, then its ancestors. It names a hash
// because the server may hold the block without knowing that it is final.
type BlockRequest struct {
	Shard  protocol.ShardID
	Height protocol.Height
	Hash   protocol.Hash
	Count  int // Above maxResponseBodies, the request is for headers only.
}

// MarkDownload implements host.Download.
func (*BlockRequest) MarkDownload() {}

// Kind implements host.Message.
func (*BlockRequest) Kind() host.Kind { return KindBlockRequest }

// Code implements codec.Value.
func (r *BlockRequest) Code(c *codec.Codec) {
	codec.Uint(c, &r.Shard)
	codec.Uint(c, &r.Height)
	r.Hash.Code(c)
	codec.Enum(c, &r.Count, maxResponseHeaders)
}

// BlockResponse holds a prefix of the requested blocks, newest first, which is empty if the server lacks them.
type BlockResponse struct {
	Shard   protocol.ShardID
	Height  protocol.Height
	Busy    bool // The requester is over its rate limit.
	Headers []*protocol.ShardHeader
	Bodies  [][]byte // The encoded protocol.ShardBody of each of the first Headers.
}

// Kind implements host.Message.
func (*BlockResponse) Kind() host.Kind { return KindBlockResponse }

// Code implements codec.Value.
func (r *BlockResponse) Code(c *codec.Codec) {
	codec.Uint(c, &r.Shard)
	codec.Uint(c, &r.Height)
	c.Bool(&r.Busy)
	codec.PointerList(c, &r.Headers, maxResponseHeaders)
	codec.ListFunc(c, &r.Bodies, min(len(r.Headers), maxResponseBodies), codeEncodedBody)
}

func codeEncodedBody(c *codec.Codec, body *[]byte) { c.Bytes(body, protocol.MaxPayloadSize) }

// ChunkRequest asks for one chunk of the snapshot of the final state at Height.
type ChunkRequest struct {
	Shard  protocol.ShardID
	Height protocol.Height
	Index  int
}

// MarkDownload implements host.Download.
func (*ChunkRequest) MarkDownload() {}

// Kind implements host.Message.
func (*ChunkRequest) Kind() host.Kind { return KindChunkRequest }

// Code implements codec.Value.
func (r *ChunkRequest) Code(c *codec.Codec) {
	codec.Uint(c, &r.Shard)
	codec.Uint(c, &r.Height)
	codec.Uint(c, &r.Index)
}

// ChunkResponse answers Request.
type ChunkResponse struct {
	Request ChunkRequest
	Busy    bool   // The requester is over its rate limit.
	Data    []byte // The input of ledger.DecodeChunk; empty if the server lacks the chunk.
}

// Kind implements host.Message.
func (*ChunkResponse) Kind() host.Kind { return KindChunkResponse }

// Code implements codec.Value.
func (r *ChunkResponse) Code(c *codec.Codec) {
	r.Request.Code(c)
	c.Bool(&r.Busy)
	c.Bytes(&r.Data, protocol.MaxMessageSize)
}
