package checker

import (
	"fmt"
	"slices"
)

// The statuses that state a transfer's outcome, with a proof.
const (
	statusCommitted = "committed"
	statusSettled   = "settled"
	statusRejected  = "rejected"
	statusExpired   = "expired"
	statusConflict  = "conflict"
)

func isOutcome(status string) bool {
	return slices.Contains([]string{statusCommitted, statusSettled, statusRejected, statusExpired, statusConflict}, status)
}

// checkSubmissions compares every proven status with the final blocks, and the committed order with real time.
func checkSubmissions(h *history, m *model, report *Report) {
	provenHeights, creditHeights := make([]heightTimeline, len(m.chains)), collectCreditHeights(h, m)
	for _, sent := range h.submissions {
		for _, status := range sent.statuses {
			provenHeights[status.Shard].addHeight(status.TimeMicros, status.Height)
			if promise, contradiction := findContradiction(m, sent, status); contradiction != "" {
				report.addViolation(promise, "row %d was %s at height %d of shard %d, but %s", sent.Row, status.Status, status.Height, status.Shard, contradiction)
			}
		}
	}
	for _, sent := range h.submissions {
		executed := m.findExecution(sent)
		if executed == nil {
			continue
		}
		if height := provenHeights[executed.block.Shard].getHeightBefore(sent.TimeMicros); executed.block.Height <= height {
			report.addViolation(Ordering, "row %d is in %v, but was sent after height %d was acknowledged", sent.Row, executed.block, height)
		}
		if height := creditHeights[executed.block.Shard].getHeightBefore(sent.TimeMicros); executed.block.Height <= height {
			report.addViolation(Atomicity, "row %d is in %v, but was sent after a credit of height %d was reported as settled", sent.Row, executed.block, height)
		}
	}
}

// collectCreditHeights returns, by shard, the heights that were final according to the settled statuses.
// A block that holds a later transfer refutes such a status without comparing two clocks.
func collectCreditHeights(h *history, m *model) []heightTimeline {
	timelines := make([]heightTimeline, len(m.chains))
	for _, sent := range h.submissions {
		executed, status := m.findExecution(sent), sent.findSettlement()
		if executed == nil || status == nil {
			continue
		}
		for _, batch := range executed.batches {
			if block := batch.holdingBlock; block != nil {
				timelines[block.Shard].addHeight(status.TimeMicros, block.Height)
			}
		}
	}
	return timelines
}

// findContradiction returns an empty string if the final blocks agree with status. A transfer has one
// execution, so two statuses that contradict each other cannot both pass.
func findContradiction(m *model, sent *submission, status provenStatus) (Promise, string) {
	blocks, body := m.chains[status.Shard], m.getBody(sent)
	provingBlock, executed := blocks.findBlock(status.Height), m.executionByBody[body]
	if provingBlock == nil {
		return Durability, fmt.Sprintf("the run's final blocks span heights %d to %d", blocks.getBase().Height, blocks.getHead().Height)
	}
	if owner := m.owners.getOwner(m.loadAccount(sent.From), provingBlock); owner != status.Shard {
		return Atomicity, fmt.Sprintf("its payer belongs to shard %d", owner)
	}
	switch status.Status {
	case statusCommitted, statusSettled:
		if contradiction := compareOutcome(executed, true, provingBlock); contradiction != "" {
			return Durability, contradiction
		}
		if status.Status == statusSettled && slices.ContainsFunc(executed.batches, func(batch *creditBatch) bool { return batch.holdingBlock == nil }) {
			return Atomicity, "no final block applies its credit or stages it"
		}
		return "", ""
	case statusRejected:
		return Atomicity, compareOutcome(executed, false, provingBlock)
	}
	switch other := m.executionByKey[body.transferKey]; {
	case executed != nil:
		return Atomicity, fmt.Sprintf("it executed in %v", executed.block)
	case status.Status == statusExpired && provingBlock.TimeMillis <= sent.ValidUntilMillis:
		return Atomicity, fmt.Sprintf("it is valid until %d and the block time is %d", sent.ValidUntilMillis, provingBlock.TimeMillis)
	case status.Status == statusConflict && (other == nil || !other.block.isAtOrBefore(provingBlock)):
		return Atomicity, "no other transfer had used its id"
	}
	return "", ""
}

func compareOutcome(executed *execution, isCommitted bool, provingBlock *Block) (contradiction string) {
	switch {
	case executed == nil:
		return "no final block holds it"
	case executed.IsCommitted != isCommitted:
		return fmt.Sprintf("%v records the opposite result", executed.block)
	case !executed.block.isAtOrBefore(provingBlock):
		return fmt.Sprintf("it executed only in %v", executed.block)
	}
	return ""
}
