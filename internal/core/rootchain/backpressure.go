package rootchain

import (
	"time"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// backlogTimeouts is the wait of a final credit, in LeaderTimeouts, at which its destination takes no more.
const backlogTimeouts = 2

// creditBacklog measures the final credits to one shard that have not settled. A bound on their count cannot
// suit fast and slow committees alike, so it also times how long the settled positions take to reach a mark.
// The cursors would not do: they trail by a whole root pass, which a slow root alone can stretch to the limit.
type creditBacklog struct {
	count  protocol.Position
	marks  []protocol.Position // Each source's Sent at one time; nil without a backlog. Shared and never modified.
	marked instant
}

// Code implements codec.Value.
func (b *creditBacklog) Code(c *codec.Codec) {
	codec.Uint(c, &b.count)
	codec.UintList(c, &b.marks, protocol.MaxShards)
	codeInstants(c, &b.marked)
}

// updateCreditBacklog does not time the credits of a source without recent progress. They may be
// unavailable, and a stalled source must block no other (S9). Nor does it count the time for which the
// destination is silent: a crash is not an overload (L6).
func updateCreditBacklog(t *transition, destination protocol.ShardID) {
	s := t.state
	old, backlog := s.Shards[destination].backlog, creditBacklog{marks: make([]protocol.Position, len(s.Shards)), marked: s.now}
	hasBacklog, isBehindMarks := false, false
	for source, record := range s.Shards {
		sent, settled := record.Head.Sent[destination], s.GetSettledPosition(destination, protocol.ShardID(source))
		backlog.count += sent - settled
		if !s.hasTimedOut(record.progressed, 1) {
			backlog.marks[source], hasBacklog = sent, hasBacklog || settled < sent
			isBehindMarks = isBehindMarks || source < len(old.marks) && settled < old.marks[source]
		}
	}
	switch {
	case !hasBacklog:
		backlog.marks, backlog.marked = nil, instant{}
	case s.hasTimedOut(s.Shards[destination].progressed, 1):
	case isBehindMarks:
		backlog.marks, backlog.marked = old.marks, old.marked
	case s.hasOverdueCredits(destination):
		backlog.marked = old.marked // The credits since the old marks must drain too, or each cycle adds to them.
	}
	if backlog.count > 0 || old.count > 0 {
		t.editRecord(destination).backlog = backlog
	}
}

// GetCreditBacklog returns the number of final credits to destination that have not settled.
func (s *State) GetCreditBacklog(destination protocol.ShardID) protocol.Position {
	return s.Shards[destination].backlog.count
}

// IsAcceptingCredits reports whether other shards may debit payments to destination.
func (s *State) IsAcceptingCredits(destination protocol.ShardID) bool {
	return !s.IsStalled(destination) && !s.hasOverdueCredits(destination) && s.GetCreditBacklog(destination) <= s.Parameters.MaxCreditBacklog
}

func (s *State) getCreditAge(destination protocol.ShardID) time.Duration {
	if backlog := &s.Shards[destination].backlog; len(backlog.marks) > 0 {
		return s.getElapsed(backlog.marked)
	}
	return 0
}

func (s *State) hasOverdueCredits(destination protocol.ShardID) bool {
	return s.getCreditAge(destination) >= backlogTimeouts*s.Parameters.LeaderTimeout
}
