package x402_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/client/x402"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

// restartOnFS replaces the server by one whose vouchers are in filesystem.
func (f *fixture) restartOnFS(filesystem *storagetest.MemoryFS) {
	_ = f.server.Load().Close() // Its disk may have failed.
	server, err := x402.NewServerOnFS(f.options, filesystem)
	require.NoError(f, err)
	f.server.Store(server)
	f.Cleanup(func() { _ = server.Close() })
}

func (f *fixture) fetchStatus(agent *http.Client, url string) int {
	response, err := agent.Get(url)
	require.NoError(f, err)
	require.NoError(f, response.Body.Close())
	return response.StatusCode
}

func (f *fixture) requireCaptured(hold *protocol.Hold) protocol.Amount {
	require.NoError(f, f.server.Load().CaptureAll(f.Context()))
	state, err := f.ledger.GetHold(f.Context(), hold)
	require.NoError(f, err)
	return hold.Amount - state.Remaining
}

func TestFailureOfEachDiskOperationChargesOnlyServedRequests(t *testing.T) {
	for name, isPowerLoss := range map[string]bool{"kill": false, "power loss": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, x402.ServerOptions{Logger: slog.New(slog.DiscardHandler)})
			for operation := 1; operation <= 16; operation++ {
				filesystem, hold := storagetest.NewMemoryFS(), f.openHold(client.HoldOptions{Amount: 100})
				agent := f.newAgent(x402.TransportOptions{Holds: []*protocol.Hold{hold}})
				f.restartOnFS(filesystem)
				filesystem.CrashAtOperation(operation)
				var served protocol.Amount
				for _, path := range []string{"/", "/missing", "/", "/"} {
					if f.fetchStatus(agent, f.url+path) == http.StatusOK {
						served += price
					}
				}
				filesystem.CrashAtOperation(1)
				_ = f.server.Load().Close() // It writes nothing.
				remains := filesystem.Clone()
				if isPowerLoss {
					filesystem.Crash(rand.New(rand.NewPCG(uint64(operation), 0)))
					remains = filesystem
				}
				f.restartOnFS(remains)
				// A power loss can drop the one charge that no later voucher has synced.
				if captured := f.requireCaptured(hold); !isPowerLoss || captured+price != served {
					require.Equal(t, served, captured, "operation %d", operation)
				}
			}
		})
	}
}

func TestServerCapturesWithAFullDiskAndServesOnceItHasSpace(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{Logger: slog.New(slog.DiscardHandler)})
	filesystem, hold := storagetest.NewMemoryFS(), f.openHold(client.HoldOptions{Amount: 100})
	agent := f.newAgent(x402.TransportOptions{Holds: []*protocol.Hold{hold}})
	f.restartOnFS(filesystem)
	require.NoError(t, f.buyEcho(agent))
	f.onRequest.Store(new(func() { filesystem.SetCapacity(1) }))
	for range 2 {
		require.ErrorContains(t, f.buyEcho(agent), "nothing was charged")
	}
	require.EqualValues(t, price, f.requireCaptured(hold))
	filesystem.SetCapacity(1 << 30)
	require.Eventually(t, func() bool { return f.buyEcho(agent) == nil }, time.Minute, 50*time.Millisecond)
	f.restartOnFS(filesystem)
	require.EqualValues(t, 2*price, f.requireCaptured(hold))
}

func TestHandlerWithoutASuccessfulResponseCostsNothing(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{})
	hold := f.openHold(client.HoldOptions{Amount: 100})
	require.NoError(t, f.buyEcho(f.newAgent(x402.TransportOptions{Holds: []*protocol.Hold{hold}})))
	for name, handleRequest := range map[string]http.HandlerFunc{
		"it returns at its deadline": func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Location", "/content")
			<-request.Context().Done()
		},
		"it answers after its deadline": func(writer http.ResponseWriter, request *http.Request) {
			<-request.Context().Done()
			writer.Header().Set("Location", "/content")
			_, _ = io.WriteString(writer, "content")
		},
	} {
		agent := f.newAgent(x402.TransportOptions{Holds: []*protocol.Hold{hold}, Base: handlerTransport(func(writer http.ResponseWriter, request *http.Request) {
			ctx, cancel := context.WithDeadline(request.Context(), time.Now())
			defer cancel()
			f.server.Load().RequirePayment(price, handleRequest).ServeHTTP(writer, request.WithContext(ctx))
			assert.NotContains(t, writer.(*httptest.ResponseRecorder).Body.String()+writer.Header().Get("Location"), "content")
		})})
		require.Equal(t, http.StatusServiceUnavailable, f.fetchStatus(agent, f.url), name)
	}
	f.requireRevenue(1)
}

