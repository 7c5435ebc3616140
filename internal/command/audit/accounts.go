package audit

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"sync/atomic"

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
		a.insertIndex(uint32(index))
	})
	if err != nil {
		return nil, err
	}
	return a, nil
}

// GetAddress returns the address of the development account at index.
func (a *AccountIndex) GetAddress(index uint32) protocol.Address { return a.addresses[index] }

// insertIndex may run concurrently for different accounts.
func (a *AccountIndex) insertIndex(index uint32) {
	for position := a.getFirstPosition(a.keys[index]); !atomic.CompareAndSwapUint32(&a.buckets[position], 0, index+1); {
		position = (position + 1) % len(a.buckets)
	}
}

func (a *AccountIndex) findIndex(key protocol.AccountKey) (index uint32, found bool) {
	position := a.getFirstPosition(key)
	for a.buckets[position] != 0 && a.keys[a.buckets[position]-1] != key {
		position = (position + 1) % len(a.buckets)
	}
	return a.buckets[position] - 1, a.buckets[position] != 0
}

// getFirstPosition returns where probing for key starts. Buckets are in the order of their keys, as a chunk's
// accounts are, so an audit reads them sequentially.
func (a *AccountIndex) getFirstPosition(key protocol.AccountKey) int {
	position, _ := bits.Mul64(binary.BigEndian.Uint64(key[:]), uint64(len(a.buckets)))
	return int(position)
}
