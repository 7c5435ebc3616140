package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/core/orders"
	"github.com/salvora/salvora/protocol"
)

// hedgedSource is one source of a hedgedDownload.
type hedgedSource struct {
	// read returns once the download is complete or the source has failed. It must end with its context.
	read       func(context.Context) (isTransient bool, err error)
	isOptional bool // The download does not wait for it, and omits its error.

	attemptCount           int
	lastMissing            protocol.DebitIndex // At the start of the latest attempt.
	isRunning, isTransient bool
	retryTime              time.Time // After a transient failure.
	err                    error
}

// isDue reports whether an attempt can start. Another source may have filled the gap at which the latest one has failed.
func (s *hedgedSource) isDue(lastMissing protocol.DebitIndex) bool {
	return !s.isRunning && (s.attemptCount == 0 || s.lastMissing != lastMissing || s.isTransient && !time.Now().Before(s.retryTime))
}

// hedgedDownload reads one source at a time while that makes progress. After each hedgeDelay without any, it starts another
// one and cancels none, so that a silent source delays no other, and a slow one gets the time that it needs.
type hedgedDownload struct {
	sources    []*hedgedSource // In the order of preference.
	hedgeDelay time.Duration
	isComplete func() bool
	// getProgress returns the last missing debit, and the time after which all debits are known.
	getProgress func() orders.Boundary
}

// run returns nil, or else the latest error of each source.
func (d *hedgedDownload) run(ctx context.Context) error {
	d.runSources(ctx)
	if d.isComplete() {
		return nil
	}
	failures := []error{context.Cause(ctx)}
	for _, source := range d.sources {
		if !source.isOptional {
			failures = append(failures, source.err)
		}
	}
	return errors.Join(failures...)
}

func (d *hedgedDownload) runSources(ctx context.Context) {
	var reads sync.WaitGroup
	defer reads.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ticker := time.NewTicker(downloadPollInterval)
	defer ticker.Stop()
	type attemptResult struct {
		source      *hedgedSource
		isTransient bool
	}
	results := make(chan attemptResult, len(d.sources))
	for progress, progressTime := d.getProgress(), time.Now(); ; {
		if latest := d.getProgress(); latest != progress {
			progress, progressTime = latest, time.Now()
		}
		isNeeded := func(s *hedgedSource) bool {
			return !s.isOptional && (s.isRunning || s.isTransient || s.isDue(progress.Count))
		}
		if d.isComplete() || !slices.ContainsFunc(d.sources, isNeeded) {
			return
		}
		isIdle := !slices.ContainsFunc(d.sources, func(s *hedgedSource) bool { return s.isRunning })
		if source := d.selectSource(progress.Count); source != nil && (isIdle || time.Since(progressTime) >= d.hedgeDelay) {
			source.isRunning, source.lastMissing, progressTime = true, progress.Count, time.Now()
			reads.Go(func() {
				result := attemptResult{source: source}
				result.isTransient, source.err = source.read(ctx)
				results <- result
			})
			continue
		}
		select {
		case result := <-results:
			source := result.source
			source.isRunning, source.isTransient, source.retryTime = false, result.isTransient, time.Now().Add(nodepool.ComputeRetryDelay(source.attemptCount))
			source.attemptCount++
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// selectSource returns the first due source among those with the fewest attempts, or nil.
func (d *hedgedDownload) selectSource(lastMissing protocol.DebitIndex) (selected *hedgedSource) {
	for _, source := range d.sources {
		if source.isDue(lastMissing) && (selected == nil || source.attemptCount < selected.attemptCount) {
			selected = source
		}
	}
	return selected
}
