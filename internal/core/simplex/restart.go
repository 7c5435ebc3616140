package simplex

import (
	"fmt"
	"math"

	"github.com/salvora/salvora/protocol"
)

const (
	// unknownView is the horizon and the polled view until a poll has a result.
	unknownView = protocol.View(math.MaxUint64)
	// PollViews is how far a poll's view may exceed a signer's highest certificate. It lets a poll complete
	// while views advance, and bounds the abstention that a faulty collector can cause.
	PollViews = 2
	// minAbstentionViews leaves the time to detect another process with the same keys.
	minAbstentionViews = 4
)

// Permission limits what a validator signs, besides the voting rules. Package restart decides it.
type Permission uint8

const (
	// SignNothing applies while another process may have the keys, or the epoch is known to have ended.
	SignNothing Permission = iota
	// SignAboveHorizon permits only the votes that no earlier process can have cast. The log may be a snapshot, and a faulty
	// peer can replay any prefix of the lost chain, so no block shows by itself that the log is current.
	SignAboveHorizon
	// SignAll also permits poll votes, and nullify votes from the log while a quorum is blocked.
	SignAll
)

func (v *Voter) getPermission() Permission { return v.chain.config.Application.GetPermission() }

// Restart holds the rules for a validator that may have lost signed votes (S6).
//
// The validator draws a nonce. A collector asks the committee to sign a PollSubject that covers the nonce,
// and returns a quorum's signature. Each member talks only to the collector, so no member has to accept
// connections (L8).
//
// When it signed, no honest member had voted above the subject's view plus 1, so no certificate above that
// view existed before the nonce. Such a certificate leads at most to the first view of the next run, and a
// nullify vote there covers that whole run. The end of that run is the voter's horizon, until LowerHorizon applies.
type Restart struct {
	voter      *Voter
	nonce      protocol.Hash
	polledView protocol.View
}

// NewRestart makes voter abstain until a poll covers nonce, which must be unpredictable.
func NewRestart(voter *Voter, nonce protocol.Hash) *Restart {
	voter.horizon, voter.isResumed = unknownView, false
	return &Restart{voter: voter, nonce: nonce, polledView: unknownView}
}

// GetQuery returns the request for a poll.
func (r *Restart) GetQuery() *Query { return &Query{Epoch: r.voter.chain.Epoch, Nonce: r.nonce} }

// HasHorizon reports whether a poll has had a result.
func (r *Restart) HasHorizon() bool { return r.polledView != unknownView }

// IsFinished reports whether no further poll is needed.
func (r *Restart) IsFinished() bool {
	return r.HasHorizon() && (!r.voter.chain.IsMember || r.voter.isResumed || !r.voter.IsAbstaining(r.voter.chain.GetView()))
}

// IsCaughtUp reports whether an applied block was not final when the nonce was drawn. A quorum holds the
// notarization of each final block, so this holds for any block above the polled view. No later epoch had begun then.
func (r *Restart) IsCaughtUp() bool { return r.voter.chain.GetAppliedView() > r.polledView }

// HasPassedHorizon reports whether a final block follows every vote that an earlier process can have cast.
func (r *Restart) HasPassedHorizon() bool {
	return r.IsCaughtUp() && (!r.voter.chain.IsMember || !r.voter.IsAbstaining(r.voter.chain.GetAppliedView()))
}

// VerifyPoll reports whether result covers nonce and has a quorum's votes.
func (c *Chain) VerifyPoll(result *PollResult, nonce protocol.Hash) (isValid bool, err error) {
	if isCovered := result.Path.Verify(nonce, result.Subject.NonceRoot) == nil; !isCovered {
		return false, nil // The result is for an earlier nonce.
	}
	if err := c.verifyQuorum(result.Subject.GetMessage(c.config.Network, result.IsBlocked), &result.Votes); err != nil {
		return false, fmt.Errorf("root poll of view %d: %w", result.Subject.View, err)
	}
	return true, nil
}

// VerifyResult reports whether result is valid for the nonce.
func (r *Restart) VerifyResult(result *PollResult) (isValid bool, err error) {
	return r.voter.chain.VerifyPoll(result, r.nonce)
}

// ApplyResult sets the horizon from the first result that VerifyResult has accepted.
//
// If a quorum is blocked, the other members cannot pass the horizon, so the voter resumes from its log. That quorum may
// be reverted, so only a member that has checked the head itself may apply such a result.
func (r *Restart) ApplyResult(result *PollResult) {
	if view := result.Subject.View; !r.HasHorizon() {
		r.polledView, r.voter.horizon = view, GetRunEnd(view+1)+protocol.RootRunLength
	}
	r.voter.isResumed = r.voter.isResumed || result.IsBlocked
}

// LowerHorizon shortens the abstention by a run once the run of the polled view plus 1 has a finalization above the
// polled view. A nullification in that run from before the nonce would cover the finalized view, so none exists. The
// earlier process could therefore not leave the run, unless the run ends at the polled view plus 1.
func (r *Restart) LowerHorizon() {
	finalizedView := r.voter.chain.FinalizedView
	if runEnd := GetRunEnd(r.polledView + 1); finalizedView > r.polledView && finalizedView+minAbstentionViews <= runEnd {
		r.voter.horizon = runEnd
	}
}

// SignPoll attests that the member has accepted no certificate above the view of subject. With isBlocked, it also
// attests that the member abstains or sees no progress. A held certificate does not count, because that of a lost chain would put
// the horizon of each requester at the end of that chain.
func (v *Voter) SignPoll(subject PollSubject, isBlocked bool) *PollVote {
	if v.getPermission() != SignAll || v.chain.Epoch < v.log.recoveredEpoch || subject.Epoch != v.chain.Epoch ||
		subject.View < v.chain.CertifiedView || subject.View > v.chain.CertifiedView+PollViews {
		return nil
	}
	return &PollVote{Subject: subject, IsBlocked: isBlocked, Signature: v.signer.SignRootPoll(subject.Epoch, subject.View, subject.NonceRoot, isBlocked)}
}