func TestDisconnectCancelsAHandlerOnlyAfterItsChargeOrHalfAMargin(t *testing.T) {
	for name, testCase := range map[string]struct {
		margin        time.Duration
		handleRequest http.HandlerFunc
		status        int
		revenue       protocol.Amount
	}{
		"it finishes its work": {time.Minute, func(writer http.ResponseWriter, request *http.Request) {
			if request.Context().Err() != nil { // As a reverse proxy does, whose upstream has done the work.
				writer.WriteHeader(http.StatusBadGateway)
			}
		}, http.StatusOK, price},
		"it streams": {20 * time.Minute, func(writer http.ResponseWriter, request *http.Request) {
			writer.(http.Flusher).Flush()
			<-request.Context().Done()
		}, http.StatusOK, price},
		"it gives up": {time.Second, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }, http.StatusServiceUnavailable, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, x402.ServerOptions{CaptureMargin: testCase.margin})
			hold := f.openHold(client.HoldOptions{Amount: 100})
			agent := f.newAgent(x402.TransportOptions{Holds: []*protocol.Hold{hold}, Base: handlerTransport(func(writer http.ResponseWriter, request *http.Request) {
				ctx, cancel := context.WithCancel(request.Context())
				defer cancel()
				f.server.Load().RequirePayment(price, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					cancel()
					testCase.handleRequest(writer, request)
				})).ServeHTTP(writer, request.WithContext(ctx))
			})})
			require.Equal(t, testCase.status, f.fetchStatus(agent, f.url))
			require.Equal(t, testCase.revenue, f.requireCaptured(hold))
		})
	}
}

func TestHandlerThatOutlastsTheLastCaptureIsPaid(t *testing.T) {
	const holdDuration = 36 * time.Second // Requests are accepted for 20 s.
	f := newFixture(t, x402.ServerOptions{CaptureMargin: 16 * time.Second})
	hold := f.openHold(client.HoldOptions{Amount: 100, Duration: holdDuration})
	f.onRequest.Store(new(func() { time.Sleep(time.Until(hold.Expiry.Time())) }))
	f.fetchStatus(f.newAgent(x402.TransportOptions{Holds: []*protocol.Hold{hold}}), f.url)
	require.NoError(t, f.server.Load().CaptureAll(t.Context()))
	require.EqualValues(t, 1, f.servedCount.Load())
	balance, err := f.ledger.GetBalance(t.Context(), f.merchant.Public())
	require.NoError(t, err)
	knownbug.Expect(t, "x4026-2", knownbug.Checks{
		Fixed: func(t testing.TB) { require.EqualValues(t, protocol.DevelopmentBalance+price, balance.Amount) },
		Bound: func(t testing.TB) { require.EqualValues(t, protocol.DevelopmentBalance, balance.Amount) },
	})
}

func TestHijackedConnectionIsCharged(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{})
	listener := httptest.NewServer(f.server.Load().RequirePayment(price, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		connection, _, err := http.NewResponseController(writer).Hijack()
		if assert.NoError(t, err) {
			_, err = io.WriteString(connection, "HTTP/1.1 204 No Content\r\n\r\n")
			assert.NoError(t, errors.Join(err, connection.Close()))
		}
	})))
	defer listener.Close()
	hold := f.openHold(client.HoldOptions{Amount: 100})
	require.Equal(t, http.StatusNoContent, f.fetchStatus(f.newAgent(x402.TransportOptions{Holds: []*protocol.Hold{hold}}), listener.URL))
	require.EqualValues(t, price, f.requireCaptured(hold))
}

