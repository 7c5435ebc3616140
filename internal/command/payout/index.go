package payout

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/salvora/salvora/internal/command/wallet"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// In each replica of the payer's index, a record has a file with its path, and a directory with its group counts.
const (
	entryDirectory = "records"
	entrySuffix    = ".path"
)

// Index is the payer's index, as the run of one record uses it.
type Index interface {
	RunLocked(ctx context.Context, action func() error) error
	// AddRecord enters the run's record, and returns its counts in each replica.
	AddRecord() ([]GroupCounts, error)
	ListOtherRecords() ([]OtherRecord, error)
}

// RecordIndex implements Index.
type RecordIndex struct {
	*wallet.Index
	KeyPath string
	// RecordPath is from storage.ResolvePath. NamedPath is what the user passed, or "" for the default record.
	RecordPath, NamedPath string
	Networks              []protocol.NetworkID
}

// AddRecord implements Index.
func (x *RecordIndex) AddRecord() ([]GroupCounts, error) {
	counts := x.listGroupCounts(x.RecordPath)
	for index, replica := range x.Replicas {
		counts[index].ByTransfer = storage.NewUnlockedDirectory(filepath.Join(replica.Directory, entryDirectory))
		if !replica.IsWritable {
			continue
		}
		if err := storage.WritePlainFile(counts[index].EntryPath+entrySuffix, []byte(replica.EncodePath(x.RecordPath))); err != nil {
			return nil, fmt.Errorf("add the record to the payer's index: %w", err)
		}
	}
	return counts, nil
}

func (x *RecordIndex) listGroupCounts(recordPath string) (counts []GroupCounts) {
	for _, replica := range x.Replicas {
		path := replica.GetEntryPath(entryDirectory, recordPath)
		counts = append(counts, GroupCounts{ByPath: storage.NewUnlockedDirectory(path), EntryPath: path, IsReadOnly: !replica.IsWritable})
	}
	return counts
}

// ListOtherRecords implements Index.
func (x *RecordIndex) ListOtherRecords() (records []OtherRecord, err error) {
	paths, err := x.listImplicitPaths()
	if err != nil {
		return nil, err
	}
	for _, replica := range x.Replicas {
		indexed, err := x.readPaths(replica)
		if err != nil {
			return nil, fmt.Errorf("read the payer's index: %w", err)
		}
		paths = append(paths, indexed...)
	}
	slices.Sort(paths)
	for _, path := range slices.Compact(paths) {
		if path != "" && path != x.RecordPath && !isSameFile(path, x.RecordPath) {
			records = append(records, OtherRecord{
				Path: path, FS: storage.NewUnlockedDirectory(path), GroupCounts: x.listGroupCounts(path),
				IsDistinct: x.NamedPath != "" && !strings.EqualFold(filepath.Base(path), filepath.Base(x.RecordPath)),
			})
		}
	}
	return records, nil
}

// listImplicitPaths returns where the command's arguments may have had a record that the index does not list.
func (x *RecordIndex) listImplicitPaths() ([]string, error) {
	keyPath, err := storage.ResolvePath(x.KeyPath)
	if err != nil || x.NamedPath == "" {
		return []string{keyPath + recordSuffix}, err
	}
	legacyPath, err := wallet.ResolveLegacyPath(x.NamedPath)
	return []string{keyPath + recordSuffix, legacyPath}, err
}

// readPaths returns the paths in the entries of replica, and in its pointers to the default record.
func (x *RecordIndex) readPaths(replica wallet.Replica) (paths []string, err error) {
	entryNames, err := storage.NewUnlockedDirectory(replica.Directory).List(entryDirectory)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, name := range entryNames {
		if strings.HasSuffix(name, entrySuffix) {
			names = append(names, filepath.Join(entryDirectory, name))
		}
	}
	for _, network := range x.Networks {
		names = append(names, network.String())
	}
	for _, name := range names {
		if path, err := os.ReadFile(filepath.Join(replica.Directory, name)); err == nil {
			paths = append(paths, replica.DecodePath(string(path)))
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return paths, nil
}
