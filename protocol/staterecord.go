package protocol

import (
	"encoding/binary"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/trie"
)

// Table identifies one of the tries of a shard's state. Every key starts with the 12 bits of its
// slot, and integers in records are big-endian.
type Table uint8

// The tables of a shard's state, with the fields of their records.
const (
	// TableSlots maps each slot that the shard owns, or that a SlotChange has named, to its SlotRecord.
	TableSlots Table = iota
	// TableAccounts maps an AccountKey to its Account.
	TableAccounts
	// TableReplay maps a ReplayKey to the other fields of the Outcome.
	TableReplay
	// TableHolds maps a HoldKey to its HoldRecord.
	TableHolds
	// TablePayees is a bounded cache of AccountKeys in other shards that a Witness has proved to exist, or for which
	// this shard has charged the account price. From Version5 on, it also has the runs in which a Witness has shown an account.
	TablePayees
	// TableCount is the number of tables.
	TableCount
	// SlotTableCount is the number of tables, from the first, whose records move with their slot.
	SlotTableCount = TablePayees
)

// ReplayPartitionBits selects the slots whose load a block measures, and whose replay entries it may prune.
const ReplayPartitionBits = 4

const (
	slotKeySize    = 2
	accountKeySize = 20
	replayKeySize  = 16
)

// GetLayout returns the record and leaf sizes of the table. journal/experiments/member-cost.md has the
// measurements behind the partition bits and the leaf capacities.
func (t Table) GetLayout() trie.Layout {
	return [TableCount]trie.Layout{
		TableAccounts: {KeySize: accountKeySize, RecordSize: accountKeySize + 8 + 8, PartitionBits: 5, LeafCapacity: 20},
		TableReplay:   {KeySize: replayKeySize, RecordSize: replayKeySize + crypto.HashSize + 8 + 8 + 8, PartitionBits: ReplayPartitionBits, LeafCapacity: 12, PaddingBits: 8*slotKeySize - SlotBits, IsInsertOnly: true},
		TableHolds:    {KeySize: holdKeySize, RecordSize: holdRecordSize, PartitionBits: 7, LeafCapacity: 10},
		TablePayees:   {KeySize: accountKeySize, RecordSize: accountKeySize, PartitionBits: 4, LeafCapacity: 28, IsInsertOnly: true},
		TableSlots:    {KeySize: slotKeySize, RecordSize: slotKeySize + 8 + 8 + 4 + 2 + 8, PartitionBits: ReplayPartitionBits, LeafCapacity: 16},
	}[t]
}

// GetRecordSlot returns the slot of a record of any table.
func GetRecordSlot(record string) Slot { return Slot(readUint64(record) >> (64 - SlotBits)) }

// AccountKey is a key of TableAccounts: the first 160 bits of Address.Hash. Matching the key of any of 2^32
// accounts takes 2^128 steps, as breaking an Ed25519 key does. Two addresses that their owner has made to
// collide share one balance.
type AccountKey [accountKeySize]byte

// AccountKey returns the key of the address's record.
func (a Address) AccountKey() AccountKey {
	hash := a.Hash()
	return AccountKey(hash[:])
}

// Slot returns the first SlotBits bits of the key.
func (k AccountKey) Slot() Slot { return Slot(binary.BigEndian.Uint16(k[:]) >> (16 - SlotBits)) }

// Account is the value of a record of TableAccounts.
type Account struct {
	Balance Amount // Includes the funds that its holds reserve.
	// DebitCount is the DebitIndex of the account's latest transfer, or 0.
	DebitCount DebitIndex
	// HasHolds is set if the account's latest open, capture or void has left a hold open. Only then is its held sum read.
	HasHolds bool
}

// hasHoldsBit stores Account.HasHolds above the DebitCount.
const hasHoldsBit = 1 << 63

// AppendAccountRecord appends a record of TableAccounts to buffer.
func AppendAccountRecord(buffer []byte, key AccountKey, account Account) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, key[:]...), uint64(account.Balance))
	if account.HasHolds {
		account.DebitCount |= hasHoldsBit
	}
	return binary.BigEndian.AppendUint64(buffer, uint64(account.DebitCount))
}

// ParseAccountRecord is the inverse of AppendAccountRecord.
func ParseAccountRecord[R string | []byte](record R) (key AccountKey, account Account) {
	value := record[copy(key[:], record):]
	count := DebitIndex(readUint64(value[8:]))
	return key, Account{Balance: Amount(readUint64(value)), DebitCount: count &^ hasHoldsBit, HasHolds: count&hasHoldsBit != 0}
}

