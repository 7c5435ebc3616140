package x402_test

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/client/x402"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

const price = 5

// fixture is a network with a fee of 1, and a server that echoes a request's body for price.
type fixture struct {
	*testing.T
	network                *apitest.Network
	ledger                 *client.Client
	payer, merchant, agent *protocol.SigningKey
	options                x402.ServerOptions
	server                 atomic.Pointer[x402.Server]
	url                    string
	servedCount            atomic.Int64
	onRequest              atomic.Pointer[func()]
}

func newFixture(t *testing.T, options x402.ServerOptions) *fixture {
	t.Parallel()
	network := apitest.NewNetwork(t, apitest.Options{Options: querytest.Options{Fee: 1, AccountPrice: 1000}})
	f := &fixture{T: t, network: network, ledger: apitest.NewClient(t, client.Options{Genesis: network.Genesis}), options: options}
	f.payer, f.merchant, f.agent = network.GetAccount(0, 0), network.GetAccount(1, 0), protocol.DeriveDevelopmentKey(1<<40)
	f.options.Ledger, f.options.CaptureKey = f.ledger, f.merchant
	f.startServer(t.TempDir())
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if hook := f.onRequest.Swap(nil); hook != nil {
			(*hook)()
		}
		if request.URL.Path != "/" {
			http.NotFound(writer, request)
			return
		}
		f.servedCount.Add(1)
		_, _ = io.Copy(writer, request.Body)
	})
	listener := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		f.server.Load().RequirePayment(price, handler).ServeHTTP(writer, request)
	}))
	t.Cleanup(listener.Close)
	f.url = listener.URL
	return f
}

func (f *fixture) startServer(directory string) {
	f.options.Directory = directory
	server, err := x402.NewServer(f.options)
	require.NoError(f, err)
	f.server.Store(server)
	f.Cleanup(func() { _ = server.Close() }) // The test may have closed it.
}

func (f *fixture) openHold(options client.HoldOptions) *protocol.Hold {
	if options.Payees == nil {
		options.Payees = []protocol.Address{f.merchant.Public()}
	}
	if options.Duration == 0 {
		options.Duration = time.Hour
	}
	options.VoucherKey = new(protocol.Address(f.agent.Public()))
	hold, _, err := f.ledger.OpenHold(f.Context(), f.payer, options)
	require.NoError(f, err)
	return hold
}

func (f *fixture) newAgent(options x402.TransportOptions) *http.Client {
	options.Network, options.VoucherKey = f.ledger.GetNetworkID(), f.agent
	if options.MaxPrice == 0 {
		options.MaxPrice = price
	}
	transport, err := x402.NewTransport(options)
	require.NoError(f, err)
	return &http.Client{Transport: transport}
}

// buyEcho sends a body that cannot be read twice.
func (f *fixture) buyEcho(agent *http.Client) error {
	response, err := agent.Post(f.url, "text/plain", io.MultiReader(strings.NewReader("question")))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err != nil || string(body) != "question" {
		return errors.Join(err, errors.New(string(body)))
	}
	return nil
}

func decodeHeader(t *testing.T, text string) (value map[string]any) {
	data, err := base64.StdEncoding.DecodeString(text)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &value))
	return value
}

// sendVoucher pays as any client of x402 would, and returns the settlement response.
func (f *fixture) sendVoucher(holdID string, voucher *protocol.Voucher, acceptedAmount string) map[string]any {
	unpaid, err := http.Get(f.url)
	require.NoError(f, errors.Join(err, unpaid.Body.Close()))
	require.Equal(f, http.StatusPaymentRequired, unpaid.StatusCode)
	required := decodeHeader(f.T, unpaid.Header.Get("PAYMENT-REQUIRED"))
	require.Subset(f, required, map[string]any{"x402Version": 2.0, "resource": map[string]any{"url": f.url + "/"}})
	accepted := required["accepts"].([]any)[0].(map[string]any)
	require.Subset(f, accepted, map[string]any{"scheme": "batch-settlement", "amount": "5", "network": "salvora:" + f.ledger.GetNetworkID().String()})
	accepted["amount"] = acceptedAmount
	payload, _ := json.Marshal(map[string]any{"x402Version": 2, "accepted": accepted, "payload": map[string]any{"hold": holdID, "voucher": voucher}})
	request := httptest.NewRequest(http.MethodGet, f.url, nil)
	request.RequestURI = ""
	request.Header.Set("PAYMENT-SIGNATURE", base64.StdEncoding.EncodeToString(payload))
	response, err := http.DefaultClient.Do(request)
	require.NoError(f, errors.Join(err, response.Body.Close()))
	settlement := decodeHeader(f.T, response.Header.Get("PAYMENT-RESPONSE"))
	expectedStatuses := map[any]int{nil: http.StatusOK, "request_failed": http.StatusServiceUnavailable}
	require.Equal(f, cmp.Or(expectedStatuses[settlement["errorReason"]], http.StatusPaymentRequired), response.StatusCode)
	require.Equal(f, response.StatusCode == http.StatusOK, settlement["success"])
	return settlement
}

