package ledger

import (
	"time"

	"github.com/salvora/salvora/internal/platform/trie"
	"github.com/salvora/salvora/protocol"
)

const (
	// ReplayGraceTime is the least block time for which a replay entry outlives its transfer's validity. It exceeds
	// protocol.ExecutionWindow, so every other body with that key whose anchor is not after the execution expires first (S7).
	ReplayGraceTime = protocol.ExecutionWindow + time.Second
	// ReplayGraceBlocks is the least number of blocks for which it does so, and the period of the sweep.
	ReplayGraceBlocks = 1 << sweepPrefixBits

	sweepPrefixBits = 7
	slotsPerSweep   = protocol.SlotCount / ReplayGraceBlocks
)

// CanOutlive reports whether a body with validUntil can still be valid after outcome is pruned (S7).
func CanOutlive(validUntil protocol.Timestamp, outcome *protocol.Outcome) bool {
	return validUntil >= outcome.GetValidUntil().Add(ReplayGraceTime)
}

// IsDecided reports whether the replay table holds the outcome of transfer, or another that excludes it for good.
func (s *State) IsDecided(transfer *protocol.Transfer, key protocol.TransferKey) bool {
	outcome, found := s.GetOutcome(transfer.Payer, key)
	return found && !CanOutlive(transfer.GetValidUntil(), &outcome)
}

// sweepReplayTable prunes one run of slots, chosen by height, in a State under construction (S7).
//
// A slot's watermark rises at most to the block time of its previous sweep, ReplayGraceBlocks ago,
// so a jump of block time alone deletes nothing. The watermark stays below block time, and a transfer
// is admitted only up to its GetValidUntil, so a pruned transfer can never execute again.
func (s *State) sweepReplayTable(height protocol.Height, now protocol.Timestamp) {
	firstSlot := protocol.Slot(height % ReplayGraceBlocks * slotsPerSweep)
	prefix := trie.Prefix{Key: protocol.AppendSlotKey(nil, firstSlot), BitCount: sweepPrefixBits}
	graceStart := now.Add(-ReplayGraceTime)

	var watermarks [slotsPerSweep]protocol.Timestamp
	var slotRecords []byte
	for record := range s.tables[protocol.TableSlots].Records(prefix) {
		slot := protocol.ParseSlotRecord(record)
		if !s.isSwept(slot.Slot) {
			continue
		}
		slot.Watermark, slot.SweepTime = min(slot.SweepTime, graceStart), now
		watermarks[slot.Slot-firstSlot] = slot.Watermark
		slotRecords = protocol.AppendSlotRecord(slotRecords, slot)
	}
	s.putRecords(protocol.TableSlots, slotRecords)
	s.tables[protocol.TableReplay] = s.tables[protocol.TableReplay].DeleteFunc(prefix, func(record string) bool {
		return protocol.GetReplayValidUntil(record) <= watermarks[protocol.GetRecordSlot(record)-firstSlot]
	})
}

// GetTransferLimit returns how many transfers the block after s may hold at the block time now. It is a
// token bucket of MaxTransferRate, which bounds the replay table without a state in which it is full (S7).
func (s *State) GetTransferLimit(now protocol.Timestamp) int {
	elapsed := min(max(now.Sub(s.header.Timestamp), 0), MaxTransferBurst/MaxTransferRate*time.Second)
	return MaxTransferBurst - max(int(s.header.TransferBurst)-int(elapsed*MaxTransferRate/time.Second), 0)
}
