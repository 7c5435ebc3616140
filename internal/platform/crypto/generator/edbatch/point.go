package main

import (
	"github.com/mmcloughlin/avo/operand"

	"github.com/salvora/salvora/internal/platform/crypto/generator/emit"
)

// Field offsets of edbatch.point.
const (
	offsetX = iota * elementBytes
	offsetY
	offsetZ
	offsetT
	pointBytes
)

// Field offsets of 8 transposed values of edbatch.addend.
const (
	offsetYPlusX = iota * elementBytes
	offsetYMinusX
	offsetXY2D
	addendBytes = iota*elementBytes + vectorBytes
)

// arithmetic emits field operations on elements of type E. Only carry returns a reduced element.
type arithmetic[E any] interface {
	load(source operand.Mem) E
	store(destination operand.Mem, value E)
	// spill frees the registers of a reduced element that only multiply will read.
	spill(value E) (reload func() E)
	add(a, b E) E
	subtract(a, b E) E
	multiply(a, b E) E
	carry(value E) E
}

// addend emits the terms of a point addition that depend on the form of its second operand.
type addend[E any] struct {
	// yPlusX, yMinusX and t2D return reduced elements; t2D is 2 * d * T.
	yPlusX, yMinusX, t2D func() E
	// multiplyByZ returns its argument times Z, within the product bound.
	multiplyByZ func(E) E
}

func computeYPlusX[E any](k arithmetic[E], point operand.Mem) E {
	return k.carry(k.add(k.load(point.Offset(offsetY)), k.load(point.Offset(offsetX))))
}

func computeYMinusX[E any](k arithmetic[E], point operand.Mem) E {
	return k.carry(k.subtract(k.load(point.Offset(offsetY)), k.load(point.Offset(offsetX))))
}

// emitAddition emits result = p + q with the Hisil-Wong-Carter-Dawson formula for a = -1, whose
// letters the variables use. It reads every input before the first write, so result may alias them.
func emitAddition[E any](k arithmetic[E], result, p operand.Mem, q addend[E]) {
	a := k.multiply(computeYMinusX(k, p), q.yMinusX())
	b := k.multiply(computeYPlusX(k, p), q.yPlusX())
	e, h := k.spill(k.carry(k.subtract(b, a))), k.spill(k.carry(k.add(b, a)))

	c := k.multiply(q.t2D(), k.load(p.Offset(offsetT)))
	d := q.multiplyByZ(k.load(p.Offset(offsetZ)))
	d = k.add(d, d)
	f, g := k.spill(k.carry(k.subtract(d, c))), k.spill(k.carry(k.add(d, c)))

	k.store(result.Offset(offsetX), k.carry(k.multiply(e(), f())))
	k.store(result.Offset(offsetY), k.carry(k.multiply(g(), h())))
	k.store(result.Offset(offsetZ), k.carry(k.multiply(f(), g())))
	k.store(result.Offset(offsetT), k.carry(k.multiply(e(), h())))
}

// getTwoD returns a limb of twice the curve constant d.
func getTwoD(limb int) uint64 {
	return [limbCount]uint64{0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff}[limb]
}

// newExtendedAddend reads a point in extended coordinates.
func newExtendedAddend[E any](k arithmetic[E], q operand.Mem, loadTwoD func() E) addend[E] {
	return addend[E]{
		yPlusX:      func() E { return computeYPlusX(k, q) },
		yMinusX:     func() E { return computeYMinusX(k, q) },
		t2D:         func() E { return k.carry(k.multiply(k.load(q.Offset(offsetT)), loadTwoD())) },
		multiplyByZ: func(z E) E { return k.multiply(z, k.load(q.Offset(offsetZ))) },
	}
}

// newAffineAddend reads transposed values of edbatch.addend.
func newAffineAddend[E any](k arithmetic[E], q operand.Mem) addend[E] {
	return addend[E]{
		yPlusX:      func() E { return k.load(q.Offset(offsetYPlusX)) },
		yMinusX:     func() E { return k.load(q.Offset(offsetYMinusX)) },
		t2D:         func() E { return k.load(q.Offset(offsetXY2D)) },
		multiplyByZ: func(z E) E { return z },
	}
}

func generateAddPoints() {
	emit.BeginFunction("addPointsIFMA", "result, p, q")
	k := newKernel()
	emitAddition(k, emit.LoadPointer("result"), emit.LoadPointer("p"), newExtendedAddend(k, emit.LoadPointer("q"), func() (result element) {
		for limb := range result {
			result[limb] = emit.BroadcastConstant(getTwoD(limb))
		}
		return result
	}))
	emit.EndFunction()
}
