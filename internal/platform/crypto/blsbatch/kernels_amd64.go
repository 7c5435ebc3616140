//go:build !purego

package blsbatch

import "golang.org/x/sys/cpu"

// Every kernel accepts and computes values below 2p with limbs below 2^52, and allows result to alias an
// operand. The generator depends on the memory layout of element and fp2.

func hasIFMA() bool { return cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ }

// sumProducts sets result to factors[0]*factors[1] + factors[2]*factors[3] + ..., for 1 to 16 products.
func sumProducts(result *element, factors ...*element) {
	if hasIFMA() {
		sumProductsIFMA(result, factors...)
	} else {
		sumProductsAVX2(result, factors...)
	}
}

// sumFp2Products is sumProducts in Fp2.
func sumFp2Products(result *fp2, factors ...*fp2) {
	if hasIFMA() {
		sumFp2ProductsIFMA(result, factors...)
	} else {
		sumFp2ProductsAVX2(result, factors...)
	}
}

func squareElement(result, a *element) {
	if hasIFMA() {
		squareElementIFMA(result, a)
	} else {
		sumProductsAVX2(result, a, a)
	}
}

// combineElements sets result to aFactor*a + bFactor*b. Both factors must be in [-64, 64].
func combineElements(result *element, aFactor int, a *element, bFactor int, b *element) {
	if hasIFMA() {
		combineElementsIFMA(result, aFactor, a, bFactor, b)
	} else {
		combineElementsAVX2(result, aFactor, a, bFactor, b)
	}
}

func combineFp2(result *fp2, aFactor int, a *fp2, bFactor int, b *fp2) {
	if hasIFMA() {
		combineFp2IFMA(result, aFactor, a, bFactor, b)
	} else {
		combineElementsAVX2(&result.real, aFactor, &a.real, bFactor, &b.real)
		combineElementsAVX2(&result.imaginary, aFactor, &a.imaginary, bFactor, &b.imaginary)
	}
}

// scaleElements is combineElements with one operand.
func scaleElements(result *element, aFactor int, a *element) {
	if hasIFMA() {
		scaleElementsIFMA(result, aFactor, a)
	} else {
		scaleElementsAVX2(result, aFactor, a)
	}
}

func scaleFp2(result *fp2, aFactor int, a *fp2) {
	if hasIFMA() {
		scaleFp2IFMA(result, aFactor, a)
	} else {
		scaleElementsAVX2(&result.real, aFactor, &a.real)
		scaleElementsAVX2(&result.imaginary, aFactor, &a.imaginary)
	}
}

// shuffleElements fills result with the lanes of a and b that pattern selects.
func shuffleElements(result, a, b *element, pattern shufflePattern) {
	if hasIFMA() {
		shuffleElementsIFMA(result, a, b, pattern)
	} else {
		shuffleElementsAVX2(result, a, b, pattern)
	}
}

func shuffleFp2(result, a, b *fp2, pattern shufflePattern) {
	if hasIFMA() {
		shuffleFp2IFMA(result, a, b, pattern)
	} else {
		shuffleElementsAVX2(&result.real, &a.real, &b.real, pattern)
		shuffleElementsAVX2(&result.imaginary, &a.imaginary, &b.imaginary, pattern)
	}
}

//go:noescape
func sumProductsIFMA(result *element, factors ...*element)

//go:noescape
func sumProductsAVX2(result *element, factors ...*element)

//go:noescape
func sumFp2ProductsIFMA(result *fp2, factors ...*fp2)

//go:noescape
func sumFp2ProductsAVX2(result *fp2, factors ...*fp2)

//go:noescape
func squareElementIFMA(result, a *element)

//go:noescape
func combineElementsIFMA(result *element, aFactor int, a *element, bFactor int, b *element)

//go:noescape
func combineElementsAVX2(result *element, aFactor int, a *element, bFactor int, b *element)

//go:noescape
func combineFp2IFMA(result *fp2, aFactor int, a *fp2, bFactor int, b *fp2)

//go:noescape
func scaleElementsIFMA(result *element, aFactor int, a *element)

//go:noescape
func scaleElementsAVX2(result *element, aFactor int, a *element)

//go:noescape
func scaleFp2IFMA(result *fp2, aFactor int, a *fp2)

//go:noescape
func shuffleElementsIFMA(result, a, b *element, pattern shufflePattern)

//go:noescape
func shuffleElementsAVX2(result, a, b *element, pattern shufflePattern)

//go:noescape
func shuffleFp2IFMA(result, a, b *fp2, pattern shufflePattern)
