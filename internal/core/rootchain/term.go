package rootchain

import (
	"cmp"
	"fmt"

	"github.com/salvora/salvora/internal/core/reputation"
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

// planTerm returns a term of the current assignment with an unused number.
func planTerm(s *State, record *ShardRecord, leader protocol.ValidatorID) Term {
	return Term{record.GetNewestTerm().Number + 1, s.Epoch, leader, s.Assignment.Shards[record.Head.Shard], s.Height, s.Timestamp}
}

func (r *ShardRecord) startTerm(term Term, now instant) {
	r.Term, r.Successor, r.termStarted = term, nil, now
}

func (r *ShardRecord) hasBlockInTerm() bool { return r.Head.Term == r.Term.Number }

// isSuccessorDue leaves a term without a block to the progress deadline, which has a backoff.
func isSuccessorDue(s *State, record *ShardRecord) bool {
	if record.Successor != nil {
		return false
	}
	hasExpired := s.getElapsed(record.termStarted) >= s.Parameters.TermDuration
	return record.hasBlockInTerm() && hasExpired || record.Term.Epoch != s.Epoch
}

func announceSuccessor(s *State, record *ShardRecord) {
	record.Successor, record.successorAnnounced = new(planTerm(s, record, s.schedule.DrawSuccessor(s, record.Head.Shard, 0))), s.now
}

func isTermOverdue(s *State, record *ShardRecord) bool {
	if record.Successor != nil && s.hasTimedOut(record.successorAnnounced, handoverTimeouts) {
		return true
	}
	since := record.termStarted
	if record.hasBlockInTerm() {
		since = record.progressed
	}
	return s.hasTimedOut(since, progressTimeouts+min(record.FailedTerms, maxBackoffTimeouts)) &&
		s.now.runCount-since.runCount >= progressRootRuns
}

// isLeaderPenalized reports a proof against the leader that was recorded after its term was announced.
func isLeaderPenalized(s *State, term *Term) bool {
	return s.Validators[term.Leader].Penalty.Timestamp > term.OpenTime
}

// forceTermEnd replaces Term without a closing block, and prefers one of liveSeats as the next leader. The new
// number is also above Successor's, whose early blocks extend a closing block that can no longer become final (S3).
func forceTermEnd(s *State, record *ShardRecord, liveSeats protocol.Bitmap) {
	term := record.Term
	if !record.hasBlockInTerm() {
		record.FailedTerms++
	}
	if term.OpenHeight > 0 { // The leaders that the genesis names always resign (S6).
		excludeLeader(s, term.Leader)
		record.evidence.AddCounts(term.Leader, reputation.Counts{InterruptedTerms: 1})
	}
	leader := s.schedule.DrawReplacement(s, record.Head.Shard, matchSeats(term.Committee, liveSeats))
	record.startTerm(planTerm(s, record, leader), s.now)
}

// applyTimeout ends a term on the votes of a TimeoutQuorum, or on its leader's resignation.
func applyTimeout(t *transition, timeout *protocol.TimeoutCertificate) error {
	record, err := findRecord(t.state, timeout.Shard)
	if err != nil {
		return err
	}
	term, signers := &record.Term, timeout.Certificate.Signers
	// Voters verify signatures on the parent state, which lacks the terms that this block opens.
	if timeout.Term != term.Number || term.OpenHeight > t.parent.Height {
		return fmt.Errorf("term %d of shard %d is not open", timeout.Term, timeout.Shard)
	}
	seatCount := term.Committee.Size()
	quorum, hasResigned := protocol.TimeoutQuorum(seatCount), matchSeats(term.Committee, signers)(term.Leader)
	if err := term.Committee.CheckSigners(signers, 1); err != nil {
		return err
	}
	signerCount := signers.Count()
	if signerCount < quorum && !hasResigned {
		return fmt.Errorf("%d timeout votes for term %d of shard %d are below the quorum of %d",
			signerCount, timeout.Term, timeout.Shard, quorum)
	}
	forceTermEnd(t.state, t.editRecord(timeout.Shard), signers)
	return nil
}

// GetNewestTerm returns Successor if one is announced, and otherwise Term.
func (r *ShardRecord) GetNewestTerm() *Term { return cmp.Or(r.Successor, &r.Term) }
