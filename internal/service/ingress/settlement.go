package ingress

import (
	"slices"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

// settlementTracker follows the committed transfers of this node's clients until the root shows their credits.
type settlementTracker struct {
	*table
	unsettled   []unsettledEntry
	isScheduled bool
}

type unsettledEntry struct {
	*entry
	tokens []protocol.Token
}

func (s *settlementTracker) addEntry(e *entry, tokens []protocol.Token) {
	s.unsettled = append(s.unsettled, unsettledEntry{e, tokens})
	s.scheduleCheck()
}

func (s *settlementTracker) scheduleCheck() {
	if s.isScheduled || len(s.unsettled) == 0 {
		return
	}
	s.isScheduled = true
	s.Loop.Post(func() {
		s.isScheduled = false
		s.outbox.sendAll() // StatusCommitted comes first.
		s.reportSettled()
	})
}

func (s *settlementTracker) reportSettled() {
	update := s.View.GetUpdate()
	heads := make([]*protocol.HeaderProof, len(update.State.Shards))
	reports := make(map[*Stream]*Report)
	var streams []*Stream
	s.unsettled = slices.DeleteFunc(s.unsettled, func(e unsettledEntry) bool {
		if _, isUnsettled := receipt.FindUnsettled(e.tokens, update.State.GetSettledPosition); isUnsettled || e.isFinished {
			return e.isFinished
		}
		stream := e.request.stream
		if reports[stream] == nil {
			reports[stream], streams = new(Report), append(streams, stream)
		}
		report := reports[stream]
		for _, token := range e.tokens[1:] {
			if shard := token.Destination; stream.markHeadSent(shard, update.State.Height) {
				if heads[shard] == nil {
					heads[shard], _ = update.ProveHeader(shard, update.State.GetHead(shard).Height) // Every root block proves each head.
				}
				report.Heads = append(report.Heads, heads[shard])
			}
		}
		report.Events = append(report.Events, Event{BodyHash: e.BodyHash, Result: receipt.Result{Status: receipt.StatusSettled, Tokens: e.tokens}})
		s.finishEntry(e.entry)
		return true
	})
	for _, stream := range streams {
		stream.sendReport(*reports[stream])
	}
}

// markHeadSent reports whether the stream has yet to carry the head of shard at height.
func (s *Stream) markHeadSent(shard protocol.ShardID, height protocol.RootHeight) bool {
	if s.sentHeights == nil {
		s.sentHeights = make(map[protocol.ShardID]protocol.RootHeight)
	}
	isNew := height > s.sentHeights[shard]
	s.sentHeights[shard] = height
	return isNew
}
