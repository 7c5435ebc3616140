package rootchain

import (
	"cmp"
	"time"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

const (
	// backlogTimeouts is the wait of a final credit, in LeaderTimeouts, at which its destination takes no more.
	// It exceeds the time in which a silent leader is replaced.
	backlogTimeouts = 2
	// restartCredits is the sum of the credit windows of a destination that has just become congested.
	restartCredits = protocol.MaxBlockPayments / 4
	// maxCreditWindow is the capacity of an outbox, so it restricts nothing.
	maxCreditWindow = 16 * protocol.MaxBlockPayments
	// maxWindowGrowth bounds a window by a multiple of a backlog that the destination has applied.
	maxWindowGrowth = 4
	// idleGrowthDivisor doubles a window that is less than half used in about 12 root blocks.
	idleGrowthDivisor = 16
)

// creditBacklog measures the final credits that one shard has not applied. A bound on their count cannot
// suit fast and slow committees alike, so it also times how long the cursors take to reach a mark.
type creditBacklog struct {
	count  protocol.Position
	marks  []protocol.Position // Each source's Sent at one time; nil without a backlog. Shared and never modified.
	marked instant
	// markedCount is the largest backlog of one stream when marks were set.
	markedCount protocol.Position
	// window bounds the backlog of each stream after congestion, when clients resend all that was refused. It is 0
	// without recent congestion.
	window protocol.Position
}

// Code implements codec.Value.
func (b *creditBacklog) Code(c *codec.Codec) {
	codec.Uint(c, &b.count)
	codec.UintList(c, &b.marks, protocol.MaxShards)
	codeInstants(c, &b.marked)
	codec.Uint(c, &b.markedCount)
	codec.Uint(c, &b.window)
}

// updateCreditBacklog does not time the credits of a source without recent progress. They may be
// unavailable, and a stalled source must block no other (S9).
func updateCreditBacklog(t *transition, destination protocol.ShardID) {
	s := t.state
	old, cursors := s.Shards[destination].backlog, s.GetHead(destination).Cursors
	backlog := creditBacklog{marks: make([]protocol.Position, len(cursors)), marked: s.now, window: old.window}
	var streamCount protocol.Position // The largest.
	isBehindMarks := false
	for source, cursor := range cursors {
		record := s.Shards[source]
		sent := record.Head.Sent[destination]
		backlog.count += sent - cursor
		if !s.hasTimedOut(record.progressed, 1) {
			backlog.marks[source], streamCount = sent, max(streamCount, sent-cursor)
			isBehindMarks = isBehindMarks || source < len(old.marks) && cursor < old.marks[source]
		}
	}
	switch backlog.markedCount = streamCount; {
	case streamCount == 0:
		backlog.marks, backlog.marked = nil, instant{}
	case isBehindMarks:
		backlog.marks, backlog.marked, backlog.markedCount = old.marks, old.marked, old.markedCount
	case s.hasOverdueCredits(destination):
		backlog.marked = old.marked // The credits since the old marks must drain too, or each cycle adds to them.
	}
	if old.window > 0 && !isBehindMarks { // Admit what the destination applies in one LeaderTimeout.
		timeout := s.Parameters.LeaderTimeout
		percent := 100 * timeout / max(s.getCreditAge(destination), timeout/maxWindowGrowth)
		backlog.window = max(old.window, old.markedCount*protocol.Position(percent)/100)
	}
	if backlog.count > 0 || old.count > 0 {
		t.editRecord(destination).backlog = backlog
	}
	updateCreditWindow(t, destination, streamCount)
}

// updateCreditWindow shrinks the window when congestion starts, and removes it once the streams no longer fill it.
func updateCreditWindow(t *transition, destination protocol.ShardID, streamCount protocol.Position) {
	s := t.state
	old := s.Shards[destination].backlog.window
	window := old
	switch isCongested := s.isCongested(destination); {
	case isCongested && !t.parent.isCongested(destination):
		window = restartCredits / protocol.Position(max(len(s.Shards)-1, 1))
	case window >= maxCreditWindow:
		window = 0
	case !isCongested && streamCount < window/2:
		window += window/idleGrowthDivisor + 1
	}
	if window != old {
		t.editRecord(destination).backlog.window = window
	}
}

// GetCreditBacklog returns the number of final credits that destination has not applied in a final block.
func (s *State) GetCreditBacklog(destination protocol.ShardID) protocol.Position {
	return s.Shards[destination].backlog.count
}

// IsAcceptingCredits reports whether other shards may debit payments to destination.
func (s *State) IsAcceptingCredits(destination protocol.ShardID) bool {
	return !s.isCongested(destination) && s.GetCreditBacklog(destination) <= s.Parameters.MaxCreditBacklog
}

// GetCreditWindow returns how far each other shard's Sent may run ahead of the final cursor of destination.
func (s *State) GetCreditWindow(destination protocol.ShardID) protocol.Position {
	if !s.IsAcceptingCredits(destination) {
		return 0
	}
	return cmp.Or(s.Shards[destination].backlog.window, maxCreditWindow)
}

func (s *State) isCongested(destination protocol.ShardID) bool {
	return s.IsStalled(destination) || s.hasOverdueCredits(destination)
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
