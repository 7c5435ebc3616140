package simplex

import (
	"math"
	"math/bits"
	"time"
)

const (
	// seatsPerVoteCost is the number of members whose messages cost a leader as much as one vote of its own.
	seatsPerVoteCost = 32
	// minSignedCertificates is a quarter of the certificates in fitness.signedHistory.
	minSignedCertificates = 4
)

// fitness estimates whether this machine is fast enough to lead. Scores keep most slow machines out of the
// schedule, but a new network has none, and a machine can slow down at any time.
type fitness struct {
	// signedHistory has one bit for each of the latest certificates, set if this member signed it.
	signedHistory  uint16
	isLastVoteFast bool
}

func newFitness() fitness { return fitness{signedHistory: math.MaxUint16} }

func (f *fitness) recordCertificate(hasSigned bool) {
	f.signedHistory <<= 1
	if hasSigned {
		f.signedHistory |= 1
	}
}

// recordVote accounts for the time that validating a proposal and voting for it took.
func (f *fitness) recordVote(duration, rootInterval time.Duration, seatCount int) {
	f.isLastVoteFast = duration*time.Duration(seatCount) <= rootInterval*seatsPerVoteCost
}

// isTooSlow needs both signals. Collectors can omit a fast member's votes, and all members can be slow
// together; but a certificate has two thirds of the seats, so most members sign over a quarter of them.
func (f *fitness) isTooSlow() bool {
	return !f.isLastVoteFast && bits.OnesCount16(f.signedHistory) < minSignedCertificates
}
