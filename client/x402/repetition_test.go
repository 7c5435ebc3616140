package x402_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/client/x402"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/protocol"
)

func TestFailureReleasesItsPriceBeforeItsHeaderIsSent(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{})
	agent := f.newAgent(x402.TransportOptions{Holds: []*protocol.Hold{f.openHold(client.HoldOptions{Amount: price})}})
	returned := make(chan struct{})
	listener := httptest.NewServer(f.server.Load().RequirePayment(price, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusInternalServerError)
		writer.(http.Flusher).Flush()
		<-returned
	})))
	defer listener.Close()
	defer close(returned)
	require.Equal(t, http.StatusInternalServerError, f.fetchStatus(agent, listener.URL))
	require.NoError(t, f.buyEcho(agent))
	f.requireRevenue(1)
}

func TestLaterRequestsDoNotPostponeTheEndOfARepetition(t *testing.T) {
	f, filesystem := newFixture(t, x402.ServerOptions{}), storagetest.NewMemoryFS()
	hold := f.openHold(client.HoldOptions{Amount: 100})
	f.restartOnFS(filesystem)
	f.server.Load().StopTasks()
	first := protocol.SignVoucher(f.agent, hold, 1, price)
	require.Equal(t, true, f.sendVoucher(hold.String(), first, "5")["success"])
	const minAge = time.Second
	time.Sleep(minAge)
	require.Equal(t, true, f.sendVoucher(hold.String(), protocol.SignVoucher(f.agent, hold, 2, 2*price), "5")["success"])
	f.server.Load().QueueFinished(minAge)
	require.NoError(t, f.server.Load().SyncQueuedRecords())
	f.restartOnFS(filesystem.Clone())
	require.Equal(t, "stale_voucher", f.sendVoucher(hold.String(), first, "5")["errorReason"])
}

func TestRepetitionOfACutResponseIsFreeOnlyAfterACrash(t *testing.T) {
	for name, isCrash := range map[string]bool{"crash": true, "lost connection": false} {
		t.Run(name, func(t *testing.T) {
			f, filesystem, isCutting := newFixture(t, x402.ServerOptions{}), storagetest.NewMemoryFS(), true
			hold := f.openHold(client.HoldOptions{Amount: 100})
			f.restartOnFS(filesystem)
			f.server.Load().StopTasks()
			agent := f.newAgent(x402.TransportOptions{Holds: []*protocol.Hold{hold}, Base: roundTripFunc(func(request *http.Request) (*http.Response, error) {
				response, err := http.DefaultTransport.RoundTrip(request)
				if err == nil && response.StatusCode == http.StatusOK && isCutting {
					err = response.Body.Close()
					response.Body, isCutting = io.NopCloser(iotest.ErrReader(io.ErrUnexpectedEOF)), false
				}
				return response, err
			})})
			require.ErrorIs(t, f.buyEcho(agent), io.ErrUnexpectedEOF)
			expectedRevenue := protocol.Amount(2 * price)
			if isCrash {
				filesystem = filesystem.Clone()
				f.restartOnFS(filesystem)
			} else {
				expectedRevenue += price
			}
			require.NoError(t, errors.Join(f.buyEcho(agent), f.buyEcho(agent)))
			f.restartOnFS(filesystem)
			require.Equal(t, expectedRevenue, f.requireCaptured(hold))
		})
	}
}

// buyAfterOvertakenRefusal uses a hold for three requests. A proxy answers one with status after a later one has overtaken it.
func buyAfterOvertakenRefusal(t *testing.T, status int) error {
	f := newFixture(t, x402.ServerOptions{})
	var isRefusing bool
	var agent *http.Client
	agent = f.newAgent(x402.TransportOptions{Holds: []*protocol.Hold{f.openHold(client.HoldOptions{Amount: 3 * price})}, Base: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		if !isRefusing {
			return http.DefaultTransport.RoundTrip(request)
		}
		isRefusing = false
		return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader("refused"))}, f.buyEcho(agent)
	})})
	require.NoError(t, f.buyEcho(agent))
	isRefusing = true
	require.EqualError(t, f.buyEcho(agent), "refused")
	err := f.buyEcho(agent)
	f.requireRevenue(f.servedCount.Load())
	return err
}

