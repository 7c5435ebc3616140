//go:build !purego

package blsbatch

import bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

// fp2 is 8 elements of Fp2 = Fp[i] / (i^2 + 1).
type fp2 struct{ real, imaginary element }

// scratchSpace holds the temporaries of one operation; any call that receives it may overwrite all of
// it. Local variables would be zeroed on every call and would not be aligned to cache lines.
type scratchSpace [12]fp2

// allocateAligned returns a zero value on the heap, where the size classes of this package's types are
// multiples of a cache line. Alignment affects only speed.
//
//go:noinline
func allocateAligned[T any]() *T { return new(T) }

func (e *fp2) getLane(lane int) bls12381.E2 {
	return bls12381.E2{A0: e.real.getLane(lane), A1: e.imaginary.getLane(lane)}
}

// multiplyByNonResidue sets result to factor * (1 + i) * a. result must not alias a.
func multiplyByNonResidue(result *fp2, factor int, a *fp2) {
	combineElements(&result.real, factor, &a.real, -factor, &a.imaginary)
	combineElements(&result.imaginary, factor, &a.real, factor, &a.imaginary)
}

func (e *fp2) multiplyByElement(factor *element) {
	sumProducts(&e.real, &e.real, factor)
	sumProducts(&e.imaginary, &e.imaginary, factor)
}

func (e *fp2) setLimbs(lane int, words *bls12381.E2) {
	e.real.setLimbs(lane, &words.A0)
	e.imaginary.setLimbs(lane, &words.A1)
}
