package trie

import (
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/codec"
)

const (
	// MaxRangeRecords is the longest range whose proof always decodes.
	MaxRangeRecords = 2048
	// maxKeyBits bounds the key length of a Layout, and so the depth of a trie.
	maxKeyBits = 512
	// maxLeafSize bounds LeafCapacity*RecordSize of a Layout.
	maxLeafSize = 4096
	// maxProofNodes allows a leaf and a branch per record, and a full path at each end of a range.
	maxProofNodes = 2*MaxRangeRecords + 4*maxKeyBits
)

// ErrInvalidProof is wrapped by every verification error.
var ErrInvalidProof = errors.New("invalid trie proof")

// NodeKind selects the field of a ProofNode that is set.
type NodeKind uint8

// The kinds of ProofNode.
const (
	KindOmitted NodeKind = iota // Root stands for a subtree
	KindLeaf                    // Records holds the leaf
	KindBranch                  // Bit selects between the two subtrees that follow
)

// ProofNode is one node of a Proof.
type ProofNode struct {
	Kind    NodeKind
	Bit     uint16
	Root    Root
	Records string
}

// Code implements codec.Value.
func (n *ProofNode) Code(c *codec.Codec) {
	codec.Enum(c, &n.Kind, KindBranch)
	switch n.Kind {
	case KindOmitted:
		n.Root.Code(c)
	case KindLeaf:
		c.Text(&n.Records, maxLeafSize)
	case KindBranch:
		codec.Uint(c, &n.Bit)
	}
}

// Proof is a trie in preorder, with the subtrees that the verifier does not need omitted. It proves
// the presence or absence of a key, or the records in a range of indices.
type Proof struct {
	Nodes []ProofNode
}

// Code implements codec.Value.
func (p *Proof) Code(c *codec.Codec) { codec.List(c, &p.Nodes, maxProofNodes) }

// ProveKey returns a proof of the record with the given key, or of its absence.
func (t *Trie) ProveKey(key []byte) Proof {
	return t.ProvePrefix(Prefix{Key: key, BitCount: 8 * len(key)})
}

// ProveRange returns a proof of the records whose indices in key order are in [start, end).
func (t *Trie) ProveRange(start, end int) (proof Proof) {
	t.FillRangeProof(&proof, start, end)
	return proof
}

// FillRangeProof is ProveRange that reuses the memory of proof.
func (t *Trie) FillRangeProof(proof *Proof, start, end int) {
	// Leaves are over half full on average. Each needs a branch, and so does each omitted subtree.
	nodeCount := 4*t.root.countOverlap(start, end)/t.layout.LeafCapacity + 2*int(t.root.height) + 1
	proof.Nodes = t.root.appendProofNodes(slices.Grow(proof.Nodes[:0], nodeCount), start, end)
}

// VerifyKey returns the record with the given key in the trie that root commits to. With a nil error,
// found == false proves absence.
func (p *Proof) VerifyKey(layout Layout, root Root, key []byte) (record string, found bool, err error) {
	top, err := p.rebuildTrie(layout, root)
	if err != nil {
		return "", false, err
	}
	leaf := top.findLeaf(key)
	if leaf.isOmitted() {
		return "", false, fmt.Errorf("%w: the leaf of key %x is omitted", ErrInvalidProof, key)
	}
	record, found = layout.findRecord(leaf.records, key)
	return record, found, nil
}

func (n *node) isOmitted() bool { return n.count > 0 && n.children == nil && n.records == "" }

// countOverlap returns the number of records under n with indices in [start, end), counted from n.
func (n *node) countOverlap(start, end int) int {
	return max(0, min(end, int(n.count))-max(start, 0))
}

func (n *node) appendProofNodes(nodes []ProofNode, start, end int) []ProofNode {
	switch {
	case n.countOverlap(start, end) == 0:
		return append(nodes, ProofNode{Kind: KindOmitted, Root: Root{Hash: n.hash, Count: n.count}})
	case n.children == nil:
		return append(nodes, ProofNode{Kind: KindLeaf, Records: n.records})
	}
	leftCount := int(n.children[0].count)
	nodes = append(nodes, ProofNode{Kind: KindBranch, Bit: n.bit})
	nodes = n.children[0].appendProofNodes(nodes, start, end)
	return n.children[1].appendProofNodes(nodes, start-leftCount, end-leftCount)
}

// rebuildTrie returns the partial trie that p describes, if it has the given root.
func (p *Proof) rebuildTrie(layout Layout, root Root) (*node, error) {
	parser := proofParser{Layout: layout, nodeWriter: newNodeWriter(), remaining: p.Nodes}
	top := new(node)
	err := parser.parseNode(top, 0)
	parser.finishNodes()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	if len(parser.remaining) > 0 {
		return nil, fmt.Errorf("%w: %d trailing nodes", ErrInvalidProof, len(parser.remaining))
	}
	if top.hash != root.Hash || top.count != root.Count {
		return nil, fmt.Errorf("%w: root is %s with %d records, expected %s with %d",
			ErrInvalidProof, top.hash, top.count, root.Hash, root.Count)
	}
	return top, nil
}

type proofParser struct {
	Layout
	*nodeWriter
	remaining []ProofNode
	buffer    []byte // reused for each leaf
}

// parseNode consumes one subtree into n. Branch bits must increase, which bounds the recursion.
func (p *proofParser) parseNode(n *node, minBit int) error {
	if len(p.remaining) == 0 {
		return errors.New("node list is truncated")
	}
	next := &p.remaining[0]
	p.remaining = p.remaining[1:]
	switch next.Kind {
	case KindLeaf:
		if len(next.Records) == 0 || len(next.Records)%p.RecordSize != 0 {
			return fmt.Errorf("leaf size %d is not a positive multiple of the record size %d", len(next.Records), p.RecordSize)
		}
		p.buffer = append(p.buffer[:0], next.Records...)
		p.writeSharedLeaf(n, next.Records, p.buffer, p.RecordSize)
	case KindBranch:
		bit, children := int(next.Bit), new([2]node)
		if bit < minBit || bit >= 8*p.KeySize {
			return fmt.Errorf("branch bit %d is outside [%d, %d)", bit, minBit, 8*p.KeySize)
		}
		for side := range children {
			if err := p.parseNode(&children[side], bit+1); err != nil {
				return err
			}
		}
		p.writeBranch(n, bit, children)
	default:
		*n = node{hash: next.Root.Hash, count: next.Root.Count}
	}
	return nil
}
