package protocol

import (
	"time"

	"github.com/salvora/salvora/internal/platform/codec"
)

// MaxConflictInterval bounds the difference between the timestamps of two conflicting blocks. It is what remains of the 10 s
// that a revert takes, after three clock errors of 2 s: a lost block's lead, its voter's offset, and a live block's lag.
const MaxConflictInterval = 4 * time.Second

// Origin is the parent, the timestamp and the incarnation of a root or shard block. Its proposal and its votes sign it.
//
// A revert makes honest validators sign the views and heights of the lost chain again. They then sign on other parents, except
// where the chains diverge. If they have restarted, the root voids that incarnation before it records a conflict. If they
// resume from memory, only the revert's duration separates the timestamps.
type Origin struct {
	Parent      Hash
	Timestamp   Timestamp
	Incarnation RootID
}

// Code implements codec.Value.
func (o *Origin) Code(c *codec.Codec) {
	o.Parent.Code(c)
	codec.Uint(c, &o.Timestamp)
	o.Incarnation.Code(c)
}

// isConcurrentWith reports whether neither the parents nor the timestamps show that a revert separates two blocks with the origins o and other.
func (o Origin) isConcurrentWith(other Origin) bool {
	earlier, later := min(o.Timestamp, other.Timestamp), max(o.Timestamp, other.Timestamp)
	return o.Parent == other.Parent && later <= earlier.Add(MaxConflictInterval)
}
