// Package creditmodel_test searches every reachable state of an abstract model of staged credits (S18-S24).
//
// The model has one stream, whose credits all pay one account. Both leaders may cheat: the destination stages any
// batch under any claim that its voters accept, which covers every equivocation of the source, and it executes
// against any root state that is not older than its parent's. The root records source blocks, ends
// terms by force, retains only the source's head, and moves the account's slot.
//
// A destination block is built and recorded in one step. A block that is never recorded has no effect, and one that
// waits in a pipeline equals a later one with the same, older root state.
package creditmodel_test

import "math"

const (
	maxHeight     = 3
	maxTerm       = 1
	maxBatchCount = 2 // Of the stream, of the inbox, and of the root's undecided claims.
)

// batch is one credit, except for emptyBatch. By symmetry, the batches that become final are all sentBatch.
type batch uint8

const (
	sentBatch batch = iota + 1
	falseBatch
	emptyBatch
)

func (b batch) getAmount() uint8 {
	return [...]uint8{sentBatch: 1, falseBatch: math.MaxUint8, emptyBatch: 0}[b]
}

func (b batch) countCredits() uint8 { return min(b.getAmount(), 1) }

// digest is a collision-free hash chain: the batches as base-4 digits.
type digest uint16

func (d digest) extendBy(next batch) digest { return 4*d + digest(next) }

func hashSentBatches(count uint8) (d digest) {
	for range count {
		d = d.extendBy(sentBatch)
	}
	return d
}

// claim names a source header. Its outbox root is stream and isTwin, which stands for the other destinations' digests.
// By symmetry, the root records no twin.
type claim struct {
	term, height uint8
	isTwin       bool
	stream       digest
}

// list is a comparable list.
type list[T comparable] struct {
	elements [maxBatchCount]T
	length   uint8
}

// newList keeps the last maxBatchCount of elements.
func newList[T comparable](elements []T) (l list[T]) {
	l.length = uint8(copy(l.elements[:], elements[max(len(elements)-maxBatchCount, 0):]))
	return l
}

func (l list[T]) getElements() []T { return l.elements[:l.length] }

type movePhase uint8

const (
	beforeMove movePhase = iota
	slotFrozen
	slotMoved
)

// rootView is what a block can read of the root state.
type rootView struct {
	head                  claim
	term, sent, confirmed uint8
	phase                 movePhase
}

type entry struct {
	claim  claim
	batch  batch
	digest digest
}

// shard is the state after a block of the destination.
type shard struct {
	entries         list[entry]
	digest          digest
	cursor, balance uint8
	phase           movePhase // At the block's root height.
}

type state struct {
	root      rootView
	undecided list[claim]
	head      shard
	// views are the root states of the destination's next two blocks, so that both can lag by different amounts.
	views [2]rootView
}

// model is the protocol without omittedRule.
type model struct {
	omittedRule rule
	// isSlotArriving moves the slot to the destination. Otherwise it moves away.
	isSlotArriving bool
}

func (m model) hasRule(r rule) bool { return m.omittedRule != r }

// isOwner reports whether the destination owns the account in phase.
func (m model) isOwner(phase movePhase) bool { return m.isSlotArriving == (phase == slotMoved) }

func (m model) hasRecorded(view rootView, c claim) bool {
	return c.height == view.head.height && (c.term == view.head.term || !m.hasRule(matchTerm)) &&
		(c.stream == view.head.stream && c.isTwin == view.head.isTwin || !m.hasRule(matchOutboxRoot))
}

func canRecord(view rootView, c claim) bool {
	return c.term >= view.term && c.height > view.head.height
}

func (s *state) getSettledCount() uint8 { return max(s.head.cursor, s.root.confirmed) }

// decideClaims returns s after a root block that has newClaims.
func (m model) decideClaims(s state, newClaims ...claim) state {
	var undecided []claim
	for _, c := range append(s.undecided.getElements(), newClaims...) {
		if m.hasRecorded(s.root, c) {
			s.root.confirmed = max(s.root.confirmed, s.root.sent)
		} else if canRecord(s.root, c) {
			undecided = append(undecided, c)
		}
	}
	s.undecided = newList(undecided)
	return s
}

