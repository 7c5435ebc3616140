package rootchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/rootchain"
	"github.com/salvora/salvora/protocol"
)

// startMove returns a driver whose latest block started one move from shard 0 to shard 1.
func startMove(t *testing.T, editHeader func(*protocol.ShardHeader)) *loadDriver {
	d := newLoadDriver(t, 1)
	d.editHeader = editHeader
	d.setLoad(0, 8, 20)
	d.runLoadUntil(func() bool { return len(d.State.Slots.Moves) > 0 })
	require.EqualValues(t, 1, d.State.Slots.Moves[0].Destination)
	return d
}

func TestS17MoveCompletesOnlyAfterEveryStep(t *testing.T) {
	withholdCredit := func(source, destination protocol.ShardID) func(*protocol.ShardHeader) {
		return func(header *protocol.ShardHeader) {
			// The first move starts after three load windows of 16 blocks.
			if header.Shard == source && header.RootHeight == 47 {
				header.Sent[destination]++
			}
		}
	}
	for name, test := range map[string]struct {
		editHeader    func(*protocol.ShardHeader)
		isPeerSilent  bool
		expectedOwner protocol.ShardID
		isDrained     bool
	}{
		"every step":                  {expectedOwner: 1, isDrained: true},
		"unrelated credit is pending": {editHeader: withholdCredit(2, 3), expectedOwner: 1, isDrained: true},
		"no block of a third shard":   {isPeerSilent: true},
		"inbound credit is pending":   {editHeader: withholdCredit(2, 0)},
		"outbound credit is pending":  {editHeader: withholdCredit(0, 2)},
		"no import":                   {editHeader: func(header *protocol.ShardHeader) { header.Slots.LastImport = 0 }, isDrained: true},
	} {
		t.Run(name, func(t *testing.T) {
			d := startMove(t, test.editHeader)
			d.isDisconnected[3] = test.isPeerSilent
			move, isDrained := d.State.Slots.Moves[0], false
			d.runLoadUntil(func() bool {
				moves := d.State.Slots.Moves
				isDrained = isDrained || len(moves) > 0 && moves[0].IsDrained()
				return len(moves) == 0
			})
			require.Equal(t, test.isDrained, isDrained)
			require.Equal(t, test.isDrained, d.State.Slots.Version == 1)
			require.LessOrEqual(t, d.State.Height, move.StartHeight+12)
			require.Equal(t, test.expectedOwner, d.State.Slots.SlotTable[move.Slots[0]])
			require.Equal(t, rootchain.MoveCounts{Completed: uint64(test.expectedOwner), Aborted: uint64(1 - test.expectedOwner)}, d.State.MoveCounts)
		})
	}
}

func TestDepositAbortsTheMoveOfItsSlot(t *testing.T) {
	d := startMove(t, nil)
	var depositor protocol.Address
	for index := uint64(0); !d.State.Slots.IsFrozen(depositor.Slot()); index++ {
		depositor = protocol.DeriveDevelopmentKey(index).Public()
	}
	header := d.newNextHeader(0)
	header.Treasury.Depositors = []protocol.Address{depositor}
	d.CommitHeaders(header)
	require.Equal(t, rootchain.MoveCounts{Aborted: 1}, d.State.MoveCounts)
}

func TestS17HeaderCannotClaimAnUnissuedVersionOrImport(t *testing.T) {
	d := newDriver(t, newNetwork(8, 2))
	for cause, report := range map[string]protocol.SlotReport{"slot version 1": {Version: 1}, "last import 1": {LastImport: 1}} {
		header := d.newNextHeader(0)
		header.Slots = report
		d.requireRefused(newHeaderBody(d.Certify(header)), cause)
	}
}
