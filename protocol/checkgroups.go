package protocol

const (
	// CheckGroupDrawCount is the number of divisions of a root into check groups, which its runs use in turn. A quorum that
	// has too few seats in some group of one division then loses only that division's runs.
	CheckGroupDrawCount = 4
	// maxCheckGroupSize and checkQuorumPercent keep Risk.RootForgery below a hundredth of MaxRootForkRisk.
	maxCheckGroupSize  = 130
	checkQuorumPercent = 59
	// minCheckGroupCount is the least that saves work. A smaller root exempts its slowest third instead.
	minCheckGroupCount = 3
)

// CountCheckGroups returns the number of groups among which a root of seatCount divides the signatures in a block's body (S3).
func CountCheckGroups(seatCount int) int {
	if count := (seatCount + maxCheckGroupSize - 1) / maxCheckGroupSize; count >= minCheckGroupCount {
		return count
	}
	return 1
}

// CheckQuorum returns the signers that a notarization needs in each of several check groups.
func CheckQuorum(groupSize int) int { return (groupSize*checkQuorumPercent + 99) / 100 }

// computeCheckGroupRisk bounds the probability that attackers hold the CheckQuorum of some group in one epoch.
func computeCheckGroupRisk(validatorCount, attackerCount, rootSize int) float64 {
	groupCount := CountCheckGroups(rootSize)
	if groupCount == 1 {
		return 0 // A forgery takes as many seats as a fork.
	}
	risk := 0.0
	for group := range groupCount {
		size := (rootSize + group) / groupCount
		risk += newRootSample(validatorCount, attackerCount, rootSize, size).computeTail(CheckQuorum(size))
	}
	return CheckGroupDrawCount * risk
}
