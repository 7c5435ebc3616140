// Package ordermodel_test searches every schedule of one order for a second execution (S7). The ledger is a model with the
// product's constants. The payers run the product's rule, and keep no state: each run gets any earlier account proof, and any
// subset of the true debits and boundaries, as from a rolled-back journal or an omitting gateway.
package ordermodel_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/orders"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/protocol"
)

// tick is a block time in units of tickDuration.
type tick int8

const (
	tickDuration        = orders.MaxProofAge
	lastTick       tick = 11
	noTick         tick = -1
	startTime           = protocol.Timestamp(1_800_000_000_000)
	maxOtherDebits      = 1
	// maxClockSkew is how far the clock that gave the creation time may be ahead of a signer's.
	maxClockSkew = 15 * time.Second
)

func (t tick) getTimestamp() protocol.Timestamp {
	return startTime.Add(time.Duration(t) * tickDuration)
}

// mutation breaks one rule.
type mutation string

const (
	noMutation             mutation = ""
	shortRetention         mutation = "a replay record ends with its transfer's window"
	anchorInReplayKey      mutation = "the replay key includes the anchor"
	uncountedRejection     mutation = "a rejection does not raise the debit count"
	moveWithoutRecords     mutation = "a slot moves without its replay records"
	moveWithoutCount       mutation = "a slot moves without its debit counts"
	moveToEarlierTime      mutation = "the new owner's block time is behind the old owner's"
	proofOfFormerOwner     mutation = "the payer accepts an account proof of the former owner"
	anchorFromClock        mutation = "the anchor comes from the local clock"
	uncheckedIndexes       mutation = "the payer takes the debits that it gets as complete"
	anchorAfterCreation    mutation = "an order of the last two minutes needs no debit, whatever its anchor"
	noCreationMargin       mutation = "debits before the creation time need no check"
	unlimitedProofAge      mutation = "the payer signs with a proof of any age"
	futureCreationTime     mutation = "the payer accepts a creation time in the future"
	anchorBeforeNewGenesis mutation = "an anchor may precede a new genesis"
)

type debit struct {
	time, anchor        tick
	index               int8
	isOrder, isRejected bool
	hasRecord           bool // In the replay table, unless it is pruned.
}

type proof struct {
	time  tick
	count int8
}

type state struct {
	createdAt, now, genesisTime tick
	count                       int8 // In the owner's account record.
	formerCount                 int8 // In the former owner's copy, or -1 before the slot move.
	debitCount                  int8
	debits                      [maxOtherDebits + 1]debit
	proof                       proof   // Some run has read it, and has not signed yet.
	anchors                     [2]tick // Of signed transfers, in descending order. Two suffice for a second execution.
}

type model struct {
	mutation mutation
	// changesGenesis replaces the slot move with a move to a new genesis.
	changesGenesis bool
	anchorCache    map[state][]tick

	stateCount, paidCount int
	isPaidTwice           bool
	isExecutedTwice       bool
}

func runModel(mutation mutation, changesGenesis bool) *model {
	m := &model{mutation: mutation, changesGenesis: changesGenesis, anchorCache: make(map[state][]tick)}
	visited, stack := make(map[state]bool), []state(nil)
	visit := func(s state) {
		if !visited[s] {
			visited[s], stack = true, append(stack, s)
		}
	}
	for _, createdAt := range []tick{0, 4, 7} {
		visit(state{createdAt: createdAt, formerCount: -1, proof: proof{time: noTick}, anchors: [2]tick{noTick, noTick}})
	}
	for len(stack) > 0 && !m.isPaidTwice {
		s := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		m.stepLedger(s, visit)
		m.stepPayer(s, visit)
	}
	m.stateCount = len(visited)
	return m
}

func getValidUntil(anchor tick) protocol.Timestamp {
	return anchor.getTimestamp().Add(protocol.ExecutionWindow)
}

func (s state) findOrderDebit() (debit, bool) {
	index := slices.IndexFunc(s.debits[:], func(d debit) bool { return d.isOrder })
	return s.debits[max(index, 0)], index >= 0
}

func (s state) dropRecords() state {
	for index := range s.debits {
		s.debits[index].hasRecord = false
	}
	return s
}

