package rootchain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/protocol"
)

// commitWithoutReady finalizes a block in which no mover reports a finished download.
func (d *driver) commitWithoutReady() {
	candidates := d.collectCandidates()
	candidates.Ready = nil
	d.commit(candidates)
}

// startMoverWait returns a driver in epoch 0 whose shard 0 has a voting quorum, but none of holders in its next committee.
func startMoverWait(t *testing.T) *driver {
	d := newDriver(t, newNetwork(64, 4))
	d.removeNextQuorum()
	return d
}

// removeNextQuorum stops members that stay in shard 0, until the others are one short of a quorum.
func (d *driver) removeNextQuorum() {
	d.commitWithoutReady()
	current, next := d.State.Assignment.Shards[0], d.State.NextAssignment.Shards[0]
	stayers := slices.DeleteFunc(slices.Clone(next.Members), func(id protocol.ValidatorID) bool { return !current.HasMember(id) })
	for _, id := range stayers[protocol.ShardQuorum(next.Size())-1:] {
		d.IsDown[id] = true
	}
}

func TestReshuffleEndsWithoutANewDrawWhenMoversNeverFinish(t *testing.T) {
	longtest.SkipIfShort(t)
	d := startMoverWait(t)
	expectedMembers := d.State.NextAssignment.Shards[0].Members
	for d.State.Epoch == 0 {
		elapsed := d.State.Timestamp.Sub(d.Genesis.Timestamp)
		require.Less(t, elapsed, 9*epochDuration+time.Second, "epoch 0 is still open")
		if repairs := rootchain.DescribeRepairs(d.State); elapsed > epochDuration {
			require.Len(t, repairs, 1)
			require.Contains(t, repairs[0], "for committee 0: 8 of its next members hold the shard, and 9 are needed")
		}
		require.Equal(t, elapsed >= 5*epochDuration, d.State.IsThrottled(0), "after %v", elapsed)
		require.False(t, d.State.IsThrottled(1))
		d.commitWithoutReady()
	}
	require.Equal(t, 9*epochDuration, d.State.EpochStart.Sub(d.Genesis.Timestamp))
	require.Equal(t, expectedMembers, d.State.Assignment.Shards[0].Members)
}

func TestThrottleEndsWhenAQuorumHoldsTheShard(t *testing.T) {
	longtest.SkipIfShort(t)
	d := startMoverWait(t)
	for range maxStepCount {
		if d.commitWithoutReady(); d.State.IsThrottled(0) {
			break
		}
	}
	require.Contains(t, rootchain.DescribeRepairs(d.State)[0], "its rate is limited")
	d.commit(d.collectCandidates())
	require.EqualValues(t, 1, d.State.Epoch)
	require.False(t, d.State.IsThrottled(0))
}

func TestNoSlotMovesToAShardThatKeepsTheEpochOpen(t *testing.T) {
	longtest.SkipIfShort(t)
	d := &loadDriver{driver: startMoverWait(t), moveCounts: map[protocol.Slot]int{}, omitsReady: true}
	d.runLoadUntil(func() bool { return d.State.IsThrottled(0) })
	d.setLoad(1, 16, 20)
	d.runLoadUntil(func() bool {
		for _, move := range d.State.Slots.Moves {
			require.False(t, d.State.Epoch == 0 && move.Destination == 0, "move at height %d", move.StartHeight)
		}
		return d.State.Epoch > 0
	})
	require.Positive(t, d.State.MoveCounts.Completed, "the other shards still take slots")
}

func TestMoveAbortsIfItsDestinationBeginsToKeepTheEpochOpen(t *testing.T) {
	longtest.SkipIfShort(t)
	d := &loadDriver{driver: startMoverWait(t), moveCounts: map[protocol.Slot]int{}, omitsReady: true}
	d.State.Parameters.MaxEpochMoves = 1
	d.runLoadFor(epochDuration - 15*time.Second)
	d.setLoad(1, 8, 20)
	d.editHeader = func(header *protocol.ShardHeader) { header.Slots.Import.Stage = protocol.ImportPartial }
	d.runLoadUntil(func() bool { return len(d.State.Slots.Moves) > 0 })
	require.Zero(t, d.State.Slots.Moves[0].Destination)
	d.runLoadUntil(func() bool { return d.State.Timestamp.Sub(d.Genesis.Timestamp) > epochDuration })
	d.editHeader = nil
	d.runLoadUntil(func() bool { return len(d.State.Slots.Moves) == 0 })
	require.Equal(t, rootchain.MoveCounts{Aborted: 1}, d.State.MoveCounts)
}

func TestRepairOfAStalledShardWaitsOnlyShortEpochsForAnotherShardsMovers(t *testing.T) {
	longtest.SkipIfShort(t)
	d := newDriver(t, newNetwork(64, 4))
	d.State.Parameters.EpochDuration = 60 * epochDuration
	for int(d.State.Epoch) < d.State.Parameters.WindowEpochs {
		d.commit(d.collectCandidates())
	}
	d.removeNextQuorum()
	for d.State.Timestamp.Sub(d.State.EpochStart) < 2*epochDuration {
		d.commitWithoutReady()
	}
	d.isDisconnected[1] = true
	epoch, stallTime := d.State.Epoch, d.State.Timestamp
	for d.State.Epoch == epoch {
		require.True(t, d.State.LacksNextQuorum(0))
		d.commitWithoutReady()
	}
	repairDelay := d.State.EpochStart.Sub(stallTime)
	require.Less(t, repairDelay, 9*epochDuration)
	require.GreaterOrEqual(t, repairDelay, 8*epochDuration, "the movers keep their wait")
}
