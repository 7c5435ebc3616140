package x402

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

var errBodyLate = errors.New("the request's body has arrived too close to the last capture of the hold")

// paidInput controls the context and the body of a request until its response begins. Otherwise a client could interrupt
// or delay a handler so that its work cannot be charged.
type paidInput struct {
	io.ReadCloser // The body.
	// parent is the context of the HTTP server, and ctx that of the handler.
	parent, ctx context.Context
	cancel      context.CancelCauseFunc
	// bodyDeadline leaves the handler a quarter of the margin before the last capture.
	bodyDeadline time.Time
	hasBegun     atomic.Bool
	// readError has been returned to the handler, and pendingError is the result of its next Read.
	readError    atomic.Pointer[error]
	pendingError error
}

// newPaidInput returns the request for the handler, and a function that ends its context. That context keeps the values and
// the deadline of the parent, but follows its cancellation only after half a margin, or once the response has begun.
func newPaidInput(request *http.Request, expiry time.Time, margin time.Duration) (*paidInput, *http.Request, func()) {
	input := &paidInput{ReadCloser: request.Body, parent: request.Context(), bodyDeadline: expiry.Add(-margin / 4 * 3)}
	ctx, cancelDeadline := context.WithoutCancel(input.parent), context.CancelFunc(func() {})
	if deadline, hasDeadline := input.parent.Deadline(); hasDeadline {
		ctx, cancelDeadline = context.WithDeadline(ctx, deadline)
	}
	input.ctx, input.cancel = context.WithCancelCause(ctx)
	lastCapture := time.AfterFunc(time.Until(expiry)-margin/2, func() {
		if !input.hasBegun.Load() {
			input.cancel(errHoldClosed)
		}
	})
	stopForwarding := context.AfterFunc(input.parent, func() {
		if !input.hasBegun.Load() {
			select {
			case <-time.After(margin / 2):
			case <-input.ctx.Done():
			}
		}
		input.forwardCancellation()
	})
	original := request
	if request = request.WithContext(input.ctx); request.Body != nil && request.Body != http.NoBody {
		request.Body = input
	}
	return input, request, func() {
		original.MultipartForm = request.MultipartForm // net/http removes the temporary files of only its own request.
		lastCapture.Stop()
		stopForwarding()
		input.cancel(nil)
		cancelDeadline()
	}
}

// forwardCancellation leaves an expired deadline to the handler's context, which reports context.DeadlineExceeded itself.
func (i *paidInput) forwardCancellation() {
	if errors.Is(i.parent.Err(), context.Canceled) {
		i.cancel(context.Cause(i.parent))
	}
}

// markBegun ends the control, because the charge is decided.
func (i *paidInput) markBegun() {
	i.hasBegun.Store(true)
	i.forwardCancellation()
}

// Read discards data that arrives too late for a charge. It never returns a failure together with data, because a
// decoder that needs no more data would succeed without reporting that failure to the handler.
func (i *paidInput) Read(data []byte) (count int, err error) {
	if err, i.pendingError = i.pendingError, nil; err == nil {
		count, err = i.ReadCloser.Read(data)
	}
	if !i.hasBegun.Load() {
		if i.ctx.Err() != nil {
			count, err = 0, context.Cause(i.ctx)
		} else if time.Now().After(i.bodyDeadline) {
			count, err = 0, errBodyLate
		}
	}
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, http.ErrBodyReadAfterClose) {
		if count > 0 {
			i.pendingError = err
			return count, nil
		}
		i.readError.Store(new(err))
	}
	return count, err
}

// getInterruption returns the cause for which a handler may have returned without doing its work, or nil.
func (i *paidInput) getInterruption() error {
	if err := i.readError.Load(); err != nil && i.ctx.Err() == nil {
		return *err
	}
	return context.Cause(i.ctx)
}
