package rootnode

import (
	"cmp"
	"time"

	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/internal/service/rootengine"
)

const stallLogInterval = 30 * time.Second

// stallReporter names what the validator waits for while it applies no block for a RootTimeout, or has not caught up.
type stallReporter struct {
	loop   host.Host
	store  *store
	engine *rootengine.Engine
	guard  *restart.Guard
	proofs *proofTracker
	onWait func(description string)

	nextLogTime time.Duration
}

func (r *stallReporter) checkProgress() {
	description, now := "", r.loop.Elapsed()
	if r.guard.IsHalted() {
		description = cmp.Or(r.proofs.describeDivergence(), r.guard.DescribeWait(), r.engine.DescribeWait())
	}
	if description != "" && now >= r.nextLogTime {
		r.nextLogTime = now + stallLogInterval
		r.loop.Logger().Warn("root consensus is waiting", "height", r.store.head.state.Height, "for", description)
	}
	r.onWait(description)
}
