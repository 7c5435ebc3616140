package protocol

import (
	"encoding/binary"

	"github.com/salvora/salvora/internal/crypto"
	"github.com/salvora/salvora/internal/trie"
)

// Table identifies one of the tries of a shard's state. Every key starts with the 12 bits of its
// slot, and integers in records are big-endian.
type Table uint8

// The tables of a shard's state, with the fields of their records.
const (
	// TableSlots maps each slot that the shard owns, or that a SlotChange has named, to its SlotRecord.
	TableSlots Table = iota
	// TableAccounts maps Address.Hash to the balance.
	TableAccounts
	// TableReplay maps the payer's slot and a TransferKey to the other fields of the Outcome.
	TableReplay
	// TableCount is the number of tables.
	TableCount
)

const (
	slotKeySize   = 2
	replayKeySize = slotKeySize + crypto.HashSize
)

// GetLayout returns the record and leaf sizes of the table. journal/ledger-state.md has the
// measurements behind the leaf capacities.
func (t Table) GetLayout() trie.Layout {
	return [TableCount]trie.Layout{
		TableAccounts: {KeySize: crypto.HashSize, RecordSize: crypto.HashSize + 8, LeafCapacity: 16},
		TableReplay:   {KeySize: replayKeySize, RecordSize: replayKeySize + crypto.HashSize + 8 + 8 + 1, LeafCapacity: 8},
		TableSlots:    {KeySize: slotKeySize, RecordSize: slotKeySize + 8 + 8 + 4 + 2, LeafCapacity: 8},
	}[t]
}

// GetRecordSlot returns the slot of a record of any table.
func GetRecordSlot(record string) Slot { return Slot(readUint64(record) >> (64 - SlotBits)) }

// AppendAccountRecord appends a record of TableAccounts to buffer.
func AppendAccountRecord(buffer []byte, addressHash Hash, balance Amount) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, addressHash[:]...), uint64(balance))
}

// ParseAccountRecord is the inverse of AppendAccountRecord.
func ParseAccountRecord[R string | []byte](record R) (addressHash Hash, balance Amount) {
	value := record[copy(addressHash[:], record):]
	return addressHash, Amount(readUint64(value))
}

// AppendReplayKey appends a key of TableReplay to buffer.
func AppendReplayKey(buffer []byte, payerSlot Slot, key TransferKey) []byte {
	return append(AppendSlotKey(buffer, payerSlot), key[:]...)
}

// AppendReplayRecord appends a record of TableReplay to buffer.
func AppendReplayRecord(buffer []byte, payerSlot Slot, outcome *Outcome) []byte {
	buffer = append(AppendReplayKey(buffer, payerSlot, outcome.Key), outcome.BodyHash[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(outcome.ValidUntil))
	buffer = binary.BigEndian.AppendUint64(buffer, outcome.DestinationMask)
	return append(buffer, byte(outcome.Result))
}

// ParseReplayRecord returns the outcome in a record of TableReplay.
func ParseReplayRecord(record string) (outcome Outcome) {
	copy(outcome.Key[:], record[slotKeySize:])
	value := record[replayKeySize+copy(outcome.BodyHash[:], record[replayKeySize:]):]
	outcome.ValidUntil = Timestamp(readUint64(value))
	outcome.DestinationMask = readUint64(value[8:])
	outcome.Result = Result(value[16])
	return outcome
}

// SlotRecord is a slot's owner, and the pruning state of its replay entries.
type SlotRecord struct {
	Slot  Slot
	Owner ShardID
	// ReplayCount is the number of replay entries after the latest measurement of the slot's load.
	ReplayCount uint32
	// Watermark bounds pruning: no entry with a later ValidUntil was ever deleted (S7).
	Watermark Timestamp
	// SweepTime is the block time of the last sweep over the slot.
	SweepTime Timestamp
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
	return binary.BigEndian.AppendUint16(buffer, uint16(record.Owner))
}

// ParseSlotRecord is the inverse of AppendSlotRecord.
func ParseSlotRecord(record string) SlotRecord {
	return SlotRecord{
		Slot:        GetRecordSlot(record),
		Watermark:   Timestamp(readUint64(record[slotKeySize:])),
		SweepTime:   Timestamp(readUint64(record[slotKeySize+8:])),
		ReplayCount: binary.BigEndian.Uint32([]byte(record[slotKeySize+16:])),
		Owner:       ShardID(binary.BigEndian.Uint16([]byte(record[slotKeySize+20:]))),
	}
}

func readUint64[R string | []byte](data R) uint64 { return binary.BigEndian.Uint64([]byte(data[:8])) }
