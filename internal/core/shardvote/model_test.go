package shardvote_test

import (
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/shardvote"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/protocol"
)

// The two models in this file search S6 for shards exhaustively, with the product's RestartBarrier. Each test also
// removes one rule at a time, and requires that the search then finds a violation.

// findViolation visits every state that listNext reaches from start, and returns their number and whether one is bad.
func findViolation[S comparable](start S, listNext func(S) []S, isBad func(S) bool) (stateCount int, isFound bool) {
	isSeen := map[S]bool{start: true}
	for queue := []S{start}; len(queue) > 0; queue = queue[1:] {
		if isBad(queue[0]) {
			return len(isSeen), true
		}
		for _, next := range listNext(queue[0]) {
			if !isSeen[next] {
				isSeen[next], queue = true, append(queue, next)
			}
		}
	}
	return len(isSeen), false
}

func newModelRoot(height, headHeight int8) *rootchain.State {
	return &rootchain.State{Height: protocol.RootHeight(height), Shards: []*rootchain.ShardRecord{{Head: &protocol.ShardHeader{Height: protocol.Height(headHeight)}}}}
}

func newModelBarrier(syncedHeight, headHeight int8) *shardvote.RestartBarrier {
	barrier := new(shardvote.RestartBarrier)
	barrier.ObserveRoot(&rootchain.Update{State: newModelRoot(syncedHeight, headHeight), SyncedHeight: 1})
	return barrier
}

func newModelAttempt(index, startHeight int8) *rootchain.Term {
	return (&rootchain.Term{Number: protocol.NewTermNumber(protocol.TermIndex(index), 0)}).NewAttempt(protocol.RootHeight(startHeight))
}

const (
	maxModelRootHeight = 5
	modelHeightStep    = protocol.MaxPipelineDepth / 2
	maxModelHeight     = 5 * modelHeightStep
)

// signerState is one validator among faulty leaders, which start any attempt of any term at any time.
type signerState struct {
	rootHeight int8
	heads      [maxModelRootHeight + 1]int8 // By root height.
	// seenHeight is the newest root block of the process, and maxSeenHeight that of any process.
	seenHeight, maxSeenHeight, syncedHeight int8
	// signed is one signature of an earlier process, or of this one unless isRestarted. The search tries each.
	signed                     signedPosition
	isRestarted, isSignedTwice bool
}

type signedPosition struct{ index, startHeight, height int8 }

// signerRules has a field for each rule that a model omits or weakens.
type signerRules struct{ omitsStartCheck, omitsPipelineCheck, syncsEarly, trustsTakeovers bool }

func (r signerRules) listNext(s signerState) (states []signerState) {
	for step := int8(0); s.rootHeight < maxModelRootHeight && step <= 2*modelHeightStep; step += modelHeightStep {
		next := s
		next.rootHeight++
		next.heads[next.rootHeight] = min(s.heads[s.rootHeight]+step, maxModelHeight)
		states = append(states, next)
	}
	if next := s; s.seenHeight < s.rootHeight {
		next.seenHeight++
		next.maxSeenHeight = max(s.maxSeenHeight, next.seenHeight)
		states = append(states, next)
	}
	for height := int8(1); height <= s.rootHeight; height++ {
		if next := s; height >= s.maxSeenHeight || r.syncsEarly {
			next.syncedHeight, next.seenHeight, next.maxSeenHeight, next.isRestarted = height, height, max(s.maxSeenHeight, height), s.signed.index > 0
			states = append(states, next)
		}
	}
	for _, position := range r.listSignable(s) {
		next := s
		if s.signed.index == 0 {
			next.signed = position
		}
		next.isSignedTwice = s.isRestarted && position == s.signed
		states = append(states, next)
	}
	return states
}

// listSignable covers proposals too, whose condition is stricter than that of votes.
func (r signerRules) listSignable(s signerState) (positions []signedPosition) {
	barrier := newModelBarrier(s.syncedHeight, s.heads[s.syncedHeight])
	for view := range s.seenHeight + 1 {
		for _, index := range []int8{1, 2} { // The root has recorded only term 1.
			for startHeight := range int8(maxModelRootHeight + 1) {
				for height := s.heads[s.seenHeight] + modelHeightStep; height <= maxModelHeight; height += modelHeightStep {
					isValid := (startHeight <= view || r.omitsStartCheck) &&
						(shardvote.IsWithinPipeline(newModelRoot(view, s.heads[view]), 0, protocol.Height(height)) || r.omitsPipelineCheck)
					if isValid && (barrier.IsFreshBlock(0, newModelAttempt(index, startHeight), protocol.Height(height)) || r.trustsTakeovers && index > 1) {
						positions = append(positions, signedPosition{index, startHeight, height})
					}
				}
			}
		}
	}
	return positions
}

func TestS6NoScheduleOfRestartsAndTakeoversSignsTwice(t *testing.T) {
	for _, rules := range []signerRules{{}, {omitsStartCheck: true}, {omitsPipelineCheck: true}, {syncsEarly: true}, {trustsTakeovers: true}} {
		start := signerState{rootHeight: 1, seenHeight: 1, maxSeenHeight: 1, syncedHeight: 1}
		stateCount, isFound := findViolation(start, rules.listNext, func(s signerState) bool { return s.isSignedTwice })
		require.Equal(t, rules != signerRules{}, isFound, "%+v", rules)
		t.Logf("%+v: %d states", rules, stateCount)
	}
}

