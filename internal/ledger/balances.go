package ledger

import "github.com/salvora/salvora/protocol"

// balanceChanges accumulates one block's net change per address, on top of the parent state. The
// changes for the shard's own accounts go to its trie, and the others become outbound credits.
//
// No sum can overflow: the balances, the credits and the treasury add up to the supply, an Amount.
type balanceChanges struct {
	parent   *State
	accounts map[protocol.Address]*account
	modified []*account // in order of first change, which is the order of credits in a batch
	unused   []account  // the rest of one allocation for the whole block
}

type account struct {
	address protocol.Address
	hash    protocol.Hash
	// delta wraps around for a net debit. Adding it to the stored balance gives the exact result, so a
	// credit needs no lookup.
	delta  protocol.Amount
	stored protocol.Amount // balance in the parent state, if isStored
	owner  protocol.ShardID

	isStored   bool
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

func (b *balanceChanges) getAccount(address protocol.Address) *account {
	a := b.accounts[address]
	if a == nil {
		if len(b.unused) == 0 {
			b.unused = make([]account, len(b.accounts)+1)
		}
		a, b.unused = &b.unused[0], b.unused[1:]
		a.address, a.hash = address, address.Hash()
		a.owner = b.parent.owners[protocol.GetHashSlot(a.hash)]
		b.accounts[address] = a
	}
	return a
}

// getBalance returns the current balance, and whether the account exists in this shard.
func (b *balanceChanges) getBalance(a *account) (protocol.Amount, bool) {
	if a.owner != b.parent.header.Shard {
		return 0, false
	}
	if !a.isStored {
		a.stored, a.isStored = b.parent.getBalanceByHash(a.hash)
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

// splitChanges returns the shard's own changes as records for addBalance, and the credits for each
// other shard.
func (b *balanceChanges) splitChanges() (records []byte, credits [][]protocol.Payment) {
	counts := make([]int, len(b.parent.streams))
	for _, a := range b.modified {
		counts[a.owner]++
	}
	shard := b.parent.header.Shard
	records = make([]byte, 0, counts[shard]*protocol.TableAccounts.GetLayout().RecordSize)
	credits = make([][]protocol.Payment, len(counts))
	for _, a := range b.modified {
		if a.owner == shard {
			records = protocol.AppendAccountRecord(records, a.hash, a.delta)
			continue
		}
		if credits[a.owner] == nil {
			credits[a.owner] = make([]protocol.Payment, 0, counts[a.owner])
		}
		credits[a.owner] = append(credits[a.owner], protocol.Payment{Payee: a.address, Amount: a.delta})
	}
	return records, credits
}

// addBalance is the trie.MergeFunc for account records that hold a delta.
func addBalance(stored, change []byte) {
	hash, balance := protocol.ParseAccountRecord(stored)
	_, delta := protocol.ParseAccountRecord(change)
	protocol.AppendAccountRecord(stored[:0], hash, balance+delta)
}
