package ledger

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/codec"
	"github.com/salvora/salvora/internal/trie"
	"github.com/salvora/salvora/protocol"
)

// IsOwner reports whether the state's shard owns the slot of address.
func (s *State) IsOwner(address protocol.Address) bool {
	return s.owners.GetOwner(address) == s.header.Shard
}

// CheckFrozen returns ErrSlotFrozen if a move in progress holds the payer or a payee of transfer (S17).
func CheckFrozen(slots *protocol.SlotMap, transfer *protocol.Transfer) error {
	isFrozen := func(payment protocol.Payment) bool { return slots.IsFrozen(payment.Payee.Slot()) }
	if len(slots.Moves) > 0 && (slots.IsFrozen(transfer.Payer.Slot()) || slices.ContainsFunc(transfer.Payments, isFrozen)) {
		return ErrSlotFrozen
	}
	return nil
}

// CopySlots returns the records of the move's slots with their proofs, or false if they exceed
// protocol.MaxSlotCopySize.
func (s *State) CopySlots(move *protocol.SlotMove) (*protocol.SlotCopy, bool) {
	slotCopy, size := &protocol.SlotCopy{StartHeight: move.StartHeight, Summary: s.summary, Slots: move.Slots}, 0
	for _, slot := range move.Slots {
		if size += s.getSlotSize(slot); size > protocol.MaxSlotCopySize {
			return nil, false
		}
		for table := range s.tables {
			slotCopy.Proofs = append(slotCopy.Proofs, s.tables[table].ProvePrefix(getSlotPrefix(slot)))
		}
	}
	return slotCopy, true
}

// VerifySlotCopy checks that slotCopy is the complete state of the move's slots, after they were drained.
func VerifySlotCopy(move *protocol.SlotMove, slotCopy *protocol.SlotCopy) error {
	if err := checkCopySource(move, slotCopy); err != nil {
		return err
	}
	_, err := extractRecords(slotCopy)
	return err
}

func checkCopySource(move *protocol.SlotMove, slotCopy *protocol.SlotCopy) error {
	if move == nil || move.StartHeight != slotCopy.StartHeight || !slices.Equal(move.Slots, slotCopy.Slots) {
		return fmt.Errorf("%w: no move of slots %v to this shard started at root height %d", ErrUnknownSlotCopy, slotCopy.Slots, slotCopy.StartHeight)
	}
	if root := slotCopy.Summary.Hash(); !slices.Contains(move.SourceRoots, root) {
		return fmt.Errorf("%w: %s is not the state root of a drained final block of shard %d", ErrUnknownSlotCopy, root, move.Source)
	}
	return nil
}

// extractRecords verifies the proofs against slotCopy.Summary, and returns each table's records.
func extractRecords(slotCopy *protocol.SlotCopy) (records [protocol.TableCount][]byte, err error) {
	if err := compareField("proof count", len(slotCopy.Proofs), len(slotCopy.Slots)*len(records)); err != nil {
		return records, err
	}
	// A proof may expand more of its trie than it needs, so the limit applies to the encoding.
	var size int
	codec.WithEncoding(slotCopy.Code, func(encoding []byte) { size = len(encoding) })
	if size > maxEncodedCopySize {
		return records, fmt.Errorf("slot copy of %d bytes exceeds the limit of %d", size, maxEncodedCopySize)
	}
	for index := range slotCopy.Proofs {
		slot, table := slotCopy.Slots[index/len(records)], protocol.Table(index%len(records))
		proved, err := slotCopy.Proofs[index].VerifyPrefix(table.GetLayout(), slotCopy.Summary.Tables[table], getSlotPrefix(slot))
		if err != nil {
			return records, fmt.Errorf("table %d of slot %d: %w", table, slot, err)
		}
		records[table] = append(records[table], proved...)
	}
	return records, nil
}

// checkImport returns an error unless the block after s may hold slotCopy. It does not verify the proofs.
func (s *State) checkImport(slots *protocol.SlotMap, slotCopy *protocol.SlotCopy) error {
	if slotCopy.StartHeight <= s.header.Slots.LastImport {
		return fmt.Errorf("the move that started at root height %d is already imported", slotCopy.StartHeight)
	}
	return checkCopySource(slots.FindMove(s.header.Shard), slotCopy)
}

