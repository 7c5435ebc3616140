package protocol

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
)

type (
	// Epoch numbers the periods between reshuffles.
	Epoch uint64
	// Height numbers the blocks of one shard. Height 0 comes from the genesis file.
	Height uint64
	// RootHeight numbers the blocks of the root chain. Root height 0 is the genesis state.
	RootHeight uint64
	// View numbers the rounds of root consensus within an epoch, from 1.
	View uint64
	// Position counts the credits of the stream from one shard to another.
	Position uint64
	// ShardID is the index of a shard.
	ShardID uint16
	// Slot is one of SlotCount partitions of the address space.
	Slot uint16
	// ValidatorID is an index into the validator registry. It is never reused.
	ValidatorID uint32
	// Hash is a domain-separated SHA-256 digest.
	Hash = crypto.Hash
)

// Timestamp is a time in milliseconds since the Unix epoch.
type Timestamp uint64

// NewTimestamp truncates instant to milliseconds. An instant before 1970 becomes 0.
func NewTimestamp(instant time.Time) Timestamp { return Timestamp(max(instant.UnixMilli(), 0)) }

// Add returns t plus the whole milliseconds of duration. It saturates instead of wrapping.
func (t Timestamp) Add(duration time.Duration) Timestamp {
	if duration < 0 {
		return t - min(t, Timestamp(-duration.Milliseconds()))
	}
	return t + min(math.MaxUint64-t, Timestamp(duration.Milliseconds()))
}

// Sub returns t minus other. It saturates, so a distant timestamp from a peer never appears near.
func (t Timestamp) Sub(other Timestamp) time.Duration {
	if t < other {
		return -other.Sub(t)
	}
	const maxMilliseconds = Timestamp(math.MaxInt64 / time.Millisecond)
	return time.Duration(min(t-other, maxMilliseconds)) * time.Millisecond
}

// Time returns t in UTC.
func (t Timestamp) Time() time.Time { return time.UnixMilli(int64(min(t, math.MaxInt64))).UTC() }

// Amount is a count of indivisible currency units. In JSON it is a decimal string, because many
// parsers round numbers above 2^53.
type Amount uint64

// MaxAmount is the largest Amount.
const MaxAmount Amount = math.MaxUint64

// ErrAmountOverflow reports an amount or a sum above MaxAmount.
var ErrAmountOverflow = errors.New("amount overflows 64 bits")

// ParseAmount parses decimal digits. It refuses signs, separators and fractions, whose meaning
// depends on the locale.
func ParseAmount(text string) (Amount, error) {
	number, err := strconv.ParseUint(strings.TrimSpace(text), 10, 64)
	if errors.Is(err, strconv.ErrRange) {
		return 0, fmt.Errorf("%w: %.40q exceeds %d", ErrAmountOverflow, text, MaxAmount)
	}
	if err != nil {
		return 0, fmt.Errorf("amount %.40q is not an unsigned decimal integer without separators", text)
	}
	return Amount(number), nil
}

// String returns the amount in decimal.
func (a Amount) String() string { return strconv.FormatUint(uint64(a), 10) }

// MarshalText implements encoding.TextMarshaler.
func (a Amount) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Amount) UnmarshalText(text []byte) error { return unmarshalText(a, text, ParseAmount) }

// unmarshalText stores the result of parse in destination, which is unchanged after an error.
func unmarshalText[T any](destination *T, text []byte, parse func(string) (T, error)) error {
	value, err := parse(string(text))
	if err == nil {
		*destination = value
	}
	return err
}

// NetworkID is derived from a network's genesis. Every transfer and vote signature covers it.
type NetworkID [16]byte

// ErrWrongNetwork reports data that belongs to another network.
var ErrWrongNetwork = errors.New("wrong network")

func (n NetworkID) checkMatch(actual NetworkID) error {
	if actual != n {
		return fmt.Errorf("%w: network id is %s, expected %s", ErrWrongNetwork, actual, n)
	}
	return nil
}

// Code implements codec.Value.
func (n *NetworkID) Code(c *codec.Codec) { c.Fixed(n[:]) }

// String returns the id in hexadecimal.
func (n NetworkID) String() string { return hex.EncodeToString(n[:]) }

// MarshalText implements encoding.TextMarshaler.
func (n NetworkID) MarshalText() ([]byte, error) { return []byte(n.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (n *NetworkID) UnmarshalText(text []byte) error {
	return crypto.DecodeHex(n[:], text, "network id")
}