func (m *model) addDebit(s state, added debit) state {
	added.time, added.index = s.now, s.count+1
	if !added.isRejected || m.mutation != uncountedRejection {
		s.count++
	}
	s.debits[s.debitCount] = added
	s.debitCount++
	return s
}

func (m *model) stepLedger(s state, visit func(state)) {
	first, isExecuted := s.findOrderDebit()
	if next := s; s.now < lastTick {
		next.now++
		for index, anchor := range next.anchors {
			if getValidUntil(anchor) < next.now.getTimestamp() {
				next.anchors[index] = noTick
			}
		}
		visit(next)
	}
	m.stepOwner(s, visit)
	for _, isRejected := range []bool{false, true} {
		if s.debitCount < maxOtherDebits || isExecuted && s.debitCount == maxOtherDebits {
			visit(m.addDebit(s, debit{isRejected: isRejected && m.mutation == uncountedRejection})) // Otherwise the payer sees no difference.
		}
		for _, anchor := range s.anchors {
			switch {
			case anchor == noTick || anchor > s.now:
			case !isExecuted:
				m.paidCount++
				visit(m.addDebit(s, debit{anchor: anchor, isOrder: true, isRejected: isRejected, hasRecord: true}))
			case !m.isDuplicate(s, first, anchor):
				m.isExecutedTwice, m.isPaidTwice = true, m.isPaidTwice || !first.isRejected
			}
		}
	}
}

// isDuplicate lets the sweep prune a record as early as it may.
func (m *model) isDuplicate(s state, first debit, anchor tick) bool {
	grace := ledger.ReplayGraceTime
	if m.mutation == shortRetention {
		grace = time.Second
	}
	return first.hasRecord && getValidUntil(first.anchor) > s.now.getTimestamp().Add(-grace) && (m.mutation != anchorInReplayKey || anchor == first.anchor)
}

// stepOwner moves the slot, or the whole ledger, once.
func (m *model) stepOwner(s state, visit func(state)) {
	if m.changesGenesis {
		if s.genesisTime == 0 && s.now < lastTick {
			s.now++
			s.genesisTime, s.proof, s.anchors = s.now, proof{time: noTick}, [2]tick{noTick, noTick} // They are of another network.
			visit(s.dropRecords())
		}
		return
	}
	if s.formerCount >= 0 {
		return
	}
	switch s.formerCount = s.count; m.mutation {
	case moveWithoutRecords:
		s = s.dropRecords()
	case moveWithoutCount:
		s.count = 0
	case moveToEarlierTime:
		s.now = max(s.now-2, 0)
	}
	visit(s)
}

func (m *model) stepPayer(s state, visit func(state)) {
	next := s
	next.proof = proof{s.now, s.count}
	visit(next)
	if m.mutation == proofOfFormerOwner && s.formerCount >= 0 {
		next.proof.count = s.formerCount
		visit(next)
	}
	if s.proof.time == noTick {
		return
	}
	next.proof = proof{time: noTick}
	for _, anchor := range m.listAnchors(s) {
		if m.mutation == anchorFromClock {
			anchor = s.now
		}
		for _, kept := range s.anchors {
			if _, isExecuted := s.findOrderDebit(); isExecuted {
				kept = noTick
			}
			if next.anchors = [2]tick{max(anchor, kept), min(anchor, kept)}; getValidUntil(anchor) >= s.now.getTimestamp() {
				visit(next)
			}
		}
	}
}

// listAnchors returns every anchor that some run signs with the proof of s.
func (m *model) listAnchors(s state) (anchors []tick) {
	// The key omits what no payer sees. A boundary after the proof and after all debits changes no anchor.
	s.anchors, s.formerCount, s.count, s.now = [2]tick{}, 0, 0, s.proof.time
	for index, known := range s.debits {
		s.debits[index], s.now = debit{time: known.time, index: known.index, isOrder: known.isOrder}, max(s.now, known.time)
	}
	if anchors, isCached := m.anchorCache[s]; isCached {
		return anchors
	}
	// The slowest clock that a signer can have accepts the oldest proofs.
	blockTime, localTime := s.proof.time.getTimestamp(), s.createdAt.getTimestamp().Add(-maxClockSkew)
	if !orders.IsProofRecent(blockTime, localTime) && m.mutation != unlimitedProofAge {
		return nil
	}
	boundaries := []proof{s.proof}
	if m.mutation == noMutation { // A mutation may change what a boundary shows, and must fail without them.
		boundaries = append(boundaries, s.listBoundaries()...)
	}
	for subset := range 1 << s.debitCount {
		for _, boundary := range boundaries {
			log := s.buildLog(subset, boundary)
			for _, earliest := range m.listEarliestTimes(s) {
				if anchor, isSigned := m.selectAnchor(s, log, earliest); isSigned && anchor >= startTime {
					anchors = append(anchors, tick(anchor.Sub(startTime)/tickDuration))
				}
			}
		}
	}
	slices.Sort(anchors)
	m.anchorCache[s] = slices.Compact(anchors)
	return m.anchorCache[s]
}