// buildSlotFields sets the fields of body that concern slot moves, and returns the result of applySlotFields.
func (s *State) buildSlotFields(slots *protocol.SlotMap, body *protocol.ShardBody, slotCopy *protocol.SlotCopy) *State {
	body.SlotChanges = slices.Concat(slots.GetChanges(s.header.Slots.Version))
	if slotCopy != nil && s.checkImport(slots, slotCopy) == nil {
		body.SlotCopy = slotCopy
	}
	state, err := s.applySlotFields(body)
	if err != nil {
		panic(fmt.Sprintf("ledger: Build with an unverified slot copy: %v", err))
	}
	return state
}

// excludeFrozen splits transfers by the result of CheckFrozen.
func excludeFrozen(slots *protocol.SlotMap, transfers []*protocol.Transfer) (remaining []*protocol.Transfer, exclusions []Exclusion) {
	if len(slots.Moves) == 0 {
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

// validateSlotFields checks body against the slot map at the block's root height (S17).
func (s *State) validateSlotFields(slots *protocol.SlotMap, body *protocol.ShardBody) error {
	version := s.header.Slots.Version
	isEqual := func(a, b protocol.SlotChange) bool { return a.Owner == b.Owner && slices.Equal(a.Slots, b.Slots) }
	if version+protocol.SlotVersion(len(body.SlotChanges)) != slots.Version || !slices.EqualFunc(body.SlotChanges, slots.GetChanges(version), isEqual) {
		return fmt.Errorf("slot changes %v do not lead from version %d to version %d", body.SlotChanges, version, slots.Version)
	}
	if _, exclusions := excludeFrozen(slots, body.Transfers); len(exclusions) > 0 {
		return fmt.Errorf("transfer %s: %w", exclusions[0].Transfer.ID, exclusions[0].Err)
	}
	if body.SlotCopy == nil {
		return nil
	}
	return s.checkImport(slots, body.SlotCopy)
}

// applySlotFields returns the state on which the rest of body executes. That state has the parent's
// header hash, the block's own slot version, and roots that finishBlock has yet to compute.
//
// Imported records are inert: their slot record names the source as owner until a SlotChange follows.
func (s *State) applySlotFields(body *protocol.ShardBody) (*State, error) {
	if len(body.SlotChanges) == 0 && body.SlotCopy == nil {
		return s, nil
	}
	state := new(*s)
	state.header = new(*s.header)
	for _, change := range body.SlotChanges {
		if int(change.Owner) >= len(s.streams) {
			return nil, fmt.Errorf("slot owner %d is not one of the %d shards", change.Owner, len(s.streams))
		}
		state.applySlotChange(change)
	}
	if body.SlotCopy != nil {
		records, err := extractRecords(body.SlotCopy)
		if err != nil {
			return nil, err
		}
		for table := range protocol.TableCount {
			state.putRecords(table, records[table])
		}
		state.header.Slots.LastImport = body.SlotCopy.StartHeight
	}
	return state, nil
}

func (s *State) applySlotChange(change protocol.SlotChange) {
	var slotRecords []byte
	for _, slot := range change.Slots {
		record := s.getSlotRecord(slot)
		if change.Owner != s.header.Shard {
			record = protocol.SlotRecord{Slot: slot}
			for _, table := range []protocol.Table{protocol.TableAccounts, protocol.TableReplay} {
				s.tables[table] = s.tables[table].DeleteFunc(getSlotPrefix(slot), func(string) bool { return true })
			}
		}
		record.Owner = change.Owner
		slotRecords = protocol.AppendSlotRecord(slotRecords, record)
	}
	s.putRecords(protocol.TableSlots, slotRecords)
	s.owners = s.owners.ApplyChange(change)
	s.header.Slots.Version++
}

// adoptOwners returns s with the owners in slots, for the admission check of a transfer from payer. A
// destination admits the payers whose records it has imported: a forwarder may already know the root block
// that completes their move.
func (s *State) adoptOwners(slots *protocol.SlotMap, payer protocol.Address) *State {
	owners := s.owners
	if slots.Version > s.header.Slots.Version {
		owners = slots.SlotTable
	}
	if move := slots.FindMove(s.header.Shard); move != nil && slices.Contains(move.Slots, payer.Slot()) {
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
	s.owners = protocol.NewSlotTable(len(s.streams))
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
