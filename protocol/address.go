package protocol

import (
	"errors"
	"fmt"
	"strings"

	"github.com/btcsuite/btcd/btcutil/bech32"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
)

const (
	addressPrefix = "sal"
	// SlotBits is the number of leading bits of an address hash that select its slot.
	SlotBits = 12
)

// ErrInvalidAddress is wrapped by every error of ParseAddress.
var ErrInvalidAddress = errors.New("invalid address")

// Address is an account's Ed25519 public key. Its text form is bech32m with the prefix "sal".
type Address [32]byte

// ParseAddress parses the text form of an address, ignoring letter case and surrounding whitespace.
func ParseAddress(text string) (Address, error) {
	key, err := decodeAddress(strings.ToLower(strings.TrimSpace(text)))
	if err == nil && len(key) != len(Address{}) {
		err = fmt.Errorf("public key has %d bytes, expected %d", len(key), len(Address{}))
	}
	if err != nil {
		return Address{}, fmt.Errorf("%w %.90q: %w", ErrInvalidAddress, text, err)
	}
	return Address(key), nil
}

func decodeAddress(text string) ([]byte, error) {
	prefix, data, version, err := bech32.DecodeGeneric(text)
	switch {
	case errors.As(err, new(bech32.ErrInvalidChecksum)):
		// The library's message holds the matching checksum, which would make a mistyped key payable.
		return nil, errors.New("checksum mismatch")
	case err != nil:
		return nil, err
	case prefix != addressPrefix:
		return nil, fmt.Errorf("prefix is %q, expected %q", prefix, addressPrefix)
	case version != bech32.VersionM:
		return nil, errors.New("checksum is bech32, expected bech32m")
	}
	return bech32.ConvertBits(data, 5, 8, false)
}

// String returns the bech32m form.
func (a Address) String() string {
	data, convertErr := bech32.ConvertBits(a[:], 8, 5, true)
	text, encodeErr := bech32.EncodeM(addressPrefix, data)
	if err := errors.Join(convertErr, encodeErr); err != nil {
		panic(fmt.Sprintf("encode address %x: %v", a[:], err)) // Every 32-byte value has an encoding.
	}
	return text
}

// MarshalText implements encoding.TextMarshaler.
func (a Address) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Address) UnmarshalText(text []byte) error { return unmarshalText(a, text, ParseAddress) }

// Code implements codec.Value.
func (a *Address) Code(c *codec.Codec) { c.Fixed(a[:]) }

// Hash returns the hash that locates the account in the state.
func (a Address) Hash() Hash { return crypto.Sum(crypto.DomainAddress, a[:]) }

// QueueHash stores the result of Hash in destination by the time hasher is flushed.
func (a *Address) QueueHash(hasher *crypto.BatchHasher, destination *Hash) {
	hasher.QueueSum(destination, crypto.DomainAddress, a[:])
}

// Slot returns the first 12 bits of Hash.
func (a Address) Slot() Slot { return a.AccountKey().Slot() }

// SlotTable maps each slot to the shard that owns it.
type SlotTable [SlotCount]ShardID

// NewSlotTable returns the genesis table, in which slot s belongs to shard s % shardCount.
func NewSlotTable(shardCount int) *SlotTable {
	table := new(SlotTable)
	for slot := range table {
		table[slot] = ShardID(slot % shardCount)
	}
	return table
}

// GetOwner returns the shard that holds the account of address.
func (t *SlotTable) GetOwner(address Address) ShardID { return t[address.Slot()] }

// Code implements codec.Value.
func (t *SlotTable) Code(c *codec.Codec) {
	for slot := range t {
		codec.Enum(c, &t[slot], MaxShards-1)
	}
}

// SigningKey is an account's Ed25519 private key. Its public key is the account's Address.
type SigningKey = crypto.SigningKey

// NewSigningKey derives an account key from its secret RFC 8032 seed.
func NewSigningKey(seed [32]byte) *SigningKey { return crypto.NewSigningKey(seed) }