// requireRevenue captures everything, and checks that the merchant has exactly the price of each served request.
func (f *fixture) requireRevenue(expectedCount int64) {
	require.Equal(f, expectedCount, f.servedCount.Load())
	require.NoError(f, f.server.Load().CaptureAll(f.Context()))
	balance, err := f.ledger.GetBalance(f.Context(), f.merchant.Public())
	require.NoError(f, err)
	require.EqualValues(f, protocol.DevelopmentBalance+expectedCount*price, balance.Amount)
}

func TestS30ReplayedReorderedAndForeignVouchersBuyNothing(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{})
	hold, other := f.openHold(client.HoldOptions{Amount: 4 * price}), f.openHold(client.HoldOptions{Amount: 100})
	sign := func(hold *protocol.Hold, sequence uint64, amount protocol.Amount) *protocol.Voucher {
		return protocol.SignVoucher(f.agent, hold, sequence, amount)
	}
	requireRefused := func(reason string, hold *protocol.Hold, voucher *protocol.Voucher) {
		t.Helper()
		require.Equal(t, reason, f.sendVoucher(hold.String(), voucher, "5")["errorReason"])
	}
	require.Equal(t, hold.Hash().String()+":2", f.sendVoucher(hold.String(), sign(hold, 2, 2*price), "5")["transaction"])
	for range 2 {
		requireRefused("stale_voucher", hold, sign(hold, 2, 2*price))
		requireRefused("stale_voucher", hold, sign(hold, 1, price))
		require.Equal(t, "stale_voucher", f.sendVoucher(" "+hold.String(), sign(hold, 2, 2*price), "5")["errorReason"])
		requireRefused("insufficient_voucher", hold, sign(hold, 3, 2*price-1))
		_, err := x402.NewServer(f.options)
		require.Error(t, err, "the directory is locked")
		require.NoError(t, f.server.Load().Close())
		f.startServer(f.options.Directory)
	}
	require.Equal(t, "invalid_payment_requirements", f.sendVoucher(hold.String(), sign(hold, 3, 2*price), "1")["errorReason"])
	requireRefused("invalid_voucher_signature", hold, sign(other, 3, 2*price))
	requireRefused("invalid_voucher_signature", hold, protocol.SignVoucher(f.payer, hold, 3, 2*price))

	unopened := *other
	unopened.Amount++
	requireRefused("request_failed", &unopened, sign(&unopened, 1, price)) // Its open may still execute.
	unopened.OpenTime = unopened.OpenTime.Add(-2 * protocol.ExecutionWindow)
	for _, unusable := range []*protocol.Hold{
		&unopened,
		f.openHold(client.HoldOptions{Amount: 100, Payees: []protocol.Address{f.payer.Public()}, CaptureKey: &hold.CaptureKey}),
		f.openHold(client.HoldOptions{Amount: 100, CaptureKey: &hold.Payer}),
		f.openHold(client.HoldOptions{Amount: 100, Duration: x402.DefaultCaptureMargin - time.Minute}),
		f.openHold(client.HoldOptions{Amount: 100, ChargeReserve: new(protocol.Amount)}),
	} {
		requireRefused("unusable_hold", unusable, sign(unusable, 1, price))
	}

	// A leaked key buys no more than the hold.
	for sequence := range uint64(3) {
		require.Equal(t, true, f.sendVoucher(hold.String(), sign(hold, 10+sequence, protocol.MaxAmount), "5")["success"])
	}
	requireRefused("unusable_hold", hold, sign(hold, 20, protocol.MaxAmount))
	f.requireRevenue(4)
}

