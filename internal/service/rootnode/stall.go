package rootnode

import (
	"cmp"
	"time"

	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/rootengine"
	"github.com/salvora/salvora/protocol"
)

const stallLogInterval = 30 * time.Second

// stallReporter names what the validator waits for while it applies no block for a RootTimeout, or has not caught up.
type stallReporter struct {
	loop       host.Host
	store      *store
	engine     *rootengine.Engine
	headPoller *headPoller
	onWait     func(description string)

	height       protocol.RootHeight
	progressTime time.Duration // When checkProgress first saw height.
	nextLogTime  time.Duration
}

func (r *stallReporter) isStalled() bool {
	state := r.store.head.state
	return state.Height == r.height && r.loop.Elapsed()-r.progressTime > state.Parameters.RootTimeout
}

func (r *stallReporter) checkProgress() {
	description, height, now := "", r.store.head.state.Height, r.loop.Elapsed()
	if height != r.height {
		r.height, r.progressTime = height, now
	}
	if r.isStalled() || !r.engine.IsCaughtUp() {
		description = cmp.Or(r.headPoller.describeWait(), r.engine.DescribeWait())
	}
	if description != "" && now >= r.nextLogTime {
		r.nextLogTime = now + stallLogInterval
		r.loop.Logger().Warn("root consensus is waiting", "height", height, "for", description)
	}
	r.onWait(description)
}
