package payout

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/wallet"
	"github.com/salvora/salvora/protocol"
)

func (r *run) hasOtherRows(v *version) bool { return v.RowsHash != r.version.RowsHash }

func (r *run) isOwnVersion(v *version) bool { return v.Name == r.Name && !r.hasOtherRows(v) }

// isReplacement reports whether transfers for other rows may be pending, or may yet be signed.
func (r *run) isReplacement() bool {
	h := r.history
	isActive := h.permitsRows() || h.isUnfinished() && r.balance.BlockTime <= h.getExpiryTime()
	return r.hasLatePayment || isActive && !h.isCurrent(r.rowsTag) || r.mayHaveUnmarkedTransfers(r.hasOtherRows) && (r.IsResume || r.balance.BlockTime <= r.start.getExpiryTime())
}

// selectMarker returns the marker that the ledger needs before the run can go on, or nil.
func (r *run) selectMarker() *marker {
	h, l, openCount := r.history, r.lineage, len(r.plan.openRows)
	next := &marker{rows: r.rowsTag, lineageID: l.id, paidCount: h.paidCount + openCount, checksum: h.checksums[h.paidCount] + r.plan.sumOpenChecksums(), isReplacement: r.isReplacement()}
	if openCount > 0 {
		if h.isCurrent(r.rowsTag) && h.permitsRows() {
			return nil
		}
		if next.isReplacement {
			next.paidCount, next.checksum, next.seenCount = 0, 0, r.start.history.paidCount
		}
		return next
	}
	// A correction that only removes rows must still cancel them. A file whose rows other files have paid must be marked as finished.
	isCorrection := r.isPendingCorrection() && (h.getCurrent() != nil || r.mayHaveUnmarkedTransfers(r.hasOtherRows))
	if h.paidCount > 0 && (isCorrection || l.isCurrent(r.rowsTag) && l.isUnfinished && (h.isCurrent(r.rowsTag) || !h.isUnfinished())) {
		return next
	}
	return nil
}

// commitMarker returns nil once the payout has its next marker, which a concurrent run may have signed.
func (r *run) commitMarker(ctx context.Context, next *marker) error {
	ctx, cancel := r.applyTimeout(ctx)
	defer cancel()
	order := r.newOrder(r.history.getNextMarkerID(), Order{Payment: protocol.Payment{Payee: r.Address, Amount: markerAmount}, Reference: string(next.encodeReference())}, r.schedule.prices.Fee)
	result, err := r.Payer.PayOrder(ctx, order, client.StatusCommitted, r.After...)
	switch result.Status {
	case client.StatusCommitted, client.StatusSettled, client.StatusRejected, client.StatusConflict:
		if !result.IsRepeat {
			r.ownDebitCount++
		}
		return nil
	}
	return fmt.Errorf("this run sent no row, because it could not register the file in the ledger: %w", err)
}

// awaitOtherVersion reports true if no transfer for other rows delays the run. Otherwise it waits, and the plan is outdated.
func (r *run) awaitOtherVersion(ctx context.Context) (isReady bool, err error) {
	h := r.history
	switch {
	case r.selectMarker() != nil && r.isOtherFileActive():
		return false, r.awaitOtherFile(ctx)
	case len(r.plan.openRows) == 0:
		return true, nil
	case slices.ContainsFunc(r.versions, func(v *version) bool { return v.Name == r.Name && !v.UsesMarkers && r.hasOtherRows(v) && v.isRunning() }):
		return false, fmt.Errorf("%w: an earlier release is running this payout with other rows; repeat the command once it has ended", client.ErrOutcomeUnknown)
	case h.getCurrent() == nil && r.isReplacement() && !r.IsResume && r.start.getExpiryTime().Time().Sub(r.balance.BlockTime.Time()) < r.Timeout:
		// A release without markers obeys none, so a run that can outlast its transfers saves the fee of the first.
		return false, r.awaitBlockTime(ctx, r.start.getExpiryTime(), "transfers of an earlier release can still execute")
	case !r.isReplacement() && r.balance.BlockTime <= h.getExpiryTime():
		return false, r.awaitBlockTime(ctx, h.getExpiryTime(), "transfers of this payout's run with other rows can still execute")
	}
	return true, nil
}

// isOtherFileActive reports whether the run must wait for an unfinished file that has had a debit within the execution window.
// That is a file of another lineage, which the next marker would cancel. Before a payout begins, it is also one of another name whose
// rows the journal lacks, because only its debits can show a common row.
func (r *run) isOtherFileActive() bool {
	for _, h := range r.histories {
		if !h.isUnfinished() || r.balance.BlockTime > h.lastTime.Add(protocol.ExecutionWindow) {
			continue
		}
		if h == r.history && h.getCurrent().lineageID != r.lineage.id || h != r.history && r.checksOtherPayouts() && r.lineage.latest == nil && !r.isListed(h) {
			return true
		}
	}
	return false
}

// isListed reports whether checkOtherVersions has the rows of every file of h whose transfers may be pending.
func (r *run) isListed(h *history) bool {
	for _, m := range slices.Backward(h.markers) {
		isOwnEntry := func(v *version) bool {
			return v.getRowsTag() == m.rows && computePayoutTag(v.Name) == h.tag && v.hasRows()
		}
		if isListed := slices.ContainsFunc(r.versions, isOwnEntry); !isListed || !m.isReplacement {
			return isListed
		}
	}
	return false // It replaces a file of a release without markers.
}

func (r *run) awaitOtherFile(ctx context.Context) error {
	ctx, cancel := r.applyTimeout(ctx)
	defer cancel()
	const reason = "another file, which can have equal rows, is being paid"
	r.OnWait(protocol.ExecutionWindow, reason)
	for r.isOtherFileActive() {
		blockTime := r.balance.BlockTime.Add(time.Second)
		err := wallet.AwaitBalance(ctx, r.Ledger, r.Address, func(balance client.Balance) bool { return balance.BlockTime > blockTime })
		if err == nil {
			err = r.readAccount(ctx)
		}
		if err != nil {
			return markUnknown(fmt.Errorf("%s: %w", reason, err))
		}
	}
	return nil
}

// awaitBlockTime waits until the payer's shard has passed expiryTime. It fails at once if that takes longer than the timeout.
func (r *run) awaitBlockTime(ctx context.Context, expiryTime protocol.Timestamp, reason string) error {
	delay := expiryTime.Time().Sub(r.balance.BlockTime.Time())
	if delay < 0 {
		return nil
	}
	if delay >= r.Timeout {
		return fmt.Errorf("%w: %s; repeat the command with a --timeout above %v", client.ErrOutcomeUnknown, reason, delay.Round(time.Second))
	}
	r.OnWait(delay, reason)
	ctx, cancel := r.applyTimeout(ctx)
	defer cancel()
	if err := wallet.AwaitBalance(ctx, r.Ledger, r.Address, func(balance client.Balance) bool { return balance.BlockTime > expiryTime }); err != nil {
		return markUnknown(fmt.Errorf("%s: %w", reason, err))
	}
	return nil
}
