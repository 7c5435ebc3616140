package protocol

// ValidatorID is an index into the validator registry. It is never reused.
type ValidatorID uint32

// Timestamp is a time in milliseconds since the Unix epoch.
type Timestamp uint64
