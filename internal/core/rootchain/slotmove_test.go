package rootchain_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/protocol"
)

// startMove returns a driver whose latest block started one move from shard 0 to shard 1.
func startMove(t *testing.T, editHeader func(*protocol.ShardHeader)) *loadDriver {
	d := newLoadDriver(t, 1)
	d.editHeader, d.State.Parameters.TermDuration = editHeader, time.Minute
	d.setLoad(0, 8, 20)
	d.runLoadUntil(func() bool { return len(d.State.Slots.Moves) > 0 })
	require.EqualValues(t, 1, d.State.Slots.Moves[0].Destination)
	return d
}

// The move of startMove starts after three load windows of 16 blocks, and is frozen one block later.
const freezeHeight = 49

func TestS17MoveCompletesOnlyAfterEveryStep(t *testing.T) {
	longtest.SkipIfShort(t)
	withholdCredit := func(source, destination protocol.ShardID, rootHeight protocol.RootHeight) func(*protocol.ShardHeader) {
		return func(header *protocol.ShardHeader) {
			if header.Shard == source && header.RootHeight == freezeHeight && header.Height == freezeHeight+1 {
				header.Sent[destination]++
				header.Timestamp, header.RootHeight = header.Timestamp-250*protocol.Timestamp(freezeHeight-rootHeight), rootHeight
			}
		}
	}
	for name, test := range map[string]struct {
		editHeader        func(*protocol.ShardHeader)
		isPeerSilent      bool
		expectedOwner     protocol.ShardID
		expectedEndHeight protocol.RootHeight
	}{
		"every step":                          {expectedOwner: 1, expectedEndHeight: freezeHeight + 1},
		"unrelated credit is pending":         {editHeader: withholdCredit(2, 3, freezeHeight-1), expectedOwner: 1, expectedEndHeight: freezeHeight + 2},
		"credit of a frozen block is pending": {editHeader: withholdCredit(2, 0, freezeHeight), expectedOwner: 1, expectedEndHeight: freezeHeight + 1},
		"no block of a third shard":           {isPeerSilent: true},
		"inbound credit is pending":           {editHeader: withholdCredit(2, 0, freezeHeight-1)},
		"outbound credit is pending":          {editHeader: withholdCredit(0, 2, freezeHeight-1)},
		"no seal":                             {editHeader: func(header *protocol.ShardHeader) { header.Slots.Import.Stage = protocol.ImportStaged }},
		"no copy":                             {editHeader: func(header *protocol.ShardHeader) { header.Slots.Import.StartHeight = 1 }, expectedEndHeight: 48 + 96},
		"different digests": {editHeader: func(header *protocol.ShardHeader) {
			header.Slots.Exports = []protocol.ExportReport{{Destination: 1, Digest: protocol.Hash{1}}}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			d := startMove(t, test.editHeader)
			d.isDisconnected[3] = test.isPeerSilent
			move := d.State.Slots.Moves[0]
			d.runLoadUntil(func() bool { return len(d.State.Slots.Moves) == 0 })
			require.Equal(t, cmp.Or(test.expectedEndHeight, freezeHeight+12), d.State.Height)
			require.Equal(t, []protocol.SlotChange{{Slots: move.Slots, Destination: 1, Owner: test.expectedOwner}}, d.State.Slots.GetChanges(0))
			require.Equal(t, test.expectedOwner, d.State.Slots.SlotTable[move.Slots[0]])
			require.Equal(t, rootchain.MoveCounts{Completed: uint64(test.expectedOwner), Aborted: uint64(1 - test.expectedOwner)}, d.State.MoveCounts)
		})
	}
}

func TestMoveDoesNotWaitForAnUnrelatedShard(t *testing.T) {
	d := startMove(t, nil)
	d.isDisconnected[3] = true
	d.runLoadUntil(func() bool { return len(d.State.Slots.Moves) == 0 })
	knownbug.Expect(t, "K16", knownbug.Checks{
		Fixed: func(t testing.TB) { require.Equal(t, rootchain.MoveCounts{Completed: 1}, d.State.MoveCounts) },
		Bound: func(t testing.TB) {
			require.Equal(t, rootchain.MoveCounts{Aborted: 1}, d.State.MoveCounts)
			require.LessOrEqual(t, d.State.Height, protocol.RootHeight(freezeHeight+12), "the end of the freeze")
		},
	})
}

func TestFreezeWaitsForAChangeOfLeader(t *testing.T) {
	d := startMove(t, nil)
	d.State.Parameters.TermDuration = 14 * time.Second // The move has started after 12 s.
	term := d.State.Shards[0].Term.Number
	d.runLoadUntil(func() bool { return d.State.Slots.GetFreezeHeight() > 0 })
	require.Greater(t, d.State.Shards[0].Term.Number, term)
	require.Zero(t, d.State.MoveCounts.Aborted)
}

func TestDepositFollowsTheMoveOfItsSlot(t *testing.T) {
	longtest.SkipIfShort(t)
	d := startMove(t, nil)
	d.runLoadUntil(func() bool { return d.State.Slots.GetFreezeHeight() > 0 })
	var depositor protocol.Address
	for index := uint64(0); !d.State.Slots.IsFrozen(depositor.Slot()); index++ {
		depositor = protocol.DeriveDevelopmentKey(index).Public()
	}
	header := d.newNextHeader(0)
	header.Treasury.Depositors = []protocol.Address{depositor}
	d.CommitHeaders(header)
	d.runLoadUntil(func() bool { return len(d.State.Slots.Moves) == 0 })
	require.Equal(t, rootchain.MoveCounts{Completed: 1}, d.State.MoveCounts)
	d.runEpochs(rootchain.DepositEpochs + 1)
	require.Empty(t, d.State.GetPayouts(0, 0))
	require.Equal(t, []protocol.Payment{{Payee: depositor}}, d.State.GetPayouts(1, 0), "the refund")
}

func TestS17HeaderCannotClaimAnUnissuedSlotVersion(t *testing.T) {
	d := newDriver(t, newNetwork(8, 2))
	header := d.newNextHeader(0)
	header.Slots.Version = 1
	d.requireRefused(newHeaderBody(d.Certify(header)), "slot version 1")
}
