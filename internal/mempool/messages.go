package mempool

import (
	"errors"

	"github.com/salvora/salvora/internal/codec"
	"github.com/salvora/salvora/internal/host"
	"github.com/salvora/salvora/internal/ledger"
	"github.com/salvora/salvora/protocol"
)

// MaxForwardTransfers bounds the entries of one Forward or Refuse message.
const MaxForwardTransfers = 1024

// Refusals that do not come from the ledger's admission rules.
var (
	ErrBusy      = errors.New("queue is full")
	ErrNotLeader = errors.New("validator does not lead the payer's shard")
	ErrInvalid   = errors.New("transfer is invalid")
)

// Reason is the cause of a Refusal. No reason is a final status: it is one leader's unproved claim.
type Reason uint8

// The reasons for a refusal.
const (
	ReasonBusy Reason = iota
	ReasonDuplicate
	ReasonNotLeader
	ReasonExpired
	ReasonValidityTooLong
	ReasonUnknownPayer
	ReasonFeeNotCovered
	ReasonInvalid
)

// Err returns the sentinel error for the reason.
func (r Reason) Err() error {
	return [...]error{
		ReasonBusy:            ErrBusy,
		ReasonDuplicate:       ledger.ErrDuplicate,
		ReasonNotLeader:       ErrNotLeader,
		ReasonExpired:         ledger.ErrExpired,
		ReasonValidityTooLong: ledger.ErrValidityTooLong,
		ReasonUnknownPayer:    ledger.ErrUnknownPayer,
		ReasonFeeNotCovered:   ledger.ErrFeeNotCovered,
		ReasonInvalid:         ErrInvalid,
	}[min(r, ReasonInvalid)]
}

// String returns the message of r.Err.
func (r Reason) String() string { return r.Err().Error() }

// GetRefusalReason maps an error of the ledger or of a Pool to its Reason.
func GetRefusalReason(err error) Reason {
	if ledger.IsBusy(err) {
		return ReasonBusy
	}
	for reason := range ReasonInvalid {
		if errors.Is(err, reason.Err()) {
			return reason
		}
	}
	return ReasonInvalid
}

// Forward carries transfers to the leader of their payers' shard.
type Forward struct {
	Shard     protocol.ShardID
	Transfers []*protocol.Transfer
}

// Kind implements host.Message.
func (*Forward) Kind() host.Kind { return host.KindBaseMempool }

// Code implements codec.Value.
func (f *Forward) Code(c *codec.Codec) {
	codec.Uint(c, &f.Shard)
	codec.PointerList(c, &f.Transfers, MaxForwardTransfers)
}

// Refusal names a transfer that a leader dropped.
type Refusal struct {
	Key    protocol.TransferKey
	Reason Reason
}

// Code implements codec.Value.
func (r *Refusal) Code(c *codec.Codec) {
	c.Fixed(r.Key[:])
	codec.Enum(c, &r.Reason, ReasonInvalid)
}

// Refuse is a leader's answer to the transfers of a Forward that it dropped.
type Refuse struct {
	Refusals []Refusal
}

// Kind implements host.Message.
func (*Refuse) Kind() host.Kind { return host.KindBaseMempool + 1 }

// Code implements codec.Value.
func (r *Refuse) Code(c *codec.Codec) { codec.List(c, &r.Refusals, MaxForwardTransfers) }