func TestLossOfAClosingHoldIsReportedAfterARestart(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{})
	hold := f.openHold(client.HoldOptions{Amount: 100})
	require.NoError(t, errors.Join(f.buyEcho(f.newAgent(x402.TransportOptions{Holds: []*protocol.Hold{hold}})), f.server.Load().Close()))
	_, err := f.ledger.VoidHold(t.Context(), f.merchant, hold)
	require.NoError(t, err)
	losses := make(logLines, 1)
	f.options.CaptureMargin, f.options.Logger = 2*time.Hour, slog.New(slog.NewTextHandler(losses, &slog.HandlerOptions{Level: slog.LevelError}))
	f.startServer(f.options.Directory)
	require.Contains(t, <-losses, "were not collected")
	require.NoError(t, f.server.Load().Close())
	f.startServer(f.options.Directory)
	require.ErrorIs(t, f.server.Load().CaptureAll(t.Context()), x402.ErrUncollected)
	require.NoError(t, f.server.Load().CaptureAll(t.Context()))
}

// logLines takes the lines of a log.
type logLines chan string

func (lines logLines) Write(line []byte) (int, error) {
	lines <- string(line)
	return len(line), nil
}

func TestWalletResolvesALateOpenBeforeItUsesTheHold(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{})
	agent := f.newAgent(x402.TransportOptions{Wallet: &x402.Wallet{Ledger: f.ledger, Key: f.payer, HoldAmount: 100}})
	f.network.Do(func(simulation *querytest.Network) { simulation.Shards[0].IsFrozen = true })
	agent.Timeout = time.Second
	for range 2 {
		require.Error(t, f.buyEcho(agent))
	}
	f.network.Do(func(simulation *querytest.Network) { simulation.Shards[0].IsFrozen = false })
	agent.Timeout = 0
	require.NoError(t, f.buyEcho(agent))
	f.requireRevenue(1)
}

func TestAgentWhoseClockWentBackContinuesItsHold(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{})
	hold := f.openHold(client.HoldOptions{Amount: 2 * price})
	sequence := uint64(time.Now().Add(time.Hour).UnixMicro())
	require.Equal(t, true, f.sendVoucher(hold.String(), protocol.SignVoucher(f.agent, hold, sequence, price), "5")["success"])
	require.NoError(t, f.buyEcho(f.newAgent(x402.TransportOptions{Holds: []*protocol.Hold{hold}})))
	f.requireRevenue(2)
}

func TestWalletRepeatsAnOpenThatAnUpgradeHasOvertaken(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{})
	agent := f.newAgent(x402.TransportOptions{Wallet: &x402.Wallet{Ledger: f.ledger, Key: f.payer, HoldAmount: 100}})
	f.network.Do(func(simulation *querytest.Network) { simulation.Shards[0].IsFrozen = true })
	result := make(chan error)
	go func() { result <- f.buyEcho(agent) }()
	require.Eventually(t, func() (isSent bool) {
		f.network.Do(func(simulation *querytest.Network) {
			if isSent = len(simulation.Shards[0].Queue) > 0; isSent {
				rules := simulation.Chain.State.GetRuleSet()
				rules.Fee = 2
				simulation.Chain.State.SetRuleSet(rules)
				simulation.RunRounds(2)
				simulation.Shards[0].IsFrozen, simulation.Shards[0].Queue = false, nil
			}
		})
		return isSent
	}, time.Minute, 10*time.Millisecond)
	require.NoError(t, <-result)
	f.requireRevenue(1)
}

