package ledger

import (
	"time"

	"github.com/salvora/salvora/internal/platform/trie"
	"github.com/salvora/salvora/protocol"
)

// An expired hold is released at its HoldGraceSteps-th step. Steps are at least HoldGraceStepTime and HoldSweepPeriod
// blocks apart, and only a block that could have taken any capture counts. So neither a jump of block time after a stall,
// nor a burst of empty blocks, nor a stalled payee, nor an overload takes a hold from a signer that keeps submitting its capture (S30).
const (
	HoldGraceSteps    = 4
	HoldGraceStepTime = 5 * time.Second
	HoldSweepPeriod   = 1 << holdSweepBits

	holdSweepBits = 4
	// clientSwitchDuration is the time that clients get to install the genesis after a move. It counts root blocks, so no stop uses it up.
	clientSwitchDuration = time.Hour
)

// blocksCaptures returns protocol.ShardBody.BlocksCaptures of the block after s, which has header.
func (s *State) blocksCaptures(view RootView, header *protocol.ShardHeader) bool {
	if s.tables[protocol.TableHolds].Len() == 0 {
		return false
	}
	// A false report delays releases until the leader's term ends.
	hasQueue := header.Load.HasQueue(&s.config.Parameters)
	isAfterMove := s.config.hasPredecessor && header.RootHeight < protocol.RootHeight(clientSwitchDuration/s.config.Parameters.RootInterval)
	if header.Rules.Version >= protocol.Version5 && (hasQueue || isAfterMove) {
		return true
	}
	for destination := range protocol.ShardID(len(s.streams)) {
		if s.checkDestinationCapacity(view, destination) != nil {
			return true
		}
	}
	return view.GetSlotMap().GetFreezeHeight() > 0
}

// sweepHolds visits one in HoldSweepPeriod slots of a State under construction. It takes the due grace steps unless the
// block blocksCaptures, and deletes the records of closed holds.
func (s *State) sweepHolds(height protocol.Height, now protocol.Timestamp, blocksCaptures bool) {
	table := &s.tables[protocol.TableHolds]
	if table.Len() == 0 {
		return
	}
	firstSlot := protocol.Slot(height % HoldSweepPeriod * (protocol.SlotCount / HoldSweepPeriod))
	prefix := trie.Prefix{Key: protocol.AppendSlotKey(nil, firstSlot), BitCount: holdSweepBits}
	var changes holdChanges
	hasClosed := false
	for stored := range table.Records(prefix) {
		record := protocol.ParseHoldRecord(stored)
		if isDue := record.Deadline > 0 && record.Deadline <= now; isDue && !blocksCaptures && s.isSwept(protocol.GetRecordSlot(stored)) {
			record = takeGraceStep(record, now)
			changes.setRecord(s, protocol.GetHoldKey(stored), record)
		}
		hasClosed = hasClosed || !record.IsOpen()
	}
	if changes.putRecords(s); hasClosed {
		*table = table.DeleteFunc(prefix, func(stored string) bool {
			return isClosedHold(protocol.TableHolds, stored) && s.isSwept(protocol.GetRecordSlot(stored))
		})
	}
}

func takeGraceStep(record protocol.HoldRecord, now protocol.Timestamp) protocol.HoldRecord {
	record.GraceSteps, record.Deadline = record.GraceSteps+1, now.Add(HoldGraceStepTime)
	if record.GraceSteps >= HoldGraceSteps {
		return protocol.HoldRecord{}
	}
	return record
}
