package payout

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	// finishedDirectory has a file for each finished payout of the record whose groups alone do not show that.
	finishedDirectory = "finished"
	// unfinishedFileName is in GroupCounts.ByPath while the record has an unfinished payout, and so outlives the record.
	unfinishedFileName = "unfinished"
)

// checkFinished fails if the index entries of a lost record show an unfinished payout.
func checkFinished(allCounts []GroupCounts) error {
	var entryPaths []string
	for _, counts := range allCounts {
		names, err := counts.ByPath.List(".")
		if err != nil {
			return fmt.Errorf("read the payer's index: %w", err)
		}
		if slices.Contains(names, unfinishedFileName) {
			entryPaths = append(entryPaths, counts.EntryPath)
		}
	}
	if len(entryPaths) > 0 {
		return fmt.Errorf("its payout is unfinished, and the record is missing; restore it, or if you moved or discarded it on purpose, delete its index entries %q", entryPaths)
	}
	return nil
}

// indexProgress notes in each writable replica whether the record has an unfinished payout, or is about to start one.
func (r *record) indexProgress(isStarting bool) error {
	unfinished, err := r.listUnfinishedAttempts()
	isUnfinished := isStarting || slices.ContainsFunc(unfinished, func(a *attempt) bool { return !a.hasFailed() })
	for _, counts := range r.counts {
		if err != nil || counts.IsReadOnly {
			continue
		}
		if isUnfinished {
			err = storage.WriteFile(counts.ByPath, unfinishedFileName, nil)
		} else if !r.mayHaveUnfinishedUnlistedPayout(counts) {
			if err = counts.ByPath.Remove(unfinishedFileName); errors.Is(err, fs.ErrNotExist) {
				err = nil
			}
		}
	}
	if err != nil {
		return fmt.Errorf("write the payer's index: %w", err)
	}
	return nil
}

// getPayoutID is the same for all groups that were signed for one version of a payout file.
func (g *group) getPayoutID() protocol.Hash {
	if g.version < groupVersion {
		return sha256.Sum256(g.fileName)
	}
	return g.rowsHash
}

func formatMarkerName(payoutID protocol.Hash) string { return fmt.Sprintf("%x", payoutID[:]) }

// listUnfinishedAttempts returns the unresolved attempts, and all those of payouts that have not paid every row.
func (r *record) listUnfinishedAttempts() (unfinished []*attempt, err error) {
	markerNames, err := r.filesystem.List(finishedDirectory)
	if err != nil {
		return nil, err
	}
	payouts := make(map[protocol.Hash][]*attempt)
	for _, a := range r.attempts {
		id := a.group.getPayoutID()
		payouts[id] = append(payouts[id], a)
	}
	for id, attempts := range payouts {
		if slices.Contains(markerNames, formatMarkerName(id)) || hasPaidEveryRow(attempts) {
			attempts = slices.DeleteFunc(attempts, (*attempt).isResolved)
		}
		unfinished = append(unfinished, attempts...)
	}
	return unfinished, nil
}

// hasPaidEveryRow reports whether the attempts of one payout prove that it has finished.
func hasPaidEveryRow(attempts []*attempt) bool {
	last := attempts[len(attempts)-1].group
	if len(last.attempts) < groupSize { // Only the last rows of a file make a partial group.
		return last.isPaid()
	}
	var paidRows []Row
	for _, a := range attempts {
		if a.isPaid() {
			paidRows = append(paidRows, Row{Order: a.getOrder()})
		}
	}
	return hashOrders(paidRows) == last.rowsHash
}

// markFinished records the end of each payout that has signed one of paid, the attempts of a file's rows.
func (r *record) markFinished(paid []*attempt) error {
	unfinished, err := r.listUnfinishedAttempts()
	unfinishedIDs := make(map[protocol.Hash]bool)
	for _, a := range unfinished {
		unfinishedIDs[a.group.getPayoutID()] = true
	}
	for _, a := range paid {
		if id := a.group.getPayoutID(); err == nil && unfinishedIDs[id] {
			delete(unfinishedIDs, id)
			err = storage.WriteFile(r.filesystem, path.Join(finishedDirectory, formatMarkerName(id)), a.group.fileName)
		}
	}
	if err == nil {
		err = r.indexProgress(false)
	}
	if err != nil {
		return fmt.Errorf("every row is paid, but the record cannot be marked as finished: %w", err)
	}
	return nil
}
