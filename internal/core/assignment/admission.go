package assignment

import (
	"slices"

	"github.com/salvora/salvora/protocol"
)

// maxAdmissionPercent is the share of all seats that joiners may take in one epoch (S13).
const maxAdmissionPercent = 1

// GetMovingCohort returns the cohort that is dealt again for epoch. Only that cohort may gain or lose
// members (S13): its seats are drawn anew in any case, so rejoining gives no additional draw.
func GetMovingCohort(epoch protocol.Epoch, cohortCount int) int {
	return int(epoch % protocol.Epoch(cohortCount))
}

// CountAdmissions returns how many of waitingCount joiners enter movingCohort when exitCount of its
// members leave. cohortSizes are the sizes before those exits.
//
// Each joiner is allotted to the smallest cohort, and among equals to the one that moves first. Those
// allotted to another cohort wait for its move. At most 1% of the seats, or one, are admitted (S13).
func CountAdmissions(cohortSizes []int, movingCohort, exitCount, waitingCount int) (admittedCount int) {
	seatCount := 0
	for _, size := range cohortSizes {
		seatCount += size
	}
	limit := max(seatCount*maxAdmissionPercent/100, 1)
	sizesInMoveOrder := slices.Concat(cohortSizes[movingCohort:], cohortSizes[:movingCohort])
	sizesInMoveOrder[0] -= exitCount
	for ; waitingCount > 0 && admittedCount < limit; waitingCount-- {
		smallest := slices.Index(sizesInMoveOrder, slices.Min(sizesInMoveOrder))
		sizesInMoveOrder[smallest]++
		if smallest == 0 {
			admittedCount++
		}
	}
	return admittedCount
}
