package receipt

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/salvora/salvora/protocol"
)

const (
	// DefaultMaxAge is the age up to which a root block proves the present.
	DefaultMaxAge = 10 * time.Second
	// UnlimitedAge accepts a root block of any age.
	UnlimitedAge time.Duration = math.MaxInt64
	// UnlimitedAgeMs is that value of max_age_ms.
	UnlimitedAgeMs = uint64(UnlimitedAge / time.Millisecond)
)

// ErrStale is matched by every StaleError.
var ErrStale = errors.New("stale")

// StaleError reports a root block whose time is too far from the reader's clock. It also matches ErrBehind.
type StaleError struct {
	AsOf   protocol.Timestamp
	Age    time.Duration // Negative if the block proves that the clock is behind.
	MaxAge time.Duration
}

func (e *StaleError) Error() string {
	asOf, age := e.AsOf.Time().UTC().Format(time.RFC3339), e.Age.Abs().Round(100*time.Millisecond)
	if e.Age < 0 {
		return fmt.Sprintf("stale: the local clock is wrong: a final root block of %s is %v ahead of it, and max_age is %v", asOf, age, e.MaxAge)
	}
	return fmt.Sprintf("stale: the newest proved state is as of %s, %v behind the local clock, and max_age is %v; "+
		"either the local clock is ahead, the nodes are cut off or the network has halted", asOf, age, e.MaxAge)
}

// Unwrap implements errors.Is.
func (e *StaleError) Unwrap() []error { return []error{ErrStale, ErrBehind} }

// CheckAge returns a StaleError unless the root time asOf is within maxAge of now. A delayed replay looks exactly like a
// clock that is ahead, so no other evidence can replace this check.
func CheckAge(asOf, now protocol.Timestamp, maxAge time.Duration) error {
	if age := now.Sub(asOf); age.Abs() > maxAge {
		return &StaleError{AsOf: asOf, Age: age, MaxAge: maxAge}
	}
	return nil
}

// GetDefaultMaxAge returns DefaultMaxAge, or more in a network whose root blocks are too rare for it.
func GetDefaultMaxAge(parameters *protocol.Parameters) time.Duration {
	const minRoundCount = 12
	return max(DefaultMaxAge, minRoundCount*parameters.RootInterval)
}

// ParseMaxAge converts the max_age_ms of a request.
func ParseMaxAge(milliseconds uint64, parameters *protocol.Parameters) time.Duration {
	if milliseconds == 0 {
		return GetDefaultMaxAge(parameters)
	}
	return time.Duration(min(milliseconds, UnlimitedAgeMs)) * time.Millisecond
}
