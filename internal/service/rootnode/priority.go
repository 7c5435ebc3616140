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

// NeedsPriority reports whether the root loop of self should precede its other loops on one processor. All
// shards wait for the root's leaders. Its quorum also waits for slow members, while shards have faster ones to lead,
// relay and vote (journal/root-overload.md).
func NeedsPriority(update *rootchain.Update, self protocol.ValidatorID) bool {
	assignment, firstRun := update.State.Assignment, uint64(1)
	if block := update.Block; block != nil && block.Header.Epoch == assignment.Epoch {
		firstRun = (block.Header.View + 1).GetRun()
	}
	for run := range uint64(recipientCount) {
		if assignment.GetRootLeader(firstRun+run) == self {
			return true
		}
	}
	return assignment.Root.HasMember(self) && !slices.Contains(assignment.RootRelays, self)
}
