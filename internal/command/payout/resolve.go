package payout

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

const (
	historyPageSize = 256
	// maxEmptyPages bounds the pages without events in one search. Events are verified and never repeat, so only
	// such pages let a faulty gateway prolong it. An honest one returns them after collisions in its index.
	maxEmptyPages = 16
	// maxGaps likewise bounds the ranges of missing blocks that one search skips.
	maxGaps = 1024
	// cancelGraceTime lets an interrupted run record the outcomes in flight, which validators soon prune.
	cancelGraceTime = 5 * time.Second
)

// resolveAttempts waits for the outcomes of attempts, and records each as soon as it arrives.
func (r *run) resolveAttempts(runCtx context.Context, attempts []*attempt) error {
	ctx, cancel := context.WithTimeoutCause(context.WithoutCancel(runCtx), r.Timeout, fmt.Errorf("the timeout of %v expired", r.Timeout))
	defer cancel()
	defer context.AfterFunc(runCtx, func() { time.AfterFunc(cancelGraceTime, cancel) })()
	type answer struct {
		attempt *attempt
		receipt client.Receipt
		err     error
	}
	answers := make(chan answer, len(attempts))
	withdrawnOrders := r.matching.listWithdrawnOrders()
	for _, a := range attempts {
		isWithdrawn := a.isResumed && withdrawnOrders[a.getOrder()]
		go func() {
			received := answer{attempt: a}
			if isWithdrawn {
				received.receipt, received.err = r.Ledger.AwaitOutcome(ctx, a.transfer)
			} else {
				received.receipt, received.err = r.Ledger.SubmitAndWait(ctx, a.transfer, client.StatusCommitted, r.After...)
			}
			answers <- received
		}()
	}
	for range attempts {
		received := <-answers
		received.attempt.status, received.attempt.cause = received.receipt.Status, received.err
		r.record.markChanged(received.attempt)
		if len(answers) > 0 { // Answers that arrive together share one write.
			continue
		}
		if err := r.record.flushChanges(); err != nil {
			return err
		}
	}
	return nil
}

// searchHistory resolves the pruned attempts that the payer's history holds. Absence from it resolves nothing,
// because a gateway can omit an event.
func (r *run) searchHistory(ctx context.Context, attempts []*attempt) error {
	pruned := make(map[protocol.Hash]*attempt)
	for _, a := range attempts {
		if a.status == client.StatusPruned {
			pruned[a.transfer.BodyHash()] = a
		}
	}
	if len(pruned) == 0 || r.History == nil {
		return nil
	}
	cursorCtx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	cursor, err := r.Ledger.GetFeedCursor(cursorCtx)
	if err != nil {
		return err
	}
	return errors.Join(r.searchPages(ctx, cursor, pruned), r.record.flushChanges())
}

func (r *run) searchPages(ctx context.Context, cursor protocol.FeedCursor, pruned map[protocol.Hash]*attempt) error {
	for emptyPageCount, gapCount := 0, 0; cursor != nil && len(pruned) > 0; {
		if emptyPageCount == maxEmptyPages {
			return fmt.Errorf("the gateway returned %d history pages without events", maxEmptyPages)
		}
		page, err := r.History.GetHistory(ctx, r.Key.Public(), cursor, historyPageSize)
		if gap, isGap := errors.AsType[*client.GapError](err); isGap && !slices.Equal(gap.ResumeCursor, cursor) {
			if gapCount++; gapCount > maxGaps {
				return fmt.Errorf("the gateway reported over %d gaps in its history", maxGaps)
			}
			cursor = gap.ResumeCursor
			continue
		}
		if errors.Is(err, client.ErrPruned) {
			return nil // The gateway's history ends here.
		} else if err != nil {
			return err
		}
		for _, event := range page.Events {
			hash := event.Transfer.BodyHash()
			if a := pruned[hash]; a != nil {
				a.status, a.cause = event.Status, nil
				r.record.markChanged(a)
				delete(pruned, hash)
			}
		}
		if len(page.Events) == 0 {
			emptyPageCount++
		}
		cursor = page.Cursor
	}
	return nil
}
