package x402_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/client/x402"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

// useNewSeller restarts the server with a key that has no account.
func (f *fixture) useNewSeller() {
	require.NoError(f, f.server.Load().Close())
	f.merchant = protocol.DeriveDevelopmentKey(1 << 41)
	f.options.CaptureKey = f.merchant
	f.startServer(f.TempDir())
}

// newHoldAgent returns an agent with one hold.
func (f *fixture) newHoldAgent(chargeReserve protocol.Amount) *http.Client {
	return f.newAgent(x402.TransportOptions{Holds: []*protocol.Hold{f.openHold(client.HoldOptions{Amount: 100, ChargeReserve: &chargeReserve})}})
}

func (f *fixture) waitForBalance(expected protocol.Amount) {
	require.EventuallyWithT(f, func(t *assert.CollectT) {
		balance, err := f.ledger.GetBalance(f.Context(), f.merchant.Public())
		require.NoError(t, err)
		require.Equal(t, expected, balance.Amount)
	}, 30*time.Second, 50*time.Millisecond)
}

// doubleFee schedules or activates a fee of 2, and waits until the client has seen that.
func (f *fixture) doubleFee(isActive bool) {
	f.network.Do(func(simulation *querytest.Network) {
		state := simulation.Chain.State
		rules := state.GetRuleSet()
		if rules.Fee = 2; isActive {
			state.SetRuleSet(rules) // The version stays, because this build runs no later one.
		} else {
			rules.Version++
			state.Upgrade.Scheduled = rules
		}
	})
	require.Eventually(f, func() bool {
		_, err := f.ledger.GetBalance(f.Context(), f.payer.Public())
		return err == nil && f.ledger.GetFees(1) == 2
	}, time.Minute, 50*time.Millisecond)
}

func TestSellerWithoutAnAccountServesOnlyWhatItCanCollect(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{})
	agent := f.newAgent(x402.TransportOptions{Wallet: &x402.Wallet{Ledger: f.ledger, Key: f.payer, HoldAmount: 100}})
	f.useNewSeller()
	require.ErrorContains(t, f.buyEcho(agent), "has no account; a payment of at least 1000")
	payer, err := f.ledger.GetBalance(t.Context(), f.payer.Public())
	require.NoError(t, err)
	require.Zero(t, payer.DebitCount, "the agent has opened a hold")

	_, err = f.ledger.Pay(t.Context(), f.payer, f.merchant.Public(), 1000)
	require.NoError(t, errors.Join(err, f.buyEcho(agent), f.server.Load().CaptureAll(t.Context())))
	f.waitForBalance(1000 + price)

	// After a restart, a known hold needs no node.
	require.NoError(t, f.server.Load().Close())
	f.ledger.Close()
	f.startServer(f.options.Directory)
	require.NoError(t, f.buyEcho(agent))
}

func TestBuyerThatSkipsTheUnpaidRequestGetsNothingFromASellerWithoutAnAccount(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{})
	f.useNewSeller()
	var requestPrice protocol.Amount
	fetchStatus := func(agent *http.Client) int {
		response, err := agent.Get(f.url)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		return response.StatusCode
	}
	agent := f.newAgent(x402.TransportOptions{
		MaxPrice: 1000, Holds: []*protocol.Hold{f.openHold(client.HoldOptions{Amount: 5000})},
		Base: handlerTransport(func(writer http.ResponseWriter, request *http.Request) {
			f.server.Load().RequirePayment(requestPrice, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).ServeHTTP(writer, request)
		}),
	})
	requestPrice = 1000 // It covers the account price.
	require.Equal(t, http.StatusOK, fetchStatus(agent))
	requestPrice = price // The agent has cached an offer, so each of its requests has a voucher.
	require.Equal(t, http.StatusServiceUnavailable, fetchStatus(agent))
	require.NoError(t, f.server.Load().CaptureAll(t.Context()))
	f.waitForBalance(1000)
	require.Equal(t, http.StatusOK, fetchStatus(agent))
}

