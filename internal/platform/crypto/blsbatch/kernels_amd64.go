//go:build !purego

package blsbatch

// Every kernel accepts and computes values below 2p with limbs below 2^52, and allows result to alias an
// operand. The generator depends on the memory layout of element and fp2.

// sumProducts sets result to factors[0]*factors[1] + factors[2]*factors[3] + ..., for 1 to 16 products.
//
//go:noescape
func sumProducts(result *element, factors ...*element)

// sumFp2Products is sumProducts in Fp2.
//
//go:noescape
func sumFp2Products(result *fp2, factors ...*fp2)

//go:noescape
func squareElement(result, a *element)

// combineElements sets result to aFactor*a + bFactor*b. Both factors must be in [-64, 64].
//
//go:noescape
func combineElements(result *element, aFactor int, a *element, bFactor int, b *element)

//go:noescape
func combineFp2(result *fp2, aFactor int, a *fp2, bFactor int, b *fp2)

// scaleElements is combineElements with one operand.
//
//go:noescape
func scaleElements(result *element, aFactor int, a *element)

//go:noescape
func scaleFp2(result *fp2, aFactor int, a *fp2)

// shuffleElements fills result with the lanes of a and b that pattern selects.
//
//go:noescape
func shuffleElements(result, a, b *element, pattern shufflePattern)

//go:noescape
func shuffleFp2(result, a, b *fp2, pattern shufflePattern)
