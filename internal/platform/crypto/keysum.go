package crypto

import (
	"sync/atomic"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/salvora/salvora/internal/platform/crypto/blsbatch"
)

// minCachedSumKeys is the number of keys below which their sum costs under a tenth of a pairing check.
const minCachedSumKeys = 100

// keySumCache remembers the latest large sum of public keys. Successive certificates of the root committee
// share most of their signers, so the next sum needs only their differences.
type keySumCache struct{ latest atomic.Pointer[keySum] }

// keySum is immutable.
type keySum struct {
	counts map[*bls12381.G2Affine]int // How often each key is in sum.
	sum    bls12381.G2Jac
}

// reduceKeys returns a list with the same sum as keys, and without the identity element.
func (c *keySumCache) reduceKeys(keys []*bls12381.G2Affine) []*bls12381.G2Affine {
	if len(keys) < minCachedSumKeys || blsbatch.IsFaster(1) { // The IFMA kernels sum all keys in the same time.
		return keys
	}
	next := &keySum{counts: make(map[*bls12381.G2Affine]int, len(keys))}
	for _, key := range keys {
		next.counts[key]++
	}
	added, removed := keys, []*bls12381.G2Affine(nil)
	if previous := c.latest.Load(); previous != nil {
		if newKeys, oldKeys := next.listExcess(previous), previous.listExcess(next); len(newKeys)+len(oldKeys) < len(keys) {
			next.sum, added, removed = previous.sum, newKeys, oldKeys
		}
	}
	for _, key := range added {
		next.sum.AddMixed(key)
	}
	for _, key := range removed {
		next.sum.AddMixed(new(bls12381.G2Affine).Neg(key))
	}
	c.latest.Store(next)
	if sum := new(bls12381.G2Affine).FromJacobian(&next.sum); !sum.IsInfinity() {
		return []*bls12381.G2Affine{sum}
	}
	return nil
}

// listExcess returns each key as often as s has it more than other.
func (s *keySum) listExcess(other *keySum) (keys []*bls12381.G2Affine) {
	for key, count := range s.counts {
		for range count - other.counts[key] {
			keys = append(keys, key)
		}
	}
	return keys
}
