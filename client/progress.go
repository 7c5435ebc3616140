package client

import (
	"context"
	"io"
	"time"
)

type progressKey struct{}

// withProgressCallback returns a context whose calls invoke onProgress whenever bytes of a response arrive, so that
// a timeout can tell a slow download from a stalled one. The callbacks of ctx still run.
func withProgressCallback(ctx context.Context, onProgress func()) context.Context {
	outer, hasOuter := ctx.Value(progressKey{}).(func())
	return context.WithValue(ctx, progressKey{}, func() {
		if onProgress(); hasOuter {
			outer()
		}
	})
}

// observeBody connects the body of a response to the callbacks of ctx.
func observeBody(ctx context.Context, body io.ReadCloser) io.ReadCloser {
	if onProgress, found := ctx.Value(progressKey{}).(func()); found {
		return observedBody{body, onProgress}
	}
	return body
}

type observedBody struct {
	io.ReadCloser
	onProgress func()
}

func (b observedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if count > 0 {
		b.onProgress()
	}
	return count, err
}

// silenceTimer expires after timeout without a verified answer, but not while the bytes of one are arriving.
type silenceTimer struct {
	timer    *time.Timer
	timeout  time.Duration
	deadline time.Time
}

func startSilenceTimer(timeout time.Duration, onExpiry func()) *silenceTimer {
	return &silenceTimer{timer: time.AfterFunc(timeout, onExpiry), timeout: timeout, deadline: time.Now().Add(timeout)}
}

func (t *silenceTimer) recordProgress() { t.timer.Reset(t.timeout) }

func (t *silenceTimer) recordAnswer() {
	t.deadline = time.Now().Add(t.timeout)
	t.timer.Reset(t.timeout)
}

// recordFailure discards the progress of a failed attempt.
func (t *silenceTimer) recordFailure() { t.timer.Reset(time.Until(t.deadline)) }
