package trie

import (
	"encoding/binary"
	"sync"

	"github.com/salvora/salvora/internal/crypto"
)

// nodeWriters recycles buffers. It carries no state from one use to the next.
var nodeWriters = sync.Pool{New: func() any { return new(nodeWriter) }}

// nodeWriter fills in new nodes, children first, and hashes them in batches of independent nodes. A
// node must stay at its address, and its hash is not valid, until finishNodes.
type nodeWriter struct {
	hasher   crypto.BatchHasher
	branches [][]*node // by height; the nodes of one height do not depend on each other
}

func newNodeWriter() *nodeWriter { return nodeWriters.Get().(*nodeWriter) }

func (w *nodeWriter) writeLeaf(n *node, records []byte, recordSize int) {
	w.writeSharedLeaf(n, string(records), records, recordSize)
}

// writeSharedLeaf stores shared, which must equal records, without copying it.
func (w *nodeWriter) writeSharedLeaf(n *node, shared string, records []byte, recordSize int) {
	*n = node{records: shared, count: uint32(len(records) / recordSize)}
	if len(records) > 0 {
		w.hasher.QueueSum(&n.hash, crypto.DomainTrieLeaf, records)
	}
}

func (w *nodeWriter) writeBranch(n *node, bit int, children *[2]node) {
	n.children, n.records, n.bit = children, "", uint16(bit)
	n.count, n.height = children[0].count+children[1].count, 1+max(children[0].height, children[1].height)
	for len(w.branches) <= int(n.height) {
		w.branches = append(w.branches, nil)
	}
	w.branches[n.height] = append(w.branches[n.height], n)
}

// finishNodes computes the hash of every written node. w must not be used afterwards.
func (w *nodeWriter) finishNodes() {
	w.hashNodes(0)
	nodeWriters.Put(w)
}

// hashNodes hashes the written nodes from the leaves up to the first height that has fewer than
// minBatchSize of them.
func (w *nodeWriter) hashNodes(minBatchSize int) {
	var fields [2*crypto.HashSize + 10]byte
	w.hasher.Flush()
	for height, branches := range w.branches {
		if height > 0 && len(branches) < minBatchSize {
			return
		}
		for _, n := range branches {
			left, right := &n.children[0], &n.children[1]
			*(*crypto.Hash)(fields[:]), *(*crypto.Hash)(fields[crypto.HashSize:]) = left.hash, right.hash
			binary.BigEndian.PutUint32(fields[2*crypto.HashSize:], left.count)
			binary.BigEndian.PutUint32(fields[2*crypto.HashSize+4:], right.count)
			binary.BigEndian.PutUint16(fields[2*crypto.HashSize+8:], n.bit)
			w.hasher.QueueSum(&n.hash, crypto.DomainTrieBranch, fields[:])
		}
		w.hasher.Flush()
		clear(branches)
		w.branches[height] = branches[:0]
	}
}