func TestConcurrentRequestsCostTheirPriceAndFailedOnesNothing(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{CaptureInterval: time.Millisecond})
	agent := f.newAgent(x402.TransportOptions{Wallet: &x402.Wallet{Ledger: f.ledger, Key: f.payer, HoldAmount: 1000 * price}})
	var requests sync.WaitGroup
	for range 16 {
		requests.Go(func() {
			for range 20 {
				assert.NoError(t, f.buyEcho(agent))
				response, err := agent.Get(f.url + "/missing")
				if assert.NoError(t, err) {
					assert.Equal(t, http.StatusNotFound, response.StatusCode)
					assert.NoError(t, response.Body.Close())
				}
			}
		})
	}
	requests.Wait()
	require.NoError(t, f.buyEcho(agent))
	f.requireRevenue(16*20 + 1)
}

func TestTransportSpendsNoMoreThanItsLimits(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{})
	wallet := &x402.Wallet{Ledger: f.ledger, Key: f.payer, HoldAmount: 2*price + 1, MaxHolds: 2}
	require.ErrorIs(t, f.buyEcho(f.newAgent(x402.TransportOptions{Wallet: wallet, MaxPrice: price - 1})), x402.ErrPriceTooHigh)
	require.ErrorIs(t, f.buyEcho(f.newAgent(x402.TransportOptions{})), x402.ErrNoHold)
	agent := f.newAgent(x402.TransportOptions{Wallet: wallet})
	for range 4 {
		require.NoError(t, f.buyEcho(agent))
	}
	require.ErrorContains(t, f.buyEcho(agent), "MaxHolds of 2")
	f.requireRevenue(4)
}

func TestRestartedAgentContinuesItsHold(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{})
	options := x402.TransportOptions{Holds: []*protocol.Hold{f.openHold(client.HoldOptions{Amount: 6 * price})}}
	for range 3 {
		agent := f.newAgent(options)
		require.NoError(t, errors.Join(f.buyEcho(agent), f.buyEcho(agent)))
	}
	require.ErrorIs(t, f.buyEcho(f.newAgent(options)), x402.ErrNoHold)
	f.requireRevenue(6)
}

func TestRestartedAgentContinuesItsHoldWithConcurrentRequests(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{})
	const restartCount, requestCount = 8, 16
	options := x402.TransportOptions{Holds: []*protocol.Hold{f.openHold(client.HoldOptions{Amount: 1000 * price})}}
	require.NoError(t, f.buyEcho(f.newAgent(options)))
	for range restartCount {
		agent := f.newAgent(options)
		var requests sync.WaitGroup
		for range requestCount {
			requests.Go(func() { assert.NoError(t, f.buyEcho(agent)) })
		}
		requests.Wait()
		require.NoError(t, f.buyEcho(agent))
	}
	f.requireRevenue(1 + restartCount*(requestCount+1))
}

// repeatingProxy sends the next repeatCount requests twice, and loses each first response.
type repeatingProxy struct{ repeatCount int }

func (p *repeatingProxy) RoundTrip(request *http.Request) (*http.Response, error) {
	if p.repeatCount > 0 {
		p.repeatCount--
		lost := request.Clone(request.Context())
		lost.Body, _ = request.GetBody()
		response, err := http.DefaultTransport.RoundTrip(lost)
		if err != nil {
			return nil, err
		}
		_ = response.Body.Close()
	}
	return http.DefaultTransport.RoundTrip(request)
}

func TestRequestThatAProxyRepeatsIsServedAndPaidOnce(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{})
	proxy := &repeatingProxy{}
	agent := f.newAgent(x402.TransportOptions{Base: proxy, Holds: []*protocol.Hold{f.openHold(client.HoldOptions{Amount: 1000 * price})}})
	failed, err := agent.Get(f.url + "/missing")
	require.NoError(t, errors.Join(err, failed.Body.Close(), f.buyEcho(agent)))
	for _, repeatCount := range []int{1, 1000} {
		proxy.repeatCount = repeatCount
		require.ErrorContains(t, f.buyEcho(agent), "insufficient_voucher")
		proxy.repeatCount = 0
		require.NoError(t, f.buyEcho(agent))
	}
	f.requireRevenue(5)
}

