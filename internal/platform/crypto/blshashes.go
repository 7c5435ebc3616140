package crypto

import (
	"sync"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// hashCacheSize holds a validator's votes of about 20 s. A full cache is cleared.
const hashCacheSize = 256

// hashCache remembers the latest results of hashToCurve, because a validator verifies certificates of messages that it has signed.
type hashCache struct {
	mutex  sync.Mutex
	points map[string]bls12381.G1Affine
}

func (c *hashCache) hashMessage(message []byte) bls12381.G1Affine {
	c.mutex.Lock()
	point, isCached := c.points[string(message)]
	c.mutex.Unlock()
	if isCached {
		return point
	}
	point = hashToCurve(message, signatureTag)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.points) >= hashCacheSize {
		clear(c.points)
	}
	c.points[string(message)] = point
	return point
}
