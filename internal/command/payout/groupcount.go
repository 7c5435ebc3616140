package payout

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"

	"github.com/salvora/salvora/internal/platform/storage"
)

// ErrTruncatedRecord reports a record that was deleted, rolled back, or has lost its last files.
var ErrTruncatedRecord = errors.New("the record has lost transfers")

// checkGroupCount compares the groups of the current network with their count in the payer's index. A lower
// count is valid: it is written after the group, and a record may come from another machine.
func (r *record) checkGroupCount() error {
	data, err := storage.ReadFile(r.groupCounts, r.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("read the payer's index: %w", err)
	}
	expectedCount, err := strconv.ParseUint(string(data), 10, 64)
	if err == nil && r.groupCount < expectedCount {
		return fmt.Errorf("%w: it has %d files, and the payer's index counts %d", ErrTruncatedRecord, r.groupCount, expectedCount)
	}
	return err
}

func (r *record) writeGroupCount() error {
	if err := storage.WriteFile(r.groupCounts, r.directory, strconv.AppendUint(nil, r.groupCount, 10)); err != nil {
		return fmt.Errorf("write the payer's index: %w", err)
	}
	return nil
}
