package probe

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/platform/crypto"
)

const (
	// Difficulty makes a proof cost about as much CPU time as the signatures of a block of its size.
	Difficulty = 31

	segmentCount = reputation.ProbeSize / crypto.HashSize
	// verifiedSegmentCount catches a member that skips a tenth of the work with probability 0.81.
	verifiedSegmentCount = 16
)

// computeProof returns the segment ends of one hash chain keyed by nonce. The chain can be
// neither precomputed nor compressed, so delivering it takes both CPU time and upload bandwidth.
func computeProof(nonce uint64, difficulty int) []crypto.Hash {
	proof := make([]crypto.Hash, segmentCount)
	for index := range proof {
		proof[index] = computeSegment(nonce, proof[:index], difficulty)
	}
	return proof
}

// computeSegment returns the end of the segment that follows prefix. Every segment depends on nonce,
// or the segments of an old proof would pass a check of random segments.
func computeSegment(nonce uint64, prefix []crypto.Hash, difficulty int) (hash crypto.Hash) {
	var salt [8]byte
	binary.BigEndian.PutUint64(salt[:], nonce)
	if len(prefix) > 0 {
		hash = prefix[len(prefix)-1]
	}
	for range 1 + difficulty {
		hash = crypto.Sum(crypto.DomainProbe, salt[:], hash[:])
	}
	return hash
}

// verifyProof recomputes random segments, at 3% of the cost of the whole proof.
func verifyProof(nonce uint64, proof []crypto.Hash, difficulty int, random *rand.Rand) error {
	if len(proof) != segmentCount {
		return fmt.Errorf("probe proof has %d segments, expected %d", len(proof), segmentCount)
	}
	for range verifiedSegmentCount {
		if index := random.IntN(segmentCount); proof[index] != computeSegment(nonce, proof[:index], difficulty) {
			return fmt.Errorf("segment %d of the probe proof is wrong", index)
		}
	}
	return nil
}
