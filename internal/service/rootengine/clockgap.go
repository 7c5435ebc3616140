package rootengine

import (
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/protocol"
)

// MaxClockGap is the longest time by the wall clock between two steps of an Engine that counts as an ordinary delay. An idle
// Engine takes one step in each round, so two rounds replace it if they are longer.
const MaxClockGap = 10 * time.Second

// checkClockGap treats a longer gap as a new start (S6). The process may have been resumed from a snapshot of its memory
// and disk, and then lacks the votes and blocks since that snapshot. It must run before anything is signed.
func (i *instance) checkClockGap() {
	now, previous := i.loop.ReadWallClock(), i.stepTime
	if i.stepTime = now; previous != 0 && now.Sub(previous) > max(MaxClockGap, 2*i.parameters.RootInterval) {
		i.loop.Logger().Warn("the process was paused or its clock has jumped, so this validator abstains until its peers confirm the head", "gap", now.Sub(previous))
		i.startTime = i.loop.Elapsed()
		i.recovery.resetRestart()
		i.application.ReportClockGap()
	}
}

// GetEarliestTimestamp returns the lowest timestamp of a root block that is not older than this start, by any correct clock. An
// older one may be replayed from a lost chain. The result follows a correction of the clock.
func (e *environment) GetEarliestTimestamp() protocol.Timestamp {
	return e.loop.Now().Add(e.startTime - e.loop.Elapsed() - simplex.MaxTimestampLead)
}
