package api

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestHTTP1FeedsLeaveAThirdOfTheConnections(t *testing.T) {
	const connectionLimit = 72
	for protoMajor, expectedCount := range map[int]int64{1: connectionLimit * 2 / 3, 2: connectionLimit} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			handler := limitFeeds(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }), connectionLimit)
			var openCount atomic.Int64
			for index := range connectionLimit {
				request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil)
				request.ProtoMajor, request.RemoteAddr = protoMajor, fmt.Sprintf("10.%d.0.1:1", index)
				openCount.Add(1)
				go func() {
					defer openCount.Add(-1)
					handler.ServeHTTP(httptest.NewRecorder(), request)
				}()
				synctest.Wait()
			}
			require.Equal(t, expectedCount, openCount.Load(), "HTTP/%d", protoMajor)
		})
	}
}
