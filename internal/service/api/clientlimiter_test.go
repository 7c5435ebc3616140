package api

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRateLimitAdmitsABurstAndThenItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servedCount := 0
		handler := LimitRate(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { servedCount++ }), 10)
		for _, expectedCount := range []int{20, 30, 40} {
			for range 100 {
				handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/ready", nil))
			}
			require.Equal(t, expectedCount, servedCount)
			time.Sleep(time.Second)
		}
	})
}
