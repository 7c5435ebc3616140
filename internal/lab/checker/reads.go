package checker

import "fmt"

// checkReads requires that each read returns the balance that the committed order gives at its height,
// includes the write that the reader knew of, and is no older than that reader's earlier reads (P3).
func checkReads(h *history, m *model, report *Report) {
	readHeights := map[int][]heightTimeline{} // By client, then shard.
	for _, read := range h.reads {
		if readHeights[read.Client] == nil {
			readHeights[read.Client] = make([]heightTimeline, len(m.chains))
		}
		readHeights[read.Client][m.loadAccount(read.Account).shard].addHeight(read.TimeMicros, read.Height)
	}
	for _, read := range h.reads {
		holder := m.loadAccount(read.Account)
		earlierHeight := readHeights[read.Client][holder.shard].getHeightBefore(read.StartMicros)
		if err := checkRead(m, read, m.findExecution(h.submissionByRow[read.Row]), earlierHeight); err != nil {
			report.addViolation(Ordering, "the read of %v at height %d of shard %d %v", holder, read.Height, holder.shard, err)
		}
	}
}

func checkRead(m *model, read *Record, write *execution, earlierHeight uint64) error {
	holder := m.loadAccount(read.Account)
	switch head, expected := m.chains[holder.shard].getHead(), holder.getBalance(read.Height); {
	case read.Height > head.Height:
		return fmt.Errorf("is above the last final block, at height %d", head.Height)
	case !isWriteVisible(write, holder.shard, read.Height):
		return fmt.Errorf("does not reflect row %d, which was committed before it started", read.Row)
	case read.Height < earlierHeight:
		return fmt.Errorf("started after the same client had read height %d", earlierHeight)
	case read.Balance != expected:
		return fmt.Errorf("returned %d, expected %d", read.Balance, expected)
	}
	return nil
}

// isWriteVisible reports whether the state of shard at height includes its part of write.
func isWriteVisible(write *execution, shard int, height uint64) bool {
	switch {
	case write == nil:
		return false
	case write.block.Shard == shard:
		return write.block.Height <= height
	}
	return write.batch != nil && write.batch.isAppliedBy(height)
}
