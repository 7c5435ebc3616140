package trie

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"unsafe"
)

const (
	// MaxLookupKeys is the number of keys whose cache misses GetAll overlaps.
	MaxLookupKeys = 64
	// interpolationSteps leave an error of about 3 records among 70,000 with one directory entry.
	interpolationSteps = 2
	// maxScannedRecords bounds the linear search around an estimate. A payer can choose keys that defeat interpolation.
	maxScannedRecords = 12
)

// Get returns the record with the given key.
func (t *Trie) Get(key []byte) (record string, found bool) {
	keyBits := padBits(key)
	runs, probe := t.findRuns(keyBits), newFilterProbe(keyBits)
	for index := range runs {
		if !runs[index].mayHold(probe) {
			continue
		}
		s := t.layout.startSearch(&runs[index], keyBits)
		for range interpolationSteps {
			s.refineEstimate(&t.layout)
		}
		if record = s.findRecord(&t.layout, key); record != "" {
			return record, true
		}
	}
	return "", false
}

// GetAll sets records[i] to the record with keys[i], or to "", for at most MaxLookupKeys keys. It takes
// each step for all keys before the next, and prefetches what that step reads.
func (t *Trie) GetAll(keys [][]byte, records []string) {
	var p prefetcher
	var probes [MaxLookupKeys]filterProbe
	var runLists [MaxLookupKeys][]run
	for index, key := range keys {
		probe, runs := newFilterProbe(padBits(key)), t.findRuns(padBits(key))
		probes[index], runLists[index], records[index] = probe, runs, ""
		for runIndex := range runs {
			if filter := runs[runIndex].getFilter(); len(filter) > 0 {
				p.addAddress(unsafe.Pointer(probe.locateWord(filter)))
			}
		}
	}
	p.loadAddresses()
	var keyIndices [MaxLookupKeys]int
	l, searches := &t.layout, make([]search, 0, MaxLookupKeys) // Each in the newest run that may hold its key.
	for index, runs := range runLists[:len(keys)] {
		if runIndex := findNewestRun(runs, probes[index]); runIndex < len(runs) {
			s := search{run: &runs[runIndex], keyBits: padBits(keys[index])}
			if directory := s.run.getDirectory(); len(directory) > 0 {
				p.addAddress(unsafe.Pointer(&directory[getDirectoryIndex(s.keyBits, directory)]))
			}
			keyIndices[len(searches)], searches = index, append(searches, s)
		}
	}
	p.loadAddresses()
	for index, s := range searches {
		searches[index] = l.startSearch(s.run, s.keyBits)
	}
	for range interpolationSteps {
		for index := range searches {
			p.addBytes(searches[index].getWindow(l, 0))
		}
		p.loadAddresses()
		for index := range searches {
			searches[index].refineEstimate(l)
		}
	}
	for index := range searches {
		p.addBytes(searches[index].getWindow(l, 2))
	}
	p.loadAddresses()
	for searchIndex, index := range keyIndices[:len(searches)] {
		if records[index] = searches[searchIndex].findRecord(l, keys[index]); records[index] == "" {
			records[index], _ = t.Get(keys[index])
		}
	}
}

// search is an interpolation search for one key in one run. Keys are hashes, so those of one directory entry are
// uniformly distributed.
type search struct {
	run        *run
	keyBits    uint64
	start, end int // Of the records in the key's directory entry.
	estimate   int // In [start, end), or start if that is empty.
}

func (l *Layout) startSearch(r *run, keyBits uint64) search {
	s := search{run: r, keyBits: keyBits}
	s.start, s.end = r.findDirectoryRange(keyBits, keyBits)
	if len(r.getDirectory()) == 0 {
		s.start, s.end = l.findPrefix(r, Prefix{Key: binary.BigEndian.AppendUint64(make([]byte, 0, 8), keyBits), BitCount: maxPartitionBits})
	}
	s.estimate = s.start + int(l.getFraction(keyBits)*int64(s.end-s.start)>>fractionBits)
	return s
}

const fractionBits = 30

// getFraction returns the position of a key among the possible keys of its directory entry.
func (l *Layout) getFraction(keyBits uint64) int64 {
	return int64(keyBits << (maxPartitionBits + l.PaddingBits) >> (64 - fractionBits))
}

// refineEstimate moves the estimate by the expected number of records between its key and the searched one.
func (s *search) refineEstimate(l *Layout) {
	if s.start < s.end {
		distance := l.getFraction(s.keyBits) - l.getFraction(loadBits(l.getRecord(s.run.data, s.estimate)))
		step := int((distance*int64(s.end-s.start) + 1<<(fractionBits-1)) >> fractionBits)
		s.estimate = min(max(s.estimate+step, s.start), s.end-1)
	}
}

// getWindow returns the records within radius of the estimate, up to the first 64 bits of the last one.
func (s *search) getWindow(l *Layout, radius int) string {
	if s.start == s.end {
		return ""
	}
	return s.run.data[max(s.estimate-radius, s.start)*l.RecordSize : min(s.estimate+radius, s.end-1)*l.RecordSize+8]
}

// findRecord returns the record with key, or "".
func (s *search) findRecord(l *Layout, key []byte) string {
	mask, previousStep := l.getKeyMask(), 0
	for index, count := s.estimate, 0; count < maxScannedRecords; count++ {
		if index < s.start || index >= s.end {
			return ""
		}
		record := l.getRecord(s.run.data, index)
		step := cmp.Compare(s.keyBits, loadBits(record)&mask)
		if step == 0 && record[:len(key)] == string(key) {
			return record
		}
		if step == 0 {
			break
		}
		if step == -previousStep {
			return ""
		}
		index, previousStep = index+step, step
	}
	if index, found := l.searchRun(s.run, key); found {
		return l.getRecord(s.run.data, index)
	}
	return ""
}

// findNewestRun returns the index of the first run whose filter passes probe, or at least len(runs). It has no branch on
// a filter's contents, which the processor would mispredict.
func findNewestRun(runs []run, probe filterProbe) int {
	var mask uint32
	for index := range runs {
		var bit uint32
		if runs[index].mayHold(probe) {
			bit = 1
		}
		mask |= bit << (index & (maxRuns - 1))
	}
	return bits.TrailingZeros32(mask)
}

// findRuns returns the runs of the partition of a key.
func (t *Trie) findRuns(keyBits uint64) []run {
	n := &t.root
	for path := keyBits; n.children != nil; path <<= 1 {
		n = &n.children[path>>63]
	}
	if n.partition != t.layout.getPartition(keyBits) {
		return nil
	}
	return n.runs
}

// viewString returns data without a copy. data must not change while the result is in use.
func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }
