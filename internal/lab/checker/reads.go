package checker

import (
	"fmt"
	"slices"
)

// readScope selects one client's reads of one shard or of one slot.
type readScope struct{ client, index int }

// allShards is the index of the readScope that holds every read of a client.
const allShards = -1

type readTimelines map[readScope]*heightTimeline

func (t readTimelines) getTimeline(client, index int) *heightTimeline {
	scope := readScope{client, index}
	if t[scope] == nil {
		t[scope] = new(heightTimeline)
	}
	return t[scope]
}

// checkReads requires that each read returns the balance that the committed order gives at its height,
// includes the write that the reader knew of, and is no older than that reader's earlier reads (P3).
func checkReads(h *history, m *model, report *Report) {
	heights, rootHeights, slotVersions := readTimelines{}, readTimelines{}, readTimelines{}
	for _, read := range h.reads {
		heights.getTimeline(read.Client, read.Shard).addHeight(read.TimeMicros, read.Height)
		rootHeights.getTimeline(read.Client, allShards).addHeight(read.TimeMicros, read.RootHeight)
		if block := findReadBlock(m, read); block != nil {
			slotVersions.getTimeline(read.Client, m.loadAccount(read.Account).slot).addHeight(read.TimeMicros, block.SlotVersion)
		}
	}
	for _, read := range h.reads {
		holder := m.loadAccount(read.Account)
		earlierHeight := heights.getTimeline(read.Client, read.Shard).getHeightBefore(read.StartMicros)
		earlierVersion := slotVersions.getTimeline(read.Client, holder.slot).getHeightBefore(read.StartMicros)
		sent := h.submissionByRow[read.Row]
		if read.WithoutTokens && sent.isSettledAt(read.RootHeight) {
			report.SettledReadCount++
		}
		if read.Held > 0 {
			report.HeldReadCount++
		}
		if block := findReadBlock(m, read); block != nil {
			if err := checkSettledRead(m, read, block); err != nil {
				report.addViolation(Settlement, "the read of %v after %v %v", holder, block, err)
			}
		}
		if err := checkRead(m, read, sent, earlierHeight, earlierVersion); err != nil {
			report.addViolation(Ordering, "the read of %v at height %d of shard %d %v", holder, read.Height, read.Shard, err)
		} else if earlier := rootHeights.getTimeline(read.Client, allShards).getHeightBefore(read.StartMicros); read.RootHeight < earlier {
			report.addViolation(Ordering, "the read of %v at root height %d started after the same client had read root height %d", holder, read.RootHeight, earlier)
		}
	}
}

// findReadBlock returns the chain's base for an earlier height, and nil for a height above its head.
func findReadBlock(m *model, read *Record) *Block {
	blocks := m.chains[read.Shard]
	return blocks.findBlock(max(read.Height, blocks.getBase().Height))
}

func checkRead(m *model, read *Record, sent *submission, earlierHeight, earlierVersion uint64) error {
	holder, block := m.loadAccount(read.Account), findReadBlock(m, read)
	if block == nil {
		return fmt.Errorf("is above the last final block, at height %d", m.chains[read.Shard].getHead().Height)
	}
	confirmed, err := listConfirmedBatches(m, read, block)
	expected := holder.getBalance(block)
	for _, batch := range confirmed {
		expected = addSaturating(expected, batch.amounts[holder.address])
	}
	switch {
	case err != nil:
		return err
	case m.owners.getOwner(holder, block) != read.Shard:
		return fmt.Errorf("is of an account that belongs to shard %d", m.owners.getOwner(holder, block))
	case (!read.WithoutTokens || sent.isSettledAt(read.RootHeight)) && !isWriteVisible(m, m.findExecution(sent), holder, block, confirmed):
		return fmt.Errorf("does not reflect row %d, which was committed before it started", read.Row)
	case read.Height < earlierHeight:
		return fmt.Errorf("started after the same client had read height %d", earlierHeight)
	case block.SlotVersion < earlierVersion:
		return fmt.Errorf("started after the same client had read its slot at slot version %d", earlierVersion)
	case read.Balance != expected:
		return fmt.Errorf("returned %d, expected %d", read.Balance, expected)
	}
	return checkHeldRead(m, read, holder, block)
}

// isWriteVisible reports whether the state after block, with confirmed, includes the part of write that concerns holder.
func isWriteVisible(m *model, write *execution, holder *account, block *Block, confirmed []*creditBatch) bool {
	switch {
	case write == nil:
		return false
	case m.owners.getOwner(holder, write.block) == write.block.Shard:
		return write.block.isAtOrBefore(block)
	}
	return slices.ContainsFunc(write.batches, func(batch *creditBatch) bool {
		return batch.destination == m.owners.getOwner(holder, write.block) &&
			(slices.Contains(confirmed, batch) || batch.creditBlock != nil && batch.creditBlock.isAtOrBefore(block))
	})
}

// listConfirmedBatches returns the batches that a read counts beyond the cursors of block. Each must come from a
// final debit, and be staged in or before block (S22).
func listConfirmedBatches(m *model, read *Record, block *Block) (batches []*creditBatch, err error) {
	if read.Height < block.Height { // A read from before the run counts none of its credits.
		return nil, nil
	}
	for source, count := range read.Confirmed[:min(len(read.Confirmed), len(m.chains))] {
		start, end := max(block.Cursors[source], m.chains[source].getBase().Sent[block.Shard]), block.Cursors[source]+count
		for start < end {
			batch := m.streams[source][block.Shard].findBatch(start)
			if batch == nil || batch.holdingBlock == nil || batch.holdingBlock.Height > block.Height {
				return nil, fmt.Errorf("counts credit %d of shard %d, which is not staged", start, source)
			}
			batches, start = append(batches, batch), batch.getEnd()
		}
	}
	return batches, nil
}
