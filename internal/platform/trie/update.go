package trie

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/bits"
	"runtime"
	"slices"
	"sort"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/parallel"
)

const (
	updateGroupSize = 32
	// minWorkerBytes is the size of the new records that take over ten times as long as waking a thread.
	minWorkerBytes = 32 << 10
	// maxPrefetchSize is the start of a run after which the processor's own prefetcher takes over.
	maxPrefetchSize = 4 << 10
)

// partitionUpdate holds the sorted new records of a partition, whose node no other trie shares.
type partitionUpdate struct {
	*node
	records []byte
}

// Put returns the trie with records, concatenated in any order. Of several with one key, the last stays.
func (t *Trie) Put(records []byte) Trie {
	result, w := *t, newNodeWriter(t.layout)
	w.addRecords(&result.root, 0, w.sortRecords(records))
	if workerCount := min(runtime.GOMAXPROCS(0), len(w.updates), len(records)/minWorkerBytes); workerCount > 1 {
		// Partitions are independent, so the result does not depend on the number of workers.
		_ = parallel.RunBatches(context.Background(), len(w.updates), len(w.updates)/workerCount+1, func(start, end int) {
			worker := newNodeWriter(t.layout)
			worker.applyUpdates(w.updates[start:end])
			worker.finishNodes()
		})
	} else {
		w.applyUpdates(w.updates)
	}
	clear(w.updates)
	w.updates = w.updates[:0]
	w.finishNodes()
	return result
}

// DeleteFunc returns the trie without the records that have the prefix and satisfy shouldDelete. Each
// partition that loses a record is merged into one run, unless the layout is insert-only.
// shouldDelete must not retain its argument.
func (t *Trie) DeleteFunc(prefix Prefix, shouldDelete func(record string) bool) Trie {
	w := newNodeWriter(t.layout)
	result := Trie{layout: t.layout, root: w.deleteRecords(&t.root, 0, prefix, shouldDelete)}
	w.writeUnhashedNodes(&result.root, 0)
	w.finishNodes()
	return result
}

// sortRecords returns the last record of each key, in key order.
func (w *nodeWriter) sortRecords(records []byte) []byte {
	l := &w.Layout
	order, indexMask := l.sortIndices(records)
	getRecord := func(entry uint64) []byte { return records[int(entry&indexMask)*l.RecordSize:][:l.RecordSize] }
	compareKeys := func(a, b uint64) int { return bytes.Compare(getRecord(a)[:l.KeySize], getRecord(b)[:l.KeySize]) }
	w.sorted = slices.Grow(w.sorted[:0], len(records))
	sorted := w.sorted
	for len(order) > 0 {
		tieCount := 1
		for tieCount < len(order) && (order[tieCount]^order[0])&^indexMask == 0 {
			tieCount++
		}
		if tieCount > 1 {
			slices.SortStableFunc(order[:tieCount], compareKeys)
		}
		for index, entry := range order[:tieCount] {
			if index+1 == tieCount || compareKeys(entry, order[index+1]) != 0 {
				sorted = append(sorted, getRecord(entry)...)
			}
		}
		order = order[tieCount:]
	}
	return sorted
}

// sortIndices returns, in ascending order, one integer for each record: the first bits of its key, then its
// index in the bits of indexMask. Sorting integers is several times faster than comparing keys.
func (l *Layout) sortIndices(records []byte) (order []uint64, indexMask uint64) {
	order = make([]uint64, len(records)/l.RecordSize)
	indexMask = uint64(1)<<bits.Len(uint(len(order))) - 1
	keyMask := l.getKeyMask() &^ indexMask
	for index := range order {
		order[index] = binary.BigEndian.Uint64(records[index*l.RecordSize:])&keyMask | uint64(index)
	}
	slices.Sort(order)
	return order, indexMask
}

// addRecords overwrites n, which no other trie shares. The sorted records are on the path of n. It
// leaves the partitions to updatePartitions.
func (w *nodeWriter) addRecords(n *node, depth int, records []byte) {
	count := len(records) / w.RecordSize
	if count == 0 {
		return
	}
	getBits := func(index int) uint64 { return binary.BigEndian.Uint64(records[index*w.RecordSize:]) }
	if partition := w.getPartition(getBits(0)); partition == w.getPartition(getBits(count-1)) && n.canHold(partition) {
		w.updates = append(w.updates, partitionUpdate{n, records})
		return
	}
	children := w.copyChildren(n, depth)
	split := w.RecordSize * sort.Search(count, func(index int) bool { return getBit(getBits(index), depth) == 1 })
	w.addRecords(&children[0], depth+1, records[:split])
	w.addRecords(&children[1], depth+1, records[split:])
	w.writeBranch(n, depth, children)
}

func (w *nodeWriter) applyUpdates(updates []partitionUpdate) {
	for group := range slices.Chunk(updates, updateGroupSize) {
		w.updatePartitions(group)
	}
}

