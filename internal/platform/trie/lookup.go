package trie

import (
	"math/bits"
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
	keyBits := padBits(key)
	runs := t.findRuns(keyBits)
	for runIndex := range runs {
		if !runs[runIndex].mayHold(keyBits) {
			continue
		}
		if index, found := t.layout.searchRun(&runs[runIndex], key); found {
			return t.layout.getRecord(runs[runIndex].data, index), true
		}
	}
	return "", false
}

// GetAll sets records[i] to the record with keys[i], or to "", for at most MaxLookupKeys keys. It takes
// each step for all keys before the next, and prefetches what that step reads.
func (t *Trie) GetAll(keys [][]byte, records []string) {
	var partitions [MaxLookupKeys]*node
	var keyBits [MaxLookupKeys]uint64
	for index, key := range keys {
		partitions[index], keyBits[index] = &t.root, padBits(key)
	}
	for depth := range t.layout.PartitionBits {
		for index, n := range partitions[:len(keys)] {
			if n.children != nil {
				partitions[index] = &n.children[getBit(keyBits[index], depth)]
			}
		}
		prefetchNodes(partitions[:len(keys)])
	}
	var p prefetcher
	runMasks := t.layout.filterRuns(&p, partitions[:len(keys)], &keyBits)
	for index, partition := range partitions[:len(keys)] {
		if records[index] = t.layout.findCandidate(partition.runs, runMasks[index], t.layout.getTag(keyBits[index])); records[index] != "" {
			p.addBytes(records[index])
		}
	}
	p.loadAddresses()
	for index, key := range keys {
		if record := records[index]; record != "" && record[:len(key)] != string(key) {
			records[index], _ = t.Get(key)
		}
	}
}

// filterRuns returns, for each key, a bit for each run of its partition that may hold it. It prefetches their tags.
func (l *Layout) filterRuns(p *prefetcher, partitions []*node, keyBits *[MaxLookupKeys]uint64) (runMasks [MaxLookupKeys]uint32) {
	for _, partition := range partitions {
		p.addRunList(partition)
	}
	p.loadAddresses()
	for index, partition := range partitions {
		for runIndex := range partition.runs {
			if r := &partition.runs[runIndex]; r.hasFilter {
				offset, _ := r.locateFilterBit(keyBits[index])
				p.addBytes(r.data[offset:][:1])
			}
		}
	}
	p.loadAddresses()
	for index, partition := range partitions {
		for runIndex := range partition.runs {
			if r := &partition.runs[runIndex]; r.mayHold(keyBits[index]) {
				runMasks[index] |= 1 << runIndex
				start, end := r.getWindow(l.getTag(keyBits[index]), tagsPerCacheLine)
				p.addBytes(r.data[r.getTagOffset():][tagSize*start : tagSize*end])
			}
		}
	}
	p.loadAddresses()
	return runMasks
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
