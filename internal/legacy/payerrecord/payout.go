package payerrecord

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	// defaultPayoutSuffix follows the key file's name.
	defaultPayoutSuffix = ".payouts"
	// finishedDirectory has a file for each finished payout of a record whose groups alone do not show that.
	finishedDirectory = "finished"
)

// Transfer is a payout row's transfer that is paid, may be paid, or was lost.
type Transfer struct {
	Contents
	ID protocol.TransferID
	// Status is StatusCommitted, or else StatusUnknown or StatusExpired with a Cause.
	Status client.Status
	Cause  error
	// FileName and RowsHash describe the payout file when the transfer was signed. Early records have a zero RowsHash.
	FileName string
	RowsHash protocol.Hash

	recordPath string
	payoutID   protocol.Hash
}

// OtherPayout holds the transfers of a payout with another name.
type OtherPayout struct {
	Path      string
	Transfers []Transfer
}

// ReadPayout returns the transfers of the record that the user has named path, which is empty for the default record.
func (r *Reader) ReadPayout(ctx context.Context, path string) (transfers []Transfer, err error) {
	if len(r.listNetworks()) == 0 {
		return nil, nil
	}
	paths, err := r.listOwnPaths(path)
	if err != nil {
		return nil, err
	}
	isListed := make(map[protocol.TransferID]bool) // One record may be a copy of another.
	for _, path := range paths {
		attempts, err := r.readAttempts(path)
		if err != nil {
			return nil, fmt.Errorf("payout record %q: %w\nRestore the complete record. Or find the paid rows with \"salvora ledger history\", and pay the others under another name with --new", path, err)
		}
		for _, transfer := range r.resolveAttempts(ctx, path, attempts, attempts) {
			if !isListed[transfer.ID] {
				isListed[transfer.ID], transfers = true, append(transfers, transfer)
			}
		}
	}
	return transfers, nil
}

// listOwnPaths returns where the record of the name path may be. The default record is beside the first key file that was used.
func (r *Reader) listOwnPaths(path string) ([]string, error) {
	if path != "" {
		return listRecordPaths(path)
	}
	keyPath, err := storage.ResolvePath(r.KeyPath)
	if err != nil {
		return nil, err
	}
	paths := []string{keyPath + defaultPayoutSuffix}
	for _, replica := range r.listReplicas() {
		for _, network := range r.listNetworks() {
			if pointed, err := replica.readPath(network.String()); err == nil && !slices.Contains(paths, pointed) {
				paths = append(paths, pointed)
			} else if err != nil && !storage.IsAbsent(err) && replica.isVisible() {
				return nil, fmt.Errorf("read the payer's index: %w", err)
			}
		}
	}
	return paths, nil
}

// ListOtherPayouts returns the payer's records other than that of path. Of one that the user has named differently it returns only
// the unfinished payouts, because a new name repeats a finished one.
func (r *Reader) ListOtherPayouts(ctx context.Context, path string) (others []OtherPayout) {
	if len(r.listNetworks()) == 0 {
		return nil
	}
	ownPaths, _ := r.listOwnPaths(path) // ReadPayout has reported the error.
	for _, otherPath := range r.listIndexedPaths() {
		if slices.Contains(ownPaths, otherPath) {
			continue
		}
		attempts, err := r.readAttempts(otherPath)
		relevant := attempts
		if err == nil && path != "" && !strings.EqualFold(filepath.Base(path), filepath.Base(otherPath)) {
			relevant, err = listUnfinished(otherPath, attempts)
		}
		if err == nil {
			others = append(others, OtherPayout{Path: otherPath, Transfers: r.resolveAttempts(ctx, otherPath, attempts, relevant)})
		} else if !errors.Is(err, errOtherPayer) && !r.isDiscarded(otherPath) {
			r.OnWarning(fmt.Errorf("the rows are not compared with the payout record %q of an earlier release: %w", otherPath, err))
		}
	}
	return others
}

// isDiscarded reports whether the record at recordPath is absent, and the index shows no unfinished payout in it.
func (r *Reader) isDiscarded(recordPath string) bool {
	paths := []string{recordPath}
	for _, replica := range r.listReplicas() {
		paths = append(paths, filepath.Join(replica.getEntryPath(entryDirectory, recordPath), "unfinished"))
	}
	return storage.CheckAbsent(paths...) == nil
}

