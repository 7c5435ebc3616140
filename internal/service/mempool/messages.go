package mempool

import (
	"errors"
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// MaxForwardTransfers bounds the entries of one Forward or Refuse message.
const MaxForwardTransfers = 1024

// Refusals that do not come from the ledger's admission rules.
var (
	ErrBusy      = bounded.ErrFull
	ErrNotLeader = errors.New("validator does not lead the payer's shard")
	ErrInvalid   = errors.New("transfer is invalid")

	errOverloaded     = fmt.Errorf("committee is overloaded: %w", ErrBusy)
	errPayerOverShare = fmt.Errorf("payer is over its share: %w", ErrBusy)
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
	ReasonOverloaded     // The queue delay is over its limit for every payer.
	ReasonPayerOverShare // It is over its limit for this payer.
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
		ReasonOverloaded:      errOverloaded,
		ReasonPayerOverShare:  errPayerOverShare,
		ReasonInvalid:         ErrInvalid,
	}[min(r, ReasonInvalid)]
}

// String returns the message of r.Err.
func (r Reason) String() string { return r.Err().Error() }

// GetRefusalReason maps an error of the ledger or of a Pool to its Reason. Every ErrBusy is ReasonBusy.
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
	// RefusedCount is the number of transfers that the sender has refused for the leader since its last Forward.
	RefusedCount uint32
}

// Kind implements host.Message.
func (*Forward) Kind() host.Kind { return host.KindBaseMempool }

// Code implements codec.Value.
func (f *Forward) Code(c *codec.Codec) {
	codec.Uint(c, &f.Shard)
	codec.PointerList(c, &f.Transfers, MaxForwardTransfers)
	codec.Uint(c, &f.RefusedCount)
}

// Refusal names a transfer that a leader dropped.
type Refusal struct {
	Key        protocol.TransferKey
	Reason     Reason
	RetryAfter time.Duration // 0 without a hint.
}

// Code implements codec.Value.
func (r *Refusal) Code(c *codec.Codec) {
	c.Fixed(r.Key[:])
	codec.Enum(c, &r.Reason, ReasonInvalid)
	codec.Enum(c, &r.RetryAfter, MaxRetryAfter)
}

// Refuse is a leader's answer to the transfers of a Forward that it dropped.
type Refuse struct {
	Refusals []Refusal
}

// Kind implements host.Message.
func (*Refuse) Kind() host.Kind { return host.KindBaseMempool + 1 }

// Code implements codec.Value.
func (r *Refuse) Code(c *codec.Codec) { codec.List(c, &r.Refusals, MaxForwardTransfers) }
