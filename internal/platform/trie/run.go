package trie

import (
	"math/bits"
	"sort"
	"unsafe"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/merkle"
)

const (
	// recordsPerFilterWord gives 16 bits to each record, so that a filter passes about 1 in 200 absent keys.
	recordsPerFilterWord = 4
	// minDirectoryRecords is the size below which a binary search reads only a few cache lines.
	minDirectoryRecords = 64
)

// run is a non-empty sorted array of records with distinct keys. It is one allocation without pointers, because
// the garbage collector's cost grows with the number of objects.
type run struct {
	// data holds the records, the filter, the directory and the Merkle tree. Only a nodeWriter writes to it.
	data                                      string
	filterOffset, directoryOffset, treeOffset int
	count                                     uint32
}

func (l *Layout) getRecord(records string, index int) string {
	return records[index*l.RecordSize:][:l.RecordSize]
}

func (l *Layout) countLeaves(recordCount int) int {
	return (recordCount + l.LeafCapacity - 1) / l.LeafCapacity
}

// newRun returns a run with a copy of records, and a zeroed tree. The oldest run holds most keys, so it has no filter,
// unless the trie is insert-only: such a trie is mostly searched for absent keys.
func (l *Layout) newRun(records []byte, isOldest bool) run {
	count := len(records) / l.RecordSize
	var filterWords, directoryEntries int
	if l.IsInsertOnly || !isOldest {
		filterWords = (count + recordsPerFilterWord - 1) / recordsPerFilterWord
	}
	if count >= minDirectoryRecords {
		directoryEntries = 1 << (maxPartitionBits - l.PartitionBits)
	}
	r := run{count: uint32(count), filterOffset: (len(records) + 7) &^ 7}
	r.directoryOffset = r.filterOffset + 8*filterWords
	r.treeOffset = r.directoryOffset + 4*directoryEntries
	data := make([]byte, r.treeOffset+crypto.HashSize*merkle.CountHashes(l.countLeaves(count)))
	copy(data, records)
	r.data = unsafe.String(&data[0], len(data))
	l.fillFilter(r.getFilter(), l.getRecords(&r))
	l.fillDirectory(r.getDirectory(), l.getRecords(&r))
	return r
}

func (l *Layout) fillFilter(filter []uint64, records string) {
	for mask, size := l.getKeyMask(), l.RecordSize; len(filter) > 0 && records != ""; records = records[size:] {
		probe := newFilterProbe(loadBits(records) & mask)
		*probe.locateWord(filter) |= probe.bits
	}
}

// fillDirectory skips ahead, because most records are not the first of their entry.
func (l *Layout) fillDirectory(directory []uint32, records string) {
	const stride = 16
	count, index := len(records)/l.RecordSize, 0
	getEntry := func(index int) int { return getDirectoryIndex(loadBits(records[index*l.RecordSize:]), directory) }
	for entry := 0; entry < len(directory); {
		for index+stride < count && getEntry(index+stride) < entry {
			index += stride
		}
		for index < count && getEntry(index) < entry {
			index++
		}
		lastEntry := len(directory) - 1
		if index < count {
			lastEntry = max(getEntry(index), entry)
		}
		for ; entry <= lastEntry; entry++ {
			directory[entry] = uint32(index)
		}
	}
}

func (r *run) countRecords() int { return int(r.count) }

func (l *Layout) getRecords(r *run) string { return r.data[:r.countRecords()*l.RecordSize] }

// getFilter returns a Bloom filter that keeps the bits of each key in one word. It may be empty.
func (r *run) getFilter() []uint64 { return castSlice[uint64](r, r.filterOffset, r.directoryOffset) }

// getDirectory returns, for each prefix of maxPartitionBits in the partition, the number of records before it. It may be empty.
func (r *run) getDirectory() []uint32 { return castSlice[uint32](r, r.directoryOffset, r.treeOffset) }

func (l *Layout) getTree(r *run) merkle.Tree {
	return merkle.WrapTree(castSlice[crypto.Hash](r, r.treeOffset, len(r.data)), l.countLeaves(r.countRecords()))
}

func (r *run) getRoot() Root {
	return Root{Hash: castSlice[crypto.Hash](r, r.treeOffset, len(r.data))[merkle.RootIndex], Count: r.count}
}

// filterProbe locates a key in any filter. A payer that chooses keys to pass a filter causes only a binary search.
type filterProbe struct{ hash, bits uint64 }

func newFilterProbe(keyBits uint64) filterProbe {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	high, hash := bits.Mul64(keyBits, fibonacciMultiplier)
	return filterProbe{hash, 1<<(high&63) | 1<<(high>>6&63) | 1<<(high>>12&63) | 1<<(high>>18&63)}
}

func (p filterProbe) locateWord(filter []uint64) *uint64 {
	index, _ := bits.Mul64(p.hash, uint64(len(filter)))
	return &filter[index]
}

func (r *run) mayHold(probe filterProbe) bool {
	filter := r.getFilter()
	return len(filter) == 0 || probe.bits&^*probe.locateWord(filter) == 0
}

func getDirectoryIndex(keyBits uint64, directory []uint32) int {
	return int(keyBits>>(64-maxPartitionBits)) & (len(directory) - 1)
}

// searchRun returns the index of the first record whose key is at least key, and whether it is key. The key must be in
// the partition of the run.
func (l *Layout) searchRun(r *run, key []byte) (index int, found bool) {
	start, end := r.findDirectoryRange(padBits(key), padBits(key))
	index = start + sort.Search(end-start, func(offset int) bool { return l.getRecord(r.data, start+offset)[:l.KeySize] >= string(key) })
	return index, index < end && l.getRecord(r.data, index)[:l.KeySize] == string(key)
}

// findPrefix returns the indices of the records that have prefix, which must match the partition of the run.
func (l *Layout) findPrefix(r *run, prefix Prefix) (start, end int) {
	if prefix.BitCount <= l.PartitionBits {
		return 0, r.countRecords()
	}
	lowBits, highBits := prefix.getBounds()
	first, last := r.findDirectoryRange(lowBits, highBits)
	if prefix.BitCount <= maxPartitionBits && len(r.getDirectory()) > 0 {
		return first, last
	}
	loadKeyBits := func(offset int) uint64 { return loadBits(l.getRecord(r.data, first+offset)) }
	return first + sort.Search(last-first, func(offset int) bool { return loadKeyBits(offset) >= lowBits }),
		first + sort.Search(last-first, func(offset int) bool { return loadKeyBits(offset) > highBits })
}

// findDirectoryRange returns a range of indices that includes all records from lowBits through highBits.
func (r *run) findDirectoryRange(lowBits, highBits uint64) (start, end int) {
	directory := r.getDirectory()
	if end = r.countRecords(); len(directory) == 0 {
		return 0, end
	}
	if next := getDirectoryIndex(highBits, directory) + 1; next < len(directory) {
		end = int(directory[next])
	}
	return int(directory[getDirectoryIndex(lowBits, directory)]), end
}

// castSlice reinterprets r.data[start:end], which must be aligned for T. The tree follows every other part, so start is
// within the allocation.
func castSlice[T uint32 | uint64 | crypto.Hash](r *run, start, end int) []T {
	first := (*T)(unsafe.Add(unsafe.Pointer(unsafe.StringData(r.data)), start))
	return unsafe.Slice(first, uintptr(end-start)/unsafe.Sizeof(*first))
}
