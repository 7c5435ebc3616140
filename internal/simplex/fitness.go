package simplex

import (
	"math"
	"math/bits"
	"time"
)

const (
	// seatsPerVoteCost is the number of members whose messages cost a leader as much as one vote of its own.
	seatsPerVoteCost = 24
	// minSignedCertificates is half of the certificates in fitness.signedHistory.
	minSignedCertificates = 8
	// minFastVotes is half of the votes in fitness.fastVoteHistory.
	minFastVotes = 4
)

// fitness estimates whether this machine is fast enough to lead. Scores keep most slow machines out of the
// schedule, but a new network has none, and a machine can slow down at any time.
type fitness struct {
	// signedHistory has one bit for each of the latest certificates, set if this member signed it.
	signedHistory uint16
	// fastVoteHistory has one bit for each of the latest notarize votes, set if it took little time.
	fastVoteHistory uint8
}

func newFitness() fitness { return fitness{signedHistory: math.MaxUint16} }

func (f *fitness) recordCertificate(hasSigned bool) {
	pushBit(&f.signedHistory, hasSigned)
}

// recordVote accounts for the time that validating a proposal and voting for it took.
func (f *fitness) recordVote(duration, rootInterval time.Duration, seatCount int) {
	pushBit(&f.fastVoteHistory, duration*time.Duration(seatCount) <= rootInterval*seatsPerVoteCost)
}

// isTooSlow needs both signals. Collectors can omit a fast member's votes, and all members can be slow
// together; but a certificate has two thirds of the seats, so a third of the members sign half of them.
func (f *fitness) isTooSlow() bool {
	return bits.OnesCount8(f.fastVoteHistory) < minFastVotes && bits.OnesCount16(f.signedHistory) < minSignedCertificates
}

func pushBit[T uint8 | uint16](history *T, isSet bool) {
	*history <<= 1
	if isSet {
		*history |= 1
	}
}
