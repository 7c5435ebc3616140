package checker

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
)

// These values repeat docs/protocol.md on purpose.
const (
	domainAddress        = 1
	domainDevelopmentKey = 13
	slotBitCount         = 12
	developmentBalance   = 1_000_000
	maxShardCount        = 1024
)

// Address is an account's public key.
type Address [32]byte

// deriveAddress returns the address of the development account at index.
func deriveAddress(index uint64) Address {
	seed := sha256.Sum256(binary.BigEndian.AppendUint64([]byte{domainDevelopmentKey}, index))
	return Address(ed25519.NewKeyFromSeed(seed[:])[ed25519.SeedSize:])
}

func (a Address) getSlot() int {
	hash := sha256.Sum256(append([]byte{domainAddress}, a[:]...))
	return int(binary.BigEndian.Uint16(hash[:]) >> (16 - slotBitCount))
}
