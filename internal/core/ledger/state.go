package ledger

import (
	"fmt"
	"iter"

	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/internal/platform/trie"
	"github.com/salvora/salvora/protocol"
)

// Config holds the network-wide inputs of execution. It is immutable.
type Config struct {
	Network protocol.NetworkID
	// Rules are those of the genesis. Each State has a copy with those of its header.
	protocol.Rules
	Release protocol.Release

	hasPredecessor bool
	// checkRevision applies the rules of Rules.ProtocolVersion to a transfer. It may be nil.
	checkRevision func(*protocol.Transfer) error
	isResolved    bool // checkRevision is set.
}

// NewConfig returns the Config of the network that starts from genesis.
func NewConfig(genesis *protocol.Genesis) *Config {
	return &Config{
		Network: genesis.NetworkID(),
		Rules:   genesis.GetRules(),

		hasPredecessor: len(genesis.Predecessors) > 0,
	}
}

// RootView is the root chain's state at one final height.
type RootView interface {
	// GetHeight returns the root height.
	GetHeight() protocol.RootHeight
	// GetRootID identifies that root block.
	GetRootID() protocol.RootID
	// GetIncarnation returns the value of ShardHeader.Incarnation.
	GetIncarnation() protocol.RootID
	// GetTimestamp returns the time of that root block.
	GetTimestamp() protocol.Timestamp
	// GetRuleSet returns the rules of the blocks that execute against this state.
	GetRuleSet() protocol.RuleSet
	// GetScheduledRules returns the rules that will replace them, if any.
	GetScheduledRules() protocol.RuleSet
	// GetHead returns the newest final header of shard.
	GetHead(shard protocol.ShardID) *protocol.ShardHeader
	// FindOutboxRoot returns the OutboxRoot of a recent final header.
	FindOutboxRoot(shard protocol.ShardID, height protocol.Height) (protocol.Hash, bool)
	// FindHeadState returns the head of shard at a recent root height and the time of that root block, unless shard has
	// gained a slot since.
	FindHeadState(shard protocol.ShardID, height protocol.RootHeight) (protocol.HeadState, protocol.Timestamp, bool)
	// IsAcceptingCredits reports whether other shards may debit payments to shard.
	IsAcceptingCredits(shard protocol.ShardID) bool
	// HasCreditWindow reports whether leaders should limit the unsettled credits of shard.
	HasCreditWindow(shard protocol.ShardID) bool
	// HasRecorded reports whether claim names a recent final header.
	HasRecorded(claim protocol.CreditClaim) bool
	// CanRecord reports whether claim names a header that can still become final.
	CanRecord(claim protocol.CreditClaim) bool
	// GetSettledPosition returns how many credits of source the head of destination has applied or holds as confirmed.
	GetSettledPosition(destination, source protocol.ShardID) protocol.Position
	// GetPayouts returns the treasury's queued payouts to the accounts of shard, from position start.
	GetPayouts(shard protocol.ShardID, start protocol.Position) []protocol.Payment
	// IsAcceptingDeposits reports whether the blocks of shard may hold bond deposits.
	IsAcceptingDeposits(shard protocol.ShardID) bool
	// GetSlotMap returns the owners of the slots and the moves in progress.
	GetSlotMap() *protocol.SlotMap
}

// State is one shard's state after one block.
type State struct {
	config     *Config
	header     *protocol.ShardHeader
	headerHash protocol.Hash

	tables  [protocol.TableCount]trie.Trie
	streams []stream              // by peer shard; the entry of the shard itself is empty
	staged  *stagedIndex          // of the inbound streams
	owners  *protocol.SlotTable   // the genesis table, changed by the Owner of each record of TableSlots
	exports []protocol.SlotExport // of the block under construction

	// Derived from tables and streams by computeRoots.
	summary     protocol.StateSummary
	streamsTree *merkle.Tree
	outboxTree  *merkle.Tree
}

// Header returns the header of the block that produced the state. The caller must not modify it.
func (s *State) Header() *protocol.ShardHeader { return s.header }

// HeaderHash returns the hash of Header.
func (s *State) HeaderHash() protocol.Hash { return s.headerHash }

