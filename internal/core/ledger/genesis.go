package ledger

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/trie"
	"github.com/salvora/salvora/protocol"
)

// NewGenesisState returns the initial state of shard with the given accounts, which must be distinct
// and belong to it. The network id depends on the roots, so the header names only the shard until BindGenesis.
func NewGenesisState(parameters protocol.Parameters, shard protocol.ShardID, accounts []protocol.Payment) (*State, error) {
	return ImportGenesisState(parameters, shard, accounts, nil, nil)
}

// ImportGenesisState is NewGenesisState with further accounts of shard, as concatenated records of
// protocol.TableAccounts, and with their records of protocol.TableHolds. It may append to accountRecords.
func ImportGenesisState(parameters protocol.Parameters, shard protocol.ShardID, accounts []protocol.Payment, accountRecords, holdRecords []byte) (*State, error) {
	if int(shard) >= parameters.ShardCount || parameters.ShardCount > protocol.MaxShards {
		return nil, fmt.Errorf("shard %d and shard count %d must satisfy shard < count <= %d", shard, parameters.ShardCount, protocol.MaxShards)
	}
	owners := parameters.NewGenesisSlotTable()
	var slotRecords []byte
	for slot, owner := range owners {
		if owner == shard {
			slotRecords = protocol.AppendSlotRecord(slotRecords, protocol.SlotRecord{Slot: protocol.Slot(slot), Owner: owner})
		}
	}
	recordSize := protocol.TableAccounts.GetLayout().RecordSize
	accountCount := len(accounts) + len(accountRecords)/recordSize
	accountRecords = slices.Grow(accountRecords, len(accounts)*recordSize)
	var balanceSum protocol.Amount
	for _, account := range accounts {
		key := account.Payee.AccountKey()
		if owner := owners[key.Slot()]; owner != shard {
			return nil, fmt.Errorf("account %s belongs to shard %d, not to shard %d", account.Payee, owner, shard)
		}
		balanceSum += account.Amount
		if balanceSum < account.Amount {
			return nil, fmt.Errorf("balance %d of account %s overflows the supply", account.Amount, account.Payee)
		}
		accountRecords = protocol.AppendAccountRecord(accountRecords, key, protocol.Account{Balance: account.Amount})
	}

	state := newEmptyState(parameters.ShardCount)
	state.header, state.owners = &protocol.ShardHeader{Shard: shard}, owners
	state.putRecords(protocol.TableSlots, slotRecords)
	state.putRecords(protocol.TableAccounts, accountRecords)
	state.putRecords(protocol.TableHolds, holdRecords)
	if count := state.CountRecords(protocol.TableAccounts); count != accountCount {
		return nil, fmt.Errorf("shard %d has %d duplicate addresses among %d accounts", shard, accountCount-count, accountCount)
	}
	state.computeRoots()
	return state, nil
}

// BindGenesis returns a state from NewGenesisState with its Config and the header of height 0.
// genesis must list the state's Roots.
func (s *State) BindGenesis(genesis *protocol.Genesis) *State {
	bound := *s
	bound.config = NewConfig(genesis)
	if genesis.Shards[s.header.Shard] != s.Roots() {
		panic(fmt.Sprintf("ledger: genesis does not list state root %s", s.Roots().StateRoot))
	}
	if bound.setHeader(*genesis.GetShardHeader(s.header.Shard)); bound.header.IsInactive() {
		return NewInactiveState(bound.config, bound.header)
	}
	return &bound
}

func newEmptyState(shardCount int) *State {
	state := &State{
		streams: make([]stream, shardCount),
		staged:  newStagedIndex(nil, nil),
	}
	for table := range protocol.TableCount {
		state.tables[table] = trie.New(table.GetLayout())
	}
	return state
}

// putRecords inserts or replaces records in a State under construction.
func (s *State) putRecords(table protocol.Table, records []byte) {
	s.tables[table] = s.tables[table].Put(records)
}
