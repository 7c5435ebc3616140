package api

import (
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/apimessage"
)

// slowWriter is a connection with a fixed bit rate.
type slowWriter struct {
	http.ResponseWriter
	bitsPerSecond int
	deadline      atomic.Pointer[time.Time]
}

func (w *slowWriter) SetWriteDeadline(deadline time.Time) error {
	w.deadline.Store(&deadline)
	return nil
}

func (w *slowWriter) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(8*len(data)) * time.Second / time.Duration(w.bitsPerSecond))
	if deadline := w.deadline.Load(); deadline != nil && !deadline.IsZero() && time.Now().After(*deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return len(data), nil
}

func TestLargePageOfTransitionsCrossesASlowLink(t *testing.T) {
	const pageBytes = apimessage.MaxTransitions * 600 * 100 // Of a root committee with 600 seats.
	synctest.Test(t, func(t *testing.T) {
		for bitsPerSecond, expected := range map[int]error{384_000: nil, 100_000: os.ErrDeadlineExceeded} {
			limitWriteTime(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				_, err := writer.Write(make([]byte, pageBytes))
				require.ErrorIs(t, err, expected)
			})).ServeHTTP(&slowWriter{bitsPerSecond: bitsPerSecond}, httptest.NewRequest(http.MethodPost, "/", nil))
		}
	})
}
