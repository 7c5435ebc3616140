package trie

import (
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/merkle"
)

const (
	// maxProofNodes is the size of a complete trie.
	maxProofNodes = 2 << maxPartitionBits
	// maxPathNodes is the size of the path to one partition, with its siblings.
	maxPathNodes = 2*maxPartitionBits + 1
	// maxWindowSize bounds RunProof.Records.
	maxWindowSize = 8 << 20
	// minRecordSize is the least Layout.RecordSize.
	minRecordSize = 8
)

// NodeKind selects the fields of a ProofNode that are set.
type NodeKind uint8

// The kinds of ProofNode.
const (
	KindOmitted   NodeKind = iota // Root stands for a subtree
	KindPartition                 // Partition and Runs
	KindBranch                    // two subtrees follow
)

// RunProof stands for one run. It shows a window of whole leaves with their siblings, or else only Hash.
type RunProof struct {
	Count     uint32 // of the records in the run
	Records   string
	FirstLeaf uint32
	Siblings  []crypto.Hash
	Hash      crypto.Hash
}

// Code implements codec.Value.
func (r *RunProof) Code(c *codec.Codec) {
	codec.Uint(c, &r.Count)
	c.Text(&r.Records, maxWindowSize)
	if r.Records == "" {
		r.Hash.Code(c)
		return
	}
	if len(r.Records) < minRecordSize {
		c.Failf("a window has %d bytes, expected at least %d", len(r.Records), minRecordSize)
	}
	codec.Uint(c, &r.FirstLeaf)
	codec.List(c, &r.Siblings, merkle.MaxRangeSiblings)
}

// ProofNode is one node of a Proof.
type ProofNode struct {
	Kind      NodeKind
	Partition uint16
	Root      Root
	Runs      []RunProof
}

// Code implements codec.Value.
func (n *ProofNode) Code(c *codec.Codec) {
	switch codec.Enum(c, &n.Kind, KindBranch); n.Kind {
	case KindOmitted:
		n.Root.Code(c)
	case KindPartition:
		codec.Uint(c, &n.Partition)
		if codec.List(c, &n.Runs, maxRuns); len(n.Runs) == 0 {
			c.Failf("partition %d has no run", n.Partition)
		}
	case KindBranch:
	}
}

// Proof is a trie in preorder, without the subtrees and leaves that the verifier does not need.
type Proof struct {
	Nodes []ProofNode
}

// Code implements codec.Value. It decodes at most one tree, because a branch takes 70 times its encoding in memory.
func (p *Proof) Code(c *codec.Codec) { p.codeNodes(c, maxProofNodes) }

// CodePath is Code for a proof of at most one partition, such as that of a key.
func (p *Proof) CodePath(c *codec.Codec) { p.codeNodes(c, maxPathNodes) }

func (p *Proof) codeNodes(c *codec.Codec, maxNodeCount int) {
	missingCount := 1 // Of the subtrees that must follow.
	codec.ListFunc(c, &p.Nodes, maxNodeCount, func(c *codec.Codec, node *ProofNode) {
		switch node.Code(c); {
		case missingCount == 0:
			c.Failf("a node follows the end of the trie")
		case node.Kind != KindBranch:
			missingCount--
		case missingCount > maxPartitionBits:
			c.Failf("the trie has over %d levels of branches", maxPartitionBits)
		default:
			missingCount++
		}
	})
	if len(p.Nodes) > 0 && missingCount > 0 {
		c.Failf("the trie is incomplete: %d subtrees are missing", missingCount)
	}
}

// ProveKey returns a proof of the record with the given key, or of its absence. Each run that is newer
// than the record shows the two neighbors of the key.
func (t *Trie) ProveKey(key []byte) Proof {
	isFound := false
	return t.provePath(Prefix{Key: key, BitCount: t.layout.PartitionBits}, func(r *run, _ int) (firstLeaf, endLeaf int) {
		if isFound {
			return 0, 0
		}
		var index int
		if index, isFound = t.layout.searchRun(r, key); isFound {
			return index / t.layout.LeafCapacity, t.layout.countLeaves(index + 1)
		}
		return t.layout.getEnclosingLeaves(r, index, index)
	})
}

// getEnclosingLeaves returns the leaves of the records in [start, end) and of their two neighbors.
func (l *Layout) getEnclosingLeaves(r *run, start, end int) (firstLeaf, endLeaf int) {
	return max(start-1, 0) / l.LeafCapacity, l.countLeaves(min(end+1, r.countRecords()))
}

// ProvePrefix returns a proof of all records whose keys have the prefix.
func (t *Trie) ProvePrefix(prefix Prefix) Proof { return t.provePrefix(prefix, nil) }

// ProvePrefixChanges is ProvePrefix, within one partition, without the records of its oldest run. That run is the largest
// and rarely changes, so the verifier may have its Base from an earlier proof.
func (t *Trie) ProvePrefixChanges(prefix Prefix) Proof {
	var oldest *run
	if runs := t.findRuns(padBits(prefix.Key)); len(runs) > 0 {
		oldest = &runs[len(runs)-1]
	}
	return t.provePrefix(prefix, oldest)
}

