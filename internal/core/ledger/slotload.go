package ledger

import (
	"cmp"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// sweepSlots measures the load of one in protocol.LoadReportPeriod slots and prunes the replay table, in
// a State under construction. It returns the highest loads.
//
// Each transfer adds one replay entry to its payer's slot, so the growth of that count is the load, and
// measuring costs nothing per transfer. The slots that a block prunes are among those that it measures.
func sweepSlots(s *State, height protocol.Height, now protocol.Timestamp) []protocol.SlotLoad {
	measured := listMeasuredSlots(s, height)
	var loads []protocol.SlotLoad
	for _, slot := range measured {
		// The count falls if a merge drops the entries that conflicts have superseded.
		if count, previousCount := countReplayEntries(s, slot), s.getSlotRecord(slot).ReplayCount; count > previousCount {
			loads = append(loads, protocol.SlotLoad{Slot: slot, TransferCount: count - previousCount})
		}
	}
	s.sweepReplayTable(height, now)
	var slotRecords []byte
	for _, slot := range measured {
		if record, count := s.getSlotRecord(slot), countReplayEntries(s, slot); count != record.ReplayCount {
			record.ReplayCount = count
			slotRecords = protocol.AppendSlotRecord(slotRecords, record)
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

// listMeasuredSlots returns the shard's slots in every protocol.LoadReportPeriod-th run of slotsPerSweep.
func listMeasuredSlots(s *State, height protocol.Height) (slots []protocol.Slot) {
	for run := protocol.Slot(height % protocol.LoadReportPeriod); run < ReplayGraceBlocks; run += protocol.LoadReportPeriod {
		for slot := run * slotsPerSweep; slot < (run+1)*slotsPerSweep; slot++ {
			if s.isSwept(slot) {
				slots = append(slots, slot)
			}
		}
	}
	return slots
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
