package shard

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/mempool"
	"github.com/salvora/salvora/protocol"
)

// Payers of offerTransfers.
const (
	distinctPayers = iota
	floodingPayer
	hotPayer
)

// queueFixture is a queue whose blocks hold initialBlockSize payments.
type queueFixture struct {
	*transferQueue
	world         *hosttest.World
	transferCount uint64
	evictedCount  int
	refusals      map[mempool.Reason]int
}

func newQueueFixture() *queueFixture {
	world := hosttest.NewWorld(1)
	env := &environment{
		Config: Config{Loop: world.StartNode(0).NewLoop()}, parameters: new(protocol.DefaultParameters(100, 1, time.Minute)),
		root: &rootchain.State{Shards: []*rootchain.ShardRecord{{Head: new(protocol.ShardHeader)}}},
	}
	f := &queueFixture{transferQueue: newTransferQueue(env, 0), world: world, refusals: make(map[mempool.Reason]int)}
	host.Handle(env.Loop, func(_ protocol.ValidatorID, message *mempool.Refuse) error {
		f.evictedCount += len(message.Refusals)
		return nil
	})
	return f
}

func (f *queueFixture) offerTransfers(count int, payer byte) {
	for range count {
		f.transferCount++
		transfer := &protocol.Transfer{Payer: protocol.Address{payer}, Payments: make([]protocol.Payment, 1)}
		binary.BigEndian.PutUint64(transfer.ID[:], f.transferCount)
		if payer == distinctPayers {
			copy(transfer.Payer[:], transfer.ID[:])
		}
		if refusal := f.reserveCapacity(transfer); refusal != nil {
			f.refusals[refusal.Reason]++
		} else {
			f.pool.Add(transfer, 0, f.Loop.Elapsed())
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
	f.offerTransfers(10*initialBlockSize, floodingPayer)
	require.Empty(t, f.refusals)
}

func TestUnboundedGrowthOverloadKeepsTheQueueShortAndTheBlocksFull(t *testing.T) {
	f := newQueueFixture()
	for range 40 {
		f.offerTransfers(3*initialBlockSize, distinctPayers)
		require.Len(t, f.buildBlock(), initialBlockSize)
	}
	load := f.reportLoad()
	require.LessOrEqual(t, int(load.QueuedPayments), maxQueueIntervals*initialBlockSize)
	require.LessOrEqual(t, load.QueueAgeMillis, uint32(750))
	require.InEpsilon(t, 8*initialBlockSize, load.RefusalRate, 0.01)
	require.Zero(t, f.refusals[mempool.ReasonPayerOverShare])

	clear(f.refusals)
	for range 8 {
		f.offerTransfers(initialBlockSize/2, distinctPayers)
		f.buildBlock()
	}
	require.Empty(t, f.refusals)
	require.Equal(t, protocol.ShardLoad{BlockLimit: initialBlockSize}, f.reportLoad())
}

func TestFloodingPayerFillsBlocksOnlyWhileTheQuorumIsFast(t *testing.T) {
	const otherCount, hotCount = 200, 400
	f := newQueueFixture()
	for _, test := range []struct {
		latency      time.Duration
		expectedSize int
	}{{400 * time.Millisecond, initialBlockSize}, {480 * time.Millisecond, otherCount + hotCount + minBlockSize}} {
		var block []*protocol.Transfer
		for range 50 {
			f.offerTransfers(3*initialBlockSize, floodingPayer)
			f.offerTransfers(hotCount, hotPayer)
			f.offerTransfers(otherCount, distinctPayers)
			block = f.buildBlock()
			f.observeCertificate(blockSize{own: len(block)}, test.latency)
		}
		require.Len(t, block, test.expectedSize)
	}
}

func TestCongestedQueueEvictsAPayersBacklog(t *testing.T) {
	for name, test := range map[string]struct{ payerCount, otherCount int }{
		"flood":                    {5 * initialBlockSize, initialBlockSize / 2},
		"hot payer in an overload": {100, 2 * initialBlockSize},
	} {
		f := newQueueFixture()
		for range 24 {
			f.offerTransfers(test.payerCount, floodingPayer)
			f.offerTransfers(test.otherCount, distinctPayers)
			f.buildBlock()
		}
		require.Less(t, f.reportLoad().QueueAgeMillis, uint32(3500), name)
		require.Positive(t, f.evictedCount, name)
	}
}

func TestOneCrowdedBlockDoesNotRefuseAHotPayer(t *testing.T) {
	f := newQueueFixture()
	f.world.RunFor(time.Minute)
	f.offerTransfers(2*initialBlockSize, distinctPayers)
	f.buildBlock()
	require.True(t, f.isCongested())
	f.offerTransfers(initialBlockSize/4, floodingPayer)
	require.Empty(t, f.refusals)
}

func TestFloodingPayerDelaysNoOtherPayer(t *testing.T) {
	const otherCount = initialBlockSize * 3 / 4
	f := newQueueFixture()
	for range 40 {
		f.offerTransfers(5*initialBlockSize, floodingPayer)
		f.offerTransfers(otherCount, distinctPayers)
		counts := make(map[bool]int)
		for _, transfer := range f.buildBlock() {
			counts[transfer.Payer == protocol.Address{floodingPayer}]++
		}
		require.Equal(t, otherCount, counts[false])
		require.Positive(t, counts[true])
	}
	require.Positive(t, f.refusals[mempool.ReasonPayerOverShare])
	require.Zero(t, f.refusals[mempool.ReasonOverloaded])
}
