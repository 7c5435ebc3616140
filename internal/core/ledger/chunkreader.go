package ledger

import (
	"iter"

	"github.com/salvora/salvora/internal/platform/trie"
	"github.com/salvora/salvora/protocol"
)

// ChunkReader extracts the current records from the chunks of any number of states. One chunk alone does
// not tell them, because a newer version of a record may be in an adjacent chunk. Each method takes a
// chunk at most once, in any order, and returns the records that it completes. The zero value is ready.
type ChunkReader struct {
	assemblers map[stateTable]*trie.Assembler
}

type stateTable struct {
	stateRoot protocol.Hash
	table     protocol.Table
}

// ReadAccounts returns the keys and balances of accounts.
func (r *ChunkReader) ReadAccounts(chunk *Chunk) iter.Seq2[protocol.AccountKey, protocol.Amount] {
	return iterateAccounts(r.readTable(chunk, protocol.TableAccounts))
}

// ReadOwners returns slots and their owners. During a move, a state also holds accounts of slots that it
// does not own.
func (r *ChunkReader) ReadOwners(chunk *Chunk) iter.Seq2[protocol.Slot, protocol.ShardID] {
	table := r.readTable(chunk, protocol.TableSlots)
	return func(yield func(protocol.Slot, protocol.ShardID) bool) {
		for record := range table.Records(trie.Prefix{}) {
			if slot := protocol.ParseSlotRecord(record); !yield(slot.Slot, slot.Owner) {
				return
			}
		}
	}
}

// ReadRecords returns the records of table in their stored form.
func (r *ChunkReader) ReadRecords(chunk *Chunk, table protocol.Table) iter.Seq[string] {
	return new(r.readTable(chunk, table)).Records(trie.Prefix{})
}

func (r *ChunkReader) readTable(chunk *Chunk, table protocol.Table) trie.Trie {
	if chunk.location.table != table {
		return trie.New(table.GetLayout())
	}
	if r.assemblers == nil {
		r.assemblers = make(map[stateTable]*trie.Assembler)
	}
	key := stateTable{chunk.stateRoot, table}
	if r.assemblers[key] == nil {
		r.assemblers[key] = trie.NewAssembler(table.GetLayout())
	}
	r.assemblers[key].AddRange(chunk.records)
	return r.assemblers[key].TakeTrie()
}
