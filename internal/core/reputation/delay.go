package reputation

import (
	"math"
	"time"
)

// A delay is the time that a member needs to compute and upload a probe of ProbeSize bytes, without
// the round trip. Vote reports carry it in multiples of delayUnit.
const (
	// ProbeSize is the size of the proof that answers a leader's challenge, in bytes. It fits a TCP window
	// that one loss has reduced; a larger proof would need a second round trip, and measure distance (L9).
	ProbeSize = 8 << 10
	// NoDelay stands for a member that the leader has not measured. It is not evidence.
	NoDelay uint16 = 0
	// MaxDelay stands for a member that gave no answer or a wrong one.
	MaxDelay uint16 = math.MaxUint16

	delayUnit = 100 * time.Microsecond
	// minDelay caps capacity: shorter delays are within the jitter of a network.
	minDelay = time.Millisecond
)

// EncodeDelay returns the entry of a vote report for a measured delay.
func EncodeDelay(delay time.Duration) uint16 {
	return uint16(min(max(delay/delayUnit, 1), time.Duration(MaxDelay)))
}

// ComputeRate returns the capacity that the entry of a vote report stands for.
func ComputeRate(delay uint16) Capacity {
	return Capacity(ProbeSize * time.Millisecond / max(time.Duration(delay)*delayUnit, minDelay))
}
