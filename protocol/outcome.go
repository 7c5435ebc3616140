package protocol

import (
	"fmt"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
)

// Result is what executing a transfer did.
type Result uint8

// Every result but ResultCommitted is a rejection, which pays no payee.
const (
	ResultCommitted Result = iota
	ResultInsufficientFunds
)

// Code implements codec.Value.
func (r *Result) Code(c *codec.Codec) { codec.Enum(c, r, ResultInsufficientFunds) }

// String returns "committed" or the reason for the rejection.
func (r Result) String() string {
	switch r {
	case ResultCommitted:
		return "committed"
	case ResultInsufficientFunds:
		return "insufficient funds"
	}
	return fmt.Sprintf("Result(%d)", uint8(r))
}

// DebitIndex numbers the executed transfers of one payer from 1, rejected ones included.
type DebitIndex uint64

// Debit is what a block records beside each transfer. The payer's balance falls by Fee, AccountPrice and, with
// ResultCommitted, Transfer.Total.
type Debit struct {
	Result       Result
	Index        DebitIndex
	Fee          Amount
	AccountPrice Amount // The sum for the payees whose accounts the transfer has paid for.
}

// Code implements codec.Value.
func (d *Debit) Code(c *codec.Codec) {
	d.Result.Code(c)
	codec.Uint(c, &d.Index)
	codec.Uint(c, &d.Fee)
	codec.Uint(c, &d.AccountPrice)
}

// GetCharge returns what the payer has paid to the treasury. It is at most Transfer.MaxCharge.
func (d *Debit) GetCharge() Amount { return d.Fee + d.AccountPrice }

// Outcome records an executed transfer, in its block's outcome tree and in the replay table (S7).
type Outcome struct {
	Key             TransferKey
	BodyHash        Hash // Tells which transfer executed, if the payer signed several with one id.
	Result          Result
	Timestamp       Timestamp // The block time of the execution.
	AnchorTime      Timestamp // Of that transfer.
	DebitIndex      DebitIndex
	DestinationMask uint64 // The union of GetDestinationBit of each credited shard but the payer's.
}

// GetValidUntil returns Transfer.GetValidUntil of the executed transfer.
func (o *Outcome) GetValidUntil() Timestamp { return o.AnchorTime.Add(ExecutionWindow) }

// GetDestinationBit returns the bit of shard in Outcome.DestinationMask. Shards that are equal modulo
// 64 share a bit, so the mask is a superset of the credited shards.
func GetDestinationBit(shard ShardID) uint64 { return 1 << (shard % 64) }

// Code implements codec.Value.
func (o *Outcome) Code(c *codec.Codec) {
	o.Key.Code(c)
	o.BodyHash.Code(c)
	o.Result.Code(c)
	codec.Uint(c, &o.Timestamp)
	codec.Uint(c, &o.AnchorTime)
	codec.Uint(c, &o.DebitIndex)
	codec.Uint(c, &o.DestinationMask)
}

// Hash returns the outcome's leaf in the tree under ShardHeader.OutcomeRoot.
func (o *Outcome) Hash() Hash { return crypto.SumEncoding(crypto.DomainOutcome, o.Code) }
