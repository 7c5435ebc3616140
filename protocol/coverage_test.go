package protocol_test

import (
	"fmt"
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/protocol"
)

// The model follows one account through every sequence of modelDepth steps. Its slot moves between shards 0 and 1. For
// each pair of account proofs, a gateway then shows each subset of all events, also of earlier and later ones.
const (
	modelDepth      = 6
	modelShardCount = 3
	thirdShard      = 2
)

type modelEvent struct {
	header  *protocol.ShardHeader
	change  int64
	isDebit bool
}

// modelStream is a credit stream whose batches have one credit each, because a block merges those of one payee.
type modelStream struct {
	sent, settled protocol.Position
	unsettled     []uint32 // The events of each batch.
}

type modelProof struct {
	coverage            protocol.Coverage
	head                *protocol.ShardHeader
	hasUnsentBatch      bool
	balance, debitCount int64
	counted             uint32 // A bit for each event that the balance includes.
}

// modelState is copied by each step, so its slices are clipped before an append.
type modelState struct {
	rootHeight          protocol.RootHeight
	owner               protocol.ShardID
	version, ownedSince protocol.SlotVersion
	heads               [modelShardCount]*protocol.ShardHeader
	streams             [modelShardCount][modelShardCount]modelStream // By source and destination.
	hasUnsentBatch      bool                                          // The owner has staged a batch of a block of thirdShard that will not be final.
	counted             uint32
	events              []modelEvent
	proofs              []modelProof
}

// addBlock makes a block of shard final, and returns the bits of its events.
func (s *modelState) addBlock(shard protocol.ShardID, events ...modelEvent) (bits uint32) {
	header := &protocol.ShardHeader{
		Shard: shard, Height: s.heads[shard].Height + 1, RootHeight: s.rootHeight, Sent: make([]protocol.Position, modelShardCount),
	}
	header.Slots.Version, s.heads[shard] = s.version, header
	for destination, stream := range s.streams[shard] {
		header.Sent[destination] = stream.sent
	}
	for _, event := range events {
		event.header, bits = header, bits|1<<len(s.events)
		s.events = append(slices.Clip(s.events), event)
	}
	return bits
}

// addBatch makes a block final that sends one credit. Without events, it is for another payee.
func (s *modelState) addBatch(source, destination protocol.ShardID, events ...modelEvent) bool {
	stream := &s.streams[source][destination]
	stream.sent++
	stream.unsettled, s.hasUnsentBatch = append(slices.Clip(stream.unsettled), s.addBlock(source, events...)), false
	return true
}

func (s *modelState) addLocalBlock(events ...modelEvent) bool {
	s.counted |= s.addBlock(s.owner, events...)
	return true
}

func (s *modelState) settleBatch(source protocol.ShardID) bool {
	stream := &s.streams[source][s.owner]
	if len(stream.unsettled) == 0 {
		return false
	}
	stream.settled++
	s.counted, stream.unsettled = s.counted|stream.unsettled[0], stream.unsettled[1:]
	return true
}

// moveSlot ends a move, which has drained the streams to the old owner, but not that from thirdShard to the new one.
func (s *modelState) moveSlot() bool {
	for isDraining := true; isDraining; {
		isDraining = s.settleBatch(thirdShard) || s.settleBatch(1-s.owner)
	}
	s.rootHeight++
	s.version++
	s.owner, s.ownedSince, s.hasUnsentBatch = 1-s.owner, s.version, false
	s.addBlock(s.owner)
	return true
}

var (
	modelCredit = modelEvent{change: 1}
	modelSteps  = []struct {
		name  string
		apply func(*modelState) bool
	}{
		{"credit", func(s *modelState) bool { return s.addBatch(thirdShard, s.owner, modelCredit) }},
		{"merged credits from the next owner", func(s *modelState) bool { return s.addBatch(1-s.owner, s.owner, modelCredit, modelCredit) }},
		{"other payee in the next owner", func(s *modelState) bool { return s.addBatch(thirdShard, 1-s.owner) }},
		{"settlement", func(s *modelState) bool { return s.settleBatch(thirdShard) || s.settleBatch(1-s.owner) }},
		{"local credit or payout, and an equal debit", func(s *modelState) bool { return s.addLocalBlock(modelCredit, modelEvent{change: -1, isDebit: true}) }},
		{"free rejection or self-payment", func(s *modelState) bool { return s.addLocalBlock(modelEvent{isDebit: true}) }},
		{"batch staged or dropped", func(s *modelState) bool { s.hasUnsentBatch = !s.hasUnsentBatch; return true }},
		{"move", (*modelState).moveSlot},
		{"aborted move", func(s *modelState) bool { s.version++; return s.addLocalBlock() }},
	}
)

func (s *modelState) addProof() {
	s.rootHeight++
	proof := modelProof{head: s.heads[s.owner], counted: s.counted, hasUnsentBatch: s.hasUnsentBatch}
	proof.coverage = protocol.Coverage{RootHeight: s.rootHeight, Owner: s.owner, OwnedSince: s.ownedSince}
	for _, streams := range s.streams {
		proof.coverage.Positions = append(proof.coverage.Positions, streams[s.owner].settled)
	}
	proof.coverage.Positions[s.owner] = protocol.Position(proof.head.Height)
	proof.balance, proof.debitCount = sumModelEvents(s.events, s.counted)
	s.proofs = append(slices.Clip(s.proofs), proof)
}

