package rootnode

import (
	"time"

	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/rootengine"
	"github.com/salvora/salvora/protocol"
)

const (
	stallCheckInterval = 2 * time.Second
	stallLogInterval   = 30 * time.Second
)

// stallReporter names what the validator waits for while it applies no block, or has not caught up.
type stallReporter struct {
	loop   host.Host
	store  *store
	engine *rootengine.Engine
	onWait func(description string)

	height      protocol.RootHeight
	nextLogTime time.Duration
}

func (r *stallReporter) checkProgress() {
	description, height := "", r.store.head.state.Height
	if height == r.height || !r.engine.IsCaughtUp() {
		description = r.engine.DescribeWait()
	}
	if now := r.loop.Elapsed(); description != "" && now >= r.nextLogTime {
		r.nextLogTime = now + stallLogInterval
		r.loop.Logger().Warn("root consensus is waiting", "height", height, "for", description)
	}
	r.height = height
	r.onWait(description)
}
