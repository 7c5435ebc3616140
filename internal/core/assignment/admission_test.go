package assignment

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestS13Admissions(t *testing.T) {
	for _, test := range []struct {
		name                                   string
		cohortSizes                            []int // Cohort 1 moves.
		exitCount, waitingCount, expectedCount int
	}{
		{"nobody waits", []int{1000, 1000, 1000, 1000}, 5, 0, 0},
		{"a smaller cohort delays nobody", []int{0, 2, 2, 2}, 0, 2, 1},
		{"limit of 1% of seats", []int{1000, 1000, 1000, 1000}, 0, 1 << 30, 40},
		{"exits do not raise the limit", []int{1000, 1000, 1000, 1000}, 200, 200, 40},
		{"joiners replace exits first", []int{1000, 1000, 1000, 1000}, 7, 7, 7},
		{"no cohort exceeds 1.5 times the mean", []int{836, 1490, 836, 837}, 0, 100, 10},
		{"small network admits one", []int{2, 2, 2, 2}, 0, 10, 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			require.Equal(t, test.expectedCount, CountAdmissions(test.cohortSizes, 1, test.exitCount, test.waitingCount))
		})
	}
}
