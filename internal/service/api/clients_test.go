package api

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/service/ingress"
)

func TestOneClientCannotTakeAllSlots(t *testing.T) {
	slots := newClientSlots(4)
	release := slots.acquireSlot("192.0.2.1:1")
	require.NotNil(t, slots.acquireSlot("192.0.2.1:2"))
	require.Nil(t, slots.acquireSlot("192.0.2.1:3"))
	slots.acquireSlot("192.0.2.2:1")()
	release()
	require.NotNil(t, slots.acquireSlot("192.0.2.1:3"))
}

func TestAFewClientsCannotTakeAllSlots(t *testing.T) {
	slots := newClientSlots(maxBulkReads)
	for index := range 20 * maxBulkReads {
		slots.acquireSlot(fmt.Sprintf("192.0.2.%d:1", index/maxBulkReads))
	}
	for range maxBulkReads {
		release := slots.acquireSlot("198.51.100.1:1")
		require.NotNil(t, release)
		require.Nil(t, slots.acquireSlot("198.51.100.1:2"))
		release()
	}
}

func TestInvalidTransfersSuspendOnlyTheirClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newRefusalLimiter()
		chargeEvents := func(status receipt.Status) {
			limiter.chargeReport("a", &ingress.Report{Events: slices.Repeat([]ingress.Event{{Result: receipt.Result{Status: status}}}, 5000)})
		}
		chargeEvents(receipt.StatusBusy)
		require.NoError(t, limiter.checkClient("a"))
		chargeEvents(receipt.StatusInvalid)
		require.ErrorContains(t, limiter.checkClient("a"), "retry in 1s")
		// One of the other clients may share the bucket.
		require.Contains(t, []error{limiter.checkClient("b"), limiter.checkClient("c"), limiter.checkClient("d")}, nil)
		time.Sleep(time.Second)
		require.NoError(t, limiter.checkClient("a"))
	})
}

func TestManyAddressesCannotTakeAllSlots(t *testing.T) {
	for slotCount, addressCount := range map[int]int{maxBulkReads: 40, maxStreams: 140} {
		slots := newClientSlots(slotCount)
		for index := range addressCount * slotCount {
			slots.acquireSlot(fmt.Sprintf("192.0.2.%d:1", index/slotCount))
		}
		knownbug.Expect(t, "K25", func(t testing.TB) { require.NotNil(t, slots.acquireSlot("198.51.100.1:1")) })
	}
}
