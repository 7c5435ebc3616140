package payout

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	versionDirectory = "payouts"
	versionSuffix    = ".json"
	lockFileName     = "LOCK"
	// runSuffix follows the name of a version. Each process that signs its rows holds a shared lock on that file.
	runSuffix = ".run"
	// rowsSuffix follows the name of an unfinished version. That file has the rowDigest of each of its rows.
	rowsSuffix = ".rows"
)

// version is the journal's entry for one file with which a payout has run. It adds what a marker cannot hold: the payout's name, the
// file's path, and the unpaid rows. Those only catch a mistaken name.
type version struct {
	Network  protocol.NetworkID `json:"network"`
	Name     string             `json:"name"`
	FileName string             `json:"file"`
	RowsHash protocol.Hash      `json:"rows_hash"`
	// UsesMarkers is false for the entry of a release without markers. Only then is IsSending set, and it counts until the payout
	// has a marker. IsFinished tells that a command has reported every row as paid.
	UsesMarkers bool `json:"markers"`
	IsSending   bool `json:"sending"`
	IsFinished  bool `json:"finished"`
	// SeenIndex is the payer's last debit when the file first ran as a correction. It counts while isPendingEntry holds.
	SeenIndex *protocol.DebitIndex `json:"seen_index,omitempty"`
	// LineageID is that of the file which the correction replaces, if that has a marker.
	LineageID *lineageID `json:"lineage,omitempty"`
	// RawName and RawFileName keep the bytes that are not UTF-8, which a JSON string cannot.
	RawName     []byte `json:"raw_name,omitempty"`
	RawFileName []byte `json:"raw_file,omitempty"`

	path             string
	modificationTime time.Time
}

func (v *version) getRowsTag() rowsTag { return rowsTag(v.RowsHash[:]) }

func (v *version) matchesFile(fileName string) bool {
	first, firstErr := os.Stat(v.FileName)
	second, secondErr := os.Stat(fileName)
	return v.FileName == fileName || firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

// markRunning makes isRunning true until unlock is called. The lock only turns the status unpaid of another run into unknown.
func (v *version) markRunning() (unlock func()) {
	if v.path == "" {
		return func() {}
	}
	lock := flock.New(v.path + runSuffix)
	_ = lock.RLock()
	return func() { _ = lock.Close() }
}

// isRunning reports whether a process is signing the rows of v.
func (v *version) isRunning() bool {
	lock := flock.New(v.path+runSuffix, flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	isLocked, err := lock.TryLock()
	return !isLocked && err == nil
}

// versionStore holds the versions of a payer's payouts. It reads all directories, and writes to the first that accepts the data.
type versionStore struct {
	directories []string
	networks    []protocol.NetworkID
}

// listVersions returns the readable versions, oldest first. Any file of the journal may be lost.
func (s versionStore) listVersions() (versions []*version) {
	for _, directory := range s.directories {
		names, _ := storage.ListDirectory(filepath.Join(directory, versionDirectory))
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return filepath.Ext(name) != versionSuffix }) {
			v := &version{path: filepath.Join(directory, versionDirectory, name)}
			data, readErr := os.ReadFile(v.path)
			info, statErr := os.Stat(v.path)
			if errors.Join(readErr, statErr) != nil || json.Unmarshal(data, v) != nil || !slices.Contains(s.networks, v.Network) {
				continue
			}
			if v.RawFileName != nil {
				v.Name, v.FileName = string(v.RawName), string(v.RawFileName)
			}
			v.modificationTime, versions = info.ModTime(), append(versions, v)
		}
	}
	slices.SortStableFunc(versions, func(a, b *version) int { return a.modificationTime.Compare(b.modificationTime) })
	return versions
}

// lockVersions excludes other processes until unlock is called. It fails only if one of them holds the lock until ctx ends.
func (s versionStore) lockVersions(ctx context.Context) (unlock func(), err error) {
	for _, directory := range s.directories {
		_ = storage.CreateDirectory(filepath.Join(directory, versionDirectory)) // LockFile fails too.
		lock, err := storage.LockFile(ctx, filepath.Join(directory, versionDirectory, lockFileName))
		if err == nil {
			return func() { _ = lock.Close() }, nil
		} else if errors.Is(err, storage.ErrLocked) {
			return nil, err
		}
	}
	return func() {}, nil
}

// addVersion stores v as unfinished, and restores lost rows. If rows is nil, it leaves an existing entry as it is.
func (s versionStore) addVersion(v *version, rows []Row) (err error) {
	v.RawName, v.RawFileName = []byte(v.Name), []byte(v.FileName)
	hash := sha256.Sum256(fmt.Appendf(nil, "%s %q %q %s", v.Network, v.Name, v.FileName, v.RowsHash))
	for _, directory := range s.directories {
		v.path = filepath.Join(directory, versionDirectory, fmt.Sprintf("%x%s", hash[:16], versionSuffix))
		var stored version
		if json.Unmarshal(readFileOrNil(v.path), &stored) == nil && (rows == nil || !stored.IsFinished && (v.SeenIndex == nil || stored.SeenIndex != nil && *stored.SeenIndex == *v.SeenIndex)) {
			return v.writeRows(rows)
		}
		writeErr := v.writeRows(rows)
		if writeErr == nil {
			writeErr = v.writeEntry()
		}
		if writeErr == nil {
			return nil
		}
		err = errors.Join(err, writeErr)
	}
	return err
}

func readFileOrNil(path string) []byte {
	data, _ := os.ReadFile(path)
	return data
}

func (v *version) writeEntry() error {
	data, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return storage.WritePlainFile(v.path, data)
}

func (v *version) markFinished() error {
	v.IsSending, v.IsFinished = false, true
	_ = os.Remove(v.path + rowsSuffix) // It is never read again, and may be absent.
	return v.writeEntry()
}

func (v *version) removeEntry() error {
	_ = os.Remove(v.path + rowsSuffix) // It is not read without the entry.
	return os.Remove(v.path)
}

type rowDigest [12]byte

func hashRow(order Order) (digest rowDigest) {
	hash := sha256.Sum256(fmt.Appendf(nil, "%s%d %s", order.Payee[:], order.Amount, order.Reference))
	return rowDigest(hash[:len(digest)])
}

func (v *version) writeRows(rows []Row) error {
	if rows == nil {
		return nil
	}
	var digests []byte
	for _, row := range rows {
		digests = append(digests, new(hashRow(row.Order))[:]...)
	}
	return storage.WritePlainFile(v.path+rowsSuffix, digests)
}

// hasRows reports whether findEqualRow knows the rows of v.
func (v *version) hasRows() bool {
	info, err := os.Stat(v.path + rowsSuffix)
	return !v.IsFinished && err == nil && info.Size() > 0
}

// readRowDigests returns the rows of versions, which must be unfinished.
func readRowDigests(versions ...*version) map[rowDigest]bool {
	digests := make(map[rowDigest]bool)
	for _, v := range versions {
		for data, size := readFileOrNil(v.path+rowsSuffix), len(rowDigest{}); len(data) >= size; data = data[size:] {
			digests[rowDigest(data)] = true
		}
	}
	return digests
}

// findEqualRow returns the first of rows that the unfinished version v has too, or nil.
func (v *version) findEqualRow(rows []Row) *Row {
	digests := readRowDigests(v)
	if index := slices.IndexFunc(rows, func(row Row) bool { return digests[hashRow(row.Order)] }); index >= 0 {
		return &rows[index]
	}
	return nil
}
