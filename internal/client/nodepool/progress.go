package nodepool

import (
	"context"
	"io"
)

type progressKey struct{}

// WithProgressCallback returns a context whose calls invoke onProgress whenever bytes of a response arrive, so that
// a timeout can tell a slow download from a stalled one. The callbacks of ctx still run.
func WithProgressCallback(ctx context.Context, onProgress func()) context.Context {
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
