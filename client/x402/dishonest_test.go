package x402

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/protocol"
)

// dishonestServer gives random answers, and keeps every voucher. It is an http.RoundTripper.
type dishonestServer struct {
	offers []requirements
	// canRedirect adds redirects without a settlement, which claim to be free.
	canRedirect bool

	mutex    sync.Mutex
	random   *rand.Rand
	vouchers map[string][]*protocol.Voucher // By hold.
}

func (s *dishonestServer) RoundTrip(request *http.Request) (*http.Response, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	offer := s.offers[s.random.IntN(len(s.offers))]
	response := &http.Response{StatusCode: http.StatusPaymentRequired, Header: http.Header{}, Body: http.NoBody}
	var payload paymentPayload
	if decodeHeader(request.Header.Get(HeaderSignature), &payload) == nil {
		s.vouchers[payload.Payload.Hold] = append(s.vouchers[payload.Payload.Hold], payload.Payload.Voucher)
		vouchers := s.vouchers[payload.Payload.Hold]
		offer.Extra.Charged, offer.Extra.LastVoucher = protocol.MaxAmount, vouchers[max(len(vouchers)-1-s.random.IntN(4), 0)]
		var settlement settlementResponse
		switch draw := s.random.IntN(100); {
		case draw < 2:
			return nil, errors.New("connection reset")
		case draw < 4:
			settlement.ErrorReason = reasonNotServed
		case draw < 7:
			settlement.ErrorReason = reasonHold
		case draw < 20:
			settlement.Success, response.StatusCode = true, http.StatusOK
		case draw >= 70 && s.canRedirect:
			return &http.Response{StatusCode: http.StatusFound, Header: http.Header{"Location": {"/"}}, Body: http.NoBody}, nil
		case draw < 40:
			settlement.Success, response.StatusCode = true, http.StatusFound
			response.Header.Set("Location", "/")
		default:
			settlement.ErrorReason = []string{reasonSequence, reasonAmount, reasonRequirements}[draw%3]
		}
		response.Header.Set(HeaderResponse, encodeHeader(settlement))
	}
	response.Header.Set(HeaderRequired, encodeHeader(paymentRequired{Version: protocolVersion, Accepts: []json.RawMessage{encodeJSON(offer)}}))
	return response, nil
}

func (s *dishonestServer) getCapturableSum() (sum protocol.Amount) {
	for _, vouchers := range s.vouchers {
		var highest protocol.Amount
		for _, voucher := range vouchers {
			highest = max(highest, voucher.Amount)
		}
		sum += highest
	}
	return sum
}

func TestDishonestServerGetsAtMostThePriceOfEachRequest(t *testing.T) {
	longtest.SkipIfShort(t)
	const price, roundCount = 5, 8
	options := TransportOptions{Network: protocol.NetworkID{1}, VoucherKey: protocol.DeriveDevelopmentKey(0), MaxPrice: price}
	var offers []requirements
	for index := range 8 {
		merchant := protocol.Address{byte(index % 2)}
		options.Holds = append(options.Holds, &protocol.Hold{
			Amount: protocol.Amount(1000 + index), Payees: []protocol.Address{merchant}, CaptureKey: merchant,
			VoucherKey: new(protocol.Address(options.VoucherKey.Public())), Expiry: protocol.NewTimestamp(time.Now().Add(time.Hour)),
		})
		offers = append(offers, requirements{Scheme: scheme, Network: formatNetwork(options.Network), Asset: asset, Amount: price, PayTo: merchant, Extra: extra{CaptureKey: merchant}})
	}
	var fullyPaidCount int
	for seed := range uint64(300) {
		server := &dishonestServer{offers: offers[:1+seed%2], canRedirect: seed >= 200, random: rand.New(rand.NewPCG(seed, 0)), vouchers: map[string][]*protocol.Voucher{}}
		options.Base = server
		var agent *http.Client
		var limit protocol.Amount
		for round := range roundCount {
			if round%(roundCount/2) == 0 { // The agent restarts.
				transport, err := NewTransport(options)
				require.NoError(t, err)
				agent = &http.Client{Transport: transport}
			}
			var requests sync.WaitGroup
			for range 1 + seed%3 {
				limit += price
				requests.Go(func() {
					if response, err := agent.Get("http://server.invalid/"); err == nil {
						_ = response.Body.Close()
					}
				})
			}
			requests.Wait()
			require.LessOrEqual(t, server.getCapturableSum(), limit, "seed %d, round %d", seed, round)
			if server.getCapturableSum() == limit {
				fullyPaidCount++
			}
		}
	}
	require.Positive(t, fullyPaidCount)
}