// updatePartitions adds a run to each partition, after prefetching the runs that merge and the roots of the others.
func (w *nodeWriter) updatePartitions(updates []partitionUpdate) {
	var p prefetcher
	var mergedCounts [updateGroupSize]int
	for index, update := range updates {
		mergedCounts[index] = w.countMergedRuns(update.node, len(update.records)/w.RecordSize)
		for runIndex := range update.runs {
			if r := &update.runs[runIndex]; runIndex < mergedCounts[index] {
				p.addBytes(r.data[:min(r.filterOffset, maxPrefetchSize)])
			} else {
				p.addBytes(r.data[r.treeOffset:][:crypto.HashSize])
			}
		}
	}
	p.loadAddresses()
	for index, update := range updates {
		merged, kept := update.runs[:mergedCounts[index]], update.runs[mergedCounts[index]:]
		runs := append(make([]run, 1, 1+len(kept)), kept...)
		w.writeRun(&runs[0], w.mergeRuns(update.records, merged), len(kept) == 0)
		w.writePartition(update.node, w.getPartition(binary.BigEndian.Uint64(update.records)), runs)
	}
}

// canHold reports whether n is empty or is the given partition.
func (n *node) canHold(partition uint16) bool {
	return n.count == 0 || n.runs != nil && n.partition == partition
}

// deleteRecords leaves the hashes of new nodes zero, because a collapsing parent may still move them.
func (w *nodeWriter) deleteRecords(n *node, depth int, prefix Prefix, shouldDelete func(string) bool) node {
	if n.children == nil {
		return w.filterPartition(n, prefix, shouldDelete)
	}
	children := *n.children
	for side := range children {
		if depth >= prefix.BitCount || side == getBit(padBits(prefix.Key), depth) {
			children[side] = w.deleteRecords(&n.children[side], depth+1, prefix, shouldDelete)
		}
	}
	switch left, right := children[0], children[1]; {
	case left.count+right.count == n.count:
		return *n
	case left.count == 0 && right.children == nil:
		return right
	case right.count == 0 && left.children == nil:
		return left
	default:
		return node{children: &[2]node{left, right}, count: left.count + right.count}
	}
}

func (w *nodeWriter) filterPartition(n *node, prefix Prefix, shouldDelete func(string) bool) node {
	lowBits, highBits := prefix.getBounds()
	isDeleted := func(record string) bool { return loadBits(record)-lowBits <= highBits-lowBits && shouldDelete(record) }
	if n.runs == nil || !w.matchesPartition(prefix, n.partition) || !w.containsRecord(n.runs, prefix, shouldDelete) {
		return *n
	}
	groupSize := len(n.runs)
	if w.sealsRuns() && (!w.MergesOnDeletion || n.count >= sealedRunRecords) {
		groupSize = 1 // No deletion uncovers a superseded record, and most runs stay unchanged.
	}
	// The capacity keeps each run at its address until the writer has hashed it.
	result := node{partition: n.partition, runs: make([]run, 0, len(n.runs)/groupSize)}
	for group := range slices.Chunk(n.runs, groupSize) {
		var kept []byte
		hasChanged := groupSize > 1 || w.containsRecord(group, prefix, shouldDelete)
		if hasChanged {
			if kept, hasChanged = w.listKeptRecords(group, isDeleted); !hasChanged {
				return *n // Only superseded records match.
			}
			if len(kept) == 0 {
				continue
			}
		}
		result.runs = append(result.runs, group[0])
		last := &result.runs[len(result.runs)-1]
		if hasChanged {
			w.writeRun(last, kept, len(group) == len(n.runs))
		}
		result.count += last.count
	}
	if result.count == 0 {
		return node{}
	}
	return result
}

// listKeptRecords returns the current records of runs that are not deleted. The result is valid until the next merge.
func (w *nodeWriter) listKeptRecords(runs []run, isDeleted func(string) bool) (kept []byte, hasDeleted bool) {
	current := w.mergeRuns(nil, runs)
	kept = current[:0] // In place: a record is read before it is overwritten.
	w.isOversized = w.isOversized || len(current) > maxRecycledSize
	for records := viewString(current); records != ""; records = records[w.RecordSize:] {
		if record := records[:w.RecordSize]; !isDeleted(record) {
			kept = append(kept, record...)
		}
	}
	return kept, len(kept) < len(current)
}

// containsRecord reports whether any record of runs, superseded or not, has prefix and satisfies isMatch. It starts with the oldest run.
func (l *Layout) containsRecord(runs []run, prefix Prefix, isMatch func(record string) bool) bool {
	for _, r := range slices.Backward(runs) {
		for index, end := l.findPrefix(&r, prefix); index < end; index++ {
			if isMatch(l.getRecord(r.data, index)) {
				return true
			}
		}
	}
	return false
}

// writeUnhashedNodes writes the new nodes of deleteRecords, now that they have their final addresses.
func (w *nodeWriter) writeUnhashedNodes(n *node, depth int) {
	switch {
	case n.count == 0 || n.hash != crypto.Hash{}:
	case n.children == nil:
		w.writePartition(n, n.partition, n.runs)
	default:
		w.writeUnhashedNodes(&n.children[0], depth+1)
		w.writeUnhashedNodes(&n.children[1], depth+1)
		w.writeBranch(n, depth, n.children)
	}
}
