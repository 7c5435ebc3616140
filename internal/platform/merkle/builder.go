package merkle

import "github.com/salvora/salvora/internal/platform/crypto"

// Builder builds many trees at once, so that small trees too fill the lanes of its hasher. The zero
// value is ready to use, and Finish makes it reusable.
type Builder struct {
	crypto.BatchHasher
	unfinished []unfinishedTree
}

// unfinishedTree is a tree whose highest hashed level is nodes[start:][:width].
type unfinishedTree struct {
	Tree
	start, width int
}

// AddTree returns the leaves of a tree with zeroed storage, which the caller sets directly or through QueueSum.
// The tree is not valid until Finish returns.
func (b *Builder) AddTree(tree Tree) []crypto.Hash {
	b.unfinished = append(b.unfinished, unfinishedTree{Tree: tree, width: tree.leafCount})
	return tree.getNodes()[:tree.leafCount]
}

// Finish hashes the inner nodes of the added trees, one level of all trees at a time.
func (b *Builder) Finish() {
	for b.Flush(); len(b.unfinished) > 0; b.Flush() {
		remaining := b.unfinished[:0]
		for _, t := range b.unfinished {
			if t.width <= 1 {
				fields := encodeRoot(t.leafCount, t.getNodes()[t.start])
				b.QueueSum(&t.hashes[RootIndex], crypto.DomainMerkleRoot, fields[:])
				continue
			}
			end := t.start + t.width
			b.queueParents(t.getNodes()[end:], t.getNodes()[t.start:end])
			remaining = append(remaining, unfinishedTree{t.Tree, end, getParentWidth(t.width)})
		}
		clear(b.unfinished[len(remaining):])
		b.unfinished = remaining
	}
}

// queueParents computes the level above children, whose first node is a left child, by the next Flush.
// parents may start at the same address as children.
func (b *Builder) queueParents(parents, children []crypto.Hash) {
	var pair [2 * crypto.HashSize]byte
	for ; len(children) >= 2; parents, children = parents[1:], children[2:] {
		*(*crypto.Hash)(pair[:]), *(*crypto.Hash)(pair[crypto.HashSize:]) = children[0], children[1]
		b.QueueSum(&parents[0], crypto.DomainMerkleNode, pair[:])
	}
	copy(parents, children)
}
