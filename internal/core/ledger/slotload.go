package ledger

import (
	"cmp"
	"slices"

	"github.com/salvora/salvora/internal/platform/trie"
	"github.com/salvora/salvora/protocol"
)

const slotsPerPartition = protocol.SlotCount >> protocol.ReplayPartitionBits

// sweepSlots measures the load of the slots in one partition of the replay table, chosen by height, and prunes it if that
// is due, in a State under construction. It returns the highest loads.
//
// Each transfer adds one replay entry to its payer's slot, so the growth of that count is the load, and
// measuring costs nothing per transfer.
func sweepSlots(s *State, height protocol.Height, now protocol.Timestamp) (loads []protocol.SlotLoad) {
	firstSlot := protocol.Slot(height % protocol.LoadReportPeriod * slotsPerPartition)
	partition := trie.Prefix{Key: protocol.AppendSlotKey(nil, firstSlot), BitCount: protocol.ReplayPartitionBits}
	var stored []protocol.SlotRecord
	for record := range s.tables[protocol.TableSlots].Records(partition) {
		if slot := protocol.ParseSlotRecord(record); s.isSwept(slot.Slot) {
			stored = append(stored, slot)
		}
	}
	slots := slices.Clone(stored)
	for index := range slots {
		slot := &slots[index]
		// The count falls if a merge drops the entries that an import has superseded.
		if slot.ReplayCount = countReplayEntries(s, slot.Slot); slot.ReplayCount > stored[index].ReplayCount {
			loads = append(loads, protocol.SlotLoad{Slot: slot.Slot, TransferCount: slot.ReplayCount - stored[index].ReplayCount})
		}
	}
	if isSweepHeight(height) {
		s.sweepReplayTable(partition, slots, now)
		for index := range slots {
			slots[index].ReplayCount = countReplayEntries(s, slots[index].Slot)
		}
	}
	var slotRecords []byte
	for index, slot := range slots {
		if slot != stored[index] {
			slotRecords = protocol.AppendSlotRecord(slotRecords, slot)
		}
	}
	s.putRecords(protocol.TableSlots, slotRecords)

	slices.SortStableFunc(loads, func(a, b protocol.SlotLoad) int { return cmp.Compare(b.TransferCount, a.TransferCount) })
	loads = slices.Clone(loads[:min(len(loads), protocol.MaxSlotLoads)])
	for index := range loads {
		loads[index].SizeKiB = uint32((getSlotSize(s, loads[index].Slot) + 1023) / 1024)
	}
	return loads
}

func countReplayEntries(s *State, slot protocol.Slot) uint32 {
	return uint32(s.tables[protocol.TableReplay].CountRecords(getSlotPrefix(slot)))
}

// getSlotSize returns the bytes of the slot's records in all tables.
func getSlotSize(s *State, slot protocol.Slot) (size int) {
	for table := range protocol.SlotTableCount {
		size += s.tables[table].CountRecords(getSlotPrefix(slot)) * table.GetLayout().RecordSize
	}
	return size
}
