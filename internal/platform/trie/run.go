package trie

import (
	"unsafe"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/merkle"
)

const (
	tagSize = 2
	// maxFilteredRecords bounds the runs with a filter. A larger one is usually the oldest, which holds most keys.
	// An insert-only trie filters every run, because it is mostly searched for absent keys.
	maxFilteredRecords = 1023
)

// run is a non-empty sorted array of records with distinct keys. It is one allocation without pointers, because
// a block replaces hundreds of runs, and the garbage collector's cost grows with the number of objects.
type run struct {
	// data holds the records, a tag for each, the filter and the Merkle tree. Only a nodeWriter writes to it.
	data       string
	count      uint32
	recordSize uint16
	hasFilter  bool
}

func (l *Layout) getTag(keyBits uint64) uint16 {
	return uint16(keyBits << (l.PartitionBits & 63) >> 48)
}

func (l *Layout) getRecord(records string, index int) string {
	return records[index*l.RecordSize:][:l.RecordSize]
}

func (l *Layout) countLeaves(recordCount int) int {
	return (recordCount + l.LeafCapacity - 1) / l.LeafCapacity
}

// newRun returns a run with a copy of records, and a zeroed tree.
func (l *Layout) newRun(records []byte) run {
	r := run{count: uint32(len(records) / l.RecordSize), recordSize: uint16(l.RecordSize)}
	r.hasFilter = l.IsInsertOnly || r.count <= maxFilteredRecords
	data := make([]byte, r.getTreeOffset()+crypto.HashSize*merkle.CountHashes(l.countLeaves(r.countRecords())))
	copy(data, records)
	r.data = unsafe.String(&data[0], len(data))
	tags, mask := r.getTags(), l.getKeyMask()
	for index := range tags {
		keyBits := loadBits(r.data[index*l.RecordSize:]) & mask
		tags[index] = l.getTag(keyBits)
		if r.hasFilter {
			offset, shift := r.locateFilterBit(keyBits)
			data[offset] |= 1 << shift
		}
	}
	return r
}

func (r *run) countRecords() int { return int(r.count) }

func (r *run) getTagOffset() int { return int(r.count) * int(r.recordSize) }

func (r *run) getFilterOffset() int { return r.getTagOffset() + tagSize*int(r.count) }

func (r *run) getTreeOffset() int {
	if r.hasFilter {
		return r.getFilterOffset() + int(r.count)
	}
	return r.getFilterOffset()
}

func (r *run) getRecords() string { return r.data[:r.getTagOffset()] }

// getTags returns, for each record, the 16 key bits after its partition. A search reads only these.
func (r *run) getTags() []uint16 {
	return castSlice[uint16](r.data[r.getTagOffset():r.getFilterOffset()])
}

func (l *Layout) getTree(r *run) merkle.Tree {
	return merkle.WrapTree(castSlice[crypto.Hash](r.data[r.getTreeOffset():]), l.countLeaves(r.countRecords()))
}

func (r *run) getRoot() Root {
	return Root{Hash: castSlice[crypto.Hash](r.data[r.getTreeOffset():])[merkle.RootIndex], Count: r.count}
}

// locateFilterBit returns the bit in data that is set if the run has a key. The filter has 8 bits per record,
// so it rules out 88% of the absent keys.
func (r *run) locateFilterBit(keyBits uint64) (offset int, shift uint64) {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	index := (keyBits * fibonacciMultiplier >> 32) * uint64(8*r.count) >> 32
	return r.getFilterOffset() + int(index/8), index % 8
}

func (r *run) mayHold(keyBits uint64) bool {
	offset, shift := r.locateFilterBit(keyBits)
	return !r.hasFilter || r.data[offset]>>shift&1 == 1
}

// castSlice reinterprets data, which must be aligned for T.
func castSlice[T uint16 | crypto.Hash](data string) []T {
	first := (*T)(unsafe.Pointer(unsafe.StringData(data)))
	return unsafe.Slice(first, uintptr(len(data))/unsafe.Sizeof(*first))
}
