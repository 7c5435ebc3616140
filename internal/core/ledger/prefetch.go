package ledger

import (
	"iter"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/trie"
	"github.com/salvora/salvora/protocol"
)

// minPrefetchCount is the number of transfers below which a second lookup costs more than it saves.
const minPrefetchCount = 4

// PrefetchTransfers iterates over transfers, and first loads the records of each group into the processor's caches.
// GetOutcome and CheckAdmission would otherwise wait for about 40 cache misses in turn. s may be nil.
func (s *State) PrefetchTransfers(transfers []*protocol.Transfer) iter.Seq2[int, *protocol.Transfer] {
	return func(yield func(int, *protocol.Transfer) bool) {
		for index, transfer := range transfers {
			if remaining := transfers[index:]; s != nil && index%trie.MaxLookupKeys == 0 && len(remaining) >= minPrefetchCount {
				s.prefetchRecords(remaining[:min(len(remaining), trie.MaxLookupKeys)])
			}
			if !yield(index, transfer) {
				return
			}
		}
	}
}

func (s *State) prefetchRecords(transfers []*protocol.Transfer) {
	keys := make([]struct {
		payer, transfer protocol.Hash
		replay          protocol.ReplayKey
	}, len(transfers))
	crypto.WithBatchHasher(func(hasher *crypto.BatchHasher) {
		for index, transfer := range transfers {
			transfer.Payer.QueueHash(hasher, &keys[index].payer)
			transfer.QueueKey(hasher, &keys[index].transfer)
		}
	})
	var accountKeys, replayKeys [trie.MaxLookupKeys][]byte
	for index := range keys {
		key := &keys[index]
		key.replay = protocol.NewReplayKey(protocol.AccountKey(key.payer[:]).Slot(), key.transfer)
		accountKeys[index], replayKeys[index] = key.payer[:len(protocol.AccountKey{})], key.replay[:]
	}
	var records [trie.MaxLookupKeys]string
	s.tables[protocol.TableAccounts].GetAll(accountKeys[:len(keys)], records[:])
	s.tables[protocol.TableReplay].GetAll(replayKeys[:len(keys)], records[:])
}
