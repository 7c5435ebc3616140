package rootnode

import (
	"slices"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/protocol"
)

// positionSearch asks every validator for later blocks while views advance, when no position can be signed. New blocks do
// not end it, so a replayed prefix cannot shorten the wait for a holder.
type positionSearch struct {
	nonce protocol.Hash
	wait  peerWait
	// claims holds the first answer of each validator, because a running chain keeps later ones ahead.
	claims   map[protocol.ValidatorID]simplex.Position
	onResult func(simplex.Position)
}

// recordAnswer accepts a nil receiver.
func (s *positionSearch) recordAnswer(from protocol.ValidatorID, answer headSubject) {
	if s != nil && answer.NonceRoot == s.nonce {
		if _, hasAnswered := s.claims[from]; !hasAnswered {
			s.claims[from] = answer.Position
		}
	}
}

// FindLatestPosition implements rootengine.Application.
func (p *headPoller) FindLatestPosition(onResult func(simplex.Position)) {
	wait := newPeerWait(p.loop.Elapsed(), p.loop.Elapsed(), p.getRound(), p.isFirstStart(), listPolledValidators(p.store.head.state))
	p.search = &positionSearch{p.drawNonce(), wait, map[protocol.ValidatorID]simplex.Position{}, onResult}
	p.runSearch(p.search)
}

// runSearch treats the claim of a later block like silence, until its evidence has raised the known position.
func (p *headPoller) runSearch(search *positionSearch) {
	if search != p.search {
		return
	}
	position := p.getKnownPosition()
	search.wait.pending = slices.DeleteFunc(search.wait.pending, func(id protocol.ValidatorID) bool {
		claim, hasAnswered := search.claims[id]
		return hasAnswered && !position.IsBefore(claim)
	})
	if p.engine.IsCaughtUp() || search.wait.isOver(p.loop.Elapsed(), p.isConnected) {
		p.search = nil
		search.onResult(position)
		return
	}
	p.loop.Send(&headQuery{headSubject{search.nonce, position}}, slices.Clone(search.wait.pending)...)
	p.loop.After(p.getRetryInterval(), func() { p.runSearch(search) })
}
