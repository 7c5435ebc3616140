package verifier

import (
	"sync"

	"github.com/salvora/salvora/protocol"
)

// maxKnownAncestors bounds rootChain.ancestors, which is emptied when it is full.
const maxKnownAncestors = 1 << 15

// rootChain is the one chain of root blocks that a client accepts. It is safe for concurrent use.
type rootChain struct {
	mutex     sync.Mutex
	tip       chainTip
	ancestors map[protocol.RootHeight]protocol.RootID // Of tip.header, and its own.
}

// chainTip is the end of a rootChain.
type chainTip struct {
	header *protocol.RootHeader   // The newest block that was verified while it was not stale, or nil.
	newest protocol.RootReference // Of header.
	// required is a block of an earlier client, from which the next header must descend too, or zero.
	required protocol.RootReference
}

// getNewest returns the newest block that the chain must have, or zero.
func (t chainTip) getNewest() protocol.RootReference {
	if t.required.Timestamp > t.newest.Timestamp {
		return t.required
	}
	return t.newest
}

// covers reports whether header decides if a block of time timestamp is in the chain.
func (t chainTip) covers(timestamp protocol.Timestamp) bool {
	return t.header != nil && t.required.IsZero() && t.newest.Timestamp >= timestamp
}

func newRootChain() *rootChain {
	return &rootChain{ancestors: make(map[protocol.RootHeight]protocol.RootID)}
}

func (c *rootChain) getTip() chainTip {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.tip
}

func (c *rootChain) requireBlock(reference protocol.RootReference) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if reference.Timestamp > c.tip.required.Timestamp && c.ancestors[reference.Height] != reference.ID {
		c.tip.required = reference
	}
}

// advanceTip takes a header that descends from previous. It does nothing if the tip has changed meanwhile.
func (c *rootChain) advanceTip(previous chainTip, header protocol.RootHeader, reference protocol.RootReference) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.tip == previous {
		c.tip = chainTip{header: &header, newest: reference}
		c.addAncestor(previous.required.Height, previous.required.ID)
		c.addAncestor(header.Height-1, protocol.NewRootID(header.Parent))
		c.addAncestor(header.Height, reference.ID)
	}
}

// recordAncestors takes proofs that are verified against a tip.
func (c *rootChain) recordAncestors(proofs []*protocol.AncestorProof) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, proof := range proofs {
		c.addAncestor(protocol.RootHeight(proof.Path.Index), protocol.NewRootID(proof.Hash))
	}
}

func (c *rootChain) addAncestor(height protocol.RootHeight, id protocol.RootID) {
	if len(c.ancestors) >= maxKnownAncestors {
		clear(c.ancestors)
	}
	c.ancestors[height] = id
}

// listUnknown returns the references that name a block which is not known to be in the chain.
func (c *rootChain) listUnknown(references ...protocol.RootReference) (unknown []protocol.RootReference) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, reference := range references {
		if !reference.IsZero() && c.ancestors[reference.Height] != reference.ID {
			unknown = append(unknown, reference)
		}
	}
	return unknown
}