func TestFreeRedirectOfAVoucherDoesNotLeadToASecondHold(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{})
	options := f.options
	options.CaptureKey, options.Directory = f.network.GetAccount(1, 1), t.TempDir()
	other, err := x402.NewServer(options)
	require.NoError(t, err)
	defer other.Close()
	holds := []*protocol.Hold{f.openHold(client.HoldOptions{Amount: 100}), f.openHold(client.HoldOptions{Amount: 100, Payees: []protocol.Address{options.CaptureKey.Public()}})}
	succeed := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
	routes := http.NewServeMux()
	routes.Handle("/", f.server.Load().RequirePayment(price, succeed))
	routes.Handle("/other", other.RequirePayment(price, succeed))
	listener := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("moved") {
			http.Redirect(writer, request, "/other", http.StatusFound)
		} else {
			routes.ServeHTTP(writer, request)
		}
	}))
	defer listener.Close()
	agent := f.newAgent(x402.TransportOptions{Holds: holds})
	statuses := []int{f.fetchStatus(agent, listener.URL+"/"), f.fetchStatus(agent, listener.URL+"/?moved"), f.fetchStatus(agent, listener.URL+"/?moved")}
	require.Equal(t, []int{http.StatusOK, http.StatusPaymentRequired, http.StatusOK}, statuses)
}

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// net/http sends a short response only after the handler has returned.
func TestKillAfterTheHandlerLeavesTheRepetitionFree(t *testing.T) {
	f, filesystem, isKilled := newFixture(t, x402.ServerOptions{}), storagetest.NewMemoryFS(), false
	hold := f.openHold(client.HoldOptions{Amount: 100})
	f.restartOnFS(filesystem)
	f.server.Load().StopTasks()
	agent := f.newAgent(x402.TransportOptions{Holds: []*protocol.Hold{hold}, Base: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		recorder := httptest.NewRecorder()
		f.server.Load().RequirePayment(price, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).ServeHTTP(recorder, request)
		if recorder.Code != http.StatusOK || isKilled {
			return recorder.Result(), nil
		}
		require.NoError(t, f.server.Load().SyncQueuedRecords())
		isKilled = true
		f.restartOnFS(filesystem.Clone())
		return nil, io.ErrUnexpectedEOF
	})})
	_, err := agent.Get(f.url) //nolint:bodyclose // There is no response.
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.Equal(t, http.StatusOK, f.fetchStatus(agent, f.url))
	require.EqualValues(t, price, f.requireCaptured(hold))
}

func TestRecordsOfOtherRequestsLeaveAnUnsentResponseRepeatable(t *testing.T) {
	f, filesystem := newFixture(t, x402.ServerOptions{}), storagetest.NewMemoryFS()
	hold := f.openHold(client.HoldOptions{Amount: 100})
	f.restartOnFS(filesystem)
	f.server.Load().StopTasks()
	sendVoucher := func(sequence uint64) map[string]any {
		return f.sendVoucher(hold.String(), protocol.SignVoucher(f.agent, hold, sequence, protocol.Amount(sequence)*price), "5")
	}
	for sequence := uint64(1); sequence <= 3; sequence++ {
		require.Equal(t, true, sendVoucher(sequence)["success"])
	}
	require.Equal(t, "stale_voucher", sendVoucher(1)["errorReason"], "only a kill can lose a buffered response")
	f.restartOnFS(filesystem.Clone())
	require.Equal(t, true, sendVoucher(1)["success"])
	require.Equal(t, "stale_voucher", sendVoucher(1)["errorReason"])
	require.EqualValues(t, 3*price, f.requireCaptured(hold))
}

func TestRepetitionOfARunningRequestReservesOnePrice(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{})
	hold := f.openHold(client.HoldOptions{Amount: 3 * price})
	started, repeated := make(chan struct{}), make(chan struct{})
	var abandoned sync.WaitGroup
	var isAbandoning bool
	agent := f.newAgent(x402.TransportOptions{Holds: []*protocol.Hold{hold}, Base: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		if !isAbandoning {
			return http.DefaultTransport.RoundTrip(request)
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		abandoned.Go(func() {
			f.server.Load().RequirePayment(price, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				close(started)
				<-repeated
				writer.WriteHeader(http.StatusInternalServerError)
			})).ServeHTTP(httptest.NewRecorder(), request.WithContext(ctx))
		})
		<-started
		isAbandoning = false
		return nil, io.ErrUnexpectedEOF
	})})
	require.NoError(t, f.buyEcho(agent))
	isAbandoning = true
	require.ErrorIs(t, f.buyEcho(agent), io.ErrUnexpectedEOF)
	require.NoError(t, f.buyEcho(agent))
	close(repeated)
	abandoned.Wait()
	err := f.buyEcho(agent)
	knownbug.Expect(t, "repeated-running-request", knownbug.Checks{
		Fixed: func(t testing.TB) { require.NoError(t, err) },
		Bound: func(t testing.TB) { require.ErrorIs(t, err, x402.ErrNoHold) },
	})
	require.NoError(t, f.buyEcho(f.newAgent(x402.TransportOptions{Holds: []*protocol.Hold{hold}})), "a restart frees the price")
	f.requireRevenue(3)
}
