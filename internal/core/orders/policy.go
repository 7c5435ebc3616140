package orders

import (
	"crypto/sha256"
	"time"

	"github.com/salvora/salvora/protocol"
)

// Block time can trail the wall clock without bound, as in a halt, so no margin between the two is safe by itself. The
// signers make one: see IsProofRecent.
const (
	// MaxProofAge is how far the block time of an account proof may be behind the clock of a payer that signs.
	MaxProofAge = 15 * time.Second
	// CreationMargin is how long before its stated creation time an order can execute. Beyond MaxProofAge, it allows for a
	// creation time from a clock that is ahead of the signer's.
	CreationMargin = MaxProofAge + 15*time.Second
	// MaxCreationLead is how far a creation time may be in the future.
	MaxCreationLead = 5 * time.Second
	// MaxAnchorAge is how far an anchor may be behind the account proof. It leaves the transfer time to execute.
	MaxAnchorAge = protocol.ExecutionWindow - 20*time.Second
	// maxBlockTimeLead is simplex.MaxTimestampLead: how far a final block's time can be ahead of the validators' clocks.
	maxBlockTimeLead = 2 * time.Second
)

// GetStartBound returns a time that no block exceeds which was final when a call began at the local time startTime. rootTime is
// that of the call's first proof, and serves if the local clock is behind. Only a proof with a later root time shows that an order
// had not executed by then, and only one whose block time is a further protocol.ExecutionWindow later shows that no transfer is pending.
func GetStartBound(startTime time.Time, rootTime protocol.Timestamp) protocol.Timestamp {
	return max(protocol.NewTimestamp(startTime).Add(maxBlockTimeLead), rootTime)
}

// ComputeID returns the transfer id of the order with name. It is the same in every network.
func ComputeID(name string) protocol.TransferID {
	hash := sha256.Sum256([]byte("salvora order:" + name))
	return protocol.TransferID(hash[:len(protocol.TransferID{})])
}

// GetEarliestTime returns the lowest block time at which an order with the creation time createdAt can have executed.
func GetEarliestTime(createdAt protocol.Timestamp) protocol.Timestamp {
	return createdAt.Add(-CreationMargin)
}

// IsCreationTimeValid reports whether createdAt is not in the future, by the local time now or by a proved block time.
func IsCreationTimeValid(createdAt, now, blockTime protocol.Timestamp) bool {
	return createdAt <= max(now, blockTime).Add(MaxCreationLead)
}

// IsProofRecent reports whether a payer may sign at the local time now, with an account proof of blockTime. What it signs
// afterwards executes at blockTime or later, whatever its anchor, and so not before GetEarliestTime of any true creation time.
func IsProofRecent(blockTime, now protocol.Timestamp) bool { return now <= blockTime.Add(MaxProofAge) }

// SelectAnchor returns the anchor time for a key that log does not hold. It reports false if log must first get more debits.
// blockTime is that of the latest account proof. A new genesis has no replay records, so no anchor precedes genesisTime.
func SelectAnchor(log *Log, earliest, blockTime, genesisTime protocol.Timestamp) (protocol.Timestamp, bool) {
	anchor := min(log.GetSafeAnchor(earliest), blockTime)
	return anchor, anchor >= max(blockTime.Add(-MaxAnchorAge), genesisTime)
}
