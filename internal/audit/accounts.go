package audit

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"

	"github.com/salvora/salvora/protocol"
)

// MaxAccounts bounds an AccountIndex, whose indices have 32 bits.
const MaxAccounts = math.MaxUint32

// AccountIndex maps between development account indices and their keys in the state.
// It is immutable.
type AccountIndex struct {
	addresses []protocol.Address
	keys      []protocol.AccountKey
	buckets   []uint32 // A hash table with linear probing. Each value is an account index plus 1, or 0 if empty.
}

// NewAccountIndex derives the first accountCount development accounts, on all cores.
func NewAccountIndex(ctx context.Context, accountCount uint64) (*AccountIndex, error) {
	if accountCount == 0 || accountCount > MaxAccounts {
		return nil, fmt.Errorf("the network has %d development accounts, expected 1 to %d", accountCount, uint64(MaxAccounts))
	}
	a := &AccountIndex{
		addresses: make([]protocol.Address, accountCount), keys: make([]protocol.AccountKey, accountCount), buckets: make([]uint32, 2*accountCount),
	}
	err := protocol.DeriveDevelopmentAddresses(ctx, int(accountCount), func(index int, address protocol.Address) {
		a.addresses[index], a.keys[index] = address, address.AccountKey()
	})
	if err != nil {
		return nil, err
	}
	for index, key := range a.keys {
		*a.findBucket(key) = uint32(index) + 1
	}
	return a, nil
}

// GetAddress returns the address of the development account at index.
func (a *AccountIndex) GetAddress(index uint32) protocol.Address { return a.addresses[index] }

func (a *AccountIndex) findIndex(key protocol.AccountKey) (index uint32, found bool) {
	bucket := *a.findBucket(key)
	return bucket - 1, bucket != 0
}

// findBucket returns the bucket that holds key, or else the empty one that would. Buckets are in the order
// of their keys, as a chunk's accounts are, so an audit reads them sequentially.
func (a *AccountIndex) findBucket(key protocol.AccountKey) *uint32 {
	bucketCount := uint64(len(a.buckets))
	position, _ := bits.Mul64(binary.BigEndian.Uint64(key[:]), bucketCount)
	for a.buckets[position] != 0 && a.keys[a.buckets[position]-1] != key {
		position = (position + 1) % bucketCount
	}
	return &a.buckets[position]
}
