package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/service/ingress"
)

func TestOneClientCannotTakeAllSlots(t *testing.T) {
	slots := newClientSlots(4, 4)
	release := slots.acquireSlot(t.Context(), "192.0.2.1:1", nil)
	require.NotNil(t, slots.acquireSlot(t.Context(), "192.0.2.1:2", nil))
	require.Nil(t, slots.acquireSlot(t.Context(), "192.0.2.1:3", nil))
	slots.acquireSlot(t.Context(), "192.0.2.2:1", nil)()
	release()
	require.NotNil(t, slots.acquireSlot(t.Context(), "192.0.2.1:3", nil))
}

func TestAFewClientsCannotTakeAllSlots(t *testing.T) {
	slots := newClientSlots(maxBulkReads, maxBulkReads)
	for index := range 20 * maxBulkReads {
		slots.acquireSlot(t.Context(), fmt.Sprintf("192.0.2.%d:1", index/maxBulkReads), nil)
	}
	for range maxBulkReads {
		release := slots.acquireSlot(t.Context(), "198.51.100.1:1", nil)
		require.NotNil(t, release)
		require.Nil(t, slots.acquireSlot(t.Context(), "198.51.100.1:2", nil))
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
		require.NoError(t, limiter.checkClient("b"))
		time.Sleep(time.Second)
		require.NoError(t, limiter.checkClient("a"))
	})
}

// callBesideOtherClients lets each of addressCount clients hold as many calls of blockCall as it can, and returns
// the response to one call of a further client, and the number of the other calls that have ended for it.
func callBesideOtherClients(t *testing.T, slotCount, addressCount int, newAddress string, expectedWait time.Duration, blockCall http.HandlerFunc) (statusCode, endedCount int) {
	synctest.Test(t, func(t *testing.T) {
		var activeCount atomic.Int64
		limited := limitConcurrency(limitWriteTime(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if activeCount.Add(1) > int64(slotCount*3/2) {
				t.Error("the calls exceed the slots")
			}
			defer activeCount.Add(-1)
			if request.URL.Path == "/block" {
				blockCall(writer, request)
			}
		})), "calls", slotCount)
		client := startPipeServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			request.RemoteAddr = request.URL.RawQuery
			limited.ServeHTTP(writer, request)
		}), 1)
		sendCall := func(path, address string) int {
			response, err := client.Post(fmt.Sprintf("http://localhost/%s?%s:1", path, address), "application/json", nil)
			require.NoError(t, err)
			t.Cleanup(func() { _ = response.Body.Close() })
			return response.StatusCode
		}
		for index := 0; index < addressCount; {
			if sendCall("block", fmt.Sprintf("[2001:db8:0:%x::1]", index)) != http.StatusOK {
				index++
			}
		}
		startTime, startCount := time.Now(), activeCount.Load()
		statusCode = sendCall("return", newAddress)
		synctest.Wait()
		endedCount = int(startCount - activeCount.Load())
		require.Equal(t, expectedWait, time.Since(startTime))
	})
	return statusCode, endedCount
}

func awaitCancellation(writer http.ResponseWriter, request *http.Request) {
	_ = http.NewResponseController(writer).Flush()
	<-request.Context().Done()
}

func TestFewerAddressesThanSlotsCannotTakeAllSlots(t *testing.T) {
	longtest.SkipIfShort(t)
	writeUnread := func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(make([]byte, 1<<16)) }
	for _, blockCall := range []http.HandlerFunc{awaitCancellation, writeUnread} {
		for slotCount, addressCount := range map[int]int{maxBulkReads: 95, maxStreams: 383} {
			statusCode, endedCount := callBesideOtherClients(t, slotCount, addressCount, "[2001:db8:0:ffff::1]", 0, blockCall)
			require.Equal(t, http.StatusOK, statusCode)
			require.Equal(t, 1, endedCount)
		}
	}
}

func TestAddressesOfOneNetworkCannotTakeTheSlotsOfAnother(t *testing.T) {
	longtest.SkipIfShort(t)
	for slotCount, addressCount := range map[int]int{maxBulkReads: 96, maxStreams: 384} {
		for _, address := range []string{"[2001:db8:1::1]", "[2001:db9::1]", "198.51.100.1"} {
			statusCode, endedCount := callBesideOtherClients(t, slotCount, addressCount, address, 0, awaitCancellation)
			require.Equal(t, http.StatusOK, statusCode, address)
			require.Equal(t, 1, endedCount)
		}
	}
}

func TestManyAddressesCannotTakeAllSlots(t *testing.T) {
	for slotCount, addressCount := range map[int]int{maxBulkReads: 96, maxStreams: 384} {
		statusCode, endedCount := callBesideOtherClients(t, slotCount, addressCount, "[2001:db8:0:ffff::1]", minSlotDuration, awaitCancellation)
		require.Equal(t, http.StatusOK, statusCode)
		require.Equal(t, 1, endedCount)
	}
}

// Each of the other clients ends its call before it can be evicted, and calls again at once.
func TestClientsThatRenewTheirCallsCannotOvertakeAWaiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotCount = maxBulkReads * 3 / 2
		slots := newClientSlots(maxBulkReads, 3*maxBulkReads)
		ctx, cancel := context.WithCancel(t.Context())
		var clients sync.WaitGroup
		for index := range 2 * slotCount {
			clients.Go(func() {
				for ctx.Err() == nil {
					if release := slots.acquireSlot(ctx, fmt.Sprintf("10.%d.0.1:1", index), func() { t.Error("a young call was evicted") }); release != nil {
						time.Sleep(minSlotDuration - time.Millisecond)
						release()
					} else {
						time.Sleep(time.Millisecond)
					}
				}
			})
		}
		for range 5 {
			time.Sleep(time.Second)
			release := slots.acquireSlot(ctx, "198.51.100.1:1", func() {})
			require.NotNil(t, release)
			release()
		}
		cancel()
		clients.Wait()
		require.Zero(t, slots.uses.Len()+slots.waiters.Len())
	})
}
