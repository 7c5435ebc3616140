package merkle

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
)

const (
	pageBits = 7
	// PageSize is the number of hashes in a closed page.
	PageSize = 1 << pageBits
)

// PageID names PageSize consecutive nodes of a growing tree. Tier 0 holds the leaves, and each node of a higher tier is
// the top of one closed page of the tier below. A closed page never changes.
type PageID struct{ Tier, Index int }

// Code implements codec.Value.
func (p *PageID) Code(c *codec.Codec) {
	codec.Uint(c, &p.Tier)
	codec.Uint(c, &p.Index)
}

// GetParent returns the page that holds the top of p, and its offset there.
func (p PageID) GetParent() (parent PageID, offset int) {
	return PageID{p.Tier + 1, p.Index / PageSize}, p.Index % PageSize
}

// ComputeTop returns the node above a page.
func ComputeTop(page []crypto.Hash) crypto.Hash {
	hashes := NewTree(page).hashes
	return hashes[len(hashes)-1]
}

// Accumulator is the immutable right edge of a tree that grows by one leaf at a time. The zero value has no leaf.
type Accumulator struct {
	leafCount int
	tiers     [][]crypto.Hash // Each holds the tier's newest closed page, if it has one, and then its open page.
}

// CountTiers returns the number of tiers that have a node.
func (a Accumulator) CountTiers() int { return len(a.tiers) }

// CountClosedPages returns the number of closed pages of tier, which must not be negative.
func (a Accumulator) CountClosedPages(tier int) int { return countNodes(a.leafCount, tier+1) }

// Append returns the accumulator that has leaf as its last leaf.
func (a Accumulator) Append(leaf crypto.Hash) Accumulator {
	next := Accumulator{a.leafCount + 1, slices.Clone(a.tiers)}
	for tier, node := 0, leaf; ; tier++ {
		if tier == len(next.tiers) {
			next.tiers = append(next.tiers, nil)
		}
		nodes := slices.Concat(next.tiers[tier], []crypto.Hash{node})
		if len(nodes)%PageSize != 0 {
			next.tiers[tier] = nodes
			return next
		}
		next.tiers[tier] = nodes[len(nodes)-PageSize:]
		node = ComputeTop(next.tiers[tier])
	}
}

// FindPage returns the open page or the newest closed page of a tier. The caller must not modify it.
func (a Accumulator) FindPage(id PageID) (page []crypto.Hash, isFound bool) {
	if id.Tier >= len(a.tiers) {
		return nil, id.Index == 0
	}
	switch nodes := a.tiers[id.Tier]; a.CountClosedPages(id.Tier) - id.Index {
	case 0:
		return nodes[len(nodes)/PageSize*PageSize:], true
	case 1:
		return nodes[:PageSize], true
	}
	return nil, false
}

// Root returns the Tree.Root of all leaves.
func (a Accumulator) Root() crypto.Hash {
	var top crypto.Hash
	for tier, nodes := range a.tiers {
		open := nodes[len(nodes)/PageSize*PageSize:]
		if hasPartialNode(a.leafCount, tier) {
			open = append(slices.Clip(open), top)
		}
		top = ComputeTop(open)
	}
	return hashRoot(a.leafCount, top)
}

// Code implements codec.Value. The leaf count determines the number of hashes.
func (a *Accumulator) Code(c *codec.Codec) {
	codec.Uint(c, &a.leafCount)
	for tier := 0; countNodes(a.leafCount, tier) > 0; tier++ {
		if count := countNodes(a.leafCount, tier); c.IsDecoding() {
			a.tiers = append(a.tiers, make([]crypto.Hash, min(count, PageSize+count%PageSize)))
		}
		for index := range a.tiers[tier] {
			a.tiers[tier][index].Code(c)
		}
	}
}

// countNodes returns the number of nodes of tier whose leaves are all among the first leafCount.
func countNodes(leafCount, tier int) int { return leafCount >> (pageBits * tier) }

// hasPartialNode reports whether tier has one more node, for the remaining leaves.
func hasPartialNode(leafCount, tier int) bool {
	return countNodes(leafCount, tier)<<(pageBits*tier) < leafCount
}

// ProveLeaves returns the paths of indexes in the tree of the first leafCount leaves. readPage returns a page of the same
// tree at that size or at a later one.
func ProveLeaves(indexes []int, leafCount int, readPage func(PageID) ([]crypto.Hash, error)) ([]Path, error) {
	prover := pageProver{leafCount, readPage, make(map[PageID]*Tree)}
	paths := make([]Path, len(indexes))
	for position, index := range indexes {
		if index < 0 || index >= leafCount {
			return nil, fmt.Errorf("index %d is out of range for %d leaves", index, leafCount)
		}
		paths[position] = Path{Index: index, Count: leafCount}
		for tier := 0; countNodes(leafCount, tier) > 0; tier, index = tier+1, index/PageSize {
			tree, err := prover.buildTree(PageID{tier, index / PageSize})
			if err != nil {
				return nil, err
			}
			paths[position].Siblings = append(paths[position].Siblings, tree.Prove(index%PageSize).Siblings...)
		}
	}
	return paths, nil
}

type pageProver struct {
	leafCount int
	readPage  func(PageID) ([]crypto.Hash, error)
	trees     map[PageID]*Tree
}

// buildTree returns the tree of a page as it was at leafCount, with its partial node.
func (p pageProver) buildTree(id PageID) (*Tree, error) {
	if tree := p.trees[id]; tree != nil {
		return tree, nil
	}
	nodeCount := countNodes(p.leafCount, id.Tier)
	nodes, err := p.readPage(id)
	if err != nil {
		return nil, err
	}
	nodes = slices.Clip(nodes[:min(PageSize, nodeCount-id.Index*PageSize)])
	if id.Index == nodeCount/PageSize && hasPartialNode(p.leafCount, id.Tier) {
		child, err := p.buildTree(PageID{id.Tier - 1, nodeCount})
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, child.hashes[len(child.hashes)-1])
	}
	p.trees[id] = NewTree(nodes)
	return p.trees[id], nil
}
