package x402

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

// DefaultHoldDuration is the default of Wallet.HoldDuration.
const DefaultHoldDuration = time.Hour

const (
	// maxAttempts bounds the vouchers for one request. Of concurrent requests, each round serves at least one.
	maxAttempts = 64
	// maxOffers bounds the cache of prices.
	maxOffers = 4096
	// maxCaptureMargin bounds the time by which a server can prolong a new hold.
	maxCaptureMargin = 24 * time.Hour
)

// Errors of a Transport, after which an honest server has charged nothing.
var (
	ErrPriceTooHigh = errors.New("the price exceeds MaxPrice")
	ErrNoHold       = errors.New("no hold can pay for the request")
)

// TransportOptions configures a Transport. It needs Holds, a Wallet or both.
type TransportOptions struct {
	// Base sends the requests. The default is http.DefaultTransport.
	Base http.RoundTripper
	// Network is the only one on which the Transport pays.
	Network protocol.NetworkID
	// VoucherKey signs the vouchers. It needs no account, and can spend only the holds.
	VoucherKey *protocol.SigningKey
	// MaxPrice is the most that one request may cost.
	MaxPrice protocol.Amount
	// Holds have been opened for VoucherKey. Only one process at a time may use each.
	Holds []*protocol.Hold
	// Wallet, if set, opens a hold when none can pay.
	Wallet *Wallet
}

// Wallet lets a Transport open holds for any server that asks for payment.
type Wallet struct {
	Ledger *client.Client
	Key    *protocol.SigningKey
	// HoldAmount is the amount of each hold.
	HoldAmount protocol.Amount
	// HoldDuration is the time for which each buys requests.
	HoldDuration time.Duration
	// MaxHolds bounds the holds that the Transport opens, and so what it spends. The default is 1.
	MaxHolds int
}

// Transport is an http.RoundTripper that pays when a server answers 402. It remembers prices, so later requests take one
// round trip. Whatever a server answers, it gets at most the price of each request that the caller has made: a redirect of
// a paid request is sent without a payment.
type Transport struct {
	options     TransportOptions
	opening     *semaphore.Weighted
	openedCount int // Guarded by opening.

	mutex    sync.Mutex
	channels []*channel
	offers   map[string]*requirements // By getOfferKey.
}

// NewTransport contacts no node.
func NewTransport(options TransportOptions) (*Transport, error) {
	if options.VoucherKey == nil || options.MaxPrice == 0 || options.Network == (protocol.NetworkID{}) {
		return nil, errors.New("the options Network, VoucherKey and MaxPrice are required")
	}
	if wallet := options.Wallet; wallet != nil && (wallet.Ledger == nil || wallet.Key == nil || wallet.HoldAmount == 0 || wallet.Ledger.GetNetworkID() != options.Network) {
		return nil, errors.New("a Wallet needs a Key, a HoldAmount and a Ledger of the same Network")
	}
	t := &Transport{options: options, opening: semaphore.NewWeighted(1), offers: map[string]*requirements{}}
	if options.Base == nil {
		t.options.Base = http.DefaultTransport
	}
	for index, hold := range options.Holds {
		if hold.VoucherKey == nil || *hold.VoucherKey != options.VoucherKey.Public() {
			return nil, fmt.Errorf("hold %d does not have the voucher key %s", index, protocol.Address(options.VoucherKey.Public()))
		}
		t.channels = append(t.channels, newChannel(options.VoucherKey, hold))
	}
	return t, nil
}

func getOfferKey(request *http.Request) string {
	return request.Method + " " + request.URL.Scheme + "://" + request.URL.Host + request.URL.EscapedPath()
}