const (
	// The committee has one more seat, whose member is faulty. Seat i leads the terms i, i + 5 and so on.
	honestCount = 4
	// The faults happen in the first faultyTermCount terms, and up to root height maxFaultyHeight.
	faultyTermCount, maxFaultyHeight = 2, 3
	// certifiedVotes stands for any votes that the faulty member can complete to a certificate.
	certifiedVotes = 1<<honestCount - 1
)

// committeeState is a committee before the root records any of its blocks. Bit i of a mask stands for honest member i.
type committeeState struct {
	rootHeight    int8
	syncedHeights [honestCount]int8
	terms         [honestCount]int8 // The current one of each member.
	// startHeights holds the attempt of each member's process in its own term, or 0.
	startHeights [honestCount]int8
	timeoutVotes [faultyTermCount]uint8
	isClosed     bool // The leader of term 0 has proposed a closing block.
}

// committeeRules has a field for each rule that a model omits. firstSeat leads term 0.
type committeeRules struct {
	omitsAttempts, omitsEarlierVotes, omitsLeaderVotes bool
	barriers                                           [maxFaultyHeight + 1]*shardvote.RestartBarrier // By synced height.
	firstSeat                                          int8
}

func (r *committeeRules) getLeader(term int8) int8 { return (r.firstSeat + term) % (honestCount + 1) }

func (r *committeeRules) isFresh(s *committeeState, member, startHeight int8) bool {
	if r.omitsAttempts { // Every term starts at its publication.
		startHeight = 2
	}
	return r.barriers[s.syncedHeights[member]].IsFreshBlock(0, &rootchain.Term{OpenHeight: protocol.RootHeight(startHeight)}, 1)
}

func (r *committeeRules) startAttempt(s *committeeState, member int8) {
	if r.getLeader(s.terms[member]) == member && s.startHeights[member] == 0 && r.isFresh(s, member, s.rootHeight) {
		s.startHeights[member] = s.rootHeight
	}
}

func (s *committeeState) enterTerm(member, term int8) {
	if term > s.terms[member] {
		s.terms[member], s.startHeights[member] = term, 0
	}
}

// listNext has the faults: restarts, false suspicions, and certificates or closing blocks that reach only some members.
func (r *committeeRules) listNext(s committeeState) (states []committeeState) {
	addState := func(edit func(*committeeState)) {
		next := s
		edit(&next)
		states = append(states, next)
	}
	addState(func(s *committeeState) { s.rootHeight = min(s.rootHeight+1, maxFaultyHeight) })
	addState(func(s *committeeState) { s.isClosed = true })
	for member := range int8(honestCount) {
		addState(func(s *committeeState) {
			s.syncedHeights[member], s.terms[member], s.startHeights[member] = s.rootHeight, 0, 0
		})
		addState(func(s *committeeState) { r.startAttempt(s, member) })
		if s.isClosed {
			addState(func(s *committeeState) { s.enterTerm(member, 1) })
		}
		if term := s.terms[member]; term < faultyTermCount && r.getLeader(term) != member {
			addState(func(s *committeeState) {
				if s.timeoutVotes[term] |= 1 << member; bits.OnesCount8(s.timeoutVotes[term])+1 >= protocol.TimeoutQuorum(honestCount+1) {
					s.timeoutVotes[term] = certifiedVotes
				}
			})
		}
		for term, votes := range s.timeoutVotes {
			if votes == certifiedVotes {
				addState(func(s *committeeState) { s.enterTerm(member, int8(term)+1) })
			}
		}
	}
	return states
}

// isDeadlocked reports whether the honest members fail to certify a block within the published terms, although the
// faulty member is silent from now on, all earlier votes have expired, and the root only adds empty blocks.
func (r *committeeRules) isDeadlocked(s committeeState) bool {
	for range 2 * rootchain.SuccessorCount {
		s.rootHeight++
		var blockVoteCounts, timeoutVoteCounts [rootchain.SuccessorCount + 1]int
		for member := range int8(honestCount) {
			r.startAttempt(&s, member)
		}
		for member, term := range s.terms {
			leader := r.getLeader(term)
			if leader < honestCount && s.terms[leader] == term && s.startHeights[leader] > 0 && r.isFresh(&s, int8(member), s.startHeights[leader]) {
				if blockVoteCounts[term]++; blockVoteCounts[term] >= protocol.ShardQuorum(honestCount+1) {
					return false
				}
			}
			for earlier := range term + 1 {
				if earlier == term && leader != int8(member) || earlier < term && !r.omitsEarlierVotes && (leader != int8(member) || !r.omitsLeaderVotes) {
					timeoutVoteCounts[earlier]++
				}
			}
		}
		for term := range int8(rootchain.SuccessorCount) {
			for member := range int8(honestCount) {
				if timeoutVoteCounts[term] >= protocol.TimeoutQuorum(honestCount+1) {
					s.enterTerm(member, term+1)
				}
			}
		}
	}
	return true
}

func TestS6NoScheduleOfRestartsAndTakeoversDeadlocksACommittee(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, rules := range []committeeRules{{}, {omitsAttempts: true}, {omitsEarlierVotes: true}, {omitsLeaderVotes: true}} {
		isCorrect, isFound := rules == committeeRules{}, false
		for height := range rules.barriers {
			rules.barriers[height] = newModelBarrier(int8(height), 0)
		}
		for rules.firstSeat = 0; rules.firstSeat <= honestCount && !isFound; rules.firstSeat++ {
			var stateCount int
			stateCount, isFound = findViolation(committeeState{rootHeight: 2, syncedHeights: [honestCount]int8{1, 1, 1, 1}}, rules.listNext, rules.isDeadlocked)
			t.Logf("%+v: %d states", rules, stateCount)
		}
		require.Equal(t, !isCorrect, isFound, "%+v", rules)
	}
}
