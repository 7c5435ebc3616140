package payout

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"path/filepath"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage"
)

// ErrTruncatedRecord reports a record that was deleted, rolled back, or has lost its last files.
var ErrTruncatedRecord = errors.New("the record has lost transfers")

var errEmptyRecord = fmt.Errorf("%w: it is missing or empty", ErrTruncatedRecord)

const countFileVersion = 1

// GroupCounts holds the number of a record's files for each network. It lies in one replica of the payer's
// index, outside the record, and so reveals a truncation.
type GroupCounts struct {
	ByPath     storage.FS // Of this record alone.
	ByTransfer storage.FS // Shared by the payer's records. Nil for an OtherRecord, which may be an older copy.
	EntryPath  string     // Of ByPath.
	IsReadOnly bool
}

// countFile holds the number of a record's groups.
type countFile struct{ groupCount uint64 }

// Code implements codec.Value.
func (f *countFile) Code(c *codec.Codec) {
	c.Version("payout count file", countFileVersion)
	codec.Uint(c, &f.groupCount)
}

// visitCountFiles calls visit for each count of the current network. The count for the record's path reveals a
// deletion. The count for its first transfer, which all copies share, reveals an older copy at any path.
func (r *record) visitCountFiles(visit func(counts GroupCounts, filesystem storage.FS, name string) error) error {
	var err error
	for _, counts := range r.counts {
		visitErr := visit(counts, counts.ByPath, r.directory)
		if visitErr == nil && counts.ByTransfer != nil && len(r.attempts) > 0 {
			visitErr = visit(counts, counts.ByTransfer, fmt.Sprintf("%s-%x.count", r.directory, r.attempts[0].transfer.ID[:]))
		}
		err = errors.Join(err, visitErr)
	}
	return err
}

// checkGroupCount compares the groups of the current network with one count in the payer's index. A lower
// count is valid: it is written after the group, and a record may come from another machine.
func (r *record) checkGroupCount(counts GroupCounts, filesystem storage.FS, name string) error {
	data, err := storage.ReadFile(filesystem, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("read the payer's index: %w", err)
	}
	var stored countFile
	if err := codec.Decode(data, &stored); err != nil {
		return fmt.Errorf("decode the payer's index: %w", err)
	}
	if stored.groupCount > 0 && len(r.attempts) == 0 {
		return fmt.Errorf("%w; if you moved or discarded it on purpose, delete its index entry %q", errEmptyRecord, counts.EntryPath)
	}
	if r.groupCount < stored.groupCount {
		return fmt.Errorf("%w: it has %d files, and the payer's index in %q counts %d", ErrTruncatedRecord, r.groupCount, filepath.Dir(counts.EntryPath), stored.groupCount)
	}
	return nil
}

// writeAllGroupCounts counts the groups of every network. A killed run may not have counted its last group, and the
// record may be from another machine or an earlier release.
func (r *record) writeAllGroupCounts() error {
	groupCounts := make(map[string]uint64)
	for _, a := range r.attempts {
		if a == a.group.attempts[0] {
			groupCounts[path.Dir(a.group.path)]++
		}
	}
	for directory, groupCount := range groupCounts {
		part := record{counts: r.counts, attempts: r.attempts, directory: directory, groupCount: groupCount}
		if err := part.visitCountFiles(part.writeGroupCount); err != nil {
			return err
		}
	}
	return nil
}

func (r *record) writeGroupCount(counts GroupCounts, filesystem storage.FS, name string) error {
	if counts.IsReadOnly {
		return nil
	}
	if err := storage.WriteFile(filesystem, name, codec.Encode(&countFile{r.groupCount})); err != nil {
		return fmt.Errorf("write the payer's index: %w", err)
	}
	return nil
}
