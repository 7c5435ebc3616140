package rootchain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

const loadShardCount = 4

// loadDriver simulates committees whose slots have a constant load, and which take each step of a move at once.
type loadDriver struct {
	*driver
	loads      [protocol.SlotCount]uint32 // Transfers in each block.
	editHeader func(*protocol.ShardHeader)
	moveCounts map[protocol.Slot]int
	// omitsReady keeps every mover from reporting a finished download.
	omitsReady bool
}

func newLoadDriver(t *testing.T, maxEpochMoves int) *loadDriver {
	parameters := protocol.DefaultParameters(2*loadShardCount, loadShardCount, epochDuration)
	parameters.MaxEpochMoves = maxEpochMoves
	return &loadDriver{driver: newDriver(t, rootchaintest.NewNetwork(1, 2*loadShardCount, parameters)), moveCounts: map[protocol.Slot]int{}}
}

// setLoad applies to the first slotCount slots that shard has at genesis.
func (d *loadDriver) setLoad(shard, slotCount int, load uint32) {
	for index := range slotCount {
		d.loads[shard+index*loadShardCount] = load
	}
}

func (d *loadDriver) addLoad(header *protocol.ShardHeader) {
	for slot, load := range d.loads {
		if load == 0 || d.State.Slots.SlotTable[slot] != header.Shard {
			continue
		}
		header.TransferCount += load
		if slot/loadShardCount%protocol.LoadReportPeriod == int(header.Height%protocol.LoadReportPeriod) {
			transferCount := load * uint32(min(header.Height-1, protocol.LoadReportPeriod))
			header.Slots.Loads = append(header.Slots.Loads, protocol.SlotLoad{Slot: protocol.Slot(slot), TransferCount: transferCount, SizeKiB: 200})
		}
	}
	header.Slots.Loads = header.Slots.Loads[:min(len(header.Slots.Loads), protocol.MaxSlotLoads)]
	for _, move := range d.State.Slots.Moves {
		switch {
		case header.Shard == move.Source:
			header.Slots.Exports = append(header.Slots.Exports, protocol.ExportReport{Destination: move.Destination})
		case header.Shard == move.Destination && move.IsFrozen(): // The root must ignore the seal until the streams are drained.
			header.Slots.Import = protocol.ImportReport{StartHeight: move.StartHeight, Stage: protocol.ImportSealed}
		case header.Shard == move.Destination:
			header.Slots.Import = protocol.ImportReport{StartHeight: move.StartHeight, Stage: protocol.ImportStaged}
		}
	}
}

// runLoadUntil also checks the limit of each epoch, and that each epoch's state survives its encoding.
func (d *loadDriver) runLoadUntil(condition func() bool) {
	for stepCount, epochMoveCount := 0, 0; !condition(); stepCount++ {
		require.Less(d.t, stepCount, maxStepCount, "the condition was not reached")
		body := d.collectCandidates()
		if d.omitsReady {
			body.Ready = nil
		}
		for index, certified := range body.Headers {
			d.addLoad(&certified.Header)
			if d.editHeader != nil {
				d.editHeader(&certified.Header)
				certified.Header.RootID = d.Updates[certified.Header.RootHeight].State.GetRootID()
			}
			body.Headers[index] = d.Certify(&certified.Header, d.listOnlineMembers(d.State.Shards[certified.Header.Shard].Term.Committee)...)
		}
		if header := &d.commit(body).Block.Header; header.Kind == protocol.RootClosing {
			decoded, err := schedule.DecodeState(d.State.Encode(), header)
			require.NoError(d.t, err)
			d.State, epochMoveCount = decoded, 0
		}
		for _, move := range d.State.Slots.Moves {
			if move.StartHeight == d.State.Height {
				epochMoveCount++
				for _, slot := range move.Slots {
					d.moveCounts[slot]++
				}
			}
		}
		periodCount := 1 + int(d.State.Timestamp.Sub(d.State.EpochStart)/(16*d.State.Parameters.LoadWindow))
		require.LessOrEqual(d.t, epochMoveCount, periodCount*d.State.Parameters.MaxEpochMoves)
	}
}

func (d *loadDriver) runLoadFor(duration time.Duration) {
	end := d.State.Timestamp.Add(duration)
	d.runLoadUntil(func() bool { return d.State.Timestamp >= end })
}

