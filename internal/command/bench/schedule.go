package bench

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/protocol"
)

const (
	// MaxEntries bounds a Schedule. A run keeps about 100 bytes for each entry.
	MaxEntries = 100_000_000
	// MaxDuration bounds Entry.Offset.
	MaxDuration = 7 * 24 * time.Hour
)

// Entry is one payment between development accounts.
type Entry struct {
	Offset       time.Duration // From the start of the load to the scheduled send time.
	Payer, Payee uint32
	Amount       protocol.Amount
	Flow         uint8 // Labels the part of a combined schedule; it has no effect on the run.
}

// Schedule lists the payments of a run, in any order of time. An entry's index is its row.
type Schedule []Entry

func (s Schedule) validate(accountCount uint64) error {
	if len(s) == 0 || len(s) > MaxEntries {
		return fmt.Errorf("the schedule has %d transfers, expected 1 to %d", len(s), MaxEntries)
	}
	for row, entry := range s {
		err := checkAccountIndex(uint64(max(entry.Payer, entry.Payee)), accountCount)
		if entry.Amount == 0 {
			err = protocol.ErrZeroAmount
		} else if entry.Offset < 0 || entry.Offset > MaxDuration {
			err = fmt.Errorf("offset is %v, expected 0s to %v", entry.Offset, MaxDuration)
		}
		if err != nil {
			return fmt.Errorf("row %d: %w", row, err)
		}
	}
	return nil
}

func checkAccountIndex(index, accountCount uint64) error {
	if index >= accountCount {
		return fmt.Errorf("account index %d is out of range: the network has %d development accounts, numbered from 0", index, accountCount)
	}
	return nil
}

// sortRows returns the rows in the order of sending: by offset, then by row.
func (s Schedule) sortRows() []int {
	rows := make([]int, len(s))
	for row := range rows {
		rows[row] = row
	}
	slices.SortFunc(rows, func(a, b int) int { return cmp.Or(cmp.Compare(s[a].Offset, s[b].Offset), a-b) })
	return rows
}

// getDuration returns the largest offset.
func (s Schedule) getDuration() (duration time.Duration) {
	for _, entry := range s {
		duration = max(duration, entry.Offset)
	}
	return duration
}
