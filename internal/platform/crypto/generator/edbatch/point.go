package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"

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

// Field offsets of edbatch.affinePoint.
const (
	offsetYPlusX = iota * elementBytes
	offsetYMinusX
	offsetXY2D
	offsetNegatedXY2D
)

// spillBytes is the stack space that emitAddition needs.
const spillBytes = 4 * elementBytes

// addend emits the terms of a point addition that depend on the form of its second operand.
type addend struct {
	// yPlusX, yMinusX and t2D return reduced elements; t2D is 2 * d * T.
	yPlusX, yMinusX, t2D func() element
	// multiplyByZ returns its argument times Z, within the product bound.
	multiplyByZ func(element) element
}

func (k *kernel) computeYPlusX(point operand.Mem) element {
	return k.carry(k.add(loadElement(point.Offset(offsetY)), loadElement(point.Offset(offsetX))))
}

func (k *kernel) computeYMinusX(point operand.Mem) element {
	return k.carry(k.subtract(loadElement(point.Offset(offsetY)), loadElement(point.Offset(offsetX))))
}

// emitAddition emits result = p + q with the Hisil-Wong-Carter-Dawson formula for a = -1, whose
// letters the variables use. It reads every input before the first write, so result may alias them.
func (k *kernel) emitAddition(result, p operand.Mem, q addend) {
	spill := emit.AllocateAligned(spillBytes)
	e, f, g, h := spill, spill.Offset(elementBytes), spill.Offset(2*elementBytes), spill.Offset(3*elementBytes)

	a := k.multiply(k.computeYMinusX(p), q.yMinusX())
	b := k.multiply(k.computeYPlusX(p), q.yPlusX())
	storeElement(e, k.carry(k.subtract(b, a)))
	storeElement(h, k.carry(k.add(b, a)))

	c := k.multiply(q.t2D(), loadElement(p.Offset(offsetT)))
	d := q.multiplyByZ(loadElement(p.Offset(offsetZ)))
	d = k.add(d, d)
	storeElement(f, k.carry(k.subtract(d, c)))
	storeElement(g, k.carry(k.add(d, c)))

	storeProduct := func(offset int, left, right operand.Mem) {
		storeElement(result.Offset(offset), k.carry(k.multiply(loadElement(left), loadElement(right))))
	}
	storeProduct(offsetX, e, f)
	storeProduct(offsetY, g, h)
	storeProduct(offsetZ, f, g)
	storeProduct(offsetT, e, h)
}

// broadcastTwoD returns twice the curve constant d.
func broadcastTwoD() (result element) {
	for limb, value := range [limbCount]uint64{0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff} {
		result[limb] = emit.BroadcastConstant(value)
	}
	return result
}

func generateAddPoints() {
	emit.BeginFunction("addPointsIFMA", "result, p, q")
	k, q := newKernel(), emit.LoadPointer("q")
	k.emitAddition(emit.LoadPointer("result"), emit.LoadPointer("p"), addend{
		yPlusX:      func() element { return k.computeYPlusX(q) },
		yMinusX:     func() element { return k.computeYMinusX(q) },
		t2D:         func() element { return k.carry(k.multiply(loadElement(q.Offset(offsetT)), broadcastTwoD())) },
		multiplyByZ: func(z element) element { return k.multiply(z, loadElement(q.Offset(offsetZ))) },
	})
	emit.EndFunction()
}

// newAffineAddend broadcasts one lane of an affine point, negated in the lanes of negationMask. source
// is the address of that lane's first limb. Negation swaps y + x with y - x and negates 2dxy.
func newAffineAddend(source operand.Mem, negationMask reg.OpmaskVirtual) addend {
	selectField := func(offset, negatedOffset int) func() element {
		return func() (result element) {
			for limb := range result {
				result[limb] = emit.Vector(build.VPBROADCASTQ, source.Offset(offset+limb*vectorBytes))
				build.VPBROADCASTQ(source.Offset(negatedOffset+limb*vectorBytes), negationMask, result[limb])
			}
			return result
		}
	}
	return addend{
		yPlusX:      selectField(offsetYPlusX, offsetYMinusX),
		yMinusX:     selectField(offsetYMinusX, offsetYPlusX),
		t2D:         selectField(offsetXY2D, offsetNegatedXY2D),
		multiplyByZ: func(z element) element { return z },
	}
}
