package legacy

import (
	"encoding/binary"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/trie"
	"github.com/salvora/salvora/protocol"
)

const (
	tableSlots = iota
	tableAccounts
	tableReplay
	tablePayees // Since format 2. Its records do not move with a slot.
	tableCount
)

const (
	slotBits          = 12
	slotCount         = 1 << slotBits
	accountKeySize    = 20
	replayKeySize     = 16
	resultOffset      = replayKeySize + crypto.HashSize // In a replay record. The 56 bits of ValidUntil follow.
	resultShift       = 56
	accountRecordSize = accountKeySize + 8
)

// Results of a transfer.
const (
	resultCommitted = iota
	resultInsufficientFunds
	resultConflict // Since format 3. The replay record keeps the outcome of the other body, with the later ValidUntil.
)

func (f Format) getLayout(table int) trie.Layout {
	return [tableCount]trie.Layout{
		tableSlots:    {KeySize: 2, RecordSize: 24, PartitionBits: 7, LeafCapacity: 32},
		tableAccounts: {KeySize: accountKeySize, RecordSize: accountRecordSize, PartitionBits: slotBits, LeafCapacity: 20},
		tableReplay:   {KeySize: replayKeySize, RecordSize: 64, PartitionBits: slotBits, LeafCapacity: 12, IsInsertOnly: true, MergesOnDeletion: true, HasUnboundedMerges: f == Format1},
		tablePayees:   {KeySize: accountKeySize, RecordSize: accountKeySize, PartitionBits: 7, LeafCapacity: 28, IsInsertOnly: true, MergesOnDeletion: true},
	}[table]
}

func (f Format) countTables() int {
	if f == Format1 {
		return tablePayees
	}
	return tableCount
}

// readSummary returns the table roots that header commits to.
func readSummary(r *reader, header *shardHeader) (roots [tableCount]trie.Root) {
	start := r.data
	for table := range r.format.countTables() {
		roots[table] = trie.Root{Hash: r.readHash(), Count: uint32(r.readUint())}
	}
	r.skipByFormat("h", "hh") // Streams and inbox.
	if root := crypto.Sum(crypto.DomainShardState, r.getConsumed(start)); root != header.stateRoot {
		r.failf("state root is %s, expected %s", root, header.stateRoot)
	}
	return roots
}

func parseUint64(record string) uint64 { return binary.BigEndian.Uint64([]byte(record[:8])) }

func parseSlot(record string) int { return int(parseUint64(record) >> (64 - slotBits)) }

func getSlotKey(slot int) []byte {
	return binary.BigEndian.AppendUint16(nil, uint16(slot)<<(16-slotBits))
}

func getSlotPrefix(slot int) trie.Prefix {
	return trie.Prefix{Key: getSlotKey(slot), BitCount: slotBits}
}

type slotRecord struct {
	slot                                     int
	watermark, sweepTime, replayCount, owner uint64
}

func parseSlotRecord(record string) slotRecord {
	tail := parseUint64(record[16:])
	return slotRecord{parseSlot(record), parseUint64(record[2:]), parseUint64(record[10:]), uint64(uint32(tail >> 16)), uint64(uint16(tail))}
}

func (s slotRecord) appendTo(records []byte) []byte {
	records = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(records, getSlotKey(s.slot)...), s.watermark), s.sweepTime)
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(records, uint32(s.replayCount)), uint16(s.owner))
}

func getReplayKey(transfer *Transfer) []byte {
	key := transfer.computeKey()
	return append(getSlotKey(int(transfer.Payer.Slot())), key[:replayKeySize-2]...)
}

func parseOutcome(record string) (bodyHash protocol.Hash, isCommitted bool) {
	copy(bodyHash[:], record[replayKeySize:])
	return bodyHash, record[resultOffset] == resultCommitted
}

func parseValidUntil(record string) uint64 {
	return parseUint64(record[resultOffset:]) % (1 << resultShift)
}
