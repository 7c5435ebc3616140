package shard

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/host/hosttest"
	"github.com/salvora/salvora/internal/mempool"
	"github.com/salvora/salvora/internal/rootchain"
	"github.com/salvora/salvora/protocol"
)

// queueFixture is a queue whose blocks hold initialBlockSize payments.
type queueFixture struct {
	*transferQueue
	world         *hosttest.World
	transferCount uint64
	refusals      map[mempool.Reason]int
}

func newQueueFixture() *queueFixture {
	world := hosttest.NewWorld(1)
	env := &environment{
		Config: Config{Loop: world.StartNode(0).NewLoop()}, parameters: new(protocol.DefaultParameters(100, 1, time.Minute)),
		root: &rootchain.State{Shards: []*rootchain.ShardRecord{{Head: new(protocol.ShardHeader)}}},
	}
	return &queueFixture{transferQueue: newTransferQueue(env, 0), world: world, refusals: make(map[mempool.Reason]int)}
}

// offerTransfers offers count transfers, from the zero address if isFlood and otherwise from distinct payers.
func (f *queueFixture) offerTransfers(count int, isFlood bool) {
	for range count {
		f.transferCount++
		transfer := &protocol.Transfer{Payments: make([]protocol.Payment, 1)}
		binary.BigEndian.PutUint64(transfer.ID[:], f.transferCount)
		if !isFlood {
			copy(transfer.Payer[:], transfer.ID[:])
		}
		if refusal := f.reserveCapacity(transfer); refusal != nil {
			f.refusals[refusal.Reason]++
		} else {
			f.pool.Add(transfer, f.Loop.Elapsed())
		}
	}
}

func (f *queueFixture) buildBlock() []*protocol.Transfer {
	f.world.RunFor(f.parameters.BlockInterval)
	return f.takeTransfers(1, initialBlockSize)
}

func TestQueueAdmitsABurst(t *testing.T) {
	f := newQueueFixture()
	f.world.RunFor(time.Minute)
	f.buildBlock()
	f.offerTransfers(10*initialBlockSize, true)
	require.Empty(t, f.refusals)
}

func TestUnboundedGrowthOverloadKeepsTheQueueShortAndTheBlocksFull(t *testing.T) {
	f := newQueueFixture()
	for range 40 {
		f.offerTransfers(3*initialBlockSize, false)
		require.Len(t, f.buildBlock(), initialBlockSize)
	}
	load := f.reportLoad()
	require.LessOrEqual(t, int(load.QueuedPayments), maxQueueIntervals*initialBlockSize)
	require.LessOrEqual(t, load.QueueAgeMillis, uint32(750))
	require.InEpsilon(t, 8*initialBlockSize, load.RefusalRate, 0.01)
	require.Zero(t, f.refusals[mempool.ReasonPayerOverShare])

	clear(f.refusals)
	for range 8 {
		f.offerTransfers(initialBlockSize/2, false)
		f.buildBlock()
	}
	require.Empty(t, f.refusals)
	require.Equal(t, protocol.ShardLoad{BlockLimit: initialBlockSize}, f.reportLoad())
}

func TestFloodingPayerFillsBlocksOnlyWhileTheQuorumIsFast(t *testing.T) {
	const otherCount = 200
	f := newQueueFixture()
	for _, test := range []struct {
		latency      time.Duration
		expectedSize int
	}{{100 * time.Millisecond, initialBlockSize}, {500 * time.Millisecond, otherCount + initialBlockSize/minShareDivisor}} {
		f.sizer.latency = test.latency
		var block []*protocol.Transfer
		for range 50 {
			f.offerTransfers(3*initialBlockSize, true)
			f.offerTransfers(otherCount, false)
			block = f.buildBlock()
		}
		require.Len(t, block, test.expectedSize)
	}
}

func TestOneCrowdedBlockDoesNotRefuseAHotPayer(t *testing.T) {
	f := newQueueFixture()
	f.world.RunFor(time.Minute)
	f.offerTransfers(2*initialBlockSize, false)
	f.buildBlock()
	require.True(t, f.isCongested())
	f.offerTransfers(initialBlockSize/4, true)
	require.Empty(t, f.refusals)
}

func TestFloodingPayerDelaysNoOtherPayer(t *testing.T) {
	const otherCount = initialBlockSize * 3 / 4
	f := newQueueFixture()
	for range 40 {
		f.offerTransfers(5*initialBlockSize, true)
		f.offerTransfers(otherCount, false)
		counts := make(map[bool]int)
		for _, transfer := range f.buildBlock() {
			counts[transfer.Payer == protocol.Address{}]++
		}
		require.Equal(t, otherCount, counts[false])
		require.Positive(t, counts[true])
	}
	require.Positive(t, f.refusals[mempool.ReasonPayerOverShare])
	require.Zero(t, f.refusals[mempool.ReasonOverloaded])
}
