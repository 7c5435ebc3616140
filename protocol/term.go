package protocol

import "github.com/salvora/salvora/internal/platform/codec"

// attemptBits is the part of a TermNumber that holds the attempt.
const attemptBits = 20

// MaxAttempt is the highest attempt of a term.
const MaxAttempt RootHeight = 1<<attemptBits - 1

// TermIndex numbers the leader terms of one shard. Indices increase and are never reused.
type TermIndex uint64

// TermNumber names one attempt in a term: a chain of proposals with one block for each height. The attempt is the
// number of root blocks between the publication of the term and the start of that chain. Numbers are ordered by
// index, and then by attempt.
type TermNumber uint64

// NewTermNumber returns the number of an attempt, which is limited to MaxAttempt.
func NewTermNumber(index TermIndex, attempt RootHeight) TermNumber {
	return TermNumber(index)<<attemptBits | TermNumber(min(attempt, MaxAttempt))
}

// GetIndex returns the term of n.
func (n TermNumber) GetIndex() TermIndex { return TermIndex(n >> attemptBits) }

// GetAttempt returns the attempt of n.
func (n TermNumber) GetAttempt() RootHeight { return RootHeight(n) & MaxAttempt }

// Timeout is a member's statement that the leader of Term serves the shard late.
type Timeout struct {
	Shard ShardID
	Term  TermIndex
}

// Code implements codec.Value.
func (t *Timeout) Code(c *codec.Codec) {
	codec.Uint(c, &t.Shard)
	codec.Uint(c, &t.Term)
}
