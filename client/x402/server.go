package x402

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// Defaults of ServerOptions.
const (
	DefaultCaptureInterval = time.Minute
	DefaultCaptureMargin   = 10 * time.Minute
)

const (
	// holdReadTimeout bounds the first request of a hold, which waits for the ledger.
	holdReadTimeout = 10 * time.Second
	// maxHoldReads bounds the concurrent reads of unknown holds and of PayTo, which anyone can cause.
	maxHoldReads = 128
	// capacityTimeout bounds the wait of a new hold for the captures, and is followed by the check of any request.
	capacityTimeout = 10 * time.Second
	capacityTick    = 50 * time.Millisecond
)

// ErrUncollected reports that PayTo has not got the price of some served requests.
var ErrUncollected = errors.New("charges were not collected")

// ErrCollectionUnknown reports a hold that has closed while the outcome of its capture was unknown. The history of PayTo has it.
var ErrCollectionUnknown = errors.New("charges may or may not have been collected")

var errNoAccount = errors.New("the seller cannot collect the price")

// ServerOptions configures a Server.
type ServerOptions struct {
	Ledger *client.Client
	// CaptureKey signs the captures. It can pay only PayTo.
	CaptureKey *protocol.SigningKey
	// PayTo gets the payments. The default is the account of CaptureKey. Until it has an account, a request that costs less
	// than the account price gets 503, because that price would exceed its capture.
	PayTo *protocol.Address
	// Directory keeps the vouchers. Only one server may use it, and each directory needs its own CaptureKey: two would
	// both accept one voucher.
	Directory string
	// CaptureInterval is the time between two captures of one hold. It is longer if the hold's reserve lacks that many fees.
	CaptureInterval time.Duration
	// CaptureMargin is the time before a hold's expiry at which the server refuses and closes it. A server that is down
	// for longer can lose the vouchers that it has not captured.
	CaptureMargin time.Duration
	// Logger gets failed captures. The default is slog.Default.
	Logger *slog.Logger
}

// Server charges for HTTP requests. It stores each voucher before the handler runs, and captures in the background. It is
// safe for concurrent use.
type Server struct {
	options   ServerOptions
	offer     requirements // Without Amount.
	store     *store
	holdReads *semaphore.Weighted
	capturer  *capturer
	// capacityWait orders the calls of waitForCapacity, and pendingHoldCount counts the reads that have followed them.
	capacityWait     *semaphore.Weighted
	pendingHoldCount atomic.Int64
	// hasAccount is set once PayTo is proved to have an account, which is never deleted.
	hasAccount atomic.Bool

	mutex    sync.Mutex
	sessions map[string]*session // By hold id.
	// finished has the sessions with buffered responses.
	finished map[*session]bool
}

// NewServer loads the vouchers in options.Directory, without waiting for the ledger. The caller must Close it.
func NewServer(options ServerOptions) (*Server, error) {
	return newServer(options, func(filesystem storage.FS) storage.FS { return filesystem })
}

