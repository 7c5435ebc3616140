package assignment

import "github.com/salvora/salvora/protocol"

// maxAdmissionPercent is the share of all seats that joiners may take in one epoch (S13).
const maxAdmissionPercent = 1

// GetMovingCohort returns the cohort that is assigned again for epoch. Only that cohort may gain or lose
// members (S13): its seats are drawn anew in any case, so rejoining gives no additional draw.
func GetMovingCohort(epoch protocol.Epoch, cohortCount int) int {
	return int(epoch % protocol.Epoch(cohortCount))
}

// CountAdmissions returns how many of waitingCount joiners enter movingCohort when exitCount of its
// members leave. cohortSizes are the sizes before those exits.
//
// At most 1% of the seats, or one, are admitted (S13). No cohort grows beyond 1.5 times the mean, so joiners
// cannot time their requests to make a reshuffle move a committee's quorum.
func CountAdmissions(cohortSizes []int, movingCohort, exitCount, waitingCount int) int {
	seatCount := 0
	for _, size := range cohortSizes {
		seatCount += size
	}
	limit := max(seatCount*maxAdmissionPercent/100, 1)
	maxSize := (3*(seatCount-exitCount+1) + 2*len(cohortSizes) - 1) / (2 * len(cohortSizes))
	return max(min(waitingCount, limit, maxSize-(cohortSizes[movingCohort]-exitCount)), 0)
}
