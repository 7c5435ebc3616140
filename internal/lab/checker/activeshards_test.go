package checker

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const rowRestarted = rowConflict + 1

// retireShard continues the fixture. At height 6, shard 1 applies the pending credit. It loses its slots at height 7,
// closes at 8 and starts again at 9. At 10 it takes the slot of payer, which then pays itself there.
func (f *fixture) retireShard() {
	var allSlots, oddSlots []int
	for slot := range slotCount {
		if allSlots = append(allSlots, slot); slot%2 == 1 {
			oddSlots = append(oddSlots, slot)
		}
	}
	f.extendChains(6)
	f.getBlock(1, 6).Deliveries, f.getBlock(1, 6).Cursors[0] = f.newDeliveries(4, 2, 10), 3
	f.extendChains(10)
	for index := range f.Blocks {
		switch block := &f.Blocks[index]; block.Height {
		case 7:
			block.SlotVersion, block.SlotChanges = 1, []SlotChange{{Slots: oddSlots}}
		case 8, 9:
			block.SlotVersion = 1
		case 10:
			block.SlotVersion, block.SlotChanges = 2, []SlotChange{{Slots: []int{deriveAddress(f.payer).getSlot()}, Owner: 1}}
		}
		f.Blocks[index].RootHeight = f.Blocks[index].Height
	}
	f.getBlock(1, 8).IsInactive, f.getBlock(1, 9).SlotChanges = true, []SlotChange{{Slots: allSlots}}
	f.Records = append(f.Records,
		Record{Type: TypeRead, StartMicros: 60, TimeMicros: 61, Row: rowPending, Account: f.remotePayee, Height: 8, Balance: 97},
		Record{Type: TypeSend, TimeMicros: 70, Row: rowRestarted, ID: "r", From: f.payer, To: f.payer, Amount: 6, ValidUntilMillis: 10_000})
	f.appendShardTransfer(f.getBlock(1, 10), rowRestarted, true)
	f.getBlock(1, 10).Fees++
}

func TestS27CheckerFollowsAShardThatClosesAndStarts(t *testing.T) {
	f := newFixture()
	f.retireShard()
	report := requirePass(t, f)
	require.Equal(t, 1, report.ShardCloseCount)
	require.Equal(t, 1, report.ShardStartCount)
}

func TestCommitteeCountViolationsAreDetected(t *testing.T) {
	withRetirement := func(mutate func(*fixture)) func(*fixture) {
		return func(f *fixture) { f.retireShard(); mutate(f) }
	}
	requireViolations(t, Conservation, []violationCase{
		{"closes with a slot", withRetirement(func(f *fixture) {
			for shard := range 2 {
				change := &f.getBlock(shard, 7).SlotChanges[0]
				change.Slots = change.Slots[1:]
			}
		}), "block 8 of shard 1 is inactive, but owns slot 1"},
		{"starts with its former slots", withRetirement(func(f *fixture) {
			f.getBlock(1, 9).SlotChanges = append(f.getBlock(1, 9).SlotChanges, SlotChange{Slots: []int{1}, Owner: 1})
		}), "starts with other owners"},
		{"debits while inactive", withRetirement(func(f *fixture) { f.appendShardTransfer(f.getBlock(1, 8), rowRestarted, true) }), "block 8 of shard 1 debits"},
		{"executes a transfer from before its start again", withRetirement(func(f *fixture) { f.appendShardTransfer(f.getBlock(1, 10), rowLocal, true) }), "executed twice"},
		{"applies a credit from before its start again", withRetirement(func(f *fixture) { f.getBlock(1, 10).Deliveries = f.newDeliveries(4, 2, 10) }), "applied twice"},
	})
	requireViolations(t, Ordering, []violationCase{
		{"balance lost with the shard", withRetirement(func(f *fixture) { f.Records[len(f.Records)-2].Balance = 0 }), "returned 0, expected 97"},
	})
	requireViolations(t, Atomicity, []violationCase{
		{"closes before an inbound credit", withRetirement(func(f *fixture) {
			f.getBlock(1, 6).Deliveries = nil
			for height := uint64(6); height <= 10; height++ {
				f.getBlock(1, height).Cursors[0] = 2
			}
		}), "closes its shard after 2 credits of shard 0, but .* has sent 3"},
		{"closes before an outbound credit", withRetirement(func(f *fixture) {
			for height := uint64(2); height <= 10; height++ {
				f.getBlock(1, height).Sent[0] = 1
			}
		}), "after sending 1 credits to shard 0, but .* has applied 0"},
		{"restarts its streams from zero", withRetirement(func(f *fixture) { f.getBlock(1, 9).Cursors[0] = 0 }), "deliveries lead to"},
	})
}
