package query

import (
	"errors"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// Operation selects what a Request asks for.
type Operation uint8

// The operations.
const (
	OperationBalance Operation = iota
	OperationPayees
	OperationChunk
	OperationBlocks
)

func (o Operation) isBulkRead() bool { return o >= OperationChunk }

// Request asks a member of Shard's committee to read for the sender's client.
type Request struct {
	ID          uint64 // Random, so that only a recipient can answer.
	Client      ClientID
	Operation   Operation
	Shard       protocol.ShardID
	Timeout     time.Duration        // After which the member drops the request.
	After       []protocol.Token     // The member waits until its final state reflects them (S11).
	MinHeight   protocol.Height      // The member also waits until its final state has this height.
	SlotVersion protocol.SlotVersion // Of the slot table by which the sender selected Shard.

	Address protocol.Address   // Of OperationBalance.
	Hold    protocol.Hash      // Of OperationBalance: that of a hold of Address, or zero.
	Payees  []protocol.Address // Of OperationPayees.
	Height  protocol.Height    // The state of OperationChunk, or the first block of OperationBlocks.
	Index   uint32             // Of OperationChunk.
}

// Kind implements host.Message.
func (*Request) Kind() host.Kind { return host.KindBaseQuery }

// Code implements codec.Value.
func (r *Request) Code(c *codec.Codec) {
	codec.Uint(c, &r.ID)
	codec.Uint(c, &r.Client)
	codec.Enum(c, &r.Operation, OperationBlocks)
	codec.Uint(c, &r.Shard)
	codec.Enum(c, &r.Timeout, MaxTimeout)
	codec.List(c, &r.After, receipt.MaxTokens+1) // GetBalance adds one.
	codec.Uint(c, &r.MinHeight)
	codec.Uint(c, &r.SlotVersion)
	switch {
	case r.Operation.isBulkRead():
		codec.Uint(c, &r.Height)
		codec.Uint(c, &r.Index)
	case r.Operation == OperationPayees:
		codec.List(c, &r.Payees, protocol.MaxPayees)
	default:
		r.Address.Code(c)
		r.Hold.Code(c)
	}
}

// hasMoved reports whether the account has left the request's shard since the sender routed the request.
func (r *Request) hasMoved(slots *protocol.SlotMap, address protocol.Address) bool {
	return slots.Version > r.SlotVersion && slots.GetOwner(address) != r.Shard
}

// The errors of a read, besides receipt.ErrBehind.
var (
	ErrUnavailable = errors.New("unavailable")
	ErrBusy        = errors.New("busy")
	ErrPruned      = errors.New("pruned")
	ErrOutOfRange  = errors.New("chunk index is out of range")
)

// Result is a member's immediate or final answer to a Request.
type Result uint8

// The results. From ResultNotServing on, the member has dropped the request.
const (
	ResultAccepted Result = iota
	ResultDone
	ResultNotServing
	ResultBusy
	ResultPruned
	ResultOutOfRange
)

func (r Result) getError() error {
	return [...]error{
		ResultNotServing: ErrUnavailable, ResultBusy: ErrBusy, ResultPruned: ErrPruned, ResultOutOfRange: ErrOutOfRange,
	}[r]
}

// Response answers the Request with the same ID.
type Response struct {
	ID      uint64
	Result  Result
	Balance *receipt.BalanceProof
	Payees  *ProvedPayees
	Data    [][]byte // One chunk, or encoded blocks.
}

// Kind implements host.Message.
func (*Response) Kind() host.Kind { return host.KindBaseQuery + 1 }

// Code implements codec.Value.
func (r *Response) Code(c *codec.Codec) {
	codec.Uint(c, &r.ID)
	codec.Enum(c, &r.Result, ResultOutOfRange)
	codec.Optional(c, &r.Balance)
	codec.Optional(c, &r.Payees)
	codec.ListFunc(c, &r.Data, maxPageBlocks, func(c *codec.Codec, data *[]byte) { c.Bytes(data, protocol.MaxMessageSize) })
}
