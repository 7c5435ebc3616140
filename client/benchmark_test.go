package client_test

import (
	"cmp"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

type countingWriter struct {
	http.ResponseWriter
	byteCount *atomic.Int64
}

func (w countingWriter) Write(data []byte) (int, error) {
	w.byteCount.Add(int64(len(data)))
	return w.ResponseWriter.Write(data)
}

func (w countingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// BenchmarkSubmit covers the client, the API and the query service. The window of unresolved transfers
// sets its rate, so read the costs from a CPU profile.
func BenchmarkSubmit(b *testing.B) {
	const accountCount, windowSize = 4096, 6000
	var byteCount, settledCount atomic.Int64
	network := apitest.NewNetwork(b, apitest.Options{
		Options: querytest.Options{ValidatorCount: 16, ShardCount: 4, AccountCount: accountCount, Round: 250 * time.Millisecond},
		WrapHandler: func(_ protocol.ValidatorID, next http.Handler) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				next.ServeHTTP(countingWriter{writer, &byteCount}, request)
			})
		},
	})
	c := apitest.NewClient(b, client.Options{Genesis: network.Genesis})
	keys, _ := ledgertest.DeriveAccounts(accountCount)
	transfers := make([]*protocol.Transfer, b.N)
	for index := range transfers {
		transfers[index] = network.NewTransfer(keys[index%accountCount], keys[(index+1)%accountCount], 1)
	}

	b.ResetTimer()
	window := semaphore.NewWeighted(windowSize)
	onReceipt := func(latest client.Receipt) {
		if latest.Status == client.StatusSettled {
			settledCount.Add(1)
		}
		if latest.Done {
			window.Release(1)
		}
	}
	for _, transfer := range transfers {
		if err := cmp.Or(window.Acquire(b.Context(), 1), c.Submit(b.Context(), transfer, onReceipt)); err != nil {
			b.Fatal(err)
		}
	}
	require.NoError(b, window.Acquire(b.Context(), windowSize))
	require.EqualValues(b, b.N, settledCount.Load())
	b.ReportMetric(float64(byteCount.Load())/float64(b.N), "response-bytes/op")
}