// ReplayKey is a key of TableReplay: the payer's slot and the first 112 bits of a TransferKey. Matching
// another payer's key is infeasible, and a payer whose own two keys collide has only reused an id (S7).
type ReplayKey [replayKeySize]byte

// NewReplayKey returns the key of a transfer's record.
func NewReplayKey(payerSlot Slot, key TransferKey) (replayKey ReplayKey) {
	copy(replayKey[len(AppendSlotKey(replayKey[:0], payerSlot)):], key[:])
	return replayKey
}

const (
	// resultShift puts the Result in the top byte of AnchorTime, which is zero in every executed transfer.
	resultShift = 56
	// delayShift puts the milliseconds from AnchorTime to Timestamp, at most ExecutionWindow, above the DebitIndex.
	// One payer at a shard's highest rate needs 272 years to fill the other bits.
	delayShift = 48
)

// AppendReplayRecord appends a record of TableReplay to buffer.
func AppendReplayRecord(buffer []byte, payerSlot Slot, outcome *Outcome) []byte {
	key := NewReplayKey(payerSlot, outcome.Key)
	buffer = append(append(buffer, key[:]...), outcome.BodyHash[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(outcome.Result)<<resultShift|uint64(outcome.AnchorTime))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(outcome.Timestamp-outcome.AnchorTime)<<delayShift|uint64(outcome.DebitIndex))
	return binary.BigEndian.AppendUint64(buffer, outcome.DestinationMask)
}

// ParseReplayRecord returns the outcome in the record of TableReplay that belongs to key.
func ParseReplayRecord(key TransferKey, record string) Outcome {
	outcome := Outcome{Key: key, AnchorTime: getReplayAnchorTime(record)}
	value := record[replayKeySize+copy(outcome.BodyHash[:], record[replayKeySize:]):]
	delayAndIndex := readUint64(value[8:])
	outcome.Timestamp, outcome.DebitIndex = outcome.AnchorTime+Timestamp(delayAndIndex>>delayShift), DebitIndex(delayAndIndex&(1<<delayShift-1))
	outcome.Result, outcome.DestinationMask = Result(value[0]), readUint64(value[16:])
	return outcome
}

// GetReplayValidUntil returns Outcome.GetValidUntil of a record of TableReplay.
func GetReplayValidUntil(record string) Timestamp {
	return getReplayAnchorTime(record).Add(ExecutionWindow)
}

func getReplayAnchorTime(record string) Timestamp {
	return Timestamp(readUint64(record[replayKeySize+crypto.HashSize:]) & (1<<resultShift - 1))
}

// SlotRecord is a slot's owner, and the pruning state of its replay entries.
type SlotRecord struct {
	Slot  Slot
	Owner ShardID
	// ReplayCount is the number of replay entries after the latest measurement of the slot's load.
	ReplayCount uint32
	// Watermark bounds pruning: no entry with a later Outcome.GetValidUntil was ever deleted (S7).
	Watermark Timestamp
	// SweepTime is the block time of the last sweep over the slot.
	SweepTime Timestamp
	// OwnedSince is the slot version that last gave the slot to Owner. Only Owner's own record has it.
	OwnedSince SlotVersion
}

// AppendSlotKey appends a key of TableSlots to buffer. Its first SlotBits bits are also the prefix of
// the slot's keys in the other tables.
func AppendSlotKey(buffer []byte, slot Slot) []byte {
	return binary.BigEndian.AppendUint16(buffer, uint16(slot)<<(16-SlotBits))
}

// AppendSlotRecord appends a record of TableSlots to buffer.
func AppendSlotRecord(buffer []byte, record SlotRecord) []byte {
	buffer = binary.BigEndian.AppendUint64(AppendSlotKey(buffer, record.Slot), uint64(record.Watermark))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(record.SweepTime))
	buffer = binary.BigEndian.AppendUint32(buffer, record.ReplayCount)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(record.Owner))
	return binary.BigEndian.AppendUint64(buffer, uint64(record.OwnedSince))
}

// ParseSlotRecord is the inverse of AppendSlotRecord.
func ParseSlotRecord(record string) SlotRecord {
	return SlotRecord{
		Slot:        GetRecordSlot(record),
		Watermark:   Timestamp(readUint64(record[slotKeySize:])),
		SweepTime:   Timestamp(readUint64(record[slotKeySize+8:])),
		ReplayCount: binary.BigEndian.Uint32([]byte(record[slotKeySize+16:])),
		Owner:       ShardID(binary.BigEndian.Uint16([]byte(record[slotKeySize+20:]))),
		OwnedSince:  SlotVersion(readUint64(record[slotKeySize+22:])),
	}
}

func readUint64[R string | []byte](data R) uint64 { return binary.BigEndian.Uint64([]byte(data[:8])) }