// handlerTransport answers each request without a network.
type handlerTransport http.HandlerFunc

func (handleRequest handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	handleRequest(recorder, request)
	return recorder.Result(), nil
}

func TestCaptureThatUsesUpTheReserveIsTheLast(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{})
	agent := f.newHoldAgent(2)
	for count := range int64(2) {
		require.NoError(t, f.buyEcho(agent))
		f.requireRevenue(count + 1)
	}
	require.ErrorContains(t, f.buyEcho(agent), "unusable_hold")
}

// copyDirectoryDuringCapture closes the server after a capture, and returns its directory from before that capture executed.
func (f *fixture) copyDirectoryDuringCapture() string {
	f.network.Do(func(simulation *querytest.Network) { simulation.Shards[0].IsFrozen = true })
	result := make(chan error)
	go func() { result <- f.server.Load().CaptureAll(f.Context()) }()
	require.Eventually(f, func() (isSent bool) {
		f.network.Do(func(simulation *querytest.Network) {
			isSent = slices.ContainsFunc(simulation.Shards[0].Queue, func(transfer *protocol.Transfer) bool { return len(transfer.Payments) > 0 })
		})
		return isSent
	}, time.Minute, 10*time.Millisecond)
	crashDirectory := f.TempDir()
	require.NoError(f, os.CopyFS(crashDirectory, os.DirFS(f.options.Directory)))
	f.network.Do(func(simulation *querytest.Network) { simulation.Shards[0].IsFrozen = false })
	require.NoError(f, errors.Join(<-result, f.server.Load().Close()))
	return crashDirectory
}

func TestHoldStaysClosedIfACrashFollowsItsLastCapture(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{})
	agent := f.newHoldAgent(1)
	require.NoError(t, f.buyEcho(agent))
	f.startServer(f.copyDirectoryDuringCapture())
	require.ErrorContains(t, f.buyEcho(agent), "unusable_hold")
}

func TestCaptureWithAnUnknownOutcomeIsNoLoss(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{})
	hold := f.openHold(client.HoldOptions{Amount: 100})
	require.NoError(t, f.buyEcho(f.newAgent(x402.TransportOptions{Holds: []*protocol.Hold{hold}})))
	f.startServer(f.copyDirectoryDuringCapture())
	f.waitForBalance(protocol.DevelopmentBalance + price)
	_, err := f.ledger.VoidHold(t.Context(), f.merchant, hold) // As the expiry does, it deletes the hold's record.
	require.NoError(t, err)
	err = f.server.Load().CaptureAll(t.Context())
	require.NotErrorIs(t, err, x402.ErrUncollected)
	require.ErrorIs(t, err, x402.ErrCollectionUnknown)
	require.ErrorContains(t, err, "5 in total")
	require.NoError(t, f.server.Load().CaptureAll(t.Context()))
}

func TestHoldIsCapturedInFullBeforeTheFeeExceedsItsReserve(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{})
	agent := f.newHoldAgent(1)
	require.NoError(t, f.buyEcho(agent))
	f.doubleFee(false)
	require.ErrorContains(t, f.buyEcho(agent), "unusable_hold")
	f.waitForBalance(protocol.DevelopmentBalance + price)
	f.requireRevenue(1)
}

func TestCaptureOfLessThanTheChargesIsAnError(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{})
	require.NoError(t, errors.Join(f.buyEcho(f.newHoldAgent(1)), f.server.Load().Close()))
	f.doubleFee(true)
	f.startServer(f.options.Directory)
	f.waitForBalance(protocol.DevelopmentBalance + price - 1)
	err := f.server.Load().CaptureAll(t.Context())
	require.ErrorIs(t, err, x402.ErrUncollected)
	require.ErrorContains(t, err, "up to 1 in total")
	require.NoError(t, f.server.Load().CaptureAll(t.Context()))
}