func TestRefusalByAProxyTakesNothingFromTheHold(t *testing.T) {
	t.Run("429", func(t *testing.T) { require.NoError(t, buyAfterOvertakenRefusal(t, http.StatusTooManyRequests)) })
	t.Run("502", func(t *testing.T) {
		err := buyAfterOvertakenRefusal(t, http.StatusBadGateway)
		knownbug.Expect(t, "record10-6", knownbug.Checks{
			Fixed: func(t testing.TB) { require.NoError(t, err) },
			Bound: func(t testing.TB) { require.ErrorIs(t, err, x402.ErrNoHold) },
		})
	})
}

func TestDamagedRecordHidesNoLaterOne(t *testing.T) {
	f, filesystem := newFixture(t, x402.ServerOptions{}), storagetest.NewMemoryFS()
	hold := f.openHold(client.HoldOptions{Amount: 100})
	agent := f.newAgent(x402.TransportOptions{Holds: []*protocol.Hold{hold}})
	f.restartOnFS(filesystem)
	f.server.Load().StopTasks()
	for range 5 {
		require.NoError(t, f.buyEcho(agent))
	}
	require.NoError(t, f.server.Load().Close())
	filesystem.FlipBit(filesystem.ListFiles()[0], 8*100)
	for operation := 1; ; operation++ { // Each start is interrupted later than the previous one.
		filesystem = filesystem.Clone()
		filesystem.CrashAtOperation(operation)
		if server, err := x402.NewServerOnFS(f.options, filesystem); err == nil {
			_ = server.Close() // Its disk may have failed.
			break
		}
	}
	filesystem = filesystem.Clone()
	f.restartOnFS(filesystem)
	require.EqualValues(t, 5*price, f.requireCaptured(hold))
	require.False(t, slices.ContainsFunc(filesystem.ListFiles(), func(name string) bool { return strings.HasSuffix(name, ".damaged") }))
}

// failBodies makes count paid requests, whose bodies then all fail. It returns the number of round trips of the next request.
func failBodies(t *testing.T, count int, isCanceled bool) (roundTripCount int) {
	f, isFailing := newFixture(t, x402.ServerOptions{}), true
	hold := f.openHold(client.HoldOptions{Amount: protocol.Amount(count+1) * price})
	agent := f.newAgent(x402.TransportOptions{Holds: []*protocol.Hold{hold}, Base: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		roundTripCount++
		response, err := http.DefaultTransport.RoundTrip(request)
		if err == nil && response.StatusCode == http.StatusOK && isFailing {
			err = response.Body.Close()
			response.Body = io.NopCloser(iotest.ErrReader(io.ErrUnexpectedEOF))
		}
		return response, err
	})})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, f.url, nil)
	require.NoError(t, err)
	var bodies []io.ReadCloser
	for range count {
		response, err := agent.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		bodies = append(bodies, response.Body)
	}
	if isCanceled {
		cancel()
	}
	for _, body := range bodies {
		_, err := io.ReadAll(body)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	}
	isFailing, roundTripCount = false, 0
	require.NoError(t, f.buyEcho(agent))
	f.requireRevenue(int64(count + 1))
	return roundTripCount
}

func TestFailedBodiesCauseNo402(t *testing.T) {
	const count = 70 // It exceeds maxAttempts.
	t.Run("canceled by the caller", func(t *testing.T) { require.Equal(t, 1, failBodies(t, count, true)) })
	t.Run("cut by the network", func(t *testing.T) { require.Equal(t, count+1, failBodies(t, count, false)) })
}
