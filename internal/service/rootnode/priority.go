package rootnode

import (
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// MaxPriorityDelay bounds the time for which another loop waits for the root loop. It then runs for as long without
// waiting, so that no root traffic can starve it.
const MaxPriorityDelay = 150 * time.Millisecond

// NeedsPriority reports whether the root loop of self should precede its other loops on one processor. Every shard
// waits for the root's leaders, relays and collectors, and for the slowest voter of its quorum (journal/experiments/root-overload.md).
func NeedsPriority(update *rootchain.Update, self protocol.ValidatorID) bool {
	return update.State.Assignment.Root.HasMember(self) && !update.IsSlow
}
