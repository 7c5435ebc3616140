package trie

import (
	"encoding/binary"
	"sync"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/merkle"
)

// maxRecycledSize keeps the buffer of a genesis state out of nodeWriters.
const maxRecycledSize = 2 << 20

// nodeWriters recycles buffers. It carries no state from one use to the next.
var nodeWriters = sync.Pool{New: func() any { return new(nodeWriter) }}

// nodeWriter fills in new runs and nodes, children first, and hashes them in batches of independent
// messages. Each must stay at its address, and its hash and count are not valid, until finishNodes.
type nodeWriter struct {
	merger
	sorted      []byte // reused by sortRecords
	trees       merkle.Builder
	partitions  []*node
	updates     []partitionUpdate
	runRoots    []Root                    // reused by finishNodes
	branches    [maxPartitionBits][]*node // by depth
	fields      []byte                    // reused for each hash input
	isOversized bool                      // the merger's buffers have held a whole partition above maxRecycledSize
}

func newNodeWriter(layout Layout) *nodeWriter {
	w := nodeWriters.Get().(*nodeWriter)
	w.Layout = layout
	return w
}

// writeRun sets r to a copy of sorted records.
func (w *nodeWriter) writeRun(r *run, records []byte, isOldest bool) {
	*r = w.newRun(records, isOldest)
	w.queueLeaves(w.trees.AddTree(w.getTree(r)), records)
}

func (w *nodeWriter) queueLeaves(leaves []crypto.Hash, records []byte) {
	for index := range leaves {
		size := min(len(records), w.LeafCapacity*w.RecordSize)
		w.trees.QueueSum(&leaves[index], crypto.DomainTrieLeaf, records[:size])
		records = records[size:]
	}
}

func (w *nodeWriter) writePartition(n *node, partition uint16, runs []run) {
	*n = node{partition: partition, runs: runs}
	for index := range runs {
		n.count += runs[index].count
	}
	w.partitions = append(w.partitions, n)
}

func (w *nodeWriter) writeBranch(n *node, depth int, children *[2]node) {
	*n = node{children: children}
	w.branches[depth] = append(w.branches[depth], n)
}

// copyChildren returns the children of a new branch at depth that holds what n holds.
func (w *nodeWriter) copyChildren(n *node, depth int) *[2]node {
	if n.children != nil {
		return new(*n.children)
	}
	children := new([2]node)
	children[getBit(w.getPartitionBits(n.partition), depth)] = *n
	return children
}

// queuePartition hashes n, whose runs have roots.
func (w *nodeWriter) queuePartition(n *node, roots []Root) {
	w.fields = binary.BigEndian.AppendUint16(w.fields[:0], n.partition)
	for _, root := range roots {
		w.fields = appendRoot(w.fields, root)
	}
	w.trees.QueueSum(&n.hash, crypto.DomainTriePartition, w.fields)
}

// finishNodes computes the hash of everything written. w must not be used afterwards.
func (w *nodeWriter) finishNodes() {
	w.trees.Finish()
	w.runRoots = w.runRoots[:0]
	for _, n := range w.partitions { // In a loop of their own, the cache misses on old runs overlap.
		for index := range n.runs {
			w.runRoots = append(w.runRoots, n.runs[index].getRoot())
		}
	}
	roots := w.runRoots
	w.hashNodes(&w.partitions, func(n *node) {
		w.queuePartition(n, roots[:len(n.runs)])
		roots = roots[len(n.runs):]
	})
	for depth := len(w.branches) - 1; depth >= 0; depth-- {
		w.hashNodes(&w.branches[depth], func(n *node) {
			n.count = n.children[0].count + n.children[1].count
			w.fields = appendRoot(appendRoot(w.fields[:0], n.children[0].getRoot()), n.children[1].getRoot())
			w.trees.QueueSum(&n.hash, crypto.DomainTrieBranch, w.fields)
		})
	}
	if cap(w.sorted) <= maxRecycledSize && !w.isOversized {
		nodeWriters.Put(w)
	}
}

// hashNodes empties a list of nodes that do not depend on each other.
func (w *nodeWriter) hashNodes(nodes *[]*node, queueNode func(*node)) {
	for _, n := range *nodes {
		queueNode(n)
	}
	w.trees.Flush()
	clear(*nodes)
	*nodes = (*nodes)[:0]
}

func appendRoot(buffer []byte, root Root) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, root.Hash[:]...), root.Count)
}
