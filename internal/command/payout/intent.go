package payout

import (
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

// checkFile refuses a file with paid rows that differs from the payout's earlier files. It may be a correction, a copy, or the
// next period's payout to the same people.
func (r *run) checkFile(versions []*version) error {
	if err := r.plan.checkEdits(); err != nil || r.IsResume {
		return err
	}
	isAccepted := slices.ContainsFunc(versions, func(v *version) bool { return v.Name == r.Name && v.RowsHash == r.version.RowsHash })
	if r.Name != "" && len(r.plan.unmatched) > 0 && !isAccepted {
		return fmt.Errorf("%w: %s", ErrChangedFile, r.plan.unmatched[0].describeUnmatched())
	}
	row := r.plan.findRow((*payment).isPaid)
	earlier := slices.DeleteFunc(slices.Clone(versions), func(v *version) bool { return v.Name != r.Name })
	seen := make(map[version]bool)
	for _, paid := range r.plan.payments {
		if paid == nil || paid.recorded == nil {
			continue
		}
		v := version{FileName: paid.recorded.FileName, RowsHash: paid.recorded.RowsHash}
		if v.RowsHash == (protocol.Hash{}) {
			v.RowsHash = r.version.RowsHash
		}
		if !seen[v] {
			seen[v], earlier = true, append(earlier, &v)
		}
	}
	if row == nil || len(earlier) == 0 {
		return nil
	}
	otherName := earlier[0].FileName
	// An idempotency key names the payout wherever its file is.
	earlier = slices.DeleteFunc(earlier, func(v *version) bool { return !r.IsIdempotencyKey && !v.matchesFile(r.FileName) })
	if len(earlier) == 0 {
		return fmt.Errorf("line %d: %w, such as %q", row.LineNumber, ErrOtherFile, otherName)
	}
	if !slices.ContainsFunc(earlier, func(v *version) bool { return v.RowsHash == r.version.RowsHash }) {
		return fmt.Errorf("line %d: %w", row.LineNumber, ErrChangedFile)
	}
	return nil
}

// checkOtherPayouts refuses open rows if the user may have meant to continue another payout. Without a name, that is any payout
// with an equal row. A new name repeats a finished payout, and an idempotency key is never mistaken.
func (r *run) checkOtherPayouts(versions []*version, debits []client.Debit) error {
	if r.IgnoresOtherPayouts || r.IsIdempotencyKey || len(r.plan.openRows) == 0 {
		return nil
	}
	names := make(map[payoutTag]string)
	for _, v := range versions {
		names[computePayoutTag(v.Name)] = describeName(v.Name)
		if v.Name == r.Name || v.IsFinished {
			continue
		}
		// Its unpaid rows count too, because it may be running, and can be repeated.
		if row := r.store.findEqualRow(v, r.plan); row != nil {
			return fmt.Errorf("line %d: %w, which is unfinished: %s", row.LineNumber, ErrOtherPayout, describeName(v.Name))
		}
	}
	if r.Name != "" {
		return nil
	}
	row, id := r.plan.findOtherPayment(debits)
	if row == nil {
		return nil
	}
	if name, isKnown := names[id.payout]; isKnown {
		return fmt.Errorf("line %d: %w, %s", row.LineNumber, ErrOtherPayout, name)
	}
	return fmt.Errorf("line %d: %w, in transfer %s", row.LineNumber, ErrOtherPayout, id.encode())
}

// checkSinglePayment refuses the name of a payment without a file.
func (r *run) checkSinglePayment(debits []client.Debit) error {
	id := client.ComputeOrderID(r.Name)
	if len(r.plan.openRows) > 0 && slices.ContainsFunc(debits, func(debit client.Debit) bool { return debit.Transfer.ID == id }) {
		return fmt.Errorf("%w: the name %q belongs to a single payment", client.ErrConflict, r.Name)
	}
	return nil
}

// inspectOtherRuns notes whether the payout has transfers that can execute after blockTime. It returns when those of runs with other
// rows have expired, or the zero time if they have. Such a transfer has no debit yet, so checkEdits cannot see it.
func (r *run) inspectOtherRuns(versions []*version, blockTime protocol.Timestamp) (expiryTime time.Time) {
	for _, v := range versions {
		if v.Name != r.Name || len(r.plan.openRows) == 0 || v.getExpiryTime().Before(blockTime.Time()) && !v.isRunning {
			continue
		}
		if r.hasOtherTransfers = true; v.RowsHash != r.version.RowsHash && v.getExpiryTime().After(expiryTime) {
			expiryTime = v.getExpiryTime()
		}
	}
	return expiryTime
}

func describeName(name string) string {
	if name == "" {
		return "the one without a name"
	}
	return fmt.Sprintf("the one named %q", name)
}
