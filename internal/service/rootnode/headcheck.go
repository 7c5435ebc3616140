package rootnode

import (
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/protocol"
)

// Durations of a check with a silent validator, in units of Parameters.RootInterval.
const (
	// headCheckRounds covers a handshake, the query and the download of a proof from a distant validator.
	headCheckRounds = 8
	// firstStartCheckRounds applies at genesis, where the operators have stated that no block exists.
	firstStartCheckRounds = 2
)

// headChecker asks every validator for later blocks before a collector lets a quorum resume from its logs (S6).
//
// Disk snapshots look like complete logs, so only another validator can show that the chain has gone further. Unlike a
// headPoller, the check has a timeout: an absent validator must not keep the network down after an ordinary restart.
type headChecker struct {
	poller *headPoller

	position    simplex.Position // This member's, when the latest check began.
	isConfirmed bool
	nonce       uint64 // 0 while no check is open.
	pending     []protocol.ValidatorID
	// hasRequested holds the validators that claim a later block, and were asked for it since the last query.
	hasRequested map[protocol.ValidatorID]bool
	onResult     func(isConfirmed bool)
}

// ConfirmHead implements rootengine.Application.
func (c *headChecker) ConfirmHead(onResult func(isConfirmed bool)) {
	p, state := c.poller, c.poller.store.head.state
	position := p.engine.GetNotarizedPosition()
	c.onResult = onResult
	switch {
	case position == c.position && c.isConfirmed:
		c.finishCheck()
		return
	case position == c.position && c.nonce != 0:
		return
	}
	c.position, c.isConfirmed, c.nonce, c.pending = position, false, p.loop.Random().Uint64()|1, nil
	for id := range protocol.ValidatorID(len(state.Validators)) {
		if !rootchain.IsRevoked(state, id) {
			c.pending = append(c.pending, id)
		}
	}
	if position == (simplex.Position{}) {
		c.sendQueries(c.nonce, firstStartCheckRounds)
	} else {
		c.sendQueries(c.nonce, headCheckRounds)
	}
}

// sendQueries repeats the query in each of roundCount rounds, for validators that are starting.
func (c *headChecker) sendQueries(nonce uint64, roundCount int) {
	switch p := c.poller; {
	case nonce != c.nonce:
	case roundCount == 0:
		c.finishCheck()
	default:
		c.hasRequested = map[protocol.ValidatorID]bool{}
		p.loop.Send(&headQuery{Nonce: nonce}, slices.Clone(c.pending)...)
		p.loop.After(p.store.head.state.Parameters.RootInterval, func() { c.sendQueries(nonce, roundCount-1) })
	}
}

// handleReport treats the claim of a later block like silence, until the proof changes this member's position.
func (c *headChecker) handleReport(from protocol.ValidatorID, report *headReport) {
	if c.nonce == 0 || report.Nonce != c.nonce {
		return
	}
	if !c.position.IsBefore(report.Position) {
		c.pending = slices.DeleteFunc(c.pending, func(id protocol.ValidatorID) bool { return id == from })
	} else if !c.hasRequested[from] {
		c.hasRequested[from] = true
		c.poller.application.follower.sendRequest(from)
	}
	if len(c.pending) == 0 || c.position != c.poller.getKnownPosition() {
		c.finishCheck()
	}
}

func (c *headChecker) finishCheck() {
	c.nonce, c.isConfirmed = 0, c.position == c.poller.getKnownPosition()
	c.onResult(c.isConfirmed)
}
