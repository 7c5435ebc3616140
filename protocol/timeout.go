package protocol

import "github.com/salvora/salvora/internal/platform/codec"

// TimeoutReason is why a validator votes to end a term.
type TimeoutReason uint8

// The values are part of the protocol.
const (
	// TimeoutFault ends the term at once, on the votes of a TimeoutQuorum or of its own leader.
	TimeoutFault TimeoutReason = iota
	// TimeoutSlow returns to a standby or starts an early handover, on the votes of a TimeoutQuorum.
	TimeoutSlow
	// TimeoutHandover is the vote of the nominated successor, which proves that it is live.
	TimeoutHandover
	// TimeoutDecline is the vote of a nominee that is too slow to lead at the present load.
	TimeoutDecline
)

// String returns the name of r in lower case.
func (r TimeoutReason) String() string {
	return [...]string{"fault", "slow", "handover", "decline"}[r]
}

// IsNomineeVote reports whether the nominated successor is the only voter for r.
func (r TimeoutReason) IsNomineeVote() bool { return r == TimeoutHandover || r == TimeoutDecline }

// Timeout is the statement that a term should end.
type Timeout struct {
	Shard  ShardID
	Term   TermNumber
	Reason TimeoutReason
	// Expiry is the timestamp from which root blocks refuse the votes, so that unrelated suspicions do not add up (L4).
	Expiry Timestamp
}

// Code implements codec.Value.
func (t *Timeout) Code(c *codec.Codec) {
	codec.Uint(c, &t.Shard)
	codec.Uint(c, &t.Term)
	codec.Enum(c, &t.Reason, TimeoutDecline)
	codec.Uint(c, &t.Expiry)
}

// GetTimeoutExpiry returns Timeout.Expiry for a vote at root time now: a LeaderTimeout later, rounded to half of
// one, so that the votes of different members aggregate.
func (p Parameters) GetTimeoutExpiry(now Timestamp) Timestamp {
	period := max(Timestamp(p.LeaderTimeout.Milliseconds()/2), 1)
	return (now.Add(p.LeaderTimeout) + period/2) / period * period
}

// TimeoutCertificate holds signatures of a TimeoutMessage.
type TimeoutCertificate struct {
	Timeout
	Certificate Certificate
}

// Code implements codec.Value.
func (t *TimeoutCertificate) Code(c *codec.Codec) {
	t.Timeout.Code(c)
	t.Certificate.Code(c)
}