func (t *Trie) provePrefix(prefix Prefix, omitted *run) Proof {
	return t.provePath(prefix, func(r *run, _ int) (firstLeaf, endLeaf int) {
		if r == omitted {
			return 0, 0
		}
		start, end := t.layout.findPrefix(r, prefix)
		return t.layout.getEnclosingLeaves(r, start, end)
	})
}

// ProveRange returns a proof of the leaves whose first record has an index in [start, end). Stored records
// are ordered by partition, then by run, then by key.
func (t *Trie) ProveRange(start, end int) Proof {
	p := prover{
		Layout:   &t.layout,
		isNeeded: func(n *node, at position) bool { return at.overlaps(n, start, end) },
		selectLeaves: func(r *run, runStart int) (firstLeaf, endLeaf int) {
			return t.layout.getLeafRange(r.countRecords(), start-runStart, end-runStart)
		},
	}
	p.addNode(&t.root, position{})
	return p.Proof
}

// OmitBefore returns a partial trie that supports only ProveRange from index start. It does not retain
// the partitions before that record.
func (t *Trie) OmitBefore(start int) Trie {
	return Trie{layout: t.layout, root: t.root.omitBefore(start)}
}

func (n node) omitBefore(start int) node {
	if start >= int(n.count) {
		return node{hash: n.hash, count: n.count}
	}
	if start > 0 && n.children != nil {
		left, right := n.children[0], n.children[1]
		n.children = &[2]node{left.omitBefore(start), right.omitBefore(start - int(left.count))}
	}
	return n
}

// provePath shows the nodes on the path of prefix and below it. If another partition is at the end of the
// path, it shows only the roots of its runs.
func (t *Trie) provePath(prefix Prefix, selectLeaves func(*run, int) (firstLeaf, endLeaf int)) Proof {
	p := prover{
		Layout:       &t.layout,
		isNeeded:     func(_ *node, at position) bool { return prefix.matchesBits(at.bits, at.depth) },
		selectLeaves: selectLeaves,
		Proof:        Proof{Nodes: make([]ProofNode, 0, 2*t.layout.PartitionBits+1)},
	}
	if start, end := t.root.findRange(&t.layout, prefix); start == end {
		p.selectLeaves = func(*run, int) (firstLeaf, endLeaf int) { return 0, 0 }
	}
	p.addNode(&t.root, position{})
	return p.Proof
}

// getLeafRange returns the leaves of a run whose first record has an index in [start, end).
func (l *Layout) getLeafRange(recordCount, start, end int) (firstLeaf, endLeaf int) {
	return l.countLeaves(min(max(start, 0), recordCount)), l.countLeaves(min(max(end, 0), recordCount))
}

// position locates a node: the first depth bits of its keys, and the index of its first stored record.
type position struct {
	bits         uint64
	depth, start int
}

func (p position) getChild(children *[2]node, side int) position {
	return position{p.bits | uint64(side)<<(63-p.depth), p.depth + 1, p.start + side*int(children[0].count)}
}

func (p position) overlaps(n *node, start, end int) bool {
	return max(start, p.start) < min(end, p.start+int(n.count))
}

type prover struct {
	*Layout
	Proof
	isNeeded func(*node, position) bool
	// selectLeaves returns the window of a run whose first record has the index runStart.
	selectLeaves func(r *run, runStart int) (firstLeaf, endLeaf int)
}

func (p *prover) addNode(n *node, at position) {
	switch {
	case n.count == 0 || !p.isNeeded(n, at):
		p.Nodes = append(p.Nodes, ProofNode{Kind: KindOmitted, Root: n.getRoot()})
	case n.children != nil:
		p.Nodes = append(p.Nodes, ProofNode{Kind: KindBranch})
		for side := range n.children {
			p.addNode(&n.children[side], at.getChild(n.children, side))
		}
	default:
		runs := make([]RunProof, len(n.runs))
		for index := range runs {
			runs[index] = p.proveRun(&n.runs[index], at.start)
			at.start += int(runs[index].Count)
		}
		p.Nodes = append(p.Nodes, ProofNode{Kind: KindPartition, Partition: n.partition, Runs: runs})
	}
}

func (p *prover) proveRun(r *run, runStart int) RunProof {
	proof, leafSize := RunProof{Count: r.count}, p.LeafCapacity*p.RecordSize
	if firstLeaf, endLeaf := p.selectLeaves(r, runStart); firstLeaf < endLeaf {
		proof.Records = p.getRecords(r)[firstLeaf*leafSize : min(endLeaf*leafSize, len(p.getRecords(r)))]
		proof.FirstLeaf, proof.Siblings = uint32(firstLeaf), p.getTree(r).ProveRange(firstLeaf, endLeaf)
	} else {
		proof.Hash = p.getTree(r).Root()
	}
	return proof
}
