package ledger

import (
	"slices"

	"github.com/salvora/salvora/internal/crypto"
	"github.com/salvora/salvora/internal/trie"
	"github.com/salvora/salvora/protocol"
)

// balanceChanges accumulates one block's net change per address, on top of the parent state. The
// changes for the shard's own accounts go to its trie, and the others become outbound credits.
//
// No sum can overflow: the balances, the credits and the treasury add up to the supply, an Amount.
type balanceChanges struct {
	parent   *State
	accounts map[protocol.Address]*account
	modified []*account // in order of first change, which is the order of credits in a batch
	unloaded []*account // added since the last loadAccounts
	unused   []account  // the rest of one allocation for the whole block
}

type account struct {
	address protocol.Address
	delta   protocol.Amount // wraps around for a net debit

	// Set by loadAccounts.
	hash     protocol.Hash
	stored   protocol.Amount // balance in the parent state, if isStored
	owner    protocol.ShardID
	isStored bool

	isModified bool
}

func newBalanceChanges(parent *State, sizeHint int) *balanceChanges {
	return &balanceChanges{
		parent:   parent,
		accounts: make(map[protocol.Address]*account, sizeHint),
		modified: make([]*account, 0, sizeHint),
		unused:   make([]account, sizeHint),
	}
}

// getAccount returns an account that supports only addDelta until the next loadAccounts.
func (b *balanceChanges) getAccount(address protocol.Address) *account {
	a := b.accounts[address]
	if a == nil {
		if len(b.unused) == 0 {
			b.unused = make([]account, len(b.accounts)+1)
		}
		a, b.unused = &b.unused[0], b.unused[1:]
		a.address, b.accounts[address] = address, a
		b.unloaded = append(b.unloaded, a)
	}
	return a
}

// loadAccounts hashes and looks up the new accounts in batches.
func (b *balanceChanges) loadAccounts() {
	var local [trie.MaxLookupKeys]*account
	var keys [trie.MaxLookupKeys][]byte
	var records [trie.MaxLookupKeys]string
	for group := range slices.Chunk(b.unloaded, trie.MaxLookupKeys) {
		crypto.WithBatchHasher(func(hasher *crypto.BatchHasher) {
			for _, a := range group {
				a.address.QueueHash(hasher, &a.hash)
			}
		})
		count := 0
		for _, a := range group {
			if a.owner = b.parent.owners[protocol.GetHashSlot(a.hash)]; a.owner == b.parent.header.Shard {
				local[count], keys[count] = a, a.hash[:]
				count++
			}
		}
		b.parent.tables[protocol.TableAccounts].GetAll(keys[:count], records[:])
		for index, a := range local[:count] {
			if a.isStored = records[index] != ""; a.isStored {
				_, a.stored = protocol.ParseAccountRecord(records[index])
			}
		}
	}
	b.unloaded = b.unloaded[:0]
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
	b.loadAccounts()
	counts := make([]int, len(b.parent.streams))
	for _, a := range b.modified {
		counts[a.owner]++
	}
	shard := b.parent.header.Shard
	records = make([]byte, 0, counts[shard]*protocol.TableAccounts.GetLayout().RecordSize)
	credits = make([][]protocol.Payment, len(counts))
	for _, a := range b.modified {
		if a.owner == shard {
			records = protocol.AppendAccountRecord(records, a.hash, a.stored+a.delta)
			continue
		}
		if credits[a.owner] == nil {
			credits[a.owner] = make([]protocol.Payment, 0, counts[a.owner])
		}
		credits[a.owner] = append(credits[a.owner], protocol.Payment{Payee: a.address, Amount: a.delta})
	}
	return records, credits
}
