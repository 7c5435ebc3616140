package x402

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
)

// maxPendingSize is the size of net/http's own buffer, below which no byte of a response leaves the process.
const maxPendingSize = 4 << 10

var errHoldClosed = errors.New("the last capture of the hold has preceded the response")

// paidWriter charges a request when its successful response begins, and withholds a response that it cannot charge.
type paidWriter struct {
	http.ResponseWriter
	server  *Server
	request *paidRequest
	input   *paidInput
	// status and pending are the handler's output before the response has begun.
	status   int
	pending  []byte
	hasBegun bool
	// isFinished is set before the handler's return if its response is a failure.
	isFinished bool
	// err is set if a 503 has replaced the handler's response.
	err error
}

func (w *paidWriter) serveRequest(request *http.Request, next http.Handler) {
	input, request, endInput := newPaidInput(request, w.request.session.terms.Expiry.Time(), w.server.options.CaptureMargin)
	defer endInput()
	w.input = input
	defer w.finishRequest()
	next.ServeHTTP(w, request)
	if w.status == 0 && !w.hasBegun { // net/http would report a handler that has given up as 200.
		w.err = input.getInterruption()
	}
	_ = w.beginResponse() // The client has gone, or has got 503.
}

// finishRequest acts once. After a panic, the response may not have begun.
func (w *paidWriter) finishRequest() {
	if !w.isFinished {
		w.isFinished = true
		w.server.finishRequest(w.request, w.hasBegun && (w.request.isCharged || !errors.Is(w.input.parent.Err(), context.Canceled)))
	}
}

// chargeRequest fails after the request's deadline, because the middleware that has set it answers with its own error.
func (w *paidWriter) chargeRequest() error {
	if err := cmp.Or(w.input.parent.Err(), w.input.ctx.Err()); errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return w.server.chargeRequest(w.request)
}

func (w *paidWriter) beginResponse() (err error) {
	if w.hasBegun {
		return w.err
	}
	w.hasBegun, w.status = true, cmp.Or(w.status, http.StatusOK)
	terms, header := w.request.session.terms, w.Header()
	settlement := settlementResponse{ErrorReason: reasonNotServed, Network: w.server.offer.Network, Payer: terms.Payer.String()}
	if w.status < http.StatusBadRequest {
		settlement.Success, settlement.ErrorReason = true, ""
		settlement.Amount, settlement.Transaction = w.request.price, fmt.Sprintf("%s:%d", terms.Hash(), w.request.sequence)
	}
	header.Set(HeaderResponse, encodeHeader(settlement))
	forbidSharedCaching(header)
	if settlement.Success && w.err == nil {
		w.err = w.chargeRequest()
	}
	if !settlement.Success || w.err != nil { // The client's next voucher may omit this price as soon as it has the header.
		w.finishRequest()
	}
	if w.err != nil {
		w.input.cancel(w.err)
		for name := range header { // A header such as Location or Set-Cookie may be what the request buys.
			if !strings.HasPrefix(name, "Access-Control-") {
				delete(header, name)
			}
		}
		w.server.writeFailure(w.ResponseWriter, w.err)
		return w.err
	}
	w.input.markBegun()
	if w.ResponseWriter.WriteHeader(w.status); len(w.pending) > 0 {
		_, err = w.ResponseWriter.Write(w.pending)
	}
	return err
}

// forbidSharedCaching keeps the handler's directives for the buyer's own cache.
func forbidSharedCaching(header http.Header) {
	directives := []string{"private"}
	for directive := range strings.SplitSeq(strings.Join(header.Values("Cache-Control"), ","), ",") {
		directive = strings.TrimSpace(directive)
		switch name, _, _ := strings.Cut(strings.ToLower(directive), "="); name {
		case "no-store", "no-cache", "max-age", "must-revalidate", "no-transform", "immutable", "stale-while-revalidate", "stale-if-error":
			if !strings.Contains(directive, `"`) { // A list of fields concerns shared caches.
				directives = append(directives, directive)
			}
		}
	}
	header.Set("Cache-Control", strings.Join(directives, ", "))
	for name := range header { // A proxy prefers these to Cache-Control.
		if name == "Surrogate-Control" || name == "X-Accel-Expires" || strings.HasSuffix(name, "-Cache-Control") {
			delete(header, name)
		}
	}
}

func (w *paidWriter) WriteHeader(status int) {
	switch {
	case w.hasBegun || w.status != 0:
	case status == http.StatusSwitchingProtocols:
		w.status = status
		w.Flush()
	case status < http.StatusOK:
		w.ResponseWriter.WriteHeader(status)
	default:
		w.status = status
	}
}

func (w *paidWriter) Write(data []byte) (int, error) {
	if w.status = cmp.Or(w.status, http.StatusOK); !w.hasBegun && len(w.pending)+len(data) < maxPendingSize {
		w.pending = append(w.pending, data...)
		return len(data), nil
	}
	if err := w.beginResponse(); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(data)
}

// Flush implements http.Flusher.
func (w *paidWriter) Flush() { _ = w.FlushError() } // The next Write reports a failure.

// FlushError serves http.ResponseController.
func (w *paidWriter) FlushError() error {
	if err := w.beginResponse(); err != nil {
		return err
	}
	return http.NewResponseController(w.ResponseWriter).Flush()
}

// Hijack implements http.Hijacker. A handler that takes the connection without a status has begun a successful response.
func (w *paidWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	if w.status != 0 {
		if err := w.beginResponse(); err != nil {
			return nil, nil, err
		}
	}
	connection, buffer, err := http.NewResponseController(w.ResponseWriter).Hijack()
	if err == nil && !w.hasBegun {
		if w.hasBegun, w.err = true, w.chargeRequest(); w.err != nil {
			return nil, nil, errors.Join(w.err, connection.Close())
		}
		w.input.markBegun()
	}
	return connection, buffer, err
}

// Unwrap serves http.ResponseController.
func (w *paidWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
