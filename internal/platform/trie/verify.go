package trie

import (
	"errors"
	"fmt"
	"math"
	"sort"

	"github.com/salvora/salvora/internal/platform/crypto"
)

// ErrInvalidProof is wrapped by every verification error.
var ErrInvalidProof = errors.New("invalid trie proof")

// ErrUnknownBase reports a proof of changes for a verifier that lacks their Base.
var ErrUnknownBase = errors.New("the oldest run is omitted")

// VerifyKey returns the record with the given key in the trie that root commits to. With a nil error,
// found == false proves absence.
func (p *Proof) VerifyKey(layout Layout, root Root, key []byte) (record string, found bool, err error) {
	partitions, err := p.verifyPath(layout, root, Prefix{Key: key, BitCount: layout.PartitionBits})
	if len(partitions) == 0 {
		return "", false, err
	}
	for index, window := range partitions[0].windows {
		if record, isDecided := layout.searchWindow(window.RunProof, key); !isDecided {
			return "", false, fmt.Errorf("%w: a neighbor of key %x is omitted from run %d", ErrInvalidProof, key, index)
		} else if record != "" {
			return record, true, nil
		}
	}
	return "", false, nil
}

// Base holds the records with one prefix in the oldest run of a partition. The zero value belongs to no run.
type Base struct {
	run     Root
	records string
}

// VerifyPrefix returns, concatenated in key order, the current records with the prefix in the trie that
// root commits to.
func (p *Proof) VerifyPrefix(layout Layout, root Root, prefix Prefix) (records []byte, err error) {
	return p.VerifyPrefixChanges(layout, root, prefix, new(Base))
}

// VerifyPrefixChanges is VerifyPrefix, but also takes a result of ProvePrefixChanges if base is from a call with the same
// prefix and oldest run. It updates base. A proof that needs another one fails with ErrUnknownBase.
func (p *Proof) VerifyPrefixChanges(layout Layout, root Root, prefix Prefix, base *Base) (records []byte, err error) {
	partitions, err := p.verifyPath(layout, root, prefix)
	if err != nil {
		return nil, err
	}
	m := merger{Layout: layout}
	for _, partition := range partitions {
		var current []byte
		for index, window := range partition.windows {
			older, isComplete := layout.selectPrefix(window.RunProof, prefix)
			isOldest := index == len(partition.windows)-1
			switch {
			case isOldest && window.Records == "" && window.root == base.run:
				older = base.records
			case isOldest && window.Records == "":
				return nil, fmt.Errorf("%w: %w", ErrInvalidProof, ErrUnknownBase)
			case !isComplete:
				return nil, fmt.Errorf("%w: a leaf with prefix %x is omitted from run %d", ErrInvalidProof, prefix.Key, index)
			case isOldest:
				*base = Base{window.root, older}
			}
			current = m.mergeOlder(current, older)
		}
		records = append(records, current...)
	}
	return records, nil
}

// selectPrefix returns the records of window that have prefix, and whether its run has no others.
func (l *Layout) selectPrefix(window *RunProof, prefix Prefix) (records string, isComplete bool) {
	lowBits, highBits := prefix.getBounds()
	count := len(window.Records) / l.RecordSize
	start := sort.Search(count, func(index int) bool { return loadBits(l.getRecord(window.Records, index)) >= lowBits })
	end := start + sort.Search(count-start, func(offset int) bool { return loadBits(l.getRecord(window.Records, start+offset)) > highBits })
	return window.Records[start*l.RecordSize : end*l.RecordSize], l.enclosesRange(window, start, end)
}

// enclosesRange reports whether window shows the neighbors of its records in [start, end), or the ends of its run.
func (l *Layout) enclosesRange(window *RunProof, start, end int) bool {
	count := len(window.Records) / l.RecordSize
	reachesEnd := int(window.FirstLeaf)*l.LeafCapacity+count == int(window.Count)
	return count > 0 && (start > 0 || window.FirstLeaf == 0) && (end < count || reachesEnd)
}

