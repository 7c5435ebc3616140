package rootengine

import (
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/protocol"
)

// GetVoteLog returns the log of this validator's votes.
func (e *Engine) GetVoteLog() *simplex.VoteLog { return e.core.Log }

// ObservePermission must follow each rise of Application.GetPermission. Like the methods below, it requires StartEpoch.
// The repeated query makes each collector repeat the poll that this member could not sign.
func (e *Engine) ObservePermission() {
	i := e.instance
	i.recovery.nextQueryTime, i.recovery.firstView = 0, i.chain.GetView()
	i.startTimer(0, func() {
		i.recovery.resumeIfCurrent()
		i.recovery.sendQuery()
		i.advance()
	})
}

// HasPassedHorizon reports whether a final block follows every vote that an earlier process can have cast.
func (e *Engine) HasPassedHorizon() bool {
	restart := e.instance.recovery.restart
	return restart == nil || restart.HasPassedHorizon()
}

// GetNotarizedPosition returns the position of a member's highest notarized block, or of a non-member's applied block.
func (e *Engine) GetNotarizedPosition() simplex.Position {
	chain := e.instance.chain
	position := simplex.Position{Epoch: chain.Epoch, View: chain.GetAppliedView()}
	if chain.IsMember {
		position.View = max(position.View, chain.NotarizedView)
	}
	return position
}

// SendCertificates sends a member's highest certificates to peer.
func (e *Engine) SendCertificates(peer protocol.ValidatorID) {
	if e.instance.chain.IsMember {
		e.instance.sendHighestCertificates(peer)
	}
}

// CheckSigners calls Application.ReportMissingVote if proof, which committee has verified, shows a rollback of the vote log.
// The block of proof must follow the head.
func (e *Engine) CheckSigners(committee *protocol.Committee, proof *protocol.RootProof) {
	if !e.IsCaughtUp() {
		e.instance.checkSigners(committee, simplex.Position{Epoch: proof.Header.Epoch, View: proof.Header.View}, proof.Certificate.Signers)
	}
}

func (i *instance) checkHighestSigners() {
	if i.recovery.isCaughtUp() {
		return
	}
	for _, certificate := range i.chain.GetHighest() {
		i.checkSigners(i.chain.Committee, simplex.Position{Epoch: i.chain.Epoch, View: certificate.View}, certificate.Votes.Signers)
	}
}

// checkSigners relies on S5: a vote is in the log before it is sent.
func (i *instance) checkSigners(committee *protocol.Committee, position simplex.Position, signers protocol.Bitmap) {
	if seat, isMember := committee.FindSeat(i.self); isMember && signers.Has(seat) && i.core.Log.LacksVote(position) && i.application.ReportMissingVote() {
		i.recovery.resetRestart()
	}
}
