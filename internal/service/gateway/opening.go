package gateway

import (
	"sync"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// openingBalances proves balances at genesis. It loads a shard's state on first use, and is safe for concurrent use.
type openingBalances struct {
	owners    *protocol.SlotTable
	getStates []func() *ledger.State // By shard. The result is nil if the state is unavailable.
}

func newOpeningBalances(config *Config) *openingBalances {
	o := &openingBalances{owners: config.Genesis.Parameters.NewGenesisSlotTable()}
	for shard := range protocol.ShardID(len(config.Genesis.Shards)) {
		o.getStates = append(o.getStates, sync.OnceValue(func() *ledger.State {
			if config.LoadGenesisState == nil {
				return nil
			}
			state, err := config.LoadGenesisState(shard)
			if err != nil {
				config.Logger.Warn("histories will lack their opening balances", "error", err)
			}
			return state
		}))
	}
	return o
}

// proveBalance returns empty results if the state is unavailable.
func (o *openingBalances) proveBalance(address protocol.Address) (balance string, encodedProof []byte) {
	state := o.getStates[o.owners.GetOwner(address)]()
	if state == nil {
		return "", nil
	}
	proof, _ := state.ProveBalance(address) // It fails only in a shard that is not the owner.
	account, _, _ := proof.VerifyAccount(state.Header(), address)
	return account.Balance.String(), codec.Encode(proof)
}
