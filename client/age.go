package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

// DefaultMaxAge is the default of Options.MaxAge.
const DefaultMaxAge = receipt.DefaultMaxAge

var (
	// ErrStale reports that a read has ended without a proof whose root time is within Options.MaxAge of the local clock.
	ErrStale = receipt.ErrStale
	// ErrFrozen is the earlier name of ErrStale.
	ErrFrozen = ErrStale
)

// StaleError holds the figures of an ErrStale.
type StaleError = receipt.StaleError

// CheckAge returns a StaleError unless the root time asOf is within Options.MaxAge of the local clock.
func (c *Client) CheckAge(asOf protocol.Timestamp) error {
	return receipt.CheckAge(asOf, protocol.NewTimestamp(time.Now()), c.verifier.maxAge)
}

// staleAnswers holds the stale answers that one read has received. Its attempts find it in their context.
type staleAnswers struct {
	maxAge time.Duration // If not 0, it replaces Options.MaxAge.
	count  int
	newest *StaleError
	// polledAsOf is the time of newest after maxRelayAttempts answers.
	polledAsOf protocol.Timestamp
}

type staleAnswersKey struct{}

func withStaleAnswers(ctx context.Context, maxAge time.Duration) (context.Context, *staleAnswers) {
	answers := &staleAnswers{maxAge: maxAge}
	return context.WithValue(ctx, staleAnswersKey{}, answers), answers
}

// recordError takes the error of an attempt, and reports whether it is a StaleError.
func (a *staleAnswers) recordError(err error) bool {
	stale, isStale := errors.AsType[*StaleError](err)
	if isStale {
		if a.count++; a.newest == nil || stale.AsOf >= a.newest.AsOf {
			a.newest = stale
		}
		if a.count == maxRelayAttempts {
			a.polledAsOf = a.newest.AsOf
		}
	}
	return isStale
}

// getFinalError returns nil while a read may still succeed by waiting, as in a halt. It cannot if a block proves that the
// local clock is behind, or if the root has advanced by minProgress and is still stale.
func (a *staleAnswers) getFinalError(minProgress time.Duration) error {
	switch {
	case a.newest.Age < 0:
		return a.newest
	case a.count > maxRelayAttempts && a.newest.AsOf.Sub(a.polledAsOf) > minProgress:
		return fmt.Errorf("%w. The root advances, so %w, unless every node that answers delays its blocks", a.newest, ErrClockAhead)
	}
	return nil
}

// checkAge returns a StaleError unless a root block of time asOf proves the present at readTime.
//
// A MaxAge above the default is meant for a halt, and must not make a read settle for one lagging node while others are
// current. So a read accepts such an age only after it has asked several nodes, and prefers the newest of their answers.
func (v *verifier) checkAge(ctx context.Context, asOf protocol.Timestamp, readTime time.Time) error {
	maxAge := v.maxAge
	if answers, isInRead := ctx.Value(staleAnswersKey{}).(*staleAnswers); isInRead {
		maxAge = cmp.Or(answers.maxAge, maxAge)
		if answers.count < maxRefusals-1 || answers.count < maxRelayAttempts-1 && asOf < answers.newest.AsOf {
			if err := receipt.CheckAge(asOf, protocol.NewTimestamp(readTime), maxAge); err != nil || asOf.Time().After(readTime) {
				return err
			}
			maxAge = min(maxAge, v.defaultMaxAge)
		}
	}
	return receipt.CheckAge(asOf, protocol.NewTimestamp(readTime), maxAge)
}
