package trie

import (
	"cmp"
	"slices"
)

// Range is the verified result of VerifyRange.
type Range struct {
	partitions []provedPartition
}

// Assembler rebuilds a trie from disjoint ranges of it, in any order. It keeps a range only until its
// partitions are complete, and hashes no record a second time.
type Assembler struct {
	trie       Trie
	incomplete map[uint16]*incompletePartition
}

type incompletePartition struct {
	windows     [][]provedWindow // by run
	recordCount int
}

// NewAssembler returns an Assembler without ranges.
func NewAssembler(layout Layout) *Assembler {
	return &Assembler{trie: New(layout), incomplete: make(map[uint16]*incompletePartition)}
}

// AddRange adds a range that overlaps no earlier one.
func (a *Assembler) AddRange(added Range) {
	var completed []node
	w := newNodeWriter(a.trie.layout)
	for _, proved := range added.partitions {
		partition := a.incomplete[proved.number]
		if partition == nil {
			partition = &incompletePartition{windows: make([][]provedWindow, len(proved.windows))}
			a.incomplete[proved.number] = partition
		}
		for index, window := range proved.windows {
			if window.Records != "" {
				partition.windows[index] = append(partition.windows[index], window)
				partition.recordCount += len(window.Records) / w.RecordSize
			}
		}
		if partition.recordCount == proved.count {
			delete(a.incomplete, proved.number)
			completed = append(completed, node{partition: proved.number, runs: w.joinWindows(partition.windows)})
		}
	}
	w.isOversized = w.isOversized || cap(w.fields) > maxRecycledSize
	w.addPartitions(&a.trie.root, 0, completed)
	w.finishNodes()
}

// GetTrie returns the trie of the complete partitions. Once all ranges are added, it equals the original.
func (a *Assembler) GetTrie() Trie { return a.trie }

// TakeTrie is GetTrie, and removes those partitions.
func (a *Assembler) TakeTrie() (taken Trie) {
	taken, a.trie.root = a.trie, node{}
	return taken
}

func (w *nodeWriter) joinWindows(windowsByRun [][]provedWindow) []run {
	runs := make([]run, len(windowsByRun))
	for runIndex, windows := range windowsByRun {
		slices.SortFunc(windows, func(a, b provedWindow) int { return cmp.Compare(a.FirstLeaf, b.FirstLeaf) })
		w.fields = w.fields[:0]
		for _, window := range windows {
			w.fields = append(w.fields, window.Records...)
		}
		r := &runs[runIndex]
		*r = w.newRun(w.fields, runIndex == len(runs)-1)
		leaves := w.trees.AddTree(w.getTree(r))
		for _, window := range windows {
			copy(leaves[window.FirstLeaf:], window.leaves)
		}
	}
	return runs
}

// addPartitions overwrites n, which no other trie shares, to hold further partitions in ascending order.
func (w *nodeWriter) addPartitions(n *node, depth int, partitions []node) {
	switch {
	case len(partitions) == 0:
	case len(partitions) == 1 && n.count == 0:
		w.writePartition(n, partitions[0].partition, partitions[0].runs)
	default:
		children := w.copyChildren(n, depth)
		split, _ := slices.BinarySearchFunc(partitions, 1, func(added node, side int) int {
			return getBit(w.getPartitionBits(added.partition), depth) - side
		})
		w.addPartitions(&children[0], depth+1, partitions[:split])
		w.addPartitions(&children[1], depth+1, partitions[split:])
		w.writeBranch(n, depth, children)
	}
}
