package ledger

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/trie"
	"github.com/salvora/salvora/protocol"
)

const (
	// ReplayGraceTime is the least block time for which a replay entry outlives its transfer's validity. It exceeds
	// protocol.ExecutionWindow, so every other body with that key whose anchor is not after the execution expires first (S7).
	ReplayGraceTime = protocol.ExecutionWindow + time.Second
	// ReplayGraceBlocks is the least number of blocks for which it does so, and between two sweeps of a slot.
	ReplayGraceBlocks = 128
	// minSweepInterval is the least block time between two sweeps of a slot. Each rewrites about half of its entries.
	minSweepInterval = 30 * time.Second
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

// isSweepHeight reports whether the block at height may prune the partition that it measures. Each partition has
// one such height in ReplayGraceBlocks.
func isSweepHeight(height protocol.Height) bool {
	const measurementsPerSweep = ReplayGraceBlocks / protocol.LoadReportPeriod
	return height/protocol.LoadReportPeriod%measurementsPerSweep == height%measurementsPerSweep
}

// sweepReplayTable prunes slots, which are in partition, in a State under construction, and updates their records (S7).
//
// A slot's watermark rises at most to the block time of its previous sweep, at least ReplayGraceBlocks ago,
// so a jump of block time alone deletes nothing. The watermark stays below block time, and a transfer
// is admitted only up to its GetValidUntil, so a pruned transfer can never execute again.
func (s *State) sweepReplayTable(partition trie.Prefix, slots []protocol.SlotRecord, now protocol.Timestamp) {
	if !slices.ContainsFunc(slots, func(slot protocol.SlotRecord) bool { return now.Sub(slot.SweepTime) >= minSweepInterval }) {
		return
	}
	var watermarks [slotsPerPartition]protocol.Timestamp
	for index := range slots {
		slot := &slots[index]
		slot.Watermark, slot.SweepTime = min(slot.SweepTime, now.Add(-ReplayGraceTime)), now
		watermarks[slot.Slot%slotsPerPartition] = slot.Watermark
	}
	s.tables[protocol.TableReplay] = s.tables[protocol.TableReplay].DeleteFunc(partition, func(record string) bool {
		return protocol.GetReplayValidUntil(record) <= watermarks[protocol.GetRecordSlot(record)%slotsPerPartition]
	})
}

// GetTransferLimit returns how many transfers the block after s may hold at the block time now. It is a
// token bucket of MaxTransferRate, which bounds the replay table without a state in which it is full (S7).
func (s *State) GetTransferLimit(now protocol.Timestamp) int {
	elapsed := min(max(now.Sub(s.header.Timestamp), 0), MaxTransferBurst/MaxTransferRate*time.Second)
	return MaxTransferBurst - max(int(s.header.TransferBurst)-int(elapsed*MaxTransferRate/time.Second), 0)
}