func (d *loadDriver) getLoadRatio() float64 {
	sums, total := make([]uint32, loadShardCount), uint32(0)
	for slot, load := range d.loads {
		sums[d.State.Slots.SlotTable[slot]] += load
		total += load
	}
	return float64(slices.Max(sums)*loadShardCount) / float64(total)
}

func (d *loadDriver) requireNoSecondMove() {
	for slot, count := range d.moveCounts {
		require.Equal(d.t, 1, count, "slot %d", slot)
	}
}

func TestPlannerBalancesSteadyLoadAndStops(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	d := newLoadDriver(t, 8)
	d.setLoad(0, 64, 5)
	d.runLoadFor(5 * epochDuration)
	require.LessOrEqual(t, d.getLoadRatio(), 1.15)
	counts := d.State.MoveCounts
	d.runLoadFor(80 * d.State.Parameters.LoadWindow) // Beyond the cooldown.
	require.Equal(t, counts, d.State.MoveCounts)
	d.requireNoSecondMove()
}

func TestPlannerMovesTheNeighborsOfADominantSlot(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	d := newLoadDriver(t, 8)
	d.setLoad(0, 7, 20)
	d.loads[0] = 200
	d.runLoadFor(3 * epochDuration)
	require.Len(t, d.moveCounts, 6)
	require.Equal(t, []rootchain.HotSlot{{Slot: 0, Rate: 800 * rootchain.RateScale, SizeKiB: 200}}, d.State.ListHotSlots(0))
}

func TestMinorMovesBesideADominantSlotAreRare(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	d := newLoadDriver(t, 8)
	d.setLoad(0, 100, 2)
	d.loads[0] = 300
	d.runLoadFor(60 * d.State.Parameters.LoadWindow)
	require.Equal(t, rootchain.MoveCounts{Completed: 1}, d.State.MoveCounts)
	d.runLoadFor(20 * d.State.Parameters.LoadWindow) // Beyond the cooldown.
	require.Equal(t, rootchain.MoveCounts{Completed: 2}, d.State.MoveCounts)
}

func TestPlannerStartsNoMove(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	for name, prepare := range map[string]func(*loadDriver){
		"below the least rate": func(d *loadDriver) { d.setLoad(0, 40, 1) },
		"below the threshold": func(d *loadDriver) {
			for shard, load := range []uint32{14, 9, 9, 8} {
				d.setLoad(shard, 16, load)
			}
		},
		"beside a slot with most of the load": func(d *loadDriver) { d.setLoad(0, 7, 5); d.loads[0] = 200 },
		"beside a stalled shard":              func(d *loadDriver) { d.setLoad(0, 16, 20); d.isDisconnected[3] = true },
	} {
		d := newLoadDriver(t, 8)
		prepare(d)
		d.runLoadFor(2 * epochDuration)
		require.Empty(t, d.moveCounts, name)
	}
}

func TestL1ReportedRefusalsBlockNoMove(t *testing.T) {
	d := newLoadDriver(t, 8)
	d.setLoad(0, 16, 20)
	d.editHeader = func(header *protocol.ShardHeader) { header.Load.RefusalRate = 1 }
	d.runLoadFor(2 * epochDuration)
	require.NotEmpty(t, d.moveCounts)
}

func TestShiftingHotSpotCausesNoOscillation(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	for _, period := range []time.Duration{6 * time.Second, 14 * time.Second, 40 * time.Second} {
		d := newLoadDriver(t, 8)
		for phase := range int(5 * time.Minute / period) {
			clear(d.loads[:])
			d.setLoad(phase%2, 32, 10)
			d.runLoadFor(period)
		}
		require.Equal(t, period > 3*d.State.Parameters.LoadWindow, len(d.moveCounts) > 0, period)
		d.requireNoSecondMove()
	}
}

func TestMovesContinueThroughoutALongEpoch(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	for version, expectedCount := range map[protocol.Version]uint64{protocol.FirstProtocolVersion: 1, protocol.Version5: 3} {
		d := newLoadDriver(t, 1)
		d.State.ProtocolVersion, d.State.Parameters.EpochDuration, d.State.Parameters.ShortEpochDuration = version, 30*time.Minute, 30*time.Minute
		d.setLoad(0, 64, 5)
		d.runLoadFor(44 * d.State.Parameters.LoadWindow)
		require.Zero(t, d.State.Epoch)
		require.Equal(t, rootchain.MoveCounts{Completed: expectedCount}, d.State.MoveCounts, "version %d", version)
	}
}