func sumModelEvents(events []modelEvent, bits uint32) (balance, debitCount int64) {
	for index, event := range events {
		if bits>>index&1 == 1 {
			if balance += event.change; event.isDebit {
				debitCount++
			}
		}
	}
	return balance, debitCount
}

// modelRules is a client's check.
type modelRules struct {
	covers func(*modelProof, *protocol.ShardHeader) bool
	isZero func(protocol.AccountTotals) bool
}

func (r modelRules) findCovered(proof *modelProof, events []modelEvent) (bits uint32) {
	for index, event := range events {
		if r.covers(proof, event.header) {
			bits |= 1 << index
		}
	}
	return bits
}

// modelSearch enumerates the runs.
type modelSearch struct {
	modelRules
	runCount, subsetCount int
	hasRefusedComplete    bool
	omission              string // The first run in which a wrong set of events is accepted.
}

func (m *modelSearch) checkRun(s *modelState, trace []string) {
	m.runCount++
	covered := make([]uint32, len(s.proofs))
	for index := range s.proofs {
		covered[index] = m.findCovered(&s.proofs[index], s.events)
	}
	difference := protocol.AccountTotals{Balance: new(big.Int)}
	for last, end := range s.proofs {
		for first, start := range s.proofs[:last] {
			// A client ignores each event outside candidates, so their subsets stand for all answers.
			candidates, expected, isAccepted := covered[last]&^covered[first], end.counted&^start.counted, false
			for shown, isLast := candidates, false; !isLast; shown = (shown - 1) & candidates {
				balance, debitCount := sumModelEvents(s.events, shown)
				difference.Balance.SetInt64(end.balance - start.balance - balance)
				difference.DebitCount = end.debitCount - start.debitCount - debitCount
				if m.isZero(difference) {
					if isAccepted = true; shown != expected {
						m.omission = fmt.Sprintf("%q: events %b are accepted for %b, between steps %d and %d", trace, shown, expected, first, last)
					}
				}
				m.subsetCount, isLast = m.subsetCount+1, shown == 0
			}
			m.hasRefusedComplete = m.hasRefusedComplete || !isAccepted
		}
	}
}

func (m *modelSearch) extendRun(s modelState, trace []string) {
	if s.addProof(); len(trace) == modelDepth {
		m.checkRun(&s, trace)
		return
	}
	for _, step := range modelSteps {
		if next := s; m.omission == "" && step.apply(&next) {
			m.extendRun(next, append(trace, step.name))
		}
	}
}

func searchModel(rules modelRules) *modelSearch {
	search := &modelSearch{modelRules: rules}
	search.extendRun(modelState{heads: [modelShardCount]*protocol.ShardHeader{{}, {}, {}}}, nil)
	return search
}

// editCoverage returns the product's rule for a coverage that edit has changed.
func editCoverage(edit func(*protocol.Coverage, *modelProof)) func(*modelProof, *protocol.ShardHeader) bool {
	return func(proof *modelProof, header *protocol.ShardHeader) bool {
		coverage := proof.coverage
		coverage.Positions = slices.Clone(coverage.Positions)
		edit(&coverage, proof)
		return coverage.Covers(header)
	}
}

func coverExactly(proof *modelProof, header *protocol.ShardHeader) bool {
	return proof.coverage.Covers(header)
}

func TestModelAcceptsExactlyTheCompleteHistories(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	search := searchModel(modelRules{coverExactly, protocol.AccountTotals.IsZero})
	require.Empty(t, search.omission)
	require.False(t, search.hasRefusedComplete)
	t.Logf("%d runs, %d subsets", search.runCount, search.subsetCount)
}

func TestModelAcceptsAnOmissionWithoutEachRule(t *testing.T) {
	t.Parallel()
	const unbounded = 1 << 30
	type coverage = protocol.Coverage
	for name, rules := range map[string]modelRules{
		"no debit count": {coverExactly, func(totals protocol.AccountTotals) bool { return totals.Balance.Sign() == 0 }},
		"no balance":     {coverExactly, func(totals protocol.AccountTotals) bool { return totals.DebitCount == 0 }},
		"no owned_since": {covers: editCoverage(func(c *coverage, _ *modelProof) { c.OwnedSince = 0 })},
		"head's slot version for owned_since": {
			covers: editCoverage(func(c *coverage, proof *modelProof) { c.OwnedSince = proof.head.Slots.Version }),
		},
		"no root height":     {covers: editCoverage(func(c *coverage, _ *modelProof) { c.RootHeight = unbounded })},
		"no owner's height":  {covers: editCoverage(func(c *coverage, _ *modelProof) { c.Positions[c.Owner] = unbounded })},
		"no stream position": {covers: editCoverage(func(c *coverage, _ *modelProof) { c.Positions[thirdShard] = unbounded })},
		"undecided staged credits": {
			covers: editCoverage(func(c *coverage, proof *modelProof) {
				if proof.hasUnsentBatch {
					c.Positions[thirdShard]++
				}
			}),
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if rules.isZero == nil {
				rules.isZero = protocol.AccountTotals.IsZero
			}
			search := searchModel(rules)
			require.NotEmpty(t, search.omission)
			t.Log(search.omission)
		})
	}
}