// VerifyRange returns the leaves that ProveRange shows for [start, end) in the trie that root commits to.
// The range may extend past the last record. It refuses any other node, so a sender cannot pad the proof.
func (p *Proof) VerifyRange(layout Layout, root Root, start, end int) (Range, error) {
	rebuilt, err := p.rebuildTrie(layout, root)
	if err != nil {
		return Range{}, err
	}
	if rebuilt.minShownEnd <= start || rebuilt.maxShownStart >= end {
		return Range{}, fmt.Errorf("%w: it shows a node outside the range [%d, %d)", ErrInvalidProof, start, end)
	}
	partitions, err := rebuilt.selectPartitions(start, min(end, int(root.Count)))
	for _, partition := range partitions {
		runStart := partition.start
		for _, window := range partition.windows {
			firstLeaf, endLeaf := layout.getLeafRange(int(window.Count), start-runStart, end-runStart)
			if len(window.leaves) != endLeaf-firstLeaf || firstLeaf < endLeaf && int(window.FirstLeaf) != firstLeaf {
				return Range{}, fmt.Errorf("%w: the run at record %d shows %d leaves from index %d, expected [%d, %d)",
					ErrInvalidProof, runStart, len(window.leaves), window.FirstLeaf, firstLeaf, endLeaf)
			}
			runStart += int(window.Count)
		}
	}
	return Range{partitions}, err
}

// searchWindow returns the record with key in a run, or "", and whether the window decides that.
func (l *Layout) searchWindow(window *RunProof, key []byte) (record string, isDecided bool) {
	index, count := 0, len(window.Records)/l.RecordSize
	for ; index < count; index++ {
		if record := l.getRecord(window.Records, index); record[:l.KeySize] == string(key) {
			return record, true
		} else if record[:l.KeySize] > string(key) {
			break
		}
	}
	return "", l.enclosesRange(window, index, index)
}

// verifyPath returns the partitions that can hold keys with the prefix.
func (p *Proof) verifyPath(layout Layout, root Root, prefix Prefix) ([]provedPartition, error) {
	rebuilt, err := p.rebuildTrie(layout, root)
	if err != nil {
		return nil, err
	}
	return rebuilt.selectPartitions(rebuilt.top.findRange(&layout, prefix))
}

// provedTrie is the part of a trie that a valid proof shows.
type provedTrie struct {
	top        node // The runs of its partitions are empty placeholders.
	partitions []provedPartition
	// These are the extremes of the record ranges of all nodes that are not omitted.
	maxShownStart, minShownEnd int
}

type provedPartition struct {
	number       uint16
	start, count int            // of its stored records
	windows      []provedWindow // by run
}

type provedWindow struct {
	*RunProof
	root   Root
	leaves []crypto.Hash
}

// selectPartitions returns the partitions with stored records in [start, end), if none is omitted.
func (t *provedTrie) selectPartitions(start, end int) (selected []provedPartition, err error) {
	for _, partition := range t.partitions {
		if start < end && partition.start <= start && start < partition.start+partition.count {
			selected, start = append(selected, partition), partition.start+partition.count
		}
	}
	if start < end {
		return nil, fmt.Errorf("%w: the partition of record %d is omitted", ErrInvalidProof, start)
	}
	return selected, nil
}

// rebuildTrie checks the structure too, because the sender of a slot copy can also choose root.
func (p *Proof) rebuildTrie(layout Layout, root Root) (*provedTrie, error) {
	parser := proofParser{nodeWriter: newNodeWriter(layout), remaining: p.Nodes, result: provedTrie{maxShownStart: math.MinInt, minShownEnd: math.MaxInt}}
	err := parser.parseNode(&parser.result.top, position{})
	parser.finishNodes()
	switch actual := parser.result.top.getRoot(); {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	case len(parser.remaining) > 0:
		return nil, fmt.Errorf("%w: %d trailing nodes", ErrInvalidProof, len(parser.remaining))
	case int64(parser.recordCount) > math.MaxUint32:
		return nil, fmt.Errorf("%w: record count %d overflows 32 bits", ErrInvalidProof, parser.recordCount)
	case actual != root:
		return nil, fmt.Errorf("%w: root is %s with %d records, expected %s with %d", ErrInvalidProof, actual.Hash, actual.Count, root.Hash, root.Count)
	}
	return &parser.result, nil
}

