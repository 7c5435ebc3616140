package mempool_test

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/mempool"
	"github.com/salvora/salvora/protocol"
)

const validity = 9 * time.Second

func newTransfer(payer byte, id, payeeCount int) *protocol.Transfer {
	transfer := &protocol.Transfer{
		Payer:      protocol.Address{payer},
		ValidUntil: hosttest.StartTime.Add(validity),
		Payments:   make([]protocol.Payment, payeeCount),
	}
	binary.BigEndian.PutUint64(transfer.ID[:], uint64(id))
	return transfer
}

// addUntilBusy adds payer's largest batches until add refuses one, and returns the accepted payments.
func addUntilBusy(t *testing.T, payer byte, add func(*protocol.Transfer) error) int {
	for id := 0; ; id++ {
		if err := add(newTransfer(payer, id, protocol.MaxPayees)); err != nil {
			require.ErrorIs(t, err, mempool.ErrBusy)
			return id * protocol.MaxPayees
		}
	}
}

func addTransfer(pool *mempool.Pool, transfer *protocol.Transfer) error {
	err := pool.Reserve(transfer)
	if err == nil {
		pool.Add(transfer, 0, 0)
	}
	return err
}

func takeTransfers(pool *mempool.Pool, maxPayments int) []*protocol.Transfer {
	transfers, _ := pool.Take(maxPayments)
	return transfers
}

func TestPoolServesPayersRoundRobinByPayments(t *testing.T) {
	transfers := []*protocol.Transfer{
		newTransfer(1, 0, 3), newTransfer(1, 1, 3),
		newTransfer(2, 0, 1), newTransfer(2, 1, 1), newTransfer(2, 2, 1), newTransfer(2, 3, 1),
	}
	pool := mempool.NewPool()
	for _, transfer := range append(transfers, newTransfer(1, 0, 5)) {
		require.NoError(t, addTransfer(pool, transfer))
		require.True(t, pool.Has(transfer.Key()))
	}
	require.Equal(t, len(transfers), pool.Len(), "a repeated key is queued again")
	require.Equal(t, []*protocol.Transfer{transfers[0], transfers[2], transfers[3], transfers[4]}, takeTransfers(pool, 8))
	require.False(t, pool.Has(transfers[0].Key()))
	require.Equal(t, []*protocol.Transfer{transfers[1], transfers[5]}, takeTransfers(pool, 8))
	require.Zero(t, pool.Len())
}

func TestFloodingPayersLeaveCapacityForOthers(t *testing.T) {
	pool := mempool.NewPool()
	add := func(transfer *protocol.Transfer) error { return addTransfer(pool, transfer) }
	for range 2 {
		require.Equal(t, mempool.MaxPoolPayments/2, addUntilBusy(t, 1, add))
		require.Equal(t, mempool.MaxPoolPayments/4, addUntilBusy(t, 2, add))
		single := newTransfer(3, 0, 1)
		require.NoError(t, add(single))
		require.Contains(t, takeTransfers(pool, 3*protocol.MaxPayees), single)
		pool.Take(mempool.MaxPoolPayments)
		require.Zero(t, pool.Len())
	}
}

func TestPoolEvictsOldAndExcessTransfersExceptEachPayersFirst(t *testing.T) {
	pool := mempool.NewPool()
	transfers := []*protocol.Transfer{newTransfer(1, 0, 1), newTransfer(2, 0, 1), newTransfer(2, 1, 1), newTransfer(2, 2, 2), newTransfer(2, 3, 1)}
	for index, transfer := range transfers {
		require.NoError(t, pool.Reserve(transfer))
		pool.Add(transfer, protocol.ValidatorID(index), time.Duration(index))
	}
	expected := map[protocol.ValidatorID][]protocol.TransferKey{2: {transfers[2].Key()}, 4: {transfers[4].Key()}}
	require.Equal(t, expected, pool.Evict(3, func(protocol.Address) int { return 3 }))
	require.Equal(t, []*protocol.Transfer{transfers[0], transfers[1], transfers[3]}, takeTransfers(pool, 10))
	require.Zero(t, pool.Len())
	require.Zero(t, pool.CountPayments())
}

func TestPoolTakesABatchThatExceedsTheLimitAlone(t *testing.T) {
	pool, batch := mempool.NewPool(), newTransfer(1, 0, protocol.MaxPayees)
	require.NoError(t, addTransfer(pool, batch))
	require.NoError(t, addTransfer(pool, newTransfer(2, 0, 1)))
	require.Equal(t, []*protocol.Transfer{batch}, takeTransfers(pool, 10))
	require.Equal(t, time.Second, pool.GetMaxAge(time.Second))
}

func TestRefusalReasons(t *testing.T) {
	for reason := range mempool.ReasonInvalid + 1 {
		expected := reason
		if reason == mempool.ReasonOverloaded || reason == mempool.ReasonPayerOverShare {
			expected = mempool.ReasonBusy
		}
		require.Equal(t, expected, mempool.GetRefusalReason(fmt.Errorf("wrapped: %w", reason.Err())))
	}
	for _, err := range []error{ledger.ErrDestinationBusy, ledger.ErrBlockFull} {
		require.Equal(t, mempool.ReasonBusy, mempool.GetRefusalReason(err))
	}
	require.Equal(t, mempool.ReasonInvalid, mempool.GetRefusalReason(protocol.ErrZeroAmount))
}

func FuzzDecodeForward(f *testing.F) {
	codectest.Fuzz(f, &mempool.Forward{Shard: 3, Transfers: []*protocol.Transfer{newTransfer(1, 2, 2)}})
}

func FuzzDecodeRefuse(f *testing.F) {
	codectest.Fuzz(f, &mempool.Refuse{Refusals: []mempool.Refusal{{Reason: mempool.ReasonExpired}}})
}

func BenchmarkPoolAddAndTake(b *testing.B) {
	pool := mempool.NewPool()
	for id := 0; b.Loop(); id++ {
		if err := addTransfer(pool, newTransfer(byte(id), id, 1)); err != nil {
			b.Fatal(err)
		}
		if pool.Len() == protocol.MaxBlockPayments {
			pool.Take(1500)
		}
	}
}
