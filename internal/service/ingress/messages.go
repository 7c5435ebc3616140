package ingress

import (
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/protocol"
)

const (
	// MaxBatchTransfers bounds the transfers of one message, and of one Stream.Add call.
	MaxBatchTransfers = 1024
	// maxReportEvents keeps a report with state proofs below gRPC's default limit of 4 MiB.
	maxReportEvents = 512
)

// The kinds of this package's messages.
const (
	KindForward = host.KindBaseIngress + iota
	KindRelay
	KindAcknowledgement
	KindSubmit
	KindNotification
)

// Submit asks a member of Shard's committee to follow transfers for the sender's client.
type Submit struct {
	ID uint64 // Random, so that only a recipient can acknowledge it.
	RequestOptions
	Timeout   time.Duration // After which the member drops the request.
	Transfers []*protocol.Transfer
}

// RequestOptions is what the transfers of one request have in common.
type RequestOptions struct {
	Stream        uint64 // Names the Notifications.
	Client        query.ClientID
	Shard         protocol.ShardID
	SlotVersion   protocol.SlotVersion // Of the slot table by which the sender selected Shard.
	After         []protocol.Token     // The member waits until its final state reflects them (S11).
	WatchOnly     bool
	ReportPending bool
}

// Kind implements host.Message.
func (*Submit) Kind() host.Kind { return KindSubmit }

// Code implements codec.Value.
func (s *Submit) Code(c *codec.Codec) {
	codec.Uint(c, &s.ID)
	codec.Uint(c, &s.Stream)
	codec.Uint(c, &s.Client)
	codec.Uint(c, &s.Shard)
	codec.Uint(c, &s.SlotVersion)
	codec.List(c, &s.After, receipt.MaxTokens)
	c.Bool(&s.WatchOnly)
	c.Bool(&s.ReportPending)
	codec.Enum(c, &s.Timeout, query.MaxTimeout)
	codec.PointerList(c, &s.Transfers, MaxBatchTransfers)
}

// Forward carries transfers, whose signatures and witnesses its sender has verified, to the leader of Term.
type Forward struct {
	ID        uint64
	Origin    protocol.ValidatorID // Gets the Acknowledgement. It differs from the sender if that is a relay.
	Shard     protocol.ShardID
	Term      protocol.TermNumber
	Transfers []*protocol.Transfer
	// RefusedCount is the number of transfers that Origin has refused for the leader since its last Forward.
	// It is for display only (L1).
	RefusedCount uint32
	// Hints is empty before protocol.Version5, because an older validator refuses the trailing bytes.
	Hints protocol.SignatureHints
}

// Kind implements host.Message.
func (*Forward) Kind() host.Kind { return KindForward }

// Code implements codec.Value.
func (f *Forward) Code(c *codec.Codec) {
	codec.Uint(c, &f.ID)
	codec.Uint(c, &f.Origin)
	codec.Uint(c, &f.Shard)
	codec.Uint(c, &f.Term)
	codec.PointerList(c, &f.Transfers, MaxBatchTransfers)
	protocol.CodeWitnesses(c, f.Transfers, protocol.PartProofs|protocol.PartLeaves)
	codec.Uint(c, &f.RefusedCount)
	if c.HasTrailer(len(f.Hints) > 0) {
		if f.Hints.Code(c); len(f.Hints) != (len(f.Transfers)+1)/2 || len(f.Hints) == 0 {
			c.Failf("%d hints for %d transfers, expected one for each pair", len(f.Hints), len(f.Transfers))
		}
	}
}

// Relay asks a member to verify Forward and to send it to Leader.
type Relay struct {
	Leader  protocol.ValidatorID
	Forward Forward
}

// Kind implements host.Message.
func (*Relay) Kind() host.Kind { return KindRelay }

// Code implements codec.Value.
func (r *Relay) Code(c *codec.Codec) {
	codec.Uint(c, &r.Leader)
	r.Forward.Code(c)
}

// Refusal names a transfer that a leader has dropped.
type Refusal struct {
	Key    protocol.TransferKey
	Reason BusyReason
	// IsRelayed says that Relay sent the Forward. Any member can name an Origin, so that is only the claim of Relay.
	IsRelayed bool
	Relay     protocol.ValidatorID
}

// Code implements codec.Value.
func (r *Refusal) Code(c *codec.Codec) {
	c.Fixed(r.Key[:])
	codec.Enum(c, &r.Reason, BusyNotExecutable)
	if c.Bool(&r.IsRelayed); r.IsRelayed {
		codec.Uint(c, &r.Relay)
	}
}

// Acknowledgement answers Submit and Forward messages for Shard.
type Acknowledgement struct {
	Shard protocol.ShardID
	IDs   []uint64
	// IsDropped says that the sender does not serve Shard, or no longer does.
	IsDropped bool
	Refusals  []Refusal // Of any earlier Forward.
}

// Kind implements host.Message.
func (*Acknowledgement) Kind() host.Kind { return KindAcknowledgement }

// Code implements codec.Value.
func (a *Acknowledgement) Code(c *codec.Codec) {
	codec.Uint(c, &a.Shard)
	codec.UintList(c, &a.IDs, MaxBatchTransfers)
	c.Bool(&a.IsDropped)
	codec.List(c, &a.Refusals, MaxBatchTransfers)
}

// Event is a change of one transfer's status.
type Event struct {
	Key      protocol.TransferKey
	BodyHash protocol.Hash
	// Result is a member's claim if Proof is nil. Otherwise it is not transmitted: the receiver derives it.
	receipt.Result
	BusyReason BusyReason
	RetryAfter time.Duration          // Not transmitted either.
	Proof      *receipt.TransferProof // Against Report.Final.
}

// Code implements codec.Value.
func (e *Event) Code(c *codec.Codec) {
	c.Fixed(e.Key[:])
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
	codec.Enum(c, &e.BusyReason, BusyNotExecutable)
}

// Notification carries a member's events for one of the recipient's streams.
type Notification struct {
	Stream uint64
	Final  *protocol.HeaderProof // Shared by the events that have a proof.
	Events []Event
}

// Kind implements host.Message.
func (*Notification) Kind() host.Kind { return KindNotification }

// Code implements codec.Value.
func (n *Notification) Code(c *codec.Codec) {
	codec.Uint(c, &n.Stream)
	codec.Optional(c, &n.Final)
	codec.List(c, &n.Events, maxReportEvents)
}
