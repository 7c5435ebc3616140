package rootchain

import (
	"cmp"
	"slices"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

const (
	// handoverTimeouts is the time, in LeaderTimeouts, in which a leader must answer Successor.
	handoverTimeouts = 2
	// progressTimeouts is the time without a header, in LeaderTimeouts, after which the root ends a term.
	progressTimeouts = 4
	// maxBackoffTimeouts bounds the LeaderTimeouts that failed terms add to progressTimeouts.
	maxBackoffTimeouts = 4
	// progressRootRuns keeps one root leader from ending terms by omitting their headers.
	progressRootRuns = 2
	// maxNominations is the number of silent nominees after which a successor need not prove that it is live.
	maxNominations = 3
	// overtimeTimeouts bounds the time, in LeaderTimeouts, by which nominations extend a term of full length (L4).
	overtimeTimeouts = 4
)

// Term is one leader's tenure of a shard. A shard's term numbers increase and are never reused.
type Term struct {
	Number     protocol.TermNumber
	Epoch      protocol.Epoch // Of the assignment that Committee belongs to.
	Leader     protocol.ValidatorID
	Committee  *protocol.Committee
	OpenHeight protocol.RootHeight // Of the root block that announced the term.
	OpenTime   protocol.Timestamp  // Of the same block.
}

// Nominee is the validator that becomes the successor by a TimeoutHandover vote. The root checks its liveness,
// and not the current leader, which could otherwise choose its successor (L4).
type Nominee struct {
	ID        protocol.ValidatorID
	attempt   int
	nominated instant
	// minCapacity exceeds the capacity of each earlier nominee that has declined.
	minCapacity reputation.Capacity
}

// Code implements codec.Value.
func (n *Nominee) Code(c *codec.Codec) {
	codec.Uint(c, &n.ID)
	codec.Uint(c, &n.attempt)
	codec.Uint(c, &n.minCapacity)
	codeInstants(c, &n.nominated)
}

// planTerm returns a term of the current assignment with an unused number.
func planTerm(s *State, record *ShardRecord, leader protocol.ValidatorID) Term {
	return Term{record.GetNewestTerm().Number + 1, s.Epoch, leader, s.Assignment.Shards[record.Head.Shard], s.Height, s.Timestamp}
}

func (r *ShardRecord) startTerm(term Term, now instant) {
	r.Term, r.Successor, r.Nominee, r.termStarted = term, nil, nil, now
}

func (r *ShardRecord) hasBlockInTerm() bool { return r.Head.Term == r.Term.Number }

// advanceTerm applies the rules of a shard's terms that depend on time.
func advanceTerm(t *transition, shard protocol.ShardID) {
	s, record := t.state, t.state.Shards[shard]
	switch nominee := record.Nominee; {
	case isTermOverdue(t, record) || isLeaderPenalized(s, &record.Term):
		forceTermEnd(s, t.editRecord(shard), nil)
	case record.Successor != nil:
	case nominee == nil:
		// A term without a block is left to the progress deadline, which has a backoff.
		isComplete := record.hasBlockInTerm() && s.getElapsed(record.drawnTermStarted) >= s.Parameters.TermDuration
		if (isComplete || record.Term.Epoch != s.Epoch) && hasServedMinimumTerm(s, record) {
			t.editRecord(shard).addLeaderToStandbys()
			nominateSuccessor(s, t.editRecord(shard), 0)
		}
	case record.Term.Epoch != s.Epoch && s.IsStalled(shard): // A handover would only delay the committee that can repair it.
		forceTermEnd(s, t.editRecord(shard), nil)
	case !s.Assignment.Shards[shard].HasMember(nominee.ID):
		nominateSuccessor(s, t.editRecord(shard), nominee.attempt)
	case !hasMissedDeadline(t, nominee.nominated, 1):
		if hasReachedTermLimit(s, record) { // A new draw would reward a root leader that has omitted the nominee's vote.
			announceSuccessor(s, t.editRecord(shard), nominee.ID)
		}
	case nominee.attempt+1 < maxNominations:
		nominateSuccessor(s, t.editRecord(shard), nominee.attempt+1)
	default: // The leader is not at fault, but its term may not last longer.
		announceSuccessor(s, t.editRecord(shard), s.schedule.DrawSuccessor(s, shard, maxNominations, nominee.minCapacity))
	}
}

// hasReachedTermLimit leaves shorter terms the time for all nominations.
func hasReachedTermLimit(s *State, record *ShardRecord) bool {
	limit := max(s.Parameters.TermDuration, protocol.MaxDefaultTermDuration) + overtimeTimeouts*s.Parameters.LeaderTimeout
	return s.getElapsed(record.termStarted) >= limit
}

func nominateSuccessor(s *State, record *ShardRecord, attempt int) {
	var minCapacity reputation.Capacity
	if record.Nominee != nil {
		minCapacity = record.Nominee.minCapacity
	}
	record.Nominee = &Nominee{s.schedule.DrawSuccessor(s, record.Head.Shard, attempt, minCapacity), attempt, s.now, minCapacity}
}

// declineNomination passes the nomination, with its deadline, to the next candidate of a faster class, or else with any
// higher capacity (L2). If there is none, the nominee must lead.
func declineNomination(s *State, record *ShardRecord) {
	capacity := s.Validators[record.Nominee.ID].Capacity
	for _, minCapacity := range []reputation.Capacity{fasterLeaderFactor * capacity, capacity} {
		next := *record.Nominee
		next.minCapacity = max(next.minCapacity, minCapacity+1)
		if next.ID = s.schedule.DrawSuccessor(s, record.Head.Shard, next.attempt, next.minCapacity); next.ID != record.Term.Leader && s.Validators[next.ID].Capacity >= next.minCapacity {
			record.Nominee = &next
			return
		}
	}
	announceSuccessor(s, record, record.Nominee.ID)
}

func announceSuccessor(s *State, record *ShardRecord, leader protocol.ValidatorID) {
	record.Successor, record.successorAnnounced, record.Nominee = new(planTerm(s, record, leader)), s.now, nil
}

// hasMissedDeadline times an item that root leaders can omit. One of them can advance the clock, and can omit the item
// for its whole run. So a deadline that has passed takes effect only if the next leader's first block lacks the item too.
func hasMissedDeadline(t *transition, since instant, leaderTimeoutCount int) bool {
	return t.parent.hasTimedOut(since, leaderTimeoutCount) && t.state.now.runCount > t.parent.now.runCount
}

func isTermOverdue(t *transition, record *ShardRecord) bool {
	s := t.state
	if record.Successor != nil && hasMissedDeadline(t, record.successorAnnounced, handoverTimeouts) {
		return true
	}
	since := record.termStarted
	if record.hasBlockInTerm() {
		since = record.progressed
	}
	// A root without finality adds runs of a single block, which can use up this deadline before the leader learns of
	// its term. So the term also gets the blocks of one whole run (L5).
	return hasOutlastedRuns(s, since, progressTimeouts+min(record.FailedTerms, maxBackoffTimeouts)) && s.Height > record.Term.OpenHeight+protocol.RootRunLength
}

// hasOutlastedRuns is hasMissedDeadline for a deadline that is longer than a run.
func hasOutlastedRuns(s *State, since instant, leaderTimeoutCount int) bool {
	return s.hasTimedOut(since, leaderTimeoutCount) && s.now.runCount-since.runCount >= progressRootRuns
}

// isLeaderPenalized reports a proof against the leader that was recorded after its term was announced.
func isLeaderPenalized(s *State, term *Term) bool {
	return s.Validators[term.Leader].Penalty.Timestamp > term.OpenTime
}

// forceTermEnd excludes the leader, lowers its work share, and calls replaceTerm.
func forceTermEnd(s *State, record *ShardRecord, liveSeats protocol.Bitmap) {
	if record.Term.OpenHeight > 0 { // The leaders that the genesis names always resign (S6).
		excludeLeader(s, record.Term.Leader)
	}
	replaceTerm(s, record, liveSeats, reputation.Counts{FailedTerms: 1})
}

// replaceTerm replaces Term without a closing block, and prefers one of liveSeats as the next leader. The new
// number is also above Successor's, whose early blocks extend a closing block that can no longer become final (S3).
// result is added to the evidence of the leader.
func replaceTerm(s *State, record *ShardRecord, liveSeats protocol.Bitmap, result reputation.Counts) {
	term := record.Term
	isFailedStandby := slices.Contains(record.Standbys, term.Leader) && !hasServedMinimumTerm(s, record)
	record.removeStandby(term.Leader)
	if !hasServedMinimumTerm(s, record) {
		record.evidence.RemoveDelays(term.Leader)
	}
	if !record.hasBlockInTerm() {
		record.FailedTerms++
	}
	if term.OpenHeight > 0 {
		record.evidence.AddCounts(term.Leader, result)
	}
	if liveSeats.Count() < protocol.TimeoutQuorum(term.Committee.Size()) {
		liveSeats = nil // All signers of a resignation may be the leader's colluders.
	}
	leader := s.schedule.DrawReplacement(s, record.Head.Shard, matchSeats(term.Committee, liveSeats))
	if isFailedStandby {
		leader = drawFasterLeader(s, record, leader, liveSeats)
	}
	record.startTerm(planTerm(s, record, leader), s.now)
	if !slices.Contains(record.Standbys, leader) {
		record.drawnTermStarted = s.now
	}
}

// GetNewestTerm returns Successor if one is announced, and otherwise Term.
func (r *ShardRecord) GetNewestTerm() *Term { return cmp.Or(r.Successor, &r.Term) }
