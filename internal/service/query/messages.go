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

// The operations. OperationSubmit and OperationWatch are answered by Notifications.
const (
	OperationSubmit Operation = iota
	OperationWatch
	OperationBalance
	OperationChunk
	OperationBlocks
)

func (o Operation) hasTransfers() bool { return o <= OperationWatch }

func (o Operation) isBulkRead() bool { return o >= OperationChunk }

// Request asks a member of Shard's committee to act for the sender's client.
type Request struct {
	ID          uint64 // Random, so that only a recipient can answer.
	Operation   Operation
	Shard       protocol.ShardID
	Timeout     time.Duration        // After which the member drops the request.
	After       []protocol.Token     // The member waits until its final state reflects them (S11).
	MinHeight   protocol.Height      // The member also waits until its final state has this height.
	SlotVersion protocol.SlotVersion // Of the slot table by which the sender selected Shard.

	Stream        uint64 // Names the Notifications for Transfers.
	ReportPending bool   // Asks for an event for each transfer that the member starts to watch.
	Transfers     []*protocol.Transfer

	Address protocol.Address // Of OperationBalance.
	Height  protocol.Height  // The state of OperationChunk, or the first block of OperationBlocks.
	Index   uint32           // Of OperationChunk.

	client string // StreamOptions.Client. It is not transmitted: a peer's clients share that peer's quota.
}

// Kind implements host.Message.
func (*Request) Kind() host.Kind { return host.KindBaseQuery }

// Code implements codec.Value.
func (r *Request) Code(c *codec.Codec) {
	codec.Uint(c, &r.ID)
	codec.Enum(c, &r.Operation, OperationBlocks)
	codec.Uint(c, &r.Shard)
	codec.Enum(c, &r.Timeout, MaxTimeout)
	codec.List(c, &r.After, receipt.MaxTokens+1) // GetBalance adds one.
	codec.Uint(c, &r.MinHeight)
	codec.Uint(c, &r.SlotVersion)
	switch {
	case r.Operation.hasTransfers():
		codec.Uint(c, &r.Stream)
		c.Bool(&r.ReportPending)
		codec.PointerList(c, &r.Transfers, MaxBatchTransfers)
	case r.Operation.isBulkRead():
		codec.Uint(c, &r.Height)
		codec.Uint(c, &r.Index)
	default:
		r.Address.Code(c)
	}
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
	Data    [][]byte // One chunk, or encoded blocks.
}

// Kind implements host.Message.
func (*Response) Kind() host.Kind { return host.KindBaseQuery + 1 }

// Code implements codec.Value.
func (r *Response) Code(c *codec.Codec) {
	codec.Uint(c, &r.ID)
	codec.Enum(c, &r.Result, ResultOutOfRange)
	codec.Optional(c, &r.Balance)
	codec.ListFunc(c, &r.Data, maxPageBlocks, func(c *codec.Codec, data *[]byte) { c.Bytes(data, protocol.MaxMessageSize) })
}

// Event is a change of one transfer's status.
type Event struct {
	BodyHash protocol.Hash
	// Result is a member's claim if Proof is nil. Otherwise it is not transmitted: the receiver derives it.
	receipt.Result
	RetryAfter time.Duration
	Proof      *receipt.TransferProof // Against Report.Final.
}

// NewUnprovenEvent returns the event of a status without proof, such as a refusal.
func NewUnprovenEvent(bodyHash protocol.Hash, status receipt.Status, cause error) Event {
	event := Event{BodyHash: bodyHash, Result: receipt.Result{Status: status, Reason: receipt.SanitizeReason(cause.Error())}}
	if status == receipt.StatusBusy {
		event.RetryAfter = getRetryHint(cause)
	}
	return event
}

// Code implements codec.Value.
func (e *Event) Code(c *codec.Codec) {
	e.BodyHash.Code(c)
	codec.Optional(c, &e.Proof)
	if e.Proof != nil {
		return
	}
	codec.Enum(c, &e.Status, receipt.StatusInvalid)
	if e.Status < receipt.StatusUnknown {
		c.Failf("event has neither a status nor a proof")
	}
	c.Text(&e.Reason, receipt.MaxReasonSize)
	codec.Enum(c, &e.RetryAfter, MaxTimeout)
}

// Notification carries a member's events for one of the recipient's streams.
type Notification struct {
	Stream uint64
	Final  *protocol.HeaderProof // Shared by the events that have a proof.
	Events []Event
}

// Kind implements host.Message.
func (*Notification) Kind() host.Kind { return host.KindBaseQuery + 2 }

// Code implements codec.Value.
func (n *Notification) Code(c *codec.Codec) {
	codec.Uint(c, &n.Stream)
	codec.Optional(c, &n.Final)
	codec.List(c, &n.Events, maxReportEvents)
}
