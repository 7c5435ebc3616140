// Package genesis builds a network's genesis file and the initial state of each shard.
package genesis

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/internal/platform/parallel"
	"github.com/salvora/salvora/protocol"
)

// Names of the entries of a network's public directory.
const (
	FileName           = "genesis.json"
	StateDirectoryName = "genesis-state"
)

// Specification lists what a new network starts with.
type Specification struct {
	Timestamp               protocol.Timestamp
	Parameters              protocol.Parameters
	Validators              []protocol.ValidatorInfo
	Accounts                []protocol.Payment // initial balances
	DevelopmentAccountCount uint64             // how many of Accounts are development accounts
	ProtocolVersion         protocol.Version   // 0 selects the latest one

	// The other fields continue a ledger.
	Predecessors   []protocol.Predecessor
	RewardPool     protocol.Amount
	Membership     protocol.CarriedMembership
	AccountRecords [][]byte // by slot, the concatenated records of protocol.TableAccounts
	HoldRecords    [][]byte // likewise of protocol.TableHolds; may be nil
}

// Network is a genesis and the data that its validators need.
type Network struct {
	Genesis *protocol.Genesis
	States  []*ledger.State   // by shard
	Keys    []*keys.Validator // by validator ID; only from NewDevelopment
}

// Build builds a network from public data alone.
func Build(ctx context.Context, specification Specification) (*Network, error) {
	if err := checkShape(len(specification.Validators), specification.Parameters); err != nil {
		return nil, err
	}
	genesis := &protocol.Genesis{
		Version:                 protocol.GenesisVersion,
		Timestamp:               specification.Timestamp,
		Parameters:              specification.Parameters,
		Validators:              specification.Validators,
		DevelopmentAccountCount: specification.DevelopmentAccountCount,
		ProtocolVersion:         cmp.Or(specification.ProtocolVersion, protocol.Release{}.GetLatestVersion()),
		Predecessors:            specification.Predecessors,
		RewardPool:              specification.RewardPool,
		Membership:              specification.Membership,
		Shards:                  make([]protocol.GenesisShard, specification.Parameters.ShardCount),
	}
	genesis.Supply = genesis.ComputeTreasury(nil)
	for _, account := range specification.Accounts {
		if account.Amount > protocol.MaxAmount-genesis.Supply {
			return nil, fmt.Errorf("%w: balance %d of %s takes the supply above %d",
				protocol.ErrAmountOverflow, account.Amount, account.Payee, protocol.MaxAmount)
		}
		if crypto.HasSmallOrder(account.Payee) {
			return nil, fmt.Errorf("account %s: %w", account.Payee, protocol.ErrSmallOrderPayee)
		}
		genesis.Supply += account.Amount
	}
	for slot, records := range specification.AccountRecords {
		for record := range slices.Chunk(records, protocol.TableAccounts.GetLayout().RecordSize) {
			key, account := protocol.ParseAccountRecord(record)
			if int(key.Slot()) != slot || account.Balance > protocol.MaxAmount-genesis.Supply {
				return nil, fmt.Errorf("account record %x is not of slot %d, or overflows the supply", record, slot)
			}
			genesis.Supply += account.Balance
		}
	}
	network := &Network{Genesis: genesis}
	if err := genesis.Validate(); err != nil {
		return nil, err
	}
	if err := network.buildStates(ctx, specification.Accounts, specification.AccountRecords, specification.HoldRecords); err != nil {
		return nil, err
	}
	return network, nil
}

// checkShape checks the counts that allocations depend on, ahead of Genesis.Validate.
func checkShape(validatorCount int, parameters protocol.Parameters) error {
	if minimum := max(parameters.GetInitialShardCount(), parameters.RootSize, 1); validatorCount < minimum || validatorCount > protocol.MaxValidators {
		return fmt.Errorf("validator count %d is outside the range [%d, %d] for %d committees and root size %d",
			validatorCount, minimum, protocol.MaxValidators, parameters.GetInitialShardCount(), parameters.RootSize)
	}
	return parameters.Validate()
}

func (n *Network) buildStates(ctx context.Context, accounts []protocol.Payment, accountRecords, holdRecords [][]byte) error {
	parameters := n.Genesis.Parameters
	slots := parameters.NewGenesisSlotTable()
	owners := make([]protocol.ShardID, len(accounts))
	err := parallel.Run(ctx, len(accounts), func(index int) error {
		owners[index] = slots.GetOwner(accounts[index].Payee)
		return nil
	})
	if err != nil {
		return err
	}
	n.States = make([]*ledger.State, parameters.ShardCount)
	err = parallel.Run(ctx, parameters.ShardCount, func(shard int) (err error) {
		var owned []protocol.Payment
		for index, owner := range owners {
			if int(owner) == shard {
				owned = append(owned, accounts[index])
			}
		}
		selectOwned := func(recordsBySlot [][]byte) []byte {
			var selected [][]byte
			for slot, records := range recordsBySlot {
				if int(slots[slot]) == shard {
					selected = append(selected, records)
				}
			}
			return slices.Concat(selected...)
		}
		if n.States[shard], err = ledger.ImportGenesisState(parameters, protocol.ShardID(shard), owned, selectOwned(accountRecords), selectOwned(holdRecords)); err == nil {
			n.Genesis.Shards[shard] = n.States[shard].Roots()
		}
		return err
	})
	if err != nil {
		return err
	}
	for shard, state := range n.States {
		n.States[shard] = state.BindGenesis(n.Genesis)
	}
	return nil
}
