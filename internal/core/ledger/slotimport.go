package ledger

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// partialImportSize is what a block imports while more than protocol.MaxImportSize remains. A committee
// of home connections certifies it about 50 ms later than an ordinary block (journal/decisions/slot-moves.md).
const partialImportSize = protocol.MaxImportSize / 2

// buildImport returns the next step from the records that s holds toward target, or nil if there is none.
func buildImport(s *State, move *protocol.SlotMove, target *SlotRecords) *protocol.SlotImport {
	if move == nil || target == nil || target.StartHeight != move.StartHeight {
		return nil
	}
	next := &protocol.SlotImport{StartHeight: move.StartHeight, Stage: protocol.ImportStaged, Slots: move.Slots}
	switch {
	case !selectMissingRecords(s, target, next, protocol.MaxImportSize):
		next.Stage = protocol.ImportPartial
		selectMissingRecords(s, target, next, partialImportSize)
	case move.IsCompleteAfter(&target.Header):
		next.Stage = protocol.ImportSealed
	case next.GetSize() == 0 && move.GetImportStage(s.header) == protocol.ImportStaged:
		return nil
	}
	return next
}

// selectMissingRecords sets next.Records to the first records of target that s lacks, up to maxSize bytes.
// It reports whether those are all.
func selectMissingRecords(s *State, target *SlotRecords, next *protocol.SlotImport, maxSize int) bool {
	clear(next.Records[:])
	for table := range protocol.SlotTableCount {
		layout, records := table.GetLayout(), target.records[table]
		if table == protocol.TableHolds {
			records = s.addClosedHolds(next.Slots, records)
		}
		for record := range slices.Chunk(records, layout.RecordSize) {
			if stored, _ := s.tables[table].Get(record[:layout.KeySize]); stored == string(record) {
				continue
			}
			if next.GetSize()+len(record) > maxSize {
				return false
			}
			next.Records[table] = append(next.Records[table], record...)
		}
	}
	return true
}

// checkImportMove returns an error unless move, which may be nil, lets the block after parent hold next.
// Nothing follows a seal: the root may already have accepted its digest (S17).
func checkImportMove(parent *protocol.ShardHeader, move *protocol.SlotMove, next *protocol.SlotImport) error {
	switch {
	case move == nil || move.StartHeight != next.StartHeight || !slices.Equal(move.Slots, next.Slots):
		return fmt.Errorf("no move of slots %v to this shard started at root height %d", next.Slots, next.StartHeight)
	case move.GetImportStage(parent) == protocol.ImportSealed:
		return fmt.Errorf("the import of slots %v is already sealed", next.Slots)
	}
	return nil
}

// applyImport writes the records of next to a State under construction.
//
// Voters cannot tell whether the records are genuine, and need not: they have no effect while the slot records
// name the source as owner, and the root changes the owner only if both shards report the same digest.
func applyImport(s *State, next *protocol.SlotImport) error {
	if size := next.GetSize(); size > protocol.MaxImportSize {
		return fmt.Errorf("import of %d bytes exceeds the limit of %d", size, protocol.MaxImportSize)
	}
	for table := range protocol.SlotTableCount {
		if err := checkImportedRecords(s, table, next); err != nil {
			return fmt.Errorf("import into table %d: %w", table, err)
		}
		s.putRecords(table, next.Records[table])
		if table == protocol.TableSlots {
			pruneImportedEntries(s, next.Records[table])
		}
	}
	s.header.Slots.Import = protocol.ImportReport{StartHeight: next.StartHeight, Stage: next.Stage}
	if next.Stage == protocol.ImportSealed {
		s.header.Slots.Import.Digest = s.hashSlots(next.Slots)
	}
	return nil
}

func checkImportedRecords(s *State, table protocol.Table, next *protocol.SlotImport) error {
	layout := table.GetLayout()
	if size := len(next.Records[table]); size%layout.RecordSize != 0 {
		return fmt.Errorf("%d bytes are not a multiple of the record size %d", size, layout.RecordSize)
	}
	var previousKey []byte
	for record := range slices.Chunk(next.Records[table], layout.RecordSize) {
		key, slot := record[:layout.KeySize], protocol.GetRecordSlot(string(record))
		switch {
		case bytes.Compare(key, previousKey) <= 0:
			return fmt.Errorf("key %x does not follow key %x", key, previousKey)
		case !slices.Contains(next.Slots, slot):
			return fmt.Errorf("slot %d is not part of the move", slot)
		case table == protocol.TableSlots:
			expected := protocol.ParseSlotRecord(string(record))
			expected.Owner = s.owners[slot]
			if !bytes.Equal(record, protocol.AppendSlotRecord(nil, expected)) {
				return fmt.Errorf("record %x is not one of slot %d with owner %d", record, slot, expected.Owner)
			}
		case table == protocol.TableReplay: // Pruning an entry must not uncover the one that it has superseded.
			if stored, exists := s.tables[table].Get(key); exists && protocol.GetReplayValidUntil(stored) >= protocol.GetReplayValidUntil(string(record)) {
				return fmt.Errorf("key %x is already stored", key)
			}
		}
		previousKey = key
	}
	return nil
}

// pruneImportedEntries deletes the replay entries that the source has pruned since they were imported.
func pruneImportedEntries(s *State, slotRecords []byte) {
	for record := range slices.Chunk(slotRecords, protocol.TableSlots.GetLayout().RecordSize) {
		slot := protocol.ParseSlotRecord(string(record))
		s.tables[protocol.TableReplay] = s.tables[protocol.TableReplay].DeleteFunc(getSlotPrefix(slot.Slot), func(entry string) bool {
			return protocol.GetReplayValidUntil(entry) <= slot.Watermark
		})
	}
}
