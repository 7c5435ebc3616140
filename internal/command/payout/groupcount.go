package payout

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage"
)

// ErrTruncatedRecord reports a record that was deleted, rolled back, or has lost its last files.
var ErrTruncatedRecord = errors.New("the record has lost transfers")

const countFileVersion = 1

// GroupCounts holds the number of a record's files for each network. It lies outside the record, and so reveals a truncation.
type GroupCounts struct {
	ByPath     storage.FS // Of this record alone.
	ByTransfer storage.FS // Shared by the payer's records. Nil for an OtherRecord, which may be an older copy.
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
func (r *record) visitCountFiles(visit func(filesystem storage.FS, name string) error) error {
	if err := visit(r.counts.ByPath, r.directory); err != nil || r.counts.ByTransfer == nil || len(r.attempts) == 0 {
		return err
	}
	return visit(r.counts.ByTransfer, fmt.Sprintf("%s-%x.count", r.directory, r.attempts[0].transfer.ID[:]))
}

// checkGroupCount compares the groups of the current network with one count in the payer's index. A lower
// count is valid: it is written after the group, and a record may come from another machine.
func (r *record) checkGroupCount(filesystem storage.FS, name string) error {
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
	if r.groupCount < stored.groupCount {
		return fmt.Errorf("%w: it has %d files, and the payer's index counts %d", ErrTruncatedRecord, r.groupCount, stored.groupCount)
	}
	return nil
}

func (r *record) writeGroupCount(filesystem storage.FS, name string) error {
	if err := storage.WriteFile(filesystem, name, codec.Encode(&countFile{r.groupCount})); err != nil {
		return fmt.Errorf("write the payer's index: %w", err)
	}
	return nil
}