func newServer(options ServerOptions, wrapFS func(storage.FS) storage.FS) (*Server, error) {
	if options.Ledger == nil || options.CaptureKey == nil || options.Directory == "" {
		return nil, errors.New("the options Ledger, CaptureKey and Directory are required")
	}
	if options.CaptureInterval < 0 || options.CaptureMargin < 0 || options.CaptureMargin > protocol.MaxHoldDuration {
		return nil, fmt.Errorf("CaptureInterval is %s and CaptureMargin is %s, expected 0 to %s", options.CaptureInterval, options.CaptureMargin, protocol.MaxHoldDuration)
	}
	options.CaptureInterval, options.CaptureMargin = cmp.Or(options.CaptureInterval, DefaultCaptureInterval), cmp.Or(options.CaptureMargin, DefaultCaptureMargin)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	captureKey := protocol.Address(options.CaptureKey.Public())
	s := &Server{options: options, holdReads: semaphore.NewWeighted(maxHoldReads), capacityWait: semaphore.NewWeighted(1), sessions: map[string]*session{}, finished: map[*session]bool{}, offer: requirements{
		Scheme: scheme, Network: formatNetwork(options.Ledger.GetNetworkID()), Asset: asset, PayTo: *cmp.Or(options.PayTo, &captureKey),
		MaxTimeoutSeconds: int(protocol.ExecutionWindow.Seconds()),
		Extra:             extra{CaptureKey: captureKey, CaptureMarginSeconds: uint32(math.Ceil(options.CaptureMargin.Seconds()))},
	}}
	store, records, err := openStore(options.Directory, wrapFS)
	if err != nil {
		return nil, err
	}
	for _, record := range records {
		terms, err := protocol.ParseHold(record.Hold)
		if err == nil && !record.IsClosed && !s.isOwnHold(terms) {
			err = fmt.Errorf("it has vouchers for capture key %s and payees %v, expected %s and %s", terms.CaptureKey, terms.Payees, captureKey, s.offer.PayTo)
		}
		if err != nil {
			return nil, errors.Join(fmt.Errorf("%s: %w", options.Directory, err), store.close())
		}
		if s.addSession(record, terms); cmp.Or(record.Network, s.offer.Network) == s.offer.Network && record.ProvedPayee != nil && *record.ProvedPayee == s.offer.PayTo {
			s.hasAccount.Store(true)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.store = store
	s.capturer = startCapturer(s)
	return s, nil
}

func (s *Server) addSession(record sessionRecord, terms *protocol.Hold) {
	session := newSession(record, terms)
	s.sessions[record.Hold], session.shard, session.isUnverified = session, s.options.Ledger.GetShard(terms.Payer), record.Network != s.offer.Network
}

// CaptureAll captures what each hold owes, and waits until that is committed. A hold stays open if it can buy more requests,
// and its reserve covers another capture. ErrUncollected and ErrCollectionUnknown cover all captures since the previous call,
// also those in the background and before a restart.
func (s *Server) CaptureAll(ctx context.Context) error { return s.capturer.captureAll(ctx) }

// Close stops the captures. The next Server with the same Directory continues them. A request in flight gets 503, so shut
// the HTTP server down first.
func (s *Server) Close() error {
	s.capturer.stop()
	s.queueFinished(0)
	return s.store.close()
}

func (s *Server) isOwnHold(terms *protocol.Hold) bool {
	return terms.CaptureKey == s.offer.Extra.CaptureKey && terms.VoucherKey != nil && slices.Contains(terms.Payees, s.offer.PayTo)
}

func (s *Server) isExpiring(terms *protocol.Hold) bool {
	return time.Until(terms.Expiry.Time()) < s.options.CaptureMargin
}

// updateClosing stops the requests of a hold that is used up or about to expire, or whose reserve does not cover the fee of its
// last capture. A scheduled upgrade counts, so that capture precedes its activation. The caller holds the mutex.
func (s *Server) updateClosing(session *session) {
	session.IsClosing = session.IsClosing || session.getCapturableTotal() == session.terms.Amount || s.isExpiring(session.terms) ||
		session.ChargeReserve < s.options.Ledger.GetFees(1)
}

// checkPayee fails unless a capture of price costs only its fee.
func (s *Server) checkPayee(ctx context.Context, price protocol.Amount) error {
	if s.hasAccount.Load() || price >= s.options.Ledger.GetPriceLimits().AccountPrice {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, holdReadTimeout)
	defer cancel()
	if err := s.holdReads.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.holdReads.Release(1)
	balance, err := s.options.Ledger.GetBalance(ctx, s.offer.PayTo)
	if err != nil {
		return err
	}
	if balance.Exists {
		s.hasAccount.Store(true)
	} else if accountPrice := s.options.Ledger.GetPriceLimits().AccountPrice; price < accountPrice {
		return fmt.Errorf("%w of %d, because %s has no account; a payment of at least %d to that address creates it", errNoAccount, price, s.offer.PayTo, accountPrice)
	}
	return nil
}

// RequirePayment returns a handler that reserves price before it calls next, and charges it when next begins a response with
// a status below 400. Until then, the context of next outlives a disconnected client by half a margin. It panics if price is 0.
func (s *Server) RequirePayment(price protocol.Amount, next http.Handler) http.Handler {
	if price == 0 {
		panic("x402: price is 0, expected at least 1")
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Add("Access-Control-Expose-Headers", HeaderRequired+", "+HeaderResponse+", "+headerMethod)
		writer.Header().Set("Cache-Control", "private, no-store")
		offer, header := s.offer, request.Header.Get(HeaderSignature)
		if offer.Amount = price; header == "" {
			if err := s.checkPayee(request.Context(), price); err != nil { // The client would open a hold in vain.
				s.writeFailure(writer, err)
			} else {
				writeRefusal(writer, request, offer, reasonNoPayment)
			}
			return
		}
		var payment paymentPayload
		if err := decodeHeader(header, &payment); err != nil || payment.Version != protocolVersion || payment.Payload.Voucher == nil {
			http.Error(writer, fmt.Sprintf("%s is not an x402 payload of version %d with a hold and a voucher", HeaderSignature, protocolVersion), http.StatusBadRequest)
			return
		}
		if payment.Accepted.Extra = offer.Extra; payment.Accepted != offer {
			writeRefusal(writer, request, offer, reasonRequirements)
			return
		}
		accepted, reason, err := s.acceptPayment(request.Context(), payment.Payload, &offer)
		switch {
		case err != nil:
			s.writeFailure(writer, err)
		case reason != "":
			writeRefusal(writer, request, offer, reason)
		default:
			(&paidWriter{ResponseWriter: writer, server: s, request: accepted}).serveRequest(request, next)
		}
	})
}

func (s *Server) writeFailure(writer http.ResponseWriter, err error) {
	s.options.Logger.Warn("payment check failed", "error", err)
	text := "the payment could not be checked, and nothing was charged"
	if errors.Is(err, errNoAccount) || errors.Is(err, errBacklog) || errors.Is(err, errHoldClosed) || errors.Is(err, errBodyLate) {
		text = err.Error()
	}
	writer.Header().Set(HeaderResponse, encodeHeader(settlementResponse{ErrorReason: reasonNotServed, Network: s.offer.Network}))
	http.Error(writer, text, http.StatusServiceUnavailable)
}

func writeRefusal(writer http.ResponseWriter, request *http.Request, offer requirements, reason string) {
	url := "http://" + request.Host + request.URL.EscapedPath()
	if request.TLS != nil {
		url = "https://" + request.Host + request.URL.EscapedPath()
	}
	required := paymentRequired{Version: protocolVersion, Error: reason, Resource: resource{url}, Accepts: []json.RawMessage{encodeJSON(offer)}}
	if writer.Header().Set(HeaderRequired, encodeHeader(required)); reason != reasonNoPayment {
		writer.Header().Set(HeaderResponse, encodeHeader(settlementResponse{ErrorReason: reason, Network: offer.Network}))
	}
	writer.Header().Set(headerMethod, request.Method)
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(http.StatusPaymentRequired)
	_, _ = writer.Write(encodeJSON(required)) // The client has gone.
}

// acceptPayment syncs the voucher and reserves offer.Amount, or returns the reason for a refusal. It may add the session's state to offer.
func (s *Server) acceptPayment(ctx context.Context, payment commitment, offer *requirements) (request *paidRequest, reason string, _ error) {
	session, reason, err := s.findSession(ctx, payment)
	if session == nil {
		return nil, reason, err
	}
	if err := s.checkPayee(ctx, offer.Amount); err != nil {
		return nil, "", err
	}
	s.mutex.Lock()
	if s.updateClosing(session); s.hasAccount.Load() {
		session.ProvedPayee = &s.offer.PayTo
	}
	if !session.IsClosing {
		err = s.capturer.schedule.admitRequest(session, time.Now())
	}
	if err == nil {
		request, reason = session.acceptRequest(payment.Voucher, offer.Amount)
	}
	if request == nil {
		if reason == reasonAmount {
			offer.Extra.Charged, offer.Extra.LastVoucher = session.Charged+session.reserved, session.Voucher
		}
		s.mutex.Unlock()
		return nil, reason, err
	}
	write := s.store.queueRecord(&session.sessionRecord, true)
	s.mutex.Unlock()
	if err := write.waitForSync(); err != nil {
		s.finishRequest(request, !request.isCharged)
		return nil, "", err
	}
	return request, "", nil
}

// findSession checks the voucher's signature, and reads a hold that the server does not know.
func (s *Server) findSession(ctx context.Context, payment commitment) (_ *session, reason string, _ error) {
	s.mutex.Lock()
	known := s.sessions[payment.Hold]
	s.mutex.Unlock()
	var terms *protocol.Hold
	if known != nil {
		terms = known.terms
	} else if terms, _ = protocol.ParseHold(payment.Hold); terms == nil || !s.isOwnHold(terms) || s.isExpiring(terms) {
		return nil, reasonHold, nil
	}
	if payment.Voucher.VerifySignature(terms) != nil {
		return nil, reasonSignature, nil
	}
	if known != nil {
		return known, "", nil
	}
	s.waitForCapacity(ctx, terms)
	s.pendingHoldCount.Add(1)
	defer s.pendingHoldCount.Add(-1)
	ctx, cancel := context.WithTimeout(ctx, holdReadTimeout)
	defer cancel()
	if err := s.holdReads.Acquire(ctx, 1); err != nil {
		return nil, "", err
	}
	defer s.holdReads.Release(1)
	return s.openSession(ctx, terms)
}

// waitForCapacity slows new holds to the rate of captures, in the order of their arrival. A refusal would waste the read of the hold.
func (s *Server) waitForCapacity(ctx context.Context, terms *protocol.Hold) {
	ctx, cancel := context.WithTimeout(ctx, capacityTimeout)
	defer cancel()
	if s.capacityWait.Acquire(ctx, 1) != nil {
		return
	}
	defer s.capacityWait.Release(1)
	for {
		s.mutex.Lock()
		hasCapacity := s.capturer.schedule.hasCapacity(terms, int(s.pendingHoldCount.Load()), time.Now())
		if s.mutex.Unlock(); hasCapacity || !realtime.Sleep(ctx, capacityTick) {
			return
		}
	}
}

// openSession uses the canonical id, so that another spelling of a hold gets the same session.
func (s *Server) openSession(ctx context.Context, terms *protocol.Hold) (_ *session, reason string, _ error) {
	state, err := s.options.Ledger.AwaitHold(ctx, terms)
	if err != nil {
		return nil, "", err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	id := terms.String()
	if s.sessions[id] == nil {
		if !state.IsOpen() && state.Payer.BlockTime <= terms.OpenTime.Add(protocol.ExecutionWindow) { // A client never returns to a refused hold.
			return nil, "", errors.New("the hold is absent, but its open may still execute")
		}
		if !state.IsOpen() || state.ChargeReserve < s.options.Ledger.GetFees(1) { // The last capture's fee could exceed the revenue.
			return nil, reasonHold, nil
		}
		captured := terms.Amount - state.Remaining
		s.addSession(sessionRecord{Hold: id, Network: s.offer.Network, Charged: captured, Captured: captured, ChargeReserve: state.ChargeReserve}, terms)
	}
	return s.sessions[id], "", nil
}

// chargeRequest returns nil once the charge survives a kill. It waits for no fsync, during which a kill would charge
// the request without a response.
func (s *Server) chargeRequest(request *paidRequest) error {
	session := request.session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if request.isCharged {
		return nil
	}
	if session.isTotalFinal {
		return errHoldClosed
	}
	request.startCharge()
	write := s.store.queueRecord(&session.sessionRecord, false)
	s.mutex.Unlock()
	err := write.waitForWrite(session.Hold)
	s.mutex.Lock()
	if request.finishCharge(err == nil); request.isCharged {
		return nil
	}
	s.store.queueRecord(&session.sessionRecord, false)
	return cmp.Or(err, errHoldClosed)
}

func (s *Server) finishRequest(request *paidRequest, isAnswered bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if request.finishRequest(isAnswered); isAnswered {
		s.finished[request.session] = true
	}
}

// queueFinished records the ends of the requests that finished at least minAge ago. net/http sends a short response only after its
// handler has returned, and a kill until then must leave the voucher repeatable. If an end is lost, it buys one repetition.
func (s *Server) queueFinished(minAge time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cutoff := time.Now().Add(-minAge)
	for session := range s.finished {
		if session.markServed(cutoff); len(session.buffered) == 0 {
			delete(s.finished, session)
		}
		if s.sessions[session.Hold] == session {
			s.store.queueRecord(&session.sessionRecord, false)
		}
	}
}
