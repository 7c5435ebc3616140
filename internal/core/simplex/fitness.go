package simplex

import (
	"math"
	"math/bits"
	"time"
)

const (
	// seatsPerVoteCost is the number of members whose messages cost a leader as much as one vote of its own.
	seatsPerVoteCost = 32
	// referenceHeaderCount is the size to which the check of a larger body is scaled. Leading costs no more with more shards.
	referenceHeaderCount = 10
	// minSignedCertificates is a third of the certificates in fitness.signedHistory.
	minSignedCertificates = 5
	// minFastVotes is half of the votes in fitness.fastVoteHistory.
	minFastVotes = 4
	// maxLateCertificates spans three leaders.
	maxLateCertificates = 24
	// overloadedCertificates is the number of certificates after which an overloaded member tries again.
	overloadedCertificates = 128
)

// fitness estimates whether this machine is fast enough to lead, and to vote. Scores keep most slow machines out of
// the schedule, but a new network has none, and a machine can slow down at any time.
type fitness struct {
	// signedHistory has one bit for each of the latest certificates, set if this member signed it.
	signedHistory uint16
	// fastVoteHistory has one bit for each of the latest notarize votes, set if it took little time.
	fastVoteHistory uint8
	// lateCertificateCount is the number of certificates since this member signed one, or voted within half a round.
	lateCertificateCount int
}

func newFitness() fitness { return fitness{signedHistory: math.MaxUint16} }

func (f *fitness) recordCertificate(hasSigned bool) {
	pushBit(&f.signedHistory, hasSigned)
	f.lateCertificateCount++
	if hasSigned || f.lateCertificateCount > maxLateCertificates+overloadedCertificates {
		f.lateCertificateCount = 0
	}
}

// recordVote accounts for the time that validating a proposal and voting for it took.
func (f *fitness) recordVote(duration, rootInterval time.Duration, seatCount int) {
	pushBit(&f.fastVoteHistory, duration*time.Duration(seatCount) <= rootInterval*seatsPerVoteCost)
	if duration <= rootInterval/2 {
		f.lateCertificateCount = 0
	}
}

// isTooSlow needs both signals. Collectors can omit a fast member's votes, and all members can be slow
// together; but a certificate has two thirds of the seats, so half of the members sign a third of them.
func (f *fitness) isTooSlow() bool {
	return bits.OnesCount8(f.fastVoteHistory) < minFastVotes && bits.OnesCount16(f.signedHistory) < minSignedCertificates
}

// isOverloaded reports whether voting takes all of this machine's time, and no quorum needs its votes.
func (f *fitness) isOverloaded() bool {
	return f.lateCertificateCount > maxLateCertificates && f.isTooSlow()
}

func pushBit[T uint8 | uint16](history *T, isSet bool) {
	*history <<= 1
	if isSet {
		*history |= 1
	}
}