// listBoundaries returns what other account proofs, or scans of the archive, can have shown.
func (s state) listBoundaries() (boundaries []proof) {
	from, count := tick(0), int8(0)
	for _, next := range append(s.debits[:s.debitCount:s.debitCount], debit{time: s.now}) {
		for time := from; time <= next.time; time++ {
			boundaries = append(boundaries, proof{time, count})
		}
		from, count = next.time, next.index
	}
	return boundaries
}

func (s state) buildLog(subset int, boundary proof) *orders.Log {
	log := new(orders.Log)
	for _, known := range []proof{s.proof, boundary} {
		log.AddBoundary(orders.Boundary{Count: protocol.DebitIndex(known.count), Timestamp: known.time.getTimestamp()})
	}
	for index, known := range s.debits[:s.debitCount] {
		transfer := new(protocol.Transfer)
		if known.isOrder {
			transfer.ID = orders.ComputeID("order")
		}
		if subset>>index&1 == 1 {
			log.AddDebit(&orders.Debit{Transfer: transfer, Index: protocol.DebitIndex(known.index), Timestamp: known.time.getTimestamp()})
		}
	}
	return log
}

// listEarliestTimes covers a run without a creation time, and one with each true creation time.
func (m *model) listEarliestTimes(s state) []protocol.Timestamp {
	times, latest := []protocol.Timestamp{0}, s.createdAt
	if m.mutation == futureCreationTime {
		latest = lastTick
	}
	for createdAt := range latest + 1 {
		if m.mutation == noCreationMargin {
			times = append(times, createdAt.getTimestamp())
		} else {
			times = append(times, orders.GetEarliestTime(createdAt.getTimestamp()))
		}
	}
	return times
}

func (m *model) selectAnchor(s state, log *orders.Log, earliest protocol.Timestamp) (protocol.Timestamp, bool) {
	if log.FindDebit(orders.ComputeID("order")) != nil {
		return 0, false
	}
	blockTime, genesisTime := s.proof.time.getTimestamp(), s.genesisTime.getTimestamp()
	if m.mutation == anchorBeforeNewGenesis {
		genesisTime = 0
	}
	anchor, isSigned := orders.SelectAnchor(log, earliest, blockTime, genesisTime)
	if m.mutation == uncheckedIndexes || m.mutation == anchorAfterCreation && blockTime.Sub(earliest) <= 2*time.Minute {
		return blockTime, true
	}
	return anchor, isSigned
}

func TestS7NoScheduleExecutesAnOrderTwice(t *testing.T) {
	longtest.SkipIfShort(t)
	for name, changesGenesis := range map[string]bool{"slot move": false, "new genesis": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := runModel(noMutation, changesGenesis)
			t.Logf("%d states, %d first executions", m.stateCount, m.paidCount)
			require.False(t, m.isExecutedTwice)
			require.Positive(t, m.paidCount)
		})
	}
}

func TestS7EachMutationPaysTwice(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, mutation := range []mutation{
		shortRetention, anchorInReplayKey, uncountedRejection, moveWithoutRecords, moveWithoutCount, moveToEarlierTime, proofOfFormerOwner,
		anchorFromClock, uncheckedIndexes, anchorAfterCreation, noCreationMargin, unlimitedProofAge, futureCreationTime, anchorBeforeNewGenesis,
	} {
		t.Run(string(mutation), func(t *testing.T) {
			t.Parallel()
			require.True(t, runModel(mutation, mutation == anchorBeforeNewGenesis).isPaidTwice)
		})
	}
}