type proofParser struct {
	*nodeWriter
	remaining   []ProofNode
	recordCount int // in the nodes before remaining
	result      provedTrie
}

// parseNode consumes one subtree into n.
func (p *proofParser) parseNode(n *node, at position) error {
	if len(p.remaining) == 0 {
		return errors.New("node list is truncated")
	}
	next, start := &p.remaining[0], p.recordCount
	p.remaining = p.remaining[1:]
	switch {
	case next.Kind == KindPartition:
		if err := p.parsePartition(n, next, at); err != nil {
			return err
		}
	case next.Kind == KindOmitted:
		*n = node{hash: next.Root.Hash, count: next.Root.Count}
		p.recordCount += int(n.count)
		return nil
	case at.depth == p.PartitionBits:
		return fmt.Errorf("a branch has depth %d, expected less than %d", at.depth, p.PartitionBits)
	default:
		children := new([2]node)
		for side := range children {
			if err := p.parseNode(&children[side], at.getChild(children, side)); err != nil {
				return err
			}
		}
		p.writeBranch(n, at.depth, children)
	}
	p.result.maxShownStart, p.result.minShownEnd = max(p.result.maxShownStart, start), min(p.result.minShownEnd, p.recordCount)
	return nil
}

func (p *proofParser) parsePartition(n *node, proof *ProofNode, at position) (err error) {
	if uint64(proof.Partition)>>(p.PartitionBits-at.depth) != at.bits>>(64-at.depth) {
		return fmt.Errorf("partition %d is not on its path at depth %d", proof.Partition, at.depth)
	}
	if len(proof.Runs) == 0 {
		return fmt.Errorf("partition %d has no runs", proof.Partition)
	}
	partition := provedPartition{number: proof.Partition, start: p.recordCount, windows: make([]provedWindow, len(proof.Runs))}
	roots := make([]Root, len(proof.Runs))
	for index := range roots {
		partition.windows[index].RunProof = &proof.Runs[index]
		if roots[index], err = p.hashWindow(&partition.windows[index]); err != nil {
			return fmt.Errorf("run %d of partition %d: %w", index, proof.Partition, err)
		}
		partition.windows[index].root = roots[index]
		partition.count += int(roots[index].Count)
	}
	*n = node{partition: proof.Partition, runs: make([]run, len(roots)), count: uint32(partition.count)}
	p.queuePartition(n, roots)
	p.result.partitions, p.recordCount = append(p.result.partitions, partition), p.recordCount+partition.count
	return nil
}

// hashWindow sets window.leaves and returns the root of its run.
func (p *proofParser) hashWindow(window *provedWindow) (root Root, err error) {
	root = Root{Hash: window.Hash, Count: window.Count}
	size := len(window.Records)
	leafCount := p.countLeaves(size / p.RecordSize)
	expectedCount := min(leafCount*p.LeafCapacity, int(window.Count)-int(window.FirstLeaf)*p.LeafCapacity)
	switch {
	case size%p.RecordSize != 0:
		return root, fmt.Errorf("window size %d is not a multiple of the record size %d", size, p.RecordSize)
	case window.Count == 0:
		return root, errors.New("record count is 0")
	case size == 0:
		return root, nil
	case size/p.RecordSize != expectedCount:
		return root, fmt.Errorf("window has %d records, expected %d", size/p.RecordSize, expectedCount)
	}
	window.leaves = make([]crypto.Hash, leafCount)
	p.fields = append(p.fields[:0], window.Records...)
	p.queueLeaves(window.leaves, p.fields)
	root.Hash, err = p.trees.ComputeRangeRoot(p.countLeaves(int(window.Count)), int(window.FirstLeaf), window.leaves, window.Siblings)
	return root, err
}
