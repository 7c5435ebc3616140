package ledger

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/trie"
	"github.com/salvora/salvora/protocol"
)

// IsOwner reports whether the state's shard owns the slot of address.
func (s *State) IsOwner(address protocol.Address) bool {
	return s.owners.GetOwner(address) == s.header.Shard
}

// CheckFrozen returns ErrSlotFrozen if a move has frozen the payer or a payee of transfer (S17).
func CheckFrozen(slots *protocol.SlotMap, transfer *protocol.Transfer) error {
	isFrozen := func(payment protocol.Payment) bool {
		return !payment.IsDeposit() && slots.IsFrozen(payment.Payee.Slot())
	}
	if slots.GetFreezeHeight() > 0 && (slots.IsFrozen(transfer.Payer.Slot()) || slices.ContainsFunc(transfer.Payments, isFrozen)) {
		return ErrSlotFrozen
	}
	return nil
}

// listExports returns the moves from shard that are frozen.
func listExports(slots *protocol.SlotMap, shard protocol.ShardID) (exports []protocol.SlotExport) {
	for _, move := range slots.Moves {
		if move.Source == shard && move.IsFrozen() {
			exports = append(exports, protocol.SlotExport{Slots: move.Slots, Destination: move.Destination})
		}
	}
	return exports
}

// buildSlotFields sets the fields of block that concern slot moves, and returns the result of applySlotFields.
func (s *State) buildSlotFields(slots *protocol.SlotMap, block *protocol.ShardBlock, target *SlotRecords) *State {
	body := &block.Body
	block.Header.Slots = protocol.SlotReport{Version: slots.Version, InactiveCount: slots.InactiveCount}
	body.SlotChanges, body.SlotExports = s.listSlotChanges(slots), listExports(slots, s.header.Shard)
	move := slots.FindMove(s.header.Shard)
	if next := buildImport(s, move, target); next != nil && checkImportMove(s.header, move, next) == nil {
		body.SlotImport = next
	}
	state, err := s.applySlotFields(block)
	if err != nil { // A faulty leader of either shard has supplied false records. The move will time out.
		body.SlotImport = nil
		state, _ = s.applySlotFields(block) // The other fields come from the root state.
	}
	return state
}

// excludeFrozen splits transfers by the result of CheckFrozen.
func excludeFrozen(slots *protocol.SlotMap, transfers []*protocol.Transfer) (remaining []*protocol.Transfer, exclusions []Exclusion) {
	if slots.GetFreezeHeight() == 0 {
		return transfers, nil
	}
	for _, transfer := range transfers {
		if err := CheckFrozen(slots, transfer); err != nil {
			exclusions = append(exclusions, Exclusion{Transfer: transfer, Err: err})
		} else {
			remaining = append(remaining, transfer)
		}
	}
	return remaining, exclusions
}

// validateSlotFields checks block against the slot map at the block's root height (S17).
func (s *State) validateSlotFields(slots *protocol.SlotMap, block *protocol.ShardBlock) error {
	version, report, body := s.header.Slots.Version, &block.Header.Slots, &block.Body
	isSameChange := func(a, b protocol.SlotChange) bool {
		return a.Destination == b.Destination && a.Owner == b.Owner && slices.Equal(a.Slots, b.Slots)
	}
	nextVersion := version + protocol.SlotVersion(len(body.SlotChanges))
	if s.header.IsInactive() {
		nextVersion = report.Version
	}
	if nextVersion != slots.Version || !slices.EqualFunc(body.SlotChanges, s.listSlotChanges(slots), isSameChange) {
		return fmt.Errorf("%d slot changes do not lead from version %d to version %d", len(body.SlotChanges), version, slots.Version)
	}
	if err := compareField("inactive shard count", report.InactiveCount, slots.InactiveCount); err != nil {
		return err
	}
	isSameExport := func(a, b protocol.SlotExport) bool {
		return a.Destination == b.Destination && slices.Equal(a.Slots, b.Slots)
	}
	if expected := listExports(slots, s.header.Shard); !slices.EqualFunc(body.SlotExports, expected, isSameExport) {
		return fmt.Errorf("slot exports are %v, expected %v", body.SlotExports, expected)
	}
	if _, exclusions := excludeFrozen(slots, body.Transfers); len(exclusions) > 0 {
		return fmt.Errorf("transfer %s: %w", exclusions[0].Transfer.ID, exclusions[0].Err)
	}
	if body.SlotImport == nil {
		return nil
	}
	return checkImportMove(s.header, slots.FindMove(s.header.Shard), body.SlotImport)
}

