package api

import (
	"context"
	"net/http"
	"time"
)

// maxWriteBytes is the part of a response that a client must read within IOTimeout: about 210 kbit/s.
const maxWriteBytes = 256 << 10

// LimitUnreadResponses bounds the duration and the number of the responses of next that wait for their client outside
// a class of calls, such as refusals. Beyond the client's share, it resets the stream instead.
func LimitUnreadResponses(next http.Handler) http.Handler {
	return limitResponses(next, newClientSlots(maxCalls, 0))
}

// limitWriteTime aborts the call of a client that stops reading. The call must already hold a slot.
func limitWriteTime(next http.Handler) http.Handler {
	return limitResponses(next, nil)
}

// limitResponses gives each write of next a deadline. It flushes the rest of an HTTP/2 response itself, within one of
// slots unless that is nil, because the server would wait for flow control without a bound on the number of streams.
func limitResponses(next http.Handler, slots *clientSlots) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if outer, isLimited := writer.(*deadlineWriter); isLimited {
			writer, outer.isReplaced = outer.ResponseWriter, true
		}
		limited := &deadlineWriter{ResponseWriter: writer, ctx: request.Context(), controller: http.NewResponseController(writer)}
		next.ServeHTTP(limited, request)
		switch {
		case limited.isReplaced:
		case request.ProtoMajor == 1 || !limited.hasBody: // For what the server writes after the handler has returned.
			_ = limited.controller.SetWriteDeadline(time.Now().Add(IOTimeout))
		case !limited.hasUnflushedData:
		case slots == nil:
			limited.Flush()
		case !slots.runInSlot(writer, request, func(*http.Request) { limited.Flush() }):
			panic(http.ErrAbortHandler)
		}
	})
}

// deadlineWriter sets a deadline only once a write has timed out. Each change would wake the goroutine of an HTTP/2
// connection, and an expired deadline also resets an idle stream.
// Errors of the controller mean that the connection is closed, which the next Write reports.
type deadlineWriter struct {
	http.ResponseWriter
	ctx              context.Context // Of the request.
	controller       *http.ResponseController
	hasBody          bool
	hasUnflushedData bool
	isReplaced       bool // By that of an inner handler.
}

// Write renews the deadline after each maxWriteBytes, so that a large message crosses a slow link.
func (w *deadlineWriter) Write(data []byte) (count int, err error) {
	w.hasBody, w.hasUnflushedData = true, true
	for {
		w.runWithDeadline(func() {
			var partCount int
			partCount, err = w.ResponseWriter.Write(data[count:min(count+maxWriteBytes, len(data))])
			count += partCount
		})
		if err != nil || count == len(data) {
			return count, err
		}
		if err := w.ctx.Err(); err != nil {
			return count, err
		}
	}
}

func (w *deadlineWriter) Flush() {
	w.hasUnflushedData = false
	w.runWithDeadline(func() { _ = w.controller.Flush() })
}

// Unwrap serves http.ResponseController.
func (w *deadlineWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *deadlineWriter) runWithDeadline(write func()) {
	expired := make(chan struct{})
	timer := time.AfterFunc(IOTimeout, func() {
		_ = w.controller.SetWriteDeadline(time.Unix(1, 0))
		close(expired)
	})
	if write(); !timer.Stop() {
		<-expired // The controller is invalid once the handler has returned.
	}
}
