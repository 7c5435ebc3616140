package rootnode

import (
	"time"

	"github.com/salvora/salvora/internal/platform/host"
)

const (
	// joinerDialTimeout is the time from this process's start in which a running validator dials it, and delivers a proof.
	// The transport repeats a failed dial within 1 s.
	joinerDialTimeout = 2 * time.Second
	// minJoinDuration is the least time that is assumed for a join, the epoch change that starts the joiner, and a revert.
	minJoinDuration = 10 * time.Second
)

// awaitJoiners keeps this validator's own checks open after its start. The registry of a reverted snapshot lacks the
// validators that joined after it, so no check can dial them (S6). They dial the halted root, and answer listProbes.
func (c *headChecker) awaitJoiners() {
	if loop, state := c.poller.loop, c.poller.store.head.state; state.Height > 0 && loop.Now().Sub(state.Timestamp) >= minJoinDuration {
		c.joinerDeadline = loop.Elapsed() + joinerDialTimeout
	}
}

// listProbes returns the argument of Config.OnProbes. Both responses carry their own proofs. Blocks cost more to verify, so
// they are requested only while a later one is known and no registered peer delivers it.
func (p *headPoller) listProbes() map[host.Kind]host.Message {
	if p.engine.IsCaughtUp() {
		return nil
	}
	probes := map[host.Kind]host.Message{kindProofResponse: &proofRequest{p.store.head.state.Epoch}}
	if p.engine.GetNotarizedPosition() != p.getKnownPosition() && p.isStalled() {
		probes[new(SyncResponse).Kind()] = new(p.store.getProgress())
	}
	return probes
}