// applySlotFields returns the state on which the rest of block executes. That state has the parent's
// header hash, the block's own slot version and import report, and roots that finishBlock has yet to compute.
func (s *State) applySlotFields(block *protocol.ShardBlock) (*State, error) {
	body := &block.Body
	if len(body.SlotChanges)+len(body.SlotExports)+len(s.exports) == 0 && body.SlotImport == nil && !s.header.IsInactive() {
		return s, nil
	}
	state := new(*s)
	state.header, state.exports = new(*s.header), body.SlotExports
	slotCount := 0
	for _, change := range body.SlotChanges {
		// A lagging member executes a proposal without Validate. The largest valid changes list each slot once.
		if slotCount += max(len(change.Slots), 1); slotCount > protocol.SlotCount {
			return nil, fmt.Errorf("the slot changes list over %d slots", protocol.SlotCount)
		}
		if int(change.Owner) >= len(s.streams) {
			return nil, fmt.Errorf("slot owner %d is not one of the %d shards", change.Owner, len(s.streams))
		}
		state.applySlotChange(change)
	}
	if s.header.IsInactive() {
		state.header.Slots.Version = block.Header.Slots.Version
	}
	if body.SlotImport == nil {
		return state, nil
	}
	return state, applyImport(state, body.SlotImport)
}

// finishSlots sweeps a State under construction, and returns the report for its header.
func (s *State) finishSlots(height protocol.Height, now protocol.Timestamp) protocol.SlotReport {
	report := protocol.SlotReport{Version: s.header.Slots.Version, Import: s.header.Slots.Import, Loads: sweepSlots(s, height, now)}
	for table := range protocol.SlotTableCount {
		report.SizeKiB += uint64(s.CountRecords(table)*table.GetLayout().RecordSize+1023) / 1024
	}
	for _, export := range s.exports {
		report.Exports = append(report.Exports, protocol.ExportReport{Destination: export.Destination, Digest: s.hashSlots(export.Slots)})
	}
	return report
}

// isSwept excludes frozen slots, whose digest must not depend on the height.
func (s *State) isSwept(slot protocol.Slot) bool {
	return s.owners[slot] == s.header.Shard &&
		!slices.ContainsFunc(s.exports, func(export protocol.SlotExport) bool { return slices.Contains(export.Slots, slot) })
}

func (s *State) applySlotChange(change protocol.SlotChange) {
	var slotRecords []byte
	for _, slot := range change.Slots {
		record := s.getSlotRecord(slot)
		if change.Owner != s.header.Shard {
			record = protocol.SlotRecord{Slot: slot}
		} else if s.owners[slot] != change.Owner {
			record.OwnedSince = s.header.Slots.Version + 1
		}
		record.Owner = change.Owner
		slotRecords = protocol.AppendSlotRecord(slotRecords, record)
	}
	if change.Owner != s.header.Shard {
		s.deleteSlots(change.Slots)
	}
	s.putRecords(protocol.TableSlots, slotRecords)
	s.owners = s.owners.ApplyChange(change)
	s.header.Slots.Version++
	if change.Destination == s.header.Shard {
		s.header.Slots.Import = protocol.ImportReport{}
	}
}

// deleteSlots deletes the records of slots, except those of protocol.TableSlots. It rewrites each partition once.
func (s *State) deleteSlots(slots []protocol.Slot) {
	var isDeleted [protocol.SlotCount]bool
	for _, slot := range slots {
		isDeleted[slot] = true
	}
	for table := protocol.TableAccounts; table < protocol.SlotTableCount; table++ {
		for _, slot := range slots {
			if prefix := getSlotPrefix(slot); s.tables[table].CountRecords(prefix) > 0 {
				prefix.BitCount = table.GetLayout().PartitionBits
				s.tables[table] = s.tables[table].DeleteFunc(prefix, func(record string) bool { return isDeleted[protocol.GetRecordSlot(record)] })
			}
		}
	}
}

// adoptOwners returns s with the owners in slots, for the admission check of a transfer from payer. A
// destination admits the payers whose records it has imported: a forwarder may already know the root block
// that completes their move.
func (s *State) adoptOwners(slots *protocol.SlotMap, payer protocol.Address) *State {
	owners := s.owners
	if slots.Version > s.header.Slots.Version {
		owners = slots.SlotTable
	}
	if move := slots.FindMove(s.header.Shard); move != nil && move.HasSlot(payer.Slot()) {
		owners = owners.ApplyChange(protocol.SlotChange{Slots: move.Slots, Owner: move.Destination})
	}
	if owners == s.owners {
		return s
	}
	state := new(*s)
	state.owners = owners
	return state
}

// loadOwners derives the owners of a State under construction from its slots table.
func (s *State) loadOwners() {
	if s.owners = new(protocol.SlotTable); !s.header.IsInactive() {
		s.owners = s.config.Parameters.NewGenesisSlotTable()
	}
	for record := range s.tables[protocol.TableSlots].Records(trie.Prefix{}) {
		slot := protocol.ParseSlotRecord(record)
		s.owners[slot.Slot] = slot.Owner
	}
}

func (s *State) getSlotRecord(slot protocol.Slot) protocol.SlotRecord {
	record, found := s.tables[protocol.TableSlots].Get(protocol.AppendSlotKey(nil, slot))
	if !found {
		return protocol.SlotRecord{Slot: slot, Owner: s.owners[slot]}
	}
	return protocol.ParseSlotRecord(record)
}

func getSlotPrefix(slot protocol.Slot) trie.Prefix {
	return trie.Prefix{Key: protocol.AppendSlotKey(nil, slot), BitCount: protocol.SlotBits}
}
