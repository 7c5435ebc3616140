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

// countFile holds the number of a record's groups.
type countFile struct{ groupCount uint64 }

// Code implements codec.Value.
func (f *countFile) Code(c *codec.Codec) {
	c.Version("payout count file", countFileVersion)
	codec.Uint(c, &f.groupCount)
}

// checkGroupCount compares the groups of the current network with their count in the payer's index. A lower
// count is valid: it is written after the group, and a record may come from another machine.
func (r *record) checkGroupCount() error {
	data, err := storage.ReadFile(r.groupCounts, r.directory)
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

func (r *record) writeGroupCount() error {
	if err := storage.WriteFile(r.groupCounts, r.directory, codec.Encode(&countFile{r.groupCount})); err != nil {
		return fmt.Errorf("write the payer's index: %w", err)
	}
	return nil
}