// Roots returns the state root and the outbox root.
func (s *State) Roots() protocol.GenesisShard {
	return protocol.GenesisShard{StateRoot: s.summary.Hash(), OutboxRoot: s.outboxTree.Root()}
}

// CountRecords returns the number of records in table, superseded versions of accounts included.
func (s *State) CountRecords(table protocol.Table) int { return s.tables[table].Len() }

// measureRecords returns the bytes of the records in all tables.
func (s *State) measureRecords() (size int) {
	for table := range protocol.TableCount {
		size += s.CountRecords(table) * table.GetLayout().RecordSize
	}
	return size
}

// Accounts iterates over the key and the balance of each account.
func (s *State) Accounts() iter.Seq2[protocol.AccountKey, protocol.Amount] {
	return iterateAccounts(s.tables[protocol.TableAccounts])
}

func iterateAccounts(table trie.Trie) iter.Seq2[protocol.AccountKey, protocol.Amount] {
	return func(yield func(protocol.AccountKey, protocol.Amount) bool) {
		for record := range table.Records(trie.Prefix{}) {
			if key, account := protocol.ParseAccountRecord(record); !yield(key, account.Balance) {
				return
			}
		}
	}
}

// GetBalance returns the balance of address, and whether the account exists in this shard.
func (s *State) GetBalance(address protocol.Address) (protocol.Amount, bool) {
	key := address.AccountKey()
	record, found := s.tables[protocol.TableAccounts].Get(key[:])
	if !found {
		return 0, false
	}
	_, account := protocol.ParseAccountRecord(record)
	return account.Balance, true
}

// GetOutcome returns the outcome of payer's transfer, if the replay table holds one.
func (s *State) GetOutcome(payer protocol.Address, key protocol.TransferKey) (protocol.Outcome, bool) {
	replayKey := protocol.NewReplayKey(payer.Slot(), key)
	record, found := s.tables[protocol.TableReplay].Get(replayKey[:])
	if !found {
		return protocol.Outcome{}, false
	}
	return protocol.ParseReplayRecord(key, record), true
}

// ProveBalance proves the result of GetBalance. Its only error is protocol.ErrSlotNotOwned.
func (s *State) ProveBalance(address protocol.Address) (*protocol.StateProof, error) {
	key := address.AccountKey()
	return s.proveRecord(key.Slot(), protocol.TableAccounts, key[:])
}

// ProveOutcome proves the result of GetOutcome. Its only error is protocol.ErrSlotNotOwned.
func (s *State) ProveOutcome(payer protocol.Address, key protocol.TransferKey) (*protocol.StateProof, error) {
	slot := payer.Slot()
	replayKey := protocol.NewReplayKey(slot, key)
	return s.proveRecord(slot, protocol.TableReplay, replayKey[:])
}

func (s *State) proveRecord(slot protocol.Slot, table protocol.Table, key []byte) (*protocol.StateProof, error) {
	slots, slotKey := &s.tables[protocol.TableSlots], protocol.AppendSlotKey(nil, slot)
	if s.owners[slot] != s.header.Shard {
		return nil, fmt.Errorf("%w: shard %d, slot %d", protocol.ErrSlotNotOwned, s.header.Shard, slot)
	}
	return &protocol.StateProof{Summary: s.summary, Slot: slots.ProveKey(slotKey), Record: s.tables[table].ProveKey(key)}, nil
}

// computeRoots completes a State under construction, once its tables and streams are set.
func (s *State) computeRoots() {
	streamHashes := make([]protocol.Hash, len(s.streams))
	outboundDigests := make([]protocol.Hash, len(s.streams))
	for peer := range s.streams {
		streamHashes[peer], outboundDigests[peer] = s.streams[peer].computeHash(), s.streams[peer].outboundDigest
	}
	s.streamsTree, s.outboxTree = merkle.NewTree(streamHashes), merkle.NewTree(outboundDigests)
	s.summary.StreamsRoot, s.summary.InboxRoot = s.streamsTree.Root(), s.staged.tree.Root()
	for table := range s.tables {
		s.summary.Tables[table] = s.tables[table].Root()
	}
}

// setHeader stores a copy of header, so that a State does not keep the enclosing block's body alive.
func (s *State) setHeader(header protocol.ShardHeader) {
	s.header, s.headerHash = &header, header.Hash()
}
