package protocol

import (
	"time"

	"github.com/salvora/salvora/internal/platform/codec"
)

// ShardLoad is a leader's report on its queue at the time of a block. Voters cannot check it, so it
// decides nothing in the ledger or the root chain but whether the release of an expired hold waits.
type ShardLoad struct {
	BlockLimit      uint32 // The size that the leader expects its quorum to process in time, in payments.
	QueuedPayments  uint32 // Left in the queue after the block.
	QueueAgeMillis  uint32 // Of the oldest transfer left in the queue.
	RefusalRate     uint32 // Transfers per second that the queue's limit made the committee refuse.
	CertifyMillis   uint32 // From the proposal of the latest certified block to its certificate.
	CommitP99Millis uint32 // From arrival at the leader to finality, over the transfers of its latest final block.
}

// HasQueue reports whether a transfer has waited for parameters.RootInterval. Only such a report delays the release of holds.
func (l *ShardLoad) HasQueue(parameters *Parameters) bool {
	return time.Duration(l.QueueAgeMillis)*time.Millisecond >= parameters.RootInterval
}

// Code implements codec.Value.
func (l *ShardLoad) Code(c *codec.Codec) {
	codec.Uint(c, &l.BlockLimit)
	codec.Uint(c, &l.QueuedPayments)
	codec.Uint(c, &l.QueueAgeMillis)
	codec.Uint(c, &l.RefusalRate)
	codec.Uint(c, &l.CertifyMillis)
	codec.Uint(c, &l.CommitP99Millis)
}
