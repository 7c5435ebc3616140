package edbulk

import (
	"encoding/binary"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

const (
	// windowCount windows of windowBits bits cover the 253 bits of a reduced scalar.
	windowBits  = 11
	windowCount = 23
	digitCount  = 1 << windowBits
)

// point is a curve point in extended coordinates: (x/z, y/z), with t = xy/z.
type point struct{ x, y, z, t field.Element }

// affinePoint is a curve point that is precomputed for addition.
type affinePoint struct{ yPlusX, yMinusX, xy2D field.Element }

// baseTable holds [digit * 2^(windowBits * window)]B, by window and digit. It takes 5.4 MiB.
type baseTable [windowCount][digitCount]affinePoint

func newBaseTable() *baseTable {
	// The curve constant d is -121665/121666.
	var one, twoD field.Element
	twoD.Invert(twoD.Mult32(one.One(), 121666)).Mult32(&twoD, 2*121665).Negate(&twoD)

	table, row := new(baseTable), make([]point, digitCount)
	step := edwards25519.NewGeneratorPoint()
	for window := range table {
		multiple := edwards25519.NewIdentityPoint()
		for digit := range row {
			x, y, z, _ := multiple.ExtendedCoordinates()
			row[digit] = point{x: *x, y: *y, z: *z}
			multiple.Add(multiple, step)
		}
		step = multiple
		convertToAffine(row, func(digit int, x, y field.Element) {
			entry := &table[window][digit]
			entry.yPlusX.Add(&y, &x)
			entry.yMinusX.Subtract(&y, &x)
			entry.xy2D.Multiply(&x, &y).Multiply(&entry.xy2D, &twoD)
		})
	}
	return table
}

// multiplyScalars returns the encoding of [scalar]B for each of scalars.
func (t *baseTable) multiplyScalars(scalars []edwards25519.Scalar) [][32]byte {
	products := make([]point, len(scalars))
	for index := range scalars {
		var digits [32 + 4]byte // The padding allows a 4-byte load at every offset.
		copy(digits[:], scalars[index].Bytes())
		// Copying all terms before the additions overlaps their cache misses.
		var terms [windowCount]affinePoint
		for window := range terms {
			offset := window * windowBits
			terms[window] = t[window][binary.LittleEndian.Uint32(digits[offset/8:])>>(offset%8)%digitCount]
		}
		sum := &products[index]
		sum.y.One()
		sum.z.One()
		for window := range terms {
			sum.addAffine(&terms[window])
		}
	}
	encodings := make([][32]byte, len(scalars))
	convertToAffine(products, func(index int, x, y field.Element) {
		copy(encodings[index][:], y.Bytes())
		encodings[index][31] |= byte(x.IsNegative() << 7)
	})
	return encodings
}

// addAffine adds q to p with the complete Hisil-Wong-Carter-Dawson formula, whose letters the variables use.
func (p *point) addAffine(q *affinePoint) {
	var a, b, c, d, e, f, g, h field.Element
	a.Multiply(a.Subtract(&p.y, &p.x), &q.yMinusX)
	b.Multiply(b.Add(&p.y, &p.x), &q.yPlusX)
	c.Multiply(&p.t, &q.xy2D)
	d.Add(&p.z, &p.z)
	e.Subtract(&b, &a)
	f.Subtract(&d, &c)
	g.Add(&d, &c)
	h.Add(&b, &a)
	p.x.Multiply(&e, &f)
	p.y.Multiply(&g, &h)
	p.z.Multiply(&f, &g)
	p.t.Multiply(&e, &h)
}

// convertToAffine calls visit with the affine coordinates of each point. All share one inversion.
func convertToAffine(points []point, visit func(index int, x, y field.Element)) {
	prefixProducts := make([]field.Element, len(points))
	var product, inverse, x, y field.Element
	product.One()
	for index := range points {
		prefixProducts[index] = product
		product.Multiply(&product, &points[index].z)
	}
	product.Invert(&product)
	for index := len(points) - 1; index >= 0; index-- {
		inverse.Multiply(&product, &prefixProducts[index])
		product.Multiply(&product, &points[index].z)
		visit(index, *x.Multiply(&points[index].x, &inverse), *y.Multiply(&points[index].y, &inverse))
	}
}
