package checker

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const rowMoved = rowConflict + 1

// newMoveFixture continues the fixture at height 6: the payer moves to shard 1, and pays 2 there.
func newMoveFixture() *fixture {
	f := newFixture()
	for shard := range 2 {
		block := *f.getBlock(shard, 5)
		block.Height, block.Hash, block.Parent = 6, fmt.Sprint(shard, 6), block.Hash
		block.SlotVersion, block.SlotChanges = 1, []SlotChange{{Slots: []int{deriveAddress(f.payer).getSlot()}, Owner: 1}}
		f.Blocks = append(f.Blocks, block)
	}
	f.Records = append(f.Records,
		Record{Type: TypeSend, TimeMicros: 60, Row: rowMoved, ID: "f", From: f.payer, To: f.remotePayee, Amount: 2, ValidUntilMillis: fixtureValidUntil},
		Record{Type: TypeStatus, TimeMicros: 70, Row: rowMoved, Status: statusSettled, Shard: 1, Height: 6},
		Record{Type: TypeStatus, TimeMicros: 70, Row: rowSettled, Status: statusCommitted, Shard: 1, Height: 6},
		Record{Type: TypeRead, StartMicros: 71, TimeMicros: 72, Row: rowMoved, Account: f.payer, Shard: 1, Height: 6, Balance: 4},
	)
	f.appendTransfer(6, rowMoved, true)
	source, destination := f.getBlock(0, 6), f.getBlock(1, 6)
	source.Transfers, destination.Transfers, destination.Fees = nil, source.Transfers, 1
	return f
}

func TestS17CheckerFollowsASlotMove(t *testing.T) {
	report, err := Check(newMoveFixture().Input)
	require.NoError(t, err)
	require.NoError(t, report.Err())

	for expected, alter := range map[string]func(*fixture){
		"debits account":                        func(f *fixture) { f.appendTransfer(6, rowMoved, true) },
		"unlike another shard":                  func(f *fixture) { f.getBlock(0, 6).SlotChanges[0].Owner = 0 },
		"has slot version 1, expected 0":        func(f *fixture) { f.getBlock(0, 6).SlotChanges = nil },
		"its payer belongs to shard 1":          func(f *fixture) { f.getRecord(TypeStatus, rowExpired).Height = 6 },
		"of an account that belongs to shard 1": func(f *fixture) { f.getRecord(TypeRead, rowMoved).Shard = 0 },
		"returned 0, expected 4":                func(f *fixture) { f.getRecord(TypeRead, rowMoved).Balance = 0 },
		"executed twice": func(f *fixture) {
			f.getBlock(1, 6).Transfers = slices.Concat(f.getBlock(1, 6).Transfers, f.getBlock(0, 3).Transfers[:1])
		},
		"does not reflect row": func(f *fixture) {
			read := f.getRecord(TypeRead, rowMoved)
			read.Shard, read.Height, read.Balance = 0, 5, 7
		},
		"had read its slot at slot version 1": func(f *fixture) {
			f.Records = append(f.Records, Record{Type: TypeRead, StartMicros: 80, TimeMicros: 81, Row: rowLocal, Account: f.payer, Height: 5, Balance: 7})
		},
	} {
		f := newMoveFixture()
		alter(f)
		report, err := Check(f.Input)
		require.NoError(t, err)
		require.ErrorContains(t, report.Err(), expected)
	}
}
