package checker

import (
	"cmp"
	"maps"
	"slices"
)

// creditBatch is what one block's debits owe to one destination, netted by payee (S8).
type creditBatch struct {
	destination  int
	start        uint64
	amounts      map[Address]uint64
	debitBlock   *Block
	creditBlock  *Block // Nil while the batch is pending.
	holdingBlock *Block // From which on the destination has the batch, staged or applied; nil if it has not.
}

func (b *creditBatch) getEnd() uint64 { return b.start + uint64(len(b.amounts)) }

// isAppliedBy reports whether the destination's state at height includes the batch.
func (b *creditBatch) isAppliedBy(height uint64) bool {
	return b.creditBlock != nil && b.creditBlock.Height <= height
}

func (b *creditBatch) hasCredits(credits []Payment) bool {
	amounts := make(map[Address]uint64, len(credits))
	for _, credit := range credits {
		amounts[credit.Payee] = credit.Amount
	}
	return len(amounts) == len(credits) && maps.Equal(amounts, b.amounts)
}

// receivedBatch is a batch as the destination's blocks list it.
type receivedBatch struct {
	start, sourceHeight uint64
	credits             []Payment
	holdingBlock        *Block // Staged or delivered it.
	block               *Block // Applied it.
}

// stream holds both ends of the credits from one shard to another.
type stream struct {
	sent    []*creditBatch
	applied []*receivedBatch
	staged  inbox

	settledByTime, settledByRootHeight heightTimeline // The positions that clients had proved settled.
}

// recordDeliveries collects the batches that one shard applied, and requires that each continues its
// stream's cursor: none repeated, skipped or reordered (S9).
func recordDeliveries(m *model, blocks chain, report *Report) {
	for index, block := range blocks[1:] {
		cursors := slices.Clone(blocks[index].Cursors)
		for source := range cursors {
			applied := m.streams[source][block.Shard].staged.applyBlock(block, source, cursors[source])
			// Credits that were pending at the first audit may have been staged in a block before the run.
			unlistedEnd := min(block.Cursors[source], m.chains[source].getBase().Sent[block.Shard])
			if len(applied) > 0 {
				unlistedEnd = min(unlistedEnd, applied[0].start)
			}
			cursors[source] = max(cursors[source], unlistedEnd)
			for _, batch := range applied {
				if batch.start != cursors[source] {
					report.addViolation(Atomicity, "%v applies credits of shard %d from position %d, expected the cursor %d", block, source, batch.start, cursors[source])
				}
				batch.block, cursors[source] = block, batch.start+uint64(len(batch.credits))
				recordBatch(m, source, batch)
			}
		}
		if !slices.Equal(block.Cursors, cursors) {
			report.addViolation(Atomicity, "%v has cursors %v, but its deliveries lead to %v", block, block.Cursors, cursors)
		}
	}
}

func recordBatch(m *model, source int, applied *receivedBatch) {
	destination := applied.block.Shard
	m.creditsByBlock[applied.block] = append(m.creditsByBlock[applied.block], applied.credits)
	if applied.start >= m.chains[source].getBase().Sent[destination] {
		inbound := &m.streams[source][destination]
		inbound.applied = append(inbound.applied, applied)
		return
	}
	// The batch was pending at the first audit, whose balances include it; the base state does not.
	for _, credit := range applied.credits {
		if payee := m.accountByAddress[credit.Payee]; payee != nil {
			payee.initialBalance -= credit.Amount
		}
	}
}

// checkStreams requires that each applied batch equals the debits of one final block, and is applied once.
func checkStreams(m *model, report *Report) {
	for source, streams := range m.streams {
		for _, s := range streams {
			for _, applied := range s.applied {
				s.matchBatch(applied, m.chains[source].getHead(), report)
			}
			for _, staged := range s.staged {
				if batch := s.findBatch(staged.start); batch != nil && batch.hasCredits(staged.credits) {
					batch.holdingBlock = staged.holdingBlock
				}
			}
		}
	}
}

func (s *stream) matchBatch(applied *receivedBatch, sourceHead *Block, report *Report) {
	batch := s.findBatch(applied.start)
	if batch == nil {
		// The shards' records end at different times. checkAudits bounds what can hide past a source's end.
		if applied.sourceHeight <= sourceHead.Height {
			report.addViolation(Conservation, "%v applies credits of shard %d at position %d without a debit", applied.block, sourceHead.Shard, applied.start)
		}
		return
	}
	switch {
	case batch.creditBlock != nil:
		report.addViolation(Conservation, "the credits of %v are applied twice: in %v and in %v", batch.debitBlock, batch.creditBlock, applied.block)
		return
	case !batch.hasCredits(applied.credits):
		report.addViolation(Conservation, "%v applies credits that differ from the debits of %v", applied.block, batch.debitBlock)
	case applied.sourceHeight < batch.debitBlock.Height:
		report.addViolation(Atomicity, "%v applies the credits of %v with a proof from the earlier height %d", applied.block, batch.debitBlock, applied.sourceHeight)
	}
	batch.creditBlock, batch.holdingBlock = applied.block, applied.holdingBlock
}

// findBatch returns the sent batch that begins at start, or nil.
func (s *stream) findBatch(start uint64) *creditBatch {
	if batches := s.listBatchesFrom(start); len(batches) > 0 && batches[0].start == start {
		return batches[0]
	}
	return nil
}

// listBatchesFrom returns the sent batches that begin at or after start.
func (s *stream) listBatchesFrom(start uint64) []*creditBatch {
	index, _ := slices.BinarySearchFunc(s.sent, start, func(batch *creditBatch, start uint64) int { return cmp.Compare(batch.start, start) })
	return s.sent[index:]
}
