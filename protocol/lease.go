package protocol

import (
	"crypto/ed25519"

	"github.com/salvora/salvora/internal/platform/codec"
)

// Lease states that one process held a validator's keys at Timestamp.
type Lease struct {
	ProcessID  uint64 // Random.
	LockID     uint64 // Of the data directory.
	ObservedID uint64 // Of another process whose lease this one has seen, or 0.
	// HasCaughtUp is true once the process may have signed votes.
	HasCaughtUp bool
	// IsReturning is true while the process checks whether another one has replaced it during a pause or a partition.
	IsReturning bool
	StartTime   Timestamp
	Timestamp   Timestamp
	Signature   [ed25519.SignatureSize]byte // Of LeaseMessage, by the identity key.
}

// Code implements codec.Value.
func (l *Lease) Code(c *codec.Codec) {
	l.codeSignedFields(c)
	c.Fixed(l.Signature[:])
}

func (l *Lease) codeSignedFields(c *codec.Codec) {
	codec.Uint(c, &l.ProcessID)
	codec.Uint(c, &l.LockID)
	codec.Uint(c, &l.ObservedID)
	c.Bool(&l.HasCaughtUp)
	c.Bool(&l.IsReturning)
	codec.Uint(c, &l.StartTime)
	codec.Uint(c, &l.Timestamp)
}

// LeaseMessage returns what a validator signs for lease.
func (n NetworkID) LeaseMessage(lease *Lease) []byte {
	return n.encodeMessage(messageLease, lease.codeSignedFields)
}
