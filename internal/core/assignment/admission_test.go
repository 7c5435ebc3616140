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
		{"equal cohorts share the joiners", []int{1000, 1000, 1000, 1000}, 0, 41, 11},
		{"limit of 1% of seats", []int{1000, 1000, 1000, 1000}, 0, 1 << 30, 40},
		{"exits do not raise the limit", []int{1000, 1000, 1000, 1000}, 200, 200, 40},
		{"joiners replace exits first", []int{1000, 1000, 1000, 1000}, 7, 7, 7},
		{"joiners wait for a smaller cohort", []int{900, 1000, 1000, 1000}, 0, 100, 0},
		{"small network admits one", []int{2, 2, 2, 2}, 0, 10, 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			require.Equal(t, test.expectedCount, CountAdmissions(test.cohortSizes, 1, test.exitCount, test.waitingCount))
		})
	}
}