func TestHoldThatIsClosedBeforeItsCaptureIsAnError(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{})
	hold := f.openHold(client.HoldOptions{Amount: 100})
	require.NoError(t, f.buyEcho(f.newAgent(x402.TransportOptions{Holds: []*protocol.Hold{hold}})))
	_, err := f.ledger.VoidHold(t.Context(), f.merchant, hold)
	require.NoError(t, err)
	require.ErrorIs(t, f.server.Load().CaptureAll(t.Context()), x402.ErrUncollected)
}

// restartAfterMove buys one request from a hold of holdAmount. The next server's records say that an earlier network has
// captured it, and the ledger has only what changeLedger does, which gets a copy of the original records as f.options.Directory.
func (f *fixture) restartAfterMove(holdAmount protocol.Amount, changeLedger func(*protocol.Hold) error) {
	hold := f.openHold(client.HoldOptions{Amount: holdAmount})
	f.server.Load().StopTasks()
	require.NoError(f, f.buyEcho(f.newAgent(x402.TransportOptions{Holds: []*protocol.Hold{hold}})))
	directory, copyDirectory := f.options.Directory, f.TempDir()
	require.NoError(f, os.CopyFS(copyDirectory, os.DirFS(directory)))
	f.server.Load().RecordEarlierNetwork()
	require.NoError(f, f.server.Load().Close())
	f.options.Directory = copyDirectory
	require.NoError(f, changeLedger(hold))
	f.startServer(directory)
}

func TestSellerRepeatsOnlyTheCapturesThatARollbackHasUndone(t *testing.T) {
	for _, holdAmount := range []protocol.Amount{price, 100} {
		for _, isUndone := range []bool{false, true} {
			t.Run(fmt.Sprintf("amount %d, undone %t", holdAmount, isUndone), func(t *testing.T) {
				f := newFixture(t, x402.ServerOptions{})
				f.restartAfterMove(holdAmount, func(*protocol.Hold) error {
					if isUndone {
						return nil
					}
					f.startServer(f.options.Directory)
					return f.server.Load().CaptureAll(t.Context())
				})
				f.requireRevenue(1)
			})
		}
	}
}

func TestRollbackOfAnOpenIsNoSuccess(t *testing.T) {
	collectAfterRollback := func(t *testing.T, holdAmount protocol.Amount) error {
		f := newFixture(t, x402.ServerOptions{})
		f.restartAfterMove(holdAmount, func(hold *protocol.Hold) error {
			_, err := f.ledger.VoidHold(t.Context(), f.merchant, hold)
			return err
		})
		return f.server.Load().CaptureAll(t.Context())
	}
	t.Run("the hold was open", func(t *testing.T) { require.ErrorIs(t, collectAfterRollback(t, 100), x402.ErrCollectionUnknown) })
	t.Run("the hold was closed", func(t *testing.T) {
		err := collectAfterRollback(t, price)
		knownbug.Expect(t, "rollback-of-a-closed-hold", knownbug.Checks{
			Fixed: func(t testing.TB) { require.Error(t, err) },
			Bound: func(t testing.TB) { require.NoError(t, err) },
		})
	})
}

func TestVoidBeforeAMoveKeepsTheCapturesProved(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{})
	f.restartAfterMove(100, func(hold *protocol.Hold) error {
		f.startServer(f.options.Directory)
		f.requireRevenue(1)
		_, err := f.ledger.VoidHold(t.Context(), f.merchant, hold)
		return err
	})
	err := f.server.Load().CaptureAll(t.Context())
	knownbug.Expect(t, "payouts11-6", knownbug.Checks{
		Fixed: func(t testing.TB) { require.NoError(t, err) },
		Bound: func(t testing.TB) {
			require.ErrorIs(t, err, x402.ErrCollectionUnknown)
			require.NotErrorIs(t, err, x402.ErrUncollected)
		},
	})
	f.requireRevenue(1)
}
