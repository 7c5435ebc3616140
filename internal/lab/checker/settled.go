package checker

import "fmt"

// The status settled promises three things, none of which needs a read token:
//
//  1. The payee's committee holds the credit in a final block (findContradiction, collectCreditHeights).
//  2. Every balance that is proved at that root height or later includes it (checkSettledRead).
//  3. A payment that spends it is never rejected for lack of it (checkRejections).

// indexSettlements records in each stream how far clients had proved it settled.
func indexSettlements(h *history, m *model) {
	for _, sent := range h.submissions {
		executed, status := m.findExecution(sent), sent.findSettlement()
		if executed == nil || status == nil {
			continue
		}
		for _, batch := range executed.batches {
			s := &m.streams[executed.block.Shard][batch.destination]
			s.settledByTime.addHeight(status.TimeMicros, batch.getEnd())
			if status.SettledRootHeight > 0 {
				s.settledByRootHeight.addHeight(int64(status.SettledRootHeight), batch.getEnd())
			}
		}
	}
}

// findSettlement returns nil unless the transfer was reported as settled.
func (s *submission) findSettlement() *provenStatus {
	for index := range s.statuses {
		if s.statuses[index].Status == statusSettled {
			return &s.statuses[index]
		}
	}
	return nil
}

// isSettledAt reports whether a client has proved the transfer settled at rootHeight or earlier.
func (s *submission) isSettledAt(rootHeight uint64) bool {
	status := s.findSettlement()
	return status != nil && status.SettledRootHeight > 0 && status.SettledRootHeight <= rootHeight
}

// checkSettledRead requires that a read after block counts every credit of its shard that any client has proved
// settled at the read's root height.
func checkSettledRead(m *model, read *Record, block *Block) error {
	for source, position := range block.Cursors {
		if source < len(read.Confirmed) {
			position += read.Confirmed[source]
		}
		if settled := m.streams[source][block.Shard].settledByRootHeight.getHeightBefore(int64(read.RootHeight) + 1); position < settled {
			return fmt.Errorf("counts %d credits of shard %d, but %d were settled at its root height %d", position, source, settled, read.RootHeight)
		}
	}
	return nil
}

// checkRejections requires that the credits that were settled before a rejected transfer was sent would not have funded it.
func checkRejections(h *history, m *model, report *Report) {
	for _, sent := range h.submissions {
		executed := m.findExecution(sent)
		if executed == nil {
			continue
		}
		if sent.SpendsCredit {
			report.SpendCount++
		}
		if executed.shortfall == 0 {
			continue
		}
		if sum := sumUnappliedCredits(m, executed, sent.TimeMicros); sum >= executed.shortfall {
			report.addViolation(Settlement, "%v rejects row %d for lack of %d, but credits of %d more were settled before it was sent",
				executed.block, sent.Row, executed.shortfall, sum)
		}
	}
}

// sumUnappliedCredits returns the payer's credits that were settled before timeMicros, and that its block has not applied.
func sumUnappliedCredits(m *model, executed *execution, timeMicros int64) (sum uint64) {
	for source, cursor := range executed.block.Cursors {
		s := &m.streams[source][executed.block.Shard]
		settled := s.settledByTime.getHeightBefore(timeMicros)
		for _, batch := range s.listBatchesFrom(cursor) {
			if batch.start >= settled {
				break
			}
			sum = addSaturating(sum, batch.amounts[executed.Payer])
		}
	}
	return sum
}
