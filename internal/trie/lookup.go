package trie

import (
	"math/bits"
	"runtime"
	"sort"
)

const (
	// MaxLookupKeys is the number of keys whose cache misses GetAll overlaps.
	MaxLookupKeys = 64
	// tagsPerCacheLine is the smallest window of a search in the tags of a run.
	tagsPerCacheLine = 32
)

// Get returns the record with the given key.
func (t *Trie) Get(key []byte) (record string, found bool) {
	runs := t.findRuns(padBits(key))
	for runIndex := range runs {
		if index, found := t.layout.searchRun(&runs[runIndex], key); found {
			return t.layout.getRecord(runs[runIndex].data, index), true
		}
	}
	return "", false
}

// GetAll sets records[i] to the record with keys[i], or to "", for at most MaxLookupKeys keys. It takes
// each step for all keys before the next, and no branch depends on a step's loads, so their misses overlap.
func (t *Trie) GetAll(keys [][]byte, records []string) {
	var partitions [MaxLookupKeys]*node
	var tags [MaxLookupKeys]uint16
	var keyBits [MaxLookupKeys]uint64
	for index, key := range keys {
		keyBits[index] = padBits(key)
		partitions[index], tags[index] = &t.root, t.layout.getTag(keyBits[index])
	}
	for depth := range t.layout.PartitionBits {
		for index, n := range partitions[:len(keys)] {
			if n.children != nil {
				partitions[index] = &n.children[getBit(keyBits[index], depth)]
			}
		}
	}
	var runMasks [MaxLookupKeys]uint32 // the runs whose filters pass a key
	for index, partition := range partitions[:len(keys)] {
		for runIndex := range partition.runs {
			runMasks[index] |= partition.runs[runIndex].getFilterBit(keyBits[index]) << (runIndex % maxRuns)
		}
	}
	checksum := uint16(0) // keeps the compiler from removing the loads
	for index, partition := range partitions[:len(keys)] {
		for mask := runMasks[index]; mask != 0; mask &= mask - 1 {
			r := &partition.runs[bits.TrailingZeros32(mask)]
			start, end := r.getWindow(tags[index], tagsPerCacheLine)
			window := r.getTags()[start:end]
			checksum += window[0] + window[len(window)/2] + window[len(window)-1]
		}
	}
	for index, partition := range partitions[:len(keys)] {
		records[index] = t.layout.findCandidate(partition.runs, runMasks[index], tags[index])
	}
	for _, record := range records[:len(keys)] {
		if record != "" {
			checksum += uint16(record[0] + record[len(record)-1])
		}
	}
	runtime.KeepAlive(checksum)
	for index, key := range keys {
		if record := records[index]; record != "" && record[:len(key)] != string(key) {
			records[index], _ = t.Get(key)
		}
	}
}

// findRuns returns the runs of the only partition that can hold a key.
func (t *Trie) findRuns(keyBits uint64) []run {
	n := &t.root
	for ; n.children != nil; keyBits <<= 1 {
		n = &n.children[keyBits>>63]
	}
	return n.runs
}

// findCandidate returns the first record with tag in the newest run of mask that has one, or "".
func (l *Layout) findCandidate(runs []run, mask uint32, tag uint16) string {
	for ; mask != 0; mask &= mask - 1 {
		r := &runs[bits.TrailingZeros32(mask)]
		if index := r.searchTag(tag); index < r.countRecords() && r.getTags()[index] == tag {
			return l.getRecord(r.data, index)
		}
	}
	return ""
}

// searchRun returns the index of the first record whose key is at least key, and whether it is key.
func (l *Layout) searchRun(r *run, key []byte) (index int, found bool) {
	tag := l.getTag(padBits(key))
	isBelow := func(index int) bool {
		return index < r.countRecords() && r.getTags()[index] == tag && l.getRecord(r.data, index)[:l.KeySize] < string(key)
	}
	// A payer can choose keys with equal tags, so the search among them is logarithmic too.
	start, span := r.searchTag(tag), 0
	for isBelow(start + span) {
		span = 2*span + 1
	}
	index = start + sort.Search(span, func(offset int) bool { return !isBelow(start + offset) })
	return index, index < r.countRecords() && r.getTags()[index] == tag && l.getRecord(r.data, index)[:l.KeySize] == string(key)
}

// getWindow returns the non-empty range within radius of where tag is if tags are uniformly distributed.
func (r *run) getWindow(tag uint16, radius int) (start, end int) {
	estimate := int(tag) * r.countRecords() >> 16
	return max(estimate-radius, 0), min(estimate+radius, r.countRecords())
}

// searchTag returns the number of smaller tags. It widens the window until it holds the answer, so skewed
// tags cost logarithmic time.
func (r *run) searchTag(tag uint16) int {
	tags := r.getTags()
	start, end := r.getWindow(tag, tagsPerCacheLine)
	for radius := 2 * tagsPerCacheLine; start > 0 && tags[start] >= tag || end < len(tags) && tags[end-1] < tag; radius *= 2 {
		start, end = r.getWindow(tag, radius)
	}
	// The sign of a difference replaces a branch, which would be mispredicted half of the time.
	for length := end - start; length > 0; length /= 2 {
		start += (length - length/2) & ((int(tags[start+length/2]) - int(tag)) >> 63)
	}
	return start
}
