package rootchain

import (
	"time"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// backlogTimeouts is the wait of a final credit, in LeaderTimeouts, at which its destination takes no more.
const backlogTimeouts = 2

// creditBacklog measures the final credits that one shard has not applied. A bound on their count cannot
// suit fast and slow committees alike, so it also times how long the cursors take to reach a mark.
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
	old, cursors := s.Shards[destination].backlog, s.GetHead(destination).Cursors
	backlog := creditBacklog{marks: make([]protocol.Position, len(cursors)), marked: s.now}
	hasBacklog, isBehindMarks := false, false
	for source, cursor := range cursors {
		record := s.Shards[source]
		sent := record.Head.Sent[destination]
		backlog.count += sent - cursor
		if !s.hasTimedOut(record.progressed, 1) {
			backlog.marks[source], hasBacklog = sent, hasBacklog || cursor < sent
			isBehindMarks = isBehindMarks || source < len(old.marks) && cursor < old.marks[source]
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

// GetCreditBacklog returns the number of final credits that destination has not applied in a final block.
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
