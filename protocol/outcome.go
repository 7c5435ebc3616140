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
	// ResultConflict is the result of a body whose key has the Outcome of another body. It appears only in a
	// ShardBody: its leaf and its replay record are that Outcome, with the later ValidUntil (S7).
	ResultConflict
)

// Code implements codec.Value.
func (r *Result) Code(c *codec.Codec) { codec.Enum(c, r, ResultConflict) }

// String returns "committed" or the reason for the rejection.
func (r Result) String() string {
	switch r {
	case ResultCommitted:
		return "committed"
	case ResultInsufficientFunds:
		return "insufficient funds"
	case ResultConflict:
		return "the payer has used this id for a different transfer"
	}
	return fmt.Sprintf("Result(%d)", uint8(r))
}

// Outcome records an executed transfer, in its block's outcome tree and in the replay table (S7).
type Outcome struct {
	Key             TransferKey
	BodyHash        Hash // Tells which transfer executed, if the payer signed several with one id.
	Result          Result
	ValidUntil      Timestamp // Of that transfer, or of the latest one with ResultConflict.
	DestinationMask uint64    // The union of GetDestinationBit of each credited shard but the payer's.
}

// GetDestinationBit returns the bit of shard in Outcome.DestinationMask. Shards that are equal modulo
// 64 share a bit, so the mask is a superset of the credited shards.
func GetDestinationBit(shard ShardID) uint64 { return 1 << (shard % 64) }

// Code implements codec.Value.
func (o *Outcome) Code(c *codec.Codec) {
	o.Key.Code(c)
	o.BodyHash.Code(c)
	o.Result.Code(c)
	codec.Uint(c, &o.ValidUntil)
	codec.Uint(c, &o.DestinationMask)
}

// Hash returns the outcome's leaf in the tree under ShardHeader.OutcomeRoot.
func (o *Outcome) Hash() Hash { return crypto.SumEncoding(crypto.DomainOutcome, o.Code) }
