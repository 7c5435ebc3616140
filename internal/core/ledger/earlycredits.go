package ledger

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// earlyView lets deliveries verify against sources that are not final. Members need not check the sources:
// a block whose source is invented or dropped never becomes final. journal/early-credits.md has the argument.
type earlyView struct {
	RootView
	sources []protocol.CreditSource
}

func (v earlyView) FindOutboxRoot(shard protocol.ShardID, height protocol.Height) (protocol.Hash, bool) {
	for _, source := range v.sources {
		if source.Shard == shard && source.Height == height {
			return source.OutboxRoot, true
		}
	}
	return v.RootView.FindOutboxRoot(shard, height)
}

// getEarlySourceLimit is 0 during a slot move: a source might already route by owners that view lacks (S17).
func getEarlySourceLimit(s *State, view RootView) int {
	if len(view.GetSlotMap().Moves) > 0 {
		return 0
	}
	return s.config.Parameters.GetEarlySourceLimit()
}

func checkEarlySources(s *State, view RootView, header *protocol.ShardHeader) error {
	if count, limit := len(header.EarlySources), getEarlySourceLimit(s, view); count > limit {
		return fmt.Errorf("%d early credit sources exceed the limit of %d", count, limit)
	}
	return nil
}

// selectUsedSources returns the sources against which one of deliveries is proved.
func selectUsedSources(sources []protocol.CreditSource, deliveries []*protocol.Delivery) (used []protocol.CreditSource) {
	for _, source := range sources {
		if slices.ContainsFunc(deliveries, func(d *protocol.Delivery) bool { return d.Source == source.Shard && d.Height == source.Height }) {
			used = append(used, source)
		}
	}
	return used
}
