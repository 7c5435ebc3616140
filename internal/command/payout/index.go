package payout

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/salvora/salvora/internal/platform/storage"
)

// ErrOtherRecord reports a row that another record of the payer may have paid already.
var ErrOtherRecord = errors.New("the row equals a payment in another record")

// OtherRecord is a record of the same payer that a run does not write.
type OtherRecord struct {
	Path        string
	FS          storage.FS
	GroupCounts GroupCounts
	// IsDistinct tells that the user has named the run's record differently, and so asks for a separate payout.
	IsDistinct bool
}

// IndexRecord adds recordPath to the index of the payer's records under configDirectory, and sets GroupCounts and
// OtherRecords, which include the default record beside keyPath. isNamed tells that the user chose recordPath.
func (o *Options) IndexRecord(configDirectory, keyPath, recordPath string, isNamed bool) error {
	recordPath, recordErr := resolvePath(recordPath)
	keyPath, keyErr := resolvePath(keyPath)
	if err := errors.Join(recordErr, keyErr); err != nil {
		return err
	}
	directory := filepath.Join(getPayerDirectory(configDirectory, o.Key.Public()), "records")
	paths, err := addToIndex(directory, recordPath)
	o.GroupCounts = GroupCounts{ByPath: storage.NewUnlockedDirectory(getEntryPath(directory, recordPath)), ByTransfer: storage.NewUnlockedDirectory(directory)}
	for _, path := range append(paths, keyPath+recordSuffix) {
		if path != recordPath {
			isDistinct := isNamed && !strings.EqualFold(filepath.Base(path), filepath.Base(recordPath))
			o.OtherRecords = append(o.OtherRecords, OtherRecord{
				Path: path, FS: storage.NewUnlockedDirectory(path), IsDistinct: isDistinct,
				GroupCounts: GroupCounts{ByPath: storage.NewUnlockedDirectory(getEntryPath(directory, path))},
			})
		}
	}
	return err
}

// getEntryPath returns the directory of a record's group counts in the index.
func getEntryPath(directory, recordPath string) string {
	return filepath.Join(directory, fmt.Sprintf("%x", sha256.Sum256([]byte(recordPath))))
}

// addToIndex returns every path in the index, which has one file for each, so that runs need no common lock.
func addToIndex(directory, recordPath string) (paths []string, err error) {
	const entrySuffix = ".path"
	entryPath := getEntryPath(directory, recordPath)
	if err := errors.Join(os.MkdirAll(entryPath, 0o700), storage.WritePlainFile(entryPath+entrySuffix, []byte(recordPath))); err != nil {
		return nil, err
	}
	names, err := fs.Glob(os.DirFS(directory), "*"+entrySuffix)
	for _, name := range names {
		path, err := os.ReadFile(filepath.Join(directory, name))
		if err != nil {
			return nil, err
		}
		paths = append(paths, string(path))
	}
	return paths, err
}

// checkOtherRecords refuses an open row that equals a payment in another record. A distinct record counts only
// while it has an unresolved transfer for such a row: the user may then have meant to resume it.
func (r *run) checkOtherRecords(openRows []int) error {
	lineNumbers := make(map[Order]int)
	for _, index := range openRows {
		lineNumbers[r.matching.rows[index].Order] = r.matching.rows[index].LineNumber
	}
	for _, other := range r.OtherRecords {
		stored, err := openRecord(other.FS, other.GroupCounts, r.Networks, r.Key.Public())
		if err != nil && other.IsDistinct {
			continue
		} else if err != nil {
			return fmt.Errorf("cannot rule out that %w, %q: %w", ErrOtherRecord, other.Path, err)
		}
		for _, a := range stored.attempts {
			if line, isOpen := lineNumbers[a.getOrder()]; isOpen && (!a.isResolved() || a.isPaid() && !other.IsDistinct) {
				return fmt.Errorf("line %d: %w, %q", line, ErrOtherRecord, other.Path)
			}
		}
	}
	return nil
}
