package checker

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// stageCredits makes block 3 of shard 1 stage the credit of rowSettled, and reads that credit before block 4 applies it.
func (f *fixture) stageCredits() {
	f.getBlock(1, 3).Staged, f.getBlock(1, 4).Deliveries = f.getBlock(1, 4).Deliveries, nil
	read := f.getRecord(TypeRead, rowSettled)
	read.Height, read.Confirmed = 3, []uint64{1, 0}
}

func TestCorrectRunWithStagedCreditsPasses(t *testing.T) {
	for name, mutate := range map[string]func(*fixture){
		"applied by a later block": func(*fixture) {},
		"also delivered":           func(f *fixture) { f.getBlock(1, 4).Deliveries = f.newDeliveries(3, 1, 30) },
		"staged before the run":    func(f *fixture) { f.getBlock(1, 3).Deliveries = nil },
		"followed by a dropped batch": func(f *fixture) {
			f.getBlock(1, 4).Staged, f.getBlock(1, 5).DroppedCounts = f.newDeliveries(4, 2, 999), map[int]int{0: 1}
		},
		"behind a false batch from before the run": func(f *fixture) {
			first, second := f.getBlock(1, 3), f.getBlock(1, 4)
			second.Deliveries, second.Staged, second.Cursors[0] = first.Deliveries, first.Staged, 1
			first.Deliveries, first.Staged, first.Cursors[0] = nil, f.newDeliveries(3, 1, 999), 0
			f.getRecord(TypeRead, rowSettled).Height = 4
		},
	} {
		f := newFixture()
		f.stageCredits()
		mutate(f)
		report, err := Check(f.Input)
		require.NoError(t, err, name)
		require.NoError(t, report.Err(), name)
	}
}

func TestViolationsOfStagedCreditsAreDetected(t *testing.T) {
	for expected, mutate := range map[string]func(*fixture){
		"differ from the debits": func(f *fixture) { f.getBlock(1, 3).Staged = f.newDeliveries(3, 1, 31) },
		"deliveries lead to":     func(f *fixture) { f.getBlock(1, 4).DroppedCounts = map[int]int{0: 1} },
		"which is not staged":    func(f *fixture) { f.getRecord(TypeRead, rowSettled).Confirmed[0]++ },
		"does not reflect row":   func(f *fixture) { f.getRecord(TypeRead, rowSettled).Confirmed = nil },
		"57, expected 87":        func(f *fixture) { f.getRecord(TypeRead, rowSettled).Balance -= 30 },
	} {
		f := newFixture()
		f.stageCredits()
		mutate(f)
		report, err := Check(f.Input)
		require.NoError(t, err)
		require.ErrorContains(t, report.Err(), expected)
	}
}
