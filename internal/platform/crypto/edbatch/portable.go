package edbatch

import (
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// portableEquation holds the terms of a batch equation in the types of curve25519-voi.
type portableEquation struct {
	scalarSet
	scalars []*scalar.Scalar
	points  []*curve.EdwardsPoint
}

// portableEquations recycles buffers. It carries no state from one use to the next.
var portableEquations = sync.Pool{New: func() any { return new(portableEquation) }}

// VerifyPortable checks the equation of Verify on any processor, with the point arithmetic of curve25519-voi.
func VerifyPortable(entries []Entry) bool {
	e := portableEquations.Get().(*portableEquation)
	defer portableEquations.Put(e)
	if e.indexKeys(entries); !e.computeScalars(entries, biasedScalar{}) {
		return false
	}
	for index := range entries {
		if !e.setTerm(index, &e.coefficients[index], (*[32]byte)(entries[index].Signature[:])) {
			return false
		}
	}
	for keyIndex, index := range e.firstEntries {
		if !e.setTerm(len(entries)+keyIndex, &e.keyScalars[keyIndex], &entries[index].PublicKey) {
			return false
		}
	}
	termCount := len(entries) + len(e.keyScalars)
	e.setTerm(termCount-1, &e.keyScalars[len(e.firstEntries)], (*[32]byte)(curve.ED25519_BASEPOINT_COMPRESSED))
	return new(curve.EdwardsPoint).MultiscalarMulVartime(e.scalars[:termCount], e.points[:termCount]).IsSmallOrder()
}

// setTerm reports whether encoding is a curve point. The terms below index must be set, and value must have no bias.
func (e *portableEquation) setTerm(index int, value *biasedScalar, encoding *[32]byte) bool {
	if index == len(e.points) {
		e.scalars, e.points = append(e.scalars, scalar.New()), append(e.points, new(curve.EdwardsPoint))
	}
	if _, err := e.scalars[index].SetBits(value[:scalarBytes]); err != nil {
		return false
	}
	_, err := e.points[index].SetCompressedY((*curve.CompressedEdwardsY)(encoding))
	return err == nil
}
