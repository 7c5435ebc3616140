package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/trie"
	"github.com/salvora/salvora/protocol"
)

// balanceChanges accumulates one block's net change per account, on top of the parent state. The
// changes for the shard's own accounts go to its trie, and the others become outbound credits.
//
// No sum can overflow: the balances, the credits and the treasury add up to the supply, an Amount.
type balanceChanges struct {
	parent *State
	// accounts has a list for the first 64 bits of each key, which is faster than a map with whole keys. Accounts are
	// identified like in the trie, so two addresses with one key could not both spend its balance.
	accounts map[uint64]*account
	modified []*account      // in order of first change, which is the order of credits in a batch
	slab     []account       // the latest allocation of accounts
	loaded   []*account      // backs the result of loadAccounts
	hashes   []protocol.Hash // reused for each batch of hashes
	records  []byte          // backs the result of splitChanges
}

type account struct {
	next         *account // in balanceChanges.accounts
	address      protocol.Address
	delta        protocol.Amount     // wraps around for a net debit
	stored       protocol.Amount     // balance in the parent state, if isStored
	debitCount   protocol.DebitIndex // as of the latest transfer of the block
	key          protocol.AccountKey
	owner        protocol.ShardID
	isStored     bool
	isModified   bool
	hasHolds     bool // as of the latest transfer of the block
	isRemembered bool // in protocol.TablePayees, or about to be
}

// resetChanges prepares b, which may be the zero value, for the block after parent.
func (b *balanceChanges) resetChanges(parent *State, sizeHint int) {
	if b.accounts == nil {
		b.accounts = make(map[uint64]*account, sizeHint)
	}
	clear(b.accounts)
	b.parent, b.modified, b.slab = parent, slices.Grow(b.modified[:0], sizeHint), slices.Grow(b.slab[:0], sizeHint)
}

// loadAccounts returns the accounts of count addresses, which it hashes and looks up in batches. The
// slice is valid until the next call.
func (b *balanceChanges) loadAccounts(count int, getAddress func(index int) *protocol.Address) []*account {
	b.loaded = slices.Grow(b.loaded[:0], count)[:count]
	b.hashes = slices.Grow(b.hashes[:0], count)[:count]
	crypto.WithBatchHasher(func(hasher *crypto.BatchHasher) {
		for index := range count {
			getAddress(index).QueueHash(hasher, &b.hashes[index])
		}
	})
	unread := make([]*account, 0, trie.MaxLookupKeys)
	for index := range count {
		key := protocol.AccountKey(b.hashes[index][:])
		first := b.accounts[binary.LittleEndian.Uint64(key[:])]
		a := first
		for a != nil && a.key != key {
			a = a.next
		}
		if a == nil {
			if a = b.addAccount(key, getAddress(index), first); a.owner == b.parent.header.Shard {
				unread = append(unread, a)
			}
		}
		b.loaded[index] = a
		if len(unread) == cap(unread) || index == count-1 {
			b.readBalances(unread)
			unread = unread[:0]
		}
	}
	return b.loaded
}

func (b *balanceChanges) addAccount(key protocol.AccountKey, address *protocol.Address, next *account) *account {
	if len(b.slab) == cap(b.slab) { // Growing would move the accounts.
		b.slab = make([]account, 0, 2*len(b.accounts)+1)
	}
	b.slab = append(b.slab, account{next: next, address: *address, key: key, owner: b.parent.owners[key.Slot()]})
	a := &b.slab[len(b.slab)-1]
	b.accounts[binary.LittleEndian.Uint64(key[:])] = a
	return a
}

// readBalances looks up at most trie.MaxLookupKeys accounts in the parent state.
func (b *balanceChanges) readBalances(accounts []*account) {
	var keys [trie.MaxLookupKeys][]byte
	var records [trie.MaxLookupKeys]string
	for index, a := range accounts {
		keys[index] = a.key[:]
	}
	b.parent.tables[protocol.TableAccounts].GetAll(keys[:len(accounts)], records[:])
	for index, a := range accounts {
		if a.isStored = records[index] != ""; a.isStored {
			_, stored := protocol.ParseAccountRecord(records[index])
			a.stored, a.debitCount, a.hasHolds = stored.Balance, stored.DebitCount, stored.HasHolds
		}
	}
}

// getBalance returns the current balance, and whether the account exists in this shard.
func (b *balanceChanges) getBalance(a *account) (protocol.Amount, bool) {
	if a.owner != b.parent.header.Shard {
		return 0, false
	}
	return a.stored + a.delta, a.isStored || a.isModified
}

func (b *balanceChanges) addDelta(a *account, delta protocol.Amount) {
	a.delta += delta
	if !a.isModified {
		a.isModified = true
		b.modified = append(b.modified, a)
	}
}

// splitChanges returns the new records of the shard's own accounts, and the credits for each
// other shard.
func (b *balanceChanges) splitChanges() (records []byte, credits [][]protocol.Payment) {
	counts := make([]int, len(b.parent.streams))
	for _, a := range b.modified {
		counts[a.owner]++
	}
	shard := b.parent.header.Shard
	b.records = slices.Grow(b.records[:0], counts[shard]*protocol.TableAccounts.GetLayout().RecordSize)
	records = b.records
	credits = make([][]protocol.Payment, len(counts))
	for _, a := range b.modified {
		if a.owner == shard {
			records = protocol.AppendAccountRecord(records, a.key, protocol.Account{Balance: a.stored + a.delta, DebitCount: a.debitCount, HasHolds: a.hasHolds})
			continue
		}
		if credits[a.owner] == nil {
			credits[a.owner] = make([]protocol.Payment, 0, counts[a.owner])
		}
		credits[a.owner] = append(credits[a.owner], protocol.Payment{Payee: a.address, Amount: a.delta})
	}
	return records, credits
}