func TestRestartedAgentSkipsAUsedUpHold(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{})
	options := x402.TransportOptions{Holds: []*protocol.Hold{f.openHold(client.HoldOptions{Amount: price}), f.openHold(client.HoldOptions{Amount: 100})}}
	require.NoError(t, errors.Join(f.buyEcho(f.newAgent(options)), f.buyEcho(f.newAgent(options))))
	f.requireRevenue(2)
}

func TestCaptureOmitsARequestThatFailsLater(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{})
	agent := f.newAgent(x402.TransportOptions{Holds: []*protocol.Hold{f.openHold(client.HoldOptions{Amount: 2 * price})}})
	require.NoError(t, f.buyEcho(agent))
	f.onRequest.Store(new(func() { assert.NoError(t, f.server.Load().CaptureAll(t.Context())) }))
	response, err := agent.Get(f.url + "/missing")
	require.NoError(t, errors.Join(err, response.Body.Close()))
	f.requireRevenue(1)
}

func TestRequestInFlightDoesNotDelayTheLastCaptureUntilTheExpiry(t *testing.T) {
	const holdDuration = 36 * time.Second // Requests are accepted for 20 s.
	f := newFixture(t, x402.ServerOptions{CaptureMargin: 16 * time.Second})
	hold := f.openHold(client.HoldOptions{Amount: 100, Duration: holdDuration})
	agent := f.newAgent(x402.TransportOptions{Holds: []*protocol.Hold{hold}})
	require.NoError(t, f.buyEcho(agent))
	f.onRequest.Store(new(func() {
		assert.Eventually(t, func() bool {
			state, err := f.ledger.GetHold(t.Context(), hold)
			return err == nil && !state.IsOpen()
		}, time.Until(hold.Expiry.Time()), 200*time.Millisecond)
	}))
	require.ErrorContains(t, f.buyEcho(agent), "the last capture of the hold has preceded the response")
	require.NoError(t, f.server.Load().CaptureAll(t.Context()))
	f.waitForBalance(protocol.DevelopmentBalance + price)
}

func TestRequestThatACrashInterruptsIsPaidOnce(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{})
	agent := f.newAgent(x402.TransportOptions{Holds: []*protocol.Hold{f.openHold(client.HoldOptions{Amount: 100})}})
	require.NoError(t, f.buyEcho(agent))
	crashDirectory := t.TempDir()
	f.onRequest.Store(new(func() {
		assert.NoError(t, os.CopyFS(crashDirectory, os.DirFS(f.options.Directory)))
		panic(http.ErrAbortHandler)
	}))
	require.Error(t, f.buyEcho(agent))
	require.NoError(t, f.server.Load().Close())
	f.startServer(crashDirectory)
	require.NoError(t, errors.Join(f.buyEcho(agent), f.buyEcho(agent)))
	f.requireRevenue(3)
}

func TestServerClosesAHoldBeforeItsExpiry(t *testing.T) {
	f := newFixture(t, x402.ServerOptions{CaptureMargin: time.Hour})
	hold := f.openHold(client.HoldOptions{Amount: 100, Duration: 2 * time.Hour})
	agent := f.newAgent(x402.TransportOptions{Holds: []*protocol.Hold{hold}})
	require.NoError(t, f.buyEcho(agent))
	require.NoError(t, f.server.Load().Close())
	f.options.CaptureMargin = 3 * time.Hour
	f.startServer(f.options.Directory)
	require.ErrorContains(t, f.buyEcho(agent), "unusable_hold")
	require.ErrorIs(t, f.buyEcho(agent), x402.ErrNoHold)
	require.Eventually(t, func() bool {
		payer, err := f.ledger.GetBalance(t.Context(), hold.Payer)
		return err == nil && payer.Amount == protocol.DevelopmentBalance-price-2
	}, time.Minute, 50*time.Millisecond)
}
