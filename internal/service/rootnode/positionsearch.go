package rootnode

import (
	"slices"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/protocol"
)

// positionSearch is a head check that new blocks do not end, so a replayed prefix cannot shorten the wait for a holder.
type positionSearch struct {
	nonce    uint64
	pending  []protocol.ValidatorID
	onResult func(simplex.Position)
}

// FindLatestPosition implements rootengine.Application.
func (c *headChecker) FindLatestPosition(onResult func(simplex.Position)) {
	c.search = &positionSearch{c.poller.loop.Random().Uint64() | 1, c.listValidators(), onResult}
	c.sendSearchQueries(c.search, headCheckRounds)
}

// sendSearchQueries repeats the query in each of roundCount rounds, while a validator is pending.
func (c *headChecker) sendSearchQueries(search *positionSearch, roundCount int) {
	switch p := c.poller; {
	case search != c.search:
	case roundCount == 0 || len(search.pending) == 0:
		c.search = nil
		search.onResult(p.getKnownPosition())
	default:
		p.loop.Send(&headQuery{Nonce: search.nonce}, slices.Clone(search.pending)...)
		p.loop.After(p.store.head.state.Parameters.RootInterval, func() { c.sendSearchQueries(search, roundCount-1) })
	}
}

// handleSearchReport treats the claim of a later block like silence, until a proof has raised the known position.
func (c *headChecker) handleSearchReport(from protocol.ValidatorID, report *headReport) {
	if search := c.search; search != nil && report.Nonce == search.nonce && !c.poller.getKnownPosition().IsBefore(report.Position) {
		search.pending = slices.DeleteFunc(search.pending, func(id protocol.ValidatorID) bool { return id == from })
	}
}
