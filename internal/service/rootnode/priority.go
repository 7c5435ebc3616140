package rootnode

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// MaxPriorityDelay bounds the time for which another loop waits for the root loop. It then runs for as long without
// waiting, so that no root traffic can starve it.
const MaxPriorityDelay = 150 * time.Millisecond

// NeedsPriority reports whether the root loop of self should precede its other loops on one processor. The root
// quorum waits for slow members, while shards have faster ones to lead, relay and vote (journal/root-overload.md).
func NeedsPriority(assignment *rootchain.Assignment, self protocol.ValidatorID) bool {
	return assignment.Root.HasMember(self) && !slices.Contains(assignment.RootRelays, self)
}