// RoundTrip implements http.RoundTripper. It returns a 402 that no further voucher can change.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	if isRedirectOfPaidRequest(request) {
		return t.sendRequest(request)
	}
	request, err := makeRepeatable(request)
	if err != nil {
		return nil, err
	}
	t.mutex.Lock()
	offer := t.offers[getOfferKey(request)]
	t.mutex.Unlock()
	var current payment
	if offer != nil {
		if current, err = t.signPayment(request.Context(), offer); err != nil {
			return nil, err
		}
	}
	for attempt := 1; ; attempt++ {
		response, next, err := t.sendAttempt(request, offer, current)
		if next == nil || attempt == maxAttempts {
			return response, err
		}
		previous := current
		if current, err = t.signNextPayment(request, next, previous); current.channel == nil {
			if previous.channel != nil {
				previous.channel.releaseReservation(previous)
			}
			if err == nil {
				return response, nil
			}
		}
		_, _ = io.CopyN(io.Discard, response.Body, maxHeaderSize) // It frees the connection.
		if _ = response.Body.Close(); err != nil {
			return nil, err
		}
		offer = next
	}
}

// isRedirectOfPaidRequest reports whether an http.Client has derived request from one with a payment.
func isRedirectOfPaidRequest(request *http.Request) bool {
	for cause := request.Response; cause != nil && cause.Request != nil; cause = cause.Request.Response {
		if cause.Request.Header.Get(HeaderSignature) != "" {
			return true
		}
	}
	return false
}

func (t *Transport) sendRequest(request *http.Request) (*http.Response, error) {
	response, err := t.options.Base.RoundTrip(request)
	if err == nil {
		response.Request = request // For isRedirectOfPaidRequest.
	}
	return response, err
}

// signNextPayment returns no payment and no error if the hold of previous cannot pay for offer. A server can capture a
// refused voucher too, so one request pays from one hold.
func (t *Transport) signNextPayment(request *http.Request, offer *requirements, previous payment) (payment, error) {
	if offer.Amount > t.options.MaxPrice {
		return payment{}, fmt.Errorf("%w: it is %d, expected at most %d", ErrPriceTooHigh, offer.Amount, t.options.MaxPrice)
	}
	t.mutex.Lock()
	if len(t.offers) == maxOffers {
		clear(t.offers)
	}
	t.offers[getOfferKey(request)] = offer
	t.mutex.Unlock()
	if reservation := previous.getReservation(); reservation > 0 {
		next, _ := previous.channel.signPayment(offer, reservation)
		return next, nil
	}
	return t.signPayment(request.Context(), offer)
}

// makeRepeatable returns request, or a copy whose body is in memory. It closes the original body.
func makeRepeatable(request *http.Request) (*http.Request, error) {
	if request.Body == nil || request.Body == http.NoBody {
		return request, nil
	}
	defer request.Body.Close()
	if request.GetBody != nil {
		return request, nil
	}
	body, err := io.ReadAll(request.Body)
	request = request.Clone(request.Context())
	request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
	return request, err
}

// sendAttempt sends original with current, if offer is set. It returns the offer for a further attempt, or nil.
func (t *Transport) sendAttempt(original *http.Request, offer *requirements, current payment) (response *http.Response, next *requirements, err error) {
	request, channel := original.Clone(original.Context()), current.channel
	if offer != nil {
		request.Header.Set(HeaderSignature, encodeHeader(paymentPayload{protocolVersion, *offer, commitment{channel.id, current.voucher}}))
	}
	if request.GetBody != nil {
		request.Body, err = request.GetBody()
	}
	if err == nil {
		response, err = t.sendRequest(request)
	}
	if offer == nil {
		if err == nil {
			next, _ = t.readOffer(response)
		}
		return response, next, err
	}
	var settlement settlementResponse
	if err != nil || decodeHeader(response.Header.Get(HeaderResponse), &settlement) != nil {
		channel.addUnconfirmed(current)
		return response, nil, err
	}
	if settlement.Success {
		return response, nil, nil
	}
	next, state := t.readOffer(response)
	switch reason := settlement.ErrorReason; {
	case next == nil:
	case reason == reasonHold:
		channel.markRefused()
		return response, next, nil
	case reason == reasonSequence, reason == reasonRequirements && *next != *offer:
		return response, next, nil
	case reason == reasonAmount && (channel.addEarlierCharges(current, state) || current.getReservation() == 0):
		return response, next, nil
	case reason == reasonAmount: // A proxy or net/http has sent a request twice. The reservation pays for the lost response.
		return response, nil, nil
	}
	channel.releaseReservation(current)
	return response, nil, nil
}

