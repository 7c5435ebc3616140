//go:build !purego

package blsbatch

import bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

// fp12 is one element of Fp12 = Fp2[w] / (w^6 - (1 + i)). Lane k holds the coefficient of w^k, and lanes
// 6 and 7 are unused.
type fp12 struct{ coefficients fp2 }

// productTerm selects one pair of factors per lane. The right factor comes from the shuffle operands
// (f, (1 + i) * f), so its digits 8 to d include the reduction of w^6.
type productTerm struct{ left, right shufflePattern }

var (
	// multiplicationTerms[k] multiplies the left coefficient of w^k by f * w^k.
	multiplicationTerms = []productTerm{
		{0x00000000, 0x01234500}, {0x11111100, 0xd0123400}, {0x22222200, 0xcd012300},
		{0x33333300, 0xbcd01200}, {0x44444400, 0xabcd0100}, {0x55555500, 0x9abcd000},
	}
	// squareTerms merges symmetric products. The left shuffle operands are (f, 2f).
	squareTerms = []productTerm{
		{0x00102000, 0x01132500}, {0x31435500, 0xb0c0d000}, {0x9a898900, 0xdd224400}, {0xabbc9a00, 0xccdd3300},
	}
	// cyclotomicTerms computes A^2 + C^2 w^4 + B^2 w^2 from f = A + B w + C w^2, with A, B, C in Fp2[w^3].
	cyclotomicTerms = []productTerm{{0x02102100, 0x0d132400}, {0x32405100, 0xbdc3d400}}
)

func listCoefficients(value *bls12381.E12) [6]*bls12381.E2 {
	return [...]*bls12381.E2{&value.C0.B0, &value.C1.B0, &value.C0.B1, &value.C1.B1, &value.C0.B2, &value.C1.B2}
}

func newFp12(value *bls12381.E12) *fp12 {
	result := allocateAligned[fp12]()
	for lane, coefficient := range listCoefficients(value) {
		result.coefficients.real.setLane(lane, &coefficient.A0)
		result.coefficients.imaginary.setLane(lane, &coefficient.A1)
	}
	return result
}

func (f *fp12) getValue() *bls12381.E12 {
	value := new(bls12381.E12)
	for lane, coefficient := range listCoefficients(value) {
		*coefficient = f.coefficients.getLane(lane)
	}
	return value
}

// sumTerms replaces f by the sum of terms, whose left factors come from firstLeft and secondLeft.
func (f *fp12) sumTerms(terms []productTerm, firstLeft, secondLeft *fp2, scratch *scratchSpace) {
	var factors [len(scratch)]*fp2
	reduced := &scratch[len(scratch)-1] // Only the last shuffle can overwrite it.
	multiplyByNonResidue(reduced, 1, &f.coefficients)
	for index, term := range terms {
		left, right := &scratch[2*index], &scratch[2*index+1]
		shuffleFp2(left, firstLeft, secondLeft, term.left)
		shuffleFp2(right, &f.coefficients, reduced, term.right)
		factors[2*index], factors[2*index+1] = left, right
	}
	sumFp2Products(&f.coefficients, factors[:2*len(terms)]...)
}

func (f *fp12) multiplyBy(factor *fp12, scratch *scratchSpace) {
	f.sumTerms(multiplicationTerms, &factor.coefficients, &factor.coefficients, scratch)
}

func (f *fp12) squareInPlace(scratch *scratchSpace) {
	doubled := &scratch[2*len(squareTerms)]
	scaleFp2(doubled, 2, &f.coefficients)
	f.sumTerms(squareTerms, &f.coefficients, doubled, scratch)
}

// squareCyclotomic is the Granger-Scott squaring, which holds only in the cyclotomic subgroup.
func (f *fp12) squareCyclotomic(scratch *scratchSpace) {
	conjugate := &scratch[2*len(cyclotomicTerms)]
	f.computeConjugate(conjugate)
	f.sumTerms(cyclotomicTerms, &f.coefficients, &f.coefficients, scratch)
	combineFp2(&f.coefficients, 3, &f.coefficients, -2, conjugate)
}

// computeConjugate substitutes -w for w, which inverts an element of the cyclotomic subgroup. result must
// not alias f.
func (f *fp12) computeConjugate(result *fp2) {
	scaleFp2(result, -1, &f.coefficients)
	shuffleFp2(result, &f.coefficients, result, 0x092b4d00)
}

// multiplyByLine multiplies f by one lane of an evaluated line.
func (f *fp12) multiplyByLine(factor *line, lane int, scratch *scratchSpace) {
	constant, xTerm, yTerm, timesW2, timesW3 := &scratch[0], &scratch[1], &scratch[2], &scratch[3], &scratch[4]
	pattern := broadcastPattern * shufflePattern(lane)
	multiplyByNonResidue(timesW3, 1, &f.coefficients)
	shuffleFp2(constant, &factor.constant, &factor.constant, pattern)
	shuffleFp2(xTerm, &factor.xTerm, &factor.xTerm, pattern)
	shuffleFp2(yTerm, &factor.yTerm, &factor.yTerm, pattern)
	shuffleFp2(timesW2, &f.coefficients, timesW3, multiplicationTerms[2].right)
	shuffleFp2(timesW3, &f.coefficients, timesW3, multiplicationTerms[3].right)
	sumFp2Products(&f.coefficients, constant, &f.coefficients, xTerm, timesW2, yTerm, timesW3)
}
