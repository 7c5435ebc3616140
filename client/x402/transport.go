package x402

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxAttempts bounds the new vouchers for one request. Of concurrent requests, each round serves at least one.
	maxAttempts = 64
	// maxOffers bounds the cache of prices.
	maxOffers = 4096
	// maxRepetitionDelay bounds the random delay after a stale voucher, which doubles with each attempt.
	maxRepetitionDelay = time.Second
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

// Transport is an http.RoundTripper that pays when a server answers 402. It remembers prices, so later requests take one
// round trip. Whatever a server answers, it gets at most the price of each request that the caller has made.
//
// A paid redirect is followed without a payment. If its target answers with 400 or more, the caller gets the paid redirect
// without its Location and body, and the response's Request is that of the target.
type Transport struct {
	options     TransportOptions
	opening     *semaphore.Weighted
	openedCount int // Guarded by opening.
	// pendingOpen has an unknown outcome. It is guarded by opening.
	pendingOpen *protocol.Transfer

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
	if redirect := findPaidRedirect(request); redirect != nil {
		return t.followPaidRedirect(request, redirect)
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
		if current, _ = t.signWithKnownHold(offer, findExposedChannel(request)); current.channel == nil { // Another query of the URL may be free.
			offer = nil
		}
	}
	for attempt, isFirst := 1, true; ; isFirst = false {
		response, next, err := t.sendAttempt(request, offer, current, isFirst)
		if next == nil {
			return response, err
		}
		previous := current
		if current = (payment{}); attempt < maxAttempts {
			current, err = t.signNextPayment(request, next, previous, attempt)
		}
		if current.channel == nil {
			if previous.channel != nil {
				previous.channel.releaseReservation(previous)
			}
			if err == nil {
				return response, nil
			}
		}
		if discardBody(response); err != nil {
			return nil, err
		}
		offer = next
		if !previous.isReused { // A refusal removes a reused voucher, so the caller's earlier requests bound those attempts.
			attempt++
		}
	}
}

// discardBody frees the connection of a response that the caller does not get.
func discardBody(response *http.Response) {
	_, _ = io.CopyN(io.Discard, response.Body, maxHeaderSize)
	_ = response.Body.Close()
}

// findPaidRedirect returns the response to a payment from which an http.Client has derived request, or nil.
func findPaidRedirect(request *http.Request) *http.Response {
	for cause := request.Response; cause != nil && cause.Request != nil; cause = cause.Request.Response {
		if cause.Request.Header.Get(HeaderSignature) != "" {
			return cause
		}
	}
	return nil
}

// exposedChannelKey is the context key of the channel whose voucher a free redirect has received.
type exposedChannelKey struct{}

// findExposedChannel returns the only channel that may pay for request, or nil for any. A server can capture a voucher that it has
// answered with a free redirect, so one call pays from one hold.
func findExposedChannel(request *http.Request) *channel {
	for cause := request.Response; cause != nil && cause.Request != nil; cause = cause.Request.Response {
		if exposed, isExposed := cause.Request.Context().Value(exposedChannelKey{}).(*channel); isExposed {
			return exposed
		}
	}
	return nil
}

// recordFreeRedirect takes a redirect that has ignored the payment of a cached price.
func (t *Transport) recordFreeRedirect(original *http.Request, response *http.Response, ignored payment) {
	t.mutex.Lock()
	delete(t.offers, getOfferKey(original))
	t.mutex.Unlock()
	if response.Request = original; ignored.getReservation() == 0 {
		ignored.channel.addUnconfirmed(ignored)
		return
	}
	ignored.channel.releaseReservation(ignored)
	response.Request = original.WithContext(context.WithValue(original.Context(), exposedChannelKey{}, ignored.channel))
}

// followPaidRedirect keeps a call that is charged from ending with a status of 400 or more.
func (t *Transport) followPaidRedirect(request *http.Request, redirect *http.Response) (*http.Response, error) {
	response, err := t.sendRequest(request)
	var settlement settlementResponse
	if err != nil || response.StatusCode < http.StatusBadRequest || decodeHeader(redirect.Header.Get(HeaderResponse), &settlement) != nil || !settlement.Success {
		return response, err
	}
	discardBody(response)
	result := *redirect
	result.Header, result.Body, result.ContentLength, result.Request = redirect.Header.Clone(), http.NoBody, 0, request
	for _, name := range []string{"Location", "Content-Length", "Set-Cookie"} { // The http.Client has applied them.
		result.Header.Del(name)
	}
	return &result, nil
}

func (t *Transport) sendRequest(request *http.Request) (*http.Response, error) {
	response, err := t.options.Base.RoundTrip(request)
	if err == nil {
		response.Request = request // For findPaidRedirect.
	}
	return response, err
}

// signNextPayment returns no payment and no error if the hold of previous cannot pay for offer. A server can capture a
// refused voucher too, so one request pays from one hold.
func (t *Transport) signNextPayment(request *http.Request, offer *requirements, previous payment, attempt int) (payment, error) {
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
		// Concurrent requests that repeat at once would overtake each other again.
		if !realtime.Sleep(request.Context(), rand.N(min(time.Millisecond<<min(attempt, 16)/4, maxRepetitionDelay))) {
			return payment{}, request.Context().Err()
		}
		next, _ := previous.channel.signPayment(offer, reservation)
		return next, nil
	}
	if exposed := findExposedChannel(request); exposed != nil {
		next, _ := t.signWithKnownHold(offer, exposed)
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
func (t *Transport) sendAttempt(original *http.Request, offer *requirements, current payment, isOfferCached bool) (response *http.Response, next *requirements, err error) {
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
		switch {
		case err == nil && isOfferCached && response.StatusCode/100 == 3 && response.Header.Get("Location") != "":
			t.recordFreeRedirect(original, response, current)
		case err == nil && response.StatusCode/100 == 4 && current.getReservation() > 0: // A proxy or a middleware has refused it.
			channel.releaseReservation(current)
		default:
			channel.addUnconfirmed(current)
		}
		return response, nil, err
	}
	if settlement.Success {
		if _, isUpgraded := response.Body.(io.Writer); !isUpgraded && response.Body != nil && response.Body != http.NoBody {
			response.Body = &paidBody{response.Body, original.Context(), sync.OnceFunc(func() { channel.addUnconfirmed(current) })}
		}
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

// paidBody reports a response that is cut before ctx ends. If a crash of the server has cut it, its voucher buys one free repetition.
type paidBody struct {
	io.ReadCloser
	ctx       context.Context
	onFailure func()
}

func (b *paidBody) Read(data []byte) (int, error) {
	count, err := b.ReadCloser.Read(data)
	if err != nil && !errors.Is(err, io.EOF) && b.ctx.Err() == nil {
		b.onFailure()
	}
	return count, err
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
	if signed, isSigned := t.signWithKnownHold(offer, nil); isSigned {
		return signed, nil
	}
	if err := t.opening.Acquire(ctx, 1); err != nil {
		return payment{}, err
	}
	defer t.opening.Release(1)
	for {
		if signed, isSigned := t.signWithKnownHold(offer, nil); isSigned {
			return signed, nil
		}
		if err := t.openHold(ctx, offer); err != nil {
			return payment{}, fmt.Errorf("%w: it costs %d for %s: %w", ErrNoHold, offer.Amount, offer.PayTo, err)
		}
	}
}

// signWithKnownHold uses only exposed, if that is set.
func (t *Transport) signWithKnownHold(offer *requirements, exposed *channel) (payment, bool) {
	if exposed != nil {
		return exposed.signPayment(offer, 0)
	}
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
