package ledgertest

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/protocol"
)

// AddEmptyAccounts returns an unbound copy of a genesis state with count further accounts in each of slots. Their keys
// belong to no known address, because finding one for a given slot takes 4,096 hashes.
func AddEmptyAccounts(state *ledger.State, genesis *protocol.Genesis, count int, slots ...protocol.Slot) *ledger.State {
	var records []byte
	for key, balance := range state.Accounts() {
		records = protocol.AppendAccountRecord(records, key, protocol.Account{Balance: balance})
	}
	random := rand.NewChaCha8([32]byte{})
	for _, slot := range slots {
		for range count {
			var key protocol.AccountKey
			_, _ = random.Read(key[:])
			binary.BigEndian.PutUint16(key[:], uint16(slot)<<(16-protocol.SlotBits)|uint16(key[0]>>(protocol.SlotBits-8)))
			records = protocol.AppendAccountRecord(records, key, protocol.Account{})
		}
	}
	enlarged, err := ledger.ImportGenesisState(genesis.Parameters, state.Header().Shard, nil, records, nil)
	if err != nil {
		panic(err)
	}
	return enlarged
}
