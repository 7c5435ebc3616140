package nodepool

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

// MaxProxyAttempts is the number of attempts after which a proxy ends a call, and a read has polled enough nodes for a newer block.
const MaxProxyAttempts = 8

// ErrClockAhead is client.ErrClockAhead.
var ErrClockAhead = errors.New("the local clock is ahead of the network")

// StaleAnswers holds the stale answers that one read has received. Its attempts find it in their context.
type StaleAnswers struct {
	MaxAge time.Duration // If not 0, it replaces Options.MaxAge.
	Count  int
	Newest *receipt.StaleError
	// polledAsOf is the time of newest after MaxProxyAttempts answers.
	polledAsOf protocol.Timestamp
}

type staleAnswersKey struct{}

// WithStaleAnswers starts the record of one read.
func WithStaleAnswers(ctx context.Context, maxAge time.Duration) (context.Context, *StaleAnswers) {
	answers := &StaleAnswers{MaxAge: maxAge}
	return context.WithValue(ctx, staleAnswersKey{}, answers), answers
}

// RecordError takes the error of an attempt, and reports whether it is a StaleError.
func (a *StaleAnswers) RecordError(err error) bool {
	stale, isStale := errors.AsType[*receipt.StaleError](err)
	if isStale {
		if a.Count++; a.Newest == nil || stale.AsOf >= a.Newest.AsOf {
			a.Newest = stale
		}
		if a.Count == MaxProxyAttempts {
			a.polledAsOf = a.Newest.AsOf
		}
	}
	return isStale
}

// getFinalError returns nil while a read may still succeed by waiting, as in a halt. It cannot if a block proves that the
// local clock is behind, or if the root has advanced by minProgress and is still stale.
func (a *StaleAnswers) getFinalError(minProgress time.Duration) error {
	switch {
	case a.Newest.Age < 0:
		return a.Newest
	case a.Count > MaxProxyAttempts && a.Newest.AsOf.Sub(a.polledAsOf) > minProgress:
		return fmt.Errorf("%w. The root advances, so %w, unless every node that answers delays its blocks", a.Newest, ErrClockAhead)
	}
	return nil
}

// FindStaleAnswers returns the record of the read that ctx belongs to.
func FindStaleAnswers(ctx context.Context) (_ *StaleAnswers, isInRead bool) {
	answers, isInRead := ctx.Value(staleAnswersKey{}).(*StaleAnswers)
	return answers, isInRead
}