// readOffer returns the requirements of a 402 that the Transport can meet, and separately their fields about one hold.
func (t *Transport) readOffer(response *http.Response) (_ *requirements, state extra) {
	var required paymentRequired
	if response.StatusCode != http.StatusPaymentRequired || decodeHeader(response.Header.Get(HeaderRequired), &required) != nil || required.Version != protocolVersion {
		return nil, state
	}
	for _, data := range required.Accepts {
		var offer requirements
		if json.Unmarshal(data, &offer) == nil && offer.Scheme == scheme && offer.Network == formatNetwork(t.options.Network) && offer.Asset == asset && offer.Amount > 0 {
			state = offer.Extra
			offer.Extra.Charged, offer.Extra.LastVoucher = 0, nil
			return &offer, state
		}
	}
	return nil, state
}

func (t *Transport) signPayment(ctx context.Context, offer *requirements) (payment, error) {
	if signed, isSigned := t.signWithKnownHold(offer); isSigned {
		return signed, nil
	}
	if err := t.opening.Acquire(ctx, 1); err != nil {
		return payment{}, err
	}
	defer t.opening.Release(1)
	for {
		if signed, isSigned := t.signWithKnownHold(offer); isSigned {
			return signed, nil
		}
		if err := t.openHold(ctx, offer); err != nil {
			return payment{}, fmt.Errorf("%w: it costs %d for %s: %w", ErrNoHold, offer.Amount, offer.PayTo, err)
		}
	}
}

func (t *Transport) signWithKnownHold(offer *requirements) (payment, bool) {
	t.mutex.Lock()
	channels := t.channels
	t.mutex.Unlock()
	for _, channel := range channels {
		if signed, isSigned := channel.signPayment(offer, 0); isSigned {
			return signed, true
		}
	}
	return payment{}, false
}

func (t *Transport) openHold(ctx context.Context, offer *requirements) error {
	wallet, margin := t.options.Wallet, time.Duration(offer.Extra.CaptureMarginSeconds)*time.Second
	switch {
	case wallet == nil:
		return errors.New("each hold is for another server, used up, about to expire or refused, and there is no Wallet")
	case t.openedCount >= cmp.Or(wallet.MaxHolds, 1):
		return fmt.Errorf("the Wallet has opened its MaxHolds of %d", t.openedCount)
	case offer.Amount > wallet.HoldAmount || margin > maxCaptureMargin:
		return fmt.Errorf("HoldAmount is %d and the server's margin is %s, expected at least the price and at most %s", wallet.HoldAmount, margin, maxCaptureMargin)
	}
	hold, _, err := wallet.Ledger.OpenHold(ctx, wallet.Key, client.HoldOptions{
		Amount: wallet.HoldAmount, Payees: []protocol.Address{offer.PayTo}, Duration: cmp.Or(wallet.HoldDuration, DefaultHoldDuration) + getClientMargin(offer),
		CaptureKey: &offer.Extra.CaptureKey, VoucherKey: new(protocol.Address(t.options.VoucherKey.Public())),
	})
	if err == nil || errors.Is(err, client.ErrOutcomeUnknown) { // The server refuses a hold whose open has not executed.
		t.openedCount++
		t.mutex.Lock()
		defer t.mutex.Unlock()
		current := slices.DeleteFunc(slices.Clone(t.channels), func(c *channel) bool { return time.Now().After(c.terms.Expiry.Time()) })
		t.channels = slices.Concat(current, []*channel{newChannel(t.options.VoucherKey, hold)})
	}
	return err
}