// visitRootSteps visits the successors of s that keep the destination's head.
func (m model) visitRootSteps(s state, visit func(string, state)) {
	next := s
	next.views = [2]rootView{s.views[1], s.root}
	visit("advance the views", next)
	if next = s; s.root.term < maxTerm {
		next.root.term++
		visit("end the term", m.decideClaims(next))
	}
	maxSent := s.root.sent
	if m.isOwner(s.root.phase) { // A frozen slot still gets the credits of source blocks that precede the fence.
		maxSent = min(maxSent+1, maxBatchCount)
	}
	for sent := s.root.sent; sent <= maxSent && s.root.head.height < maxHeight; sent++ {
		next = s
		next.root.sent, next.root.head = sent, claim{s.root.term, s.root.head.height + 1, false, hashSentBatches(sent)}
		visit("record a source block", m.decideClaims(next))
	}
	drainedCount := s.head.cursor
	if !m.hasRule(sealAppliedCredits) {
		drainedCount = s.getSettledCount()
	}
	if next = s; s.root.phase == beforeMove || s.root.phase == slotFrozen && s.head.phase == slotFrozen && drainedCount == s.root.sent {
		next.root.phase++
		visit("advance the slot move", next)
	}
}

func (d *shard) applyBatch(next batch, after digest) {
	d.cursor, d.balance, d.digest = d.cursor+next.countCredits(), d.balance+next.getAmount(), after
}

// resolveEntries returns the state after an empty block at view.
func (m model) resolveEntries(d shard, view rootView) shard {
	entries, position, appliedCount, keptCount := d.entries.getElements(), d.cursor, 0, 0
	for index, e := range entries {
		position += e.batch.countCredits()
		if m.hasRecorded(view, e.claim) || position <= view.confirmed && m.hasRule(rememberConfirmation) {
			appliedCount, keptCount = index+1, index+1
		} else if canRecord(view, e.claim) && (keptCount == index || m.hasRule(dropOnlySuffix)) {
			keptCount = index + 1
		}
	}
	for _, e := range entries[:appliedCount] {
		d.applyBatch(e.batch, e.digest)
	}
	d.entries, d.phase = newList(entries[appliedCount:keptCount]), view.phase
	return d
}

// deliverBatch returns d after the fallback delivery of the next final batch.
func (m model) deliverBatch(d shard) shard {
	d.applyBatch(sentBatch, d.digest.extendBy(sentBatch))
	entries := d.entries.getElements()
	switch isMatch := len(entries) > 0 && entries[0].digest == d.digest; {
	case isMatch && !m.hasRule(removeDeliveredEntry), !isMatch && !m.hasRule(clearOnMismatch):
	case isMatch && m.hasRule(keepAfterMatch):
		d.entries = newList(entries[1:])
	default:
		d.entries = list[entry]{}
	}
	return d
}

// visitBlocks visits the successors of s that record a destination block.
func (m model) visitBlocks(s state, visit func(string, state)) {
	view := s.views[0]
	s.head = m.resolveEntries(s.head, view)
	visit("resolve entries", s)
	next, entries := s, s.head.entries.getElements()
	if s.head.cursor < view.sent {
		next.head = m.deliverBatch(s.head)
		visit("deliver a batch", next)
	}
	if next = s; !m.hasRule(neverTimeOut) {
		next.head.entries = list[entry]{}
		visit("time out the entries", next)
	}
	if next = s; len(entries) < maxBatchCount {
		m.visitValidEntries(s.head, view, func(e entry) {
			next.head.entries = newList(append(entries, e))
			// The root may forget a claim, and gets only the last one of a block. It never confirms a twin.
			visit("stage a batch without a claim", next)
			if !e.claim.isTwin || !m.hasRule(matchOutboxRoot) {
				visit("stage a batch", m.decideClaims(next, e.claim))
			}
		})
	}
}

// visitValidEntries visits each entry that voters let a leader append to the inbox of d.
func (m model) visitValidEntries(d shard, view rootView, visit func(entry)) {
	before := d.digest
	for _, e := range d.entries.getElements() {
		before = e.digest
	}
	for staged := sentBatch; staged < emptyBatch || staged == emptyBatch && !m.hasRule(refuseEmptyBatch); staged++ {
		e := entry{batch: staged, digest: before.extendBy(staged)}
		e.claim.stream = e.digest
		switch m.omittedRule {
		case proveDigest:
			e.claim.stream = before.extendBy(sentBatch)
		case refuseLaterBatches:
			e.claim.stream = e.digest.extendBy(sentBatch)
		default:
		}
		for e.claim.term = view.term; e.claim.term <= maxTerm; e.claim.term++ {
			for e.claim.height = view.head.height + 1; e.claim.height <= maxHeight; e.claim.height++ {
				e.claim.isTwin = true
				visit(e)
				// Any other stream is never recorded, exactly like a twin.
				if e.claim.isTwin = false; e.claim.stream == hashSentBatches(1) || e.claim.stream == hashSentBatches(maxBatchCount) {
					visit(e)
				}
			}
		}
	}
}
