package bench

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/protocol"
)

// checkResolved returns an error unless every transfer is settled, rejected or expired.
func checkResolved(outcomes []Outcome) error {
	unresolvedCount, firstRow := 0, 0
	for row, result := range slices.Backward(outcomes) {
		if !result.isResolved() {
			unresolvedCount, firstRow = unresolvedCount+1, row
		}
	}
	if unresolvedCount == 0 {
		return nil
	}
	return fmt.Errorf("%d transfers are unresolved; the first is row %d, with status %s", unresolvedCount, firstRow, outcomes[firstRow].Status)
}

// balanceRange holds the balances from lowest to lowest+width. lowest is computed modulo 2^64, so the order
// of the replay does not matter. Only a transfer with an unknown outcome or account charge adds width.
type balanceRange struct{ lowest, width protocol.Amount }

func (r *balanceRange) addWidth(amount protocol.Amount) {
	r.width += min(amount, protocol.MaxAmount-r.width)
}

// subtractFee takes one of the fees from before and after an upgrade.
func (r *balanceRange) subtractFee(firstFee, lastFee protocol.Amount) {
	r.lowest -= max(firstFee, lastFee)
	r.addWidth(max(firstFee, lastFee) - min(firstFee, lastFee))
}

// replayOutcomes returns the possible balances of each account after the outcomes, each of which has cost one of two fees.
func replayOutcomes(initial []protocol.Amount, schedule Schedule, outcomes []Outcome, firstFee, lastFee protocol.Amount) []balanceRange {
	ranges, fee := make([]balanceRange, len(initial)), max(firstFee, lastFee)
	for index, balance := range initial {
		ranges[index].lowest = balance
	}
	for row, entry := range schedule {
		payer, payee := &ranges[entry.Payer], &ranges[entry.Payee]
		result := &outcomes[row]
		switch {
		case result.isPaid():
			payer.lowest -= entry.Amount
			payee.lowest += entry.Amount
			payer.subtractFee(firstFee, lastFee)
		case result.Status == client.StatusRejected:
			payer.subtractFee(firstFee, lastFee)
		case result.Status != client.StatusExpired:
			debit := entry.Amount + min(fee, protocol.MaxAmount-entry.Amount)
			payer.lowest -= debit
			payer.addWidth(debit)
			payee.addWidth(entry.Amount)
		}
	}
	return ranges
}

// checkBalances returns an error unless every audited balance is in its expected range.
func checkBalances(expected []balanceRange, audited []protocol.Amount) error {
	mismatchCount, firstIndex := 0, 0
	for index, balance := range slices.Backward(audited) {
		if balance-expected[index].lowest > expected[index].width {
			mismatchCount, firstIndex = mismatchCount+1, index
		}
	}
	if mismatchCount == 0 {
		return nil
	}
	first := expected[firstIndex]
	description := fmt.Sprint(int64(first.lowest)) // An overdraft shows as a negative number.
	if first.width > 0 {
		description += fmt.Sprintf(" to %d", int64(first.lowest+first.width))
	}
	return fmt.Errorf("%d balances differ from a replay of this run's outcomes; account %d holds %d, expected %s",
		mismatchCount, firstIndex, audited[firstIndex], description)
}

// collectAssignments returns one record for each reported pair of epoch and hash, sorted by epoch.
func collectAssignments(status *cluster.Status, ignoredValidators []int) []*Record {
	type assignmentKey struct {
		epoch protocol.Epoch
		hash  string
	}
	records := make(map[assignmentKey]*Record)
	for _, validator := range status.Validators {
		if slices.Contains(ignoredValidators, validator.Index) {
			continue
		}
		for _, assignment := range validator.Report.GetAssignmentHashes() {
			key := assignmentKey{protocol.Epoch(assignment.GetEpoch()), assignment.GetHash()}
			if records[key] == nil {
				records[key] = &Record{Type: RecordAssignment, Epoch: key.epoch, Hash: key.hash}
			}
			records[key].Validators = append(records[key].Validators, validator.Index)
		}
	}
	return slices.SortedFunc(maps.Values(records), func(a, b *Record) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Hash, b.Hash))
	})
}

// checkAssignments returns an error for each additional hash of an epoch.
func checkAssignments(records []*Record) (violations []error) {
	if len(records) == 0 {
		return []error{errors.New("no validator reported an assignment hash")}
	}
	for index, record := range records[1:] {
		if previous := records[index]; previous.Epoch == record.Epoch {
			violations = append(violations, fmt.Errorf("epoch %d has assignment hash %.64q at validator %d, and %.64q at validator %d",
				record.Epoch, previous.Hash, previous.Validators[0], record.Hash, record.Validators[0]))
		}
	}
	return violations
}
