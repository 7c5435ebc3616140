package audit

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/salvora/salvora/internal/parallel"
	"github.com/salvora/salvora/protocol"
)

// MaxAccounts bounds an AccountIndex, whose indices have 32 bits.
const MaxAccounts = math.MaxUint32

// AccountIndex maps between development account indices and the address hashes that key the state.
// It is immutable.
type AccountIndex struct {
	addresses []protocol.Address
	hashes    []protocol.Hash
	bySlot    [protocol.SlotCount][]uint32 // Account indices, sorted by hash.
}

// NewAccountIndex derives the first accountCount development accounts, on all cores.
func NewAccountIndex(ctx context.Context, accountCount uint64) (*AccountIndex, error) {
	if accountCount == 0 || accountCount > MaxAccounts {
		return nil, fmt.Errorf("the network has %d development accounts, expected 1 to %d", accountCount, uint64(MaxAccounts))
	}
	accounts := &AccountIndex{addresses: make([]protocol.Address, accountCount), hashes: make([]protocol.Hash, accountCount)}
	err := parallel.Run(ctx, int(accountCount), func(index int) error {
		accounts.addresses[index] = protocol.DeriveDevelopmentKey(uint64(index)).Public()
		accounts.hashes[index] = accounts.addresses[index].Hash()
		return nil
	})
	if err != nil {
		return nil, err
	}
	for index, hash := range accounts.hashes {
		slot := protocol.GetHashSlot(hash)
		accounts.bySlot[slot] = append(accounts.bySlot[slot], uint32(index))
	}
	return accounts, parallel.Run(ctx, protocol.SlotCount, func(slot int) error {
		slices.SortFunc(accounts.bySlot[slot], func(a, b uint32) int { return accounts.compareHash(a, accounts.hashes[b]) })
		return nil
	})
}

// GetAddress returns the address of the development account at index.
func (a *AccountIndex) GetAddress(index uint32) protocol.Address { return a.addresses[index] }

func (a *AccountIndex) findIndex(hash protocol.Hash) (index uint32, found bool) {
	candidates := a.bySlot[protocol.GetHashSlot(hash)]
	position, found := slices.BinarySearchFunc(candidates, hash, a.compareHash)
	if !found {
		return 0, false
	}
	return candidates[position], true
}

func (a *AccountIndex) compareHash(index uint32, hash protocol.Hash) int {
	return bytes.Compare(a.hashes[index][:], hash[:])
}
