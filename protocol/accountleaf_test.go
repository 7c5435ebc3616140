package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/trie"
	"github.com/salvora/salvora/protocol"
)

// newAccountLeaves returns the leaf and the run hash of each account of a table whose fields span their ranges.
func newAccountLeaves(t testing.TB) (keys []protocol.AccountKey, leaves []protocol.AccountLeaf, runHashes []protocol.Hash) {
	var records []byte
	for number := range 2000 {
		keys = append(keys, protocol.Address{byte(number), byte(number >> 8)}.AccountKey())
		account := protocol.Account{Balance: protocol.MaxAmount >> (number % 65), DebitCount: (1<<63 - 1) >> (number % 64), HasHolds: number%3 == 0}
		records = protocol.AppendAccountRecord(records, keys[number], account)
	}
	table := trie.New(protocol.TableAccounts.GetLayout())
	table = table.Put(records)
	for _, key := range keys {
		var proof protocol.PayeeProof
		proof.Record, _ = table.ProveMembership(key[:])
		leaf, runHash, found := proof.FindLeaf()
		require.True(t, found)
		leaves, runHashes = append(leaves, protocol.NewAccountLeaf(0, leaf)), append(runHashes, runHash)
	}
	return keys, leaves, runHashes
}

func TestAccountLeafLeadsToItsRunOnlyForItsOwnKeys(t *testing.T) {
	keys, leaves, runHashes := newAccountLeaves(t)
	distinctHashes := make(map[protocol.Hash]bool)
	for index, key := range keys {
		runHash, err := codec.Clone(&leaves[index]).ComputeRunHash(key)
		require.NoError(t, err)
		require.Equal(t, runHashes[index], runHash)
		distinctHashes[runHash] = true
		key[len(key)-1]++
		_, err = leaves[index].ComputeRunHash(key)
		require.ErrorIs(t, err, protocol.ErrInvalidProof)
	}
	require.Len(t, distinctHashes, 1<<protocol.TableAccounts.GetLayout().PartitionBits)
}

func FuzzAccountLeaf(f *testing.F) {
	keys, leaves, runHashes := newAccountLeaves(f)
	f.Add(codec.Encode(&leaves[0]))
	f.Fuzz(func(t *testing.T, encoding []byte) {
		var leaf protocol.AccountLeaf
		if codec.Decode(encoding, &leaf) != nil {
			return
		}
		if runHash, err := leaf.ComputeRunHash(keys[0]); err == nil && runHash == runHashes[0] {
			leaf.PaymentIndex = 0
			require.Equal(t, leaves[0], leaf)
		}
	})
}