func (r *Reader) listIndexedPaths() []string {
	paths, err := r.listOwnPaths("")
	for _, replica := range r.listReplicas() {
		names, listErr := storage.ListDirectory(filepath.Join(replica.directory, entryDirectory))
		err = errors.Join(err, listErr)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".path") }) {
			path, readErr := replica.readPath(filepath.Join(entryDirectory, name))
			if err = errors.Join(err, readErr); readErr == nil {
				paths = append(paths, path)
			}
		}
	}
	if err != nil {
		r.OnWarning(fmt.Errorf("the rows are not compared with all payout records of earlier releases: %w", err))
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

// resolveAttempts returns those of selected that have not failed. all holds every attempt of their record.
func (r *Reader) resolveAttempts(ctx context.Context, recordPath string, all, selected []*attempt) (transfers []Transfer) {
	type rowKey struct {
		Contents
		network protocol.NetworkID
	}
	lastGroups := make(map[rowKey]*group)
	for _, a := range all {
		lastGroups[rowKey{getContents(a.transfer), a.transfer.Network}] = a.group
	}
	for _, a := range selected {
		contents := getContents(a.transfer)
		isExpiryProved := a.status == client.StatusExpired && r.isExpiryProved(recordPath, a, lastGroups[rowKey{contents, a.transfer.Network}] == a.group)
		if status, err := r.resolveStatus(ctx, a.transfer, a.status, isExpiryProved); status == client.StatusCommitted || err != nil {
			transfers = append(transfers, Transfer{
				Contents: contents, ID: a.transfer.ID, Status: status, Cause: err,
				FileName: string(a.group.fileName), RowsHash: a.group.rowsHash, recordPath: recordPath, payoutID: a.group.getPayoutID(),
			})
		}
	}
	return transfers
}

// isExpiryProved reports whether the stored expiry of a is from its running network, or from a migration that the genesis lists.
// Releases before format 3 did not store the source. It is then the running network if a later group there repeats the row.
func (r *Reader) isExpiryProved(recordPath string, a *attempt, isInLastGroup bool) bool {
	source, err := storage.ReadFile(storage.NewUnlockedDirectory(recordPath), path.Join(a.transfer.Network.String(), a.transfer.ID.String()+expirySuffix))
	if !errors.Is(err, os.ErrNotExist) {
		return err == nil && slices.ContainsFunc(r.listNetworks(), func(network protocol.NetworkID) bool { return network.String() == string(source) })
	}
	predecessor := r.Genesis.FindPredecessor(a.transfer.Network)
	return !isInLastGroup || predecessor != nil && predecessor.Version == legacy.Format3
}

// listUnfinished returns the attempts of the payouts that have not paid every row.
func listUnfinished(recordPath string, attempts []*attempt) (unfinished []*attempt, err error) {
	markerNames, err := storage.ListDirectory(filepath.Join(recordPath, finishedDirectory))
	payouts := make(map[protocol.Hash][]*attempt)
	for _, a := range attempts {
		payouts[a.group.getPayoutID()] = append(payouts[a.group.getPayoutID()], a)
	}
	for id, attempts := range payouts {
		if !slices.Contains(markerNames, fmt.Sprintf("%x", id[:])) && !hasPaidEveryRow(attempts) {
			unfinished = append(unfinished, attempts...)
		}
	}
	return unfinished, err
}

// hasPaidEveryRow reports whether the attempts of one payout prove that it has finished.
func hasPaidEveryRow(attempts []*attempt) bool {
	last := attempts[len(attempts)-1].group
	if len(last.attempts) < groupSize { // Only the last rows of a file make a partial group.
		return !slices.ContainsFunc(last.attempts, func(a *attempt) bool { return a.status != client.StatusCommitted })
	}
	var paidRows []Contents
	for _, a := range attempts {
		if a.status == client.StatusCommitted {
			paidRows = append(paidRows, getContents(a.transfer))
		}
	}
	return HashRows(paidRows) == last.rowsHash
}

// MarkFinished records the end of each payout that has signed one of transfers.
func MarkFinished(transfers []*Transfer) (err error) {
	isMarked := make(map[string]bool)
	for _, transfer := range transfers {
		if path := filepath.Join(transfer.recordPath, finishedDirectory, fmt.Sprintf("%x", transfer.payoutID[:])); !isMarked[path] {
			if isMarked[path] = true; storage.CheckAbsent(path) == nil {
				err = errors.Join(err, storage.WritePlainFile(path, nil))
			}
		}
	}
	return err
}
