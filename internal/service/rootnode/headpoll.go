package rootnode

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// maxListedValidators bounds the IDs in a description.
const maxListedValidators = 16

// headPoller decides that no later block exists, before this validator helps a halted root to resume (S6).
//
// A reverted disk looks like a power loss, so only another validator can show that the chain has gone further:
//
//	requester -headRequest-> collectors -headQuery-> every validator -headVote-> collectors -headResult-> requester
//
// A validator that knows of a later block does not vote, and its proof travels the same way. The head is confirmed once:
//
//  1. The votes on a fresh nonce satisfy hasHeadQuorum. They are signed, so this rule trusts no collector and no clock.
//  2. The peerWait for the collectors is over. An honest one sends its result only after its own peerWait for the validators,
//     so a faulty collector cannot omit a holder that an honest one can connect to.
//  3. No later block is known.
//
// journal/head-poll.md has the proofs, and headmodel_test.go the model.
type headPoller struct {
	*headTracker
	voteLoss              *voteLossTracker
	hasDuplicate          func() bool
	isFirstStartPermitted bool
	permitFS              storage.FS
	permit                ResumePermit

	poll *headPoll // nil while none is open.
	// search is the open search of FindLatestPosition, or nil.
	search *positionSearch
}

// headPoll lasts until it confirms the head, or is no longer current.
type headPoll struct {
	request headRequest
	height  protocol.RootHeight // Of the head, when the poll opened.
	// limit is that of ConfirmHead, and votedPosition the highest of an accepted result.
	limit, votedPosition simplex.Position
	wait                 peerWait
	requestTime          time.Duration
	// missing holds the validators whose vote no result has proved.
	missing []protocol.ValidatorID
	// ahead holds those of them that claim a later block, according to some collector.
	ahead []protocol.ValidatorID
	// onResult is nil unless the engine waits.
	onResult func(isConfirmed bool)
}

// newHeadPoller registers all roles of the head poll.
func newHeadPoller(config *Config, tracker *headTracker, voteLoss *voteLossTracker, hasDuplicate func() bool) *headPoller {
	p := &headPoller{headTracker: tracker, voteLoss: voteLoss, hasDuplicate: hasDuplicate, isFirstStartPermitted: config.IsFirstStartPermitted, permitFS: config.FS}
	if config.PermitFS != nil {
		p.permitFS = config.PermitFS
	}
	collector := &headCollector{headTracker: tracker, requests: map[protocol.ValidatorID]*collectedRequest{}, ahead: map[protocol.ValidatorID]bool{}}
	registerHeadVoter(tracker)
	host.Handle(p.loop, tracker.handleProofRequest)
	host.Handle(p.loop, tracker.handleProofResponse)
	host.Handle(p.loop, p.handleResult)
	host.Handle(p.loop, collector.handleRequest)
	host.Handle(p.loop, func(from protocol.ValidatorID, vote *headVote) error {
		p.search.recordAnswer(from, vote.Subject)
		return collector.handleVote(from, vote)
	})
	host.Handle(p.loop, func(from protocol.ValidatorID, report *headReport) error {
		if p.engine.IsStarted() && p.engine.GetNotarizedPosition().IsBefore(report.Position) {
			p.follower.observeLagHint(from)
		}
		p.search.recordAnswer(from, report.headSubject)
		collector.handleReport(from, report)
		return nil
	})
	return p
}

// ConfirmHead implements rootengine.Application.
func (p *headPoller) ConfirmHead(limit simplex.Position, onResult func(isConfirmed bool)) {
	if p.checkPoll(); p.poll == nil {
		p.openPoll()
	}
	p.poll.limit, p.poll.onResult = limit, onResult
}

// ReportClockGap implements rootengine.Application. Joiners get the same time to dial as after a start.
func (p *headPoller) ReportClockGap() {
	p.startTime, p.poll, p.search = p.loop.Elapsed(), nil, nil
}

// hasLostVotes is false for a follower, whose lost votes belong to no running instance.
func (p *headPoller) hasLostVotes() bool {
	return !p.voteLoss.IsComplete && p.store.head.state.Assignment.Root.HasMember(p.signer.ID())
}

// lacksChain is true at genesis, whose registry omits every validator that has joined.
func (p *headPoller) lacksChain() bool {
	return p.store.head.state.Height == 0 && !p.isFirstStartPermitted
}

// needsPermit is true in epoch 0 if the marker was lost too. Any founder can keep the
// data of that epoch, whose registry omits every validator that has joined.
func (p *headPoller) needsPermit() bool {
	state := p.store.head.state
	return state.Epoch == 0 && p.marker.isRecreated && !p.isFirstStartPermitted && p.permit.Height != state.Height
}

func (p *headPoller) runTick() {
	p.updateConnections()
	if p.checkPoll(); p.poll == nil && p.hasLostVotes() && p.isHalted() && !p.hasDuplicate() {
		p.openPoll()
	}
	if p.poll != nil {
		var err error
		if p.permit, err = ReadResumePermit(p.permitFS); err != nil && !errors.Is(err, fs.ErrNotExist) {
			p.loop.Logger().Warn(`cannot read the permit; repeat "salvora validator resume" as the validator's user`, "error", err)
		}
	}
}

func (p *headPoller) openPoll() {
	now, position := p.loop.Elapsed(), p.engine.GetNotarizedPosition()
	p.poll = &headPoll{
		request: headRequest{p.drawNonce(), position}, height: p.store.head.state.Height, missing: listPolledValidators(p.store.head.state),
		wait: newPeerWait(now, now, p.getRound(), p.isFirstStart(), slices.Clone(p.collectors)),
	}
	p.sendRequests(p.poll)
}

// sendRequests repeats while poll is open.
func (p *headPoller) sendRequests(poll *headPoll) {
	if p.poll != poll {
		return
	}
	if now := p.loop.Elapsed(); now >= poll.requestTime {
		poll.requestTime = now + p.getRetryInterval()
		p.loop.Send(&poll.request, p.listAllCollectors()...)
	}
	p.loop.After(p.getRound(), func() {
		p.checkPoll()
		p.sendRequests(poll)
	})
}

// handleResult verifies only the votes that tell this validator something new.
func (p *headPoller) handleResult(from protocol.ValidatorID, result *headResult) error {
	poll, subject, state := p.poll, &result.Subject, p.store.head.state
	if poll == nil || result.Path.Verify(poll.request.Nonce, subject.NonceRoot) != nil {
		return nil
	}
	// A member votes from its own head. A follower relies only on the limit.
	if p.engine.GetNotarizedPosition().IsBefore(subject.Position) && (state.Assignment.Root.HasMember(p.signer.ID()) || poll.limit.IsBefore(subject.Position)) {
		return nil
	}
	if hasVoted := func(id protocol.ValidatorID) bool { return result.Votes.Signers.Has(int(id)) }; slices.ContainsFunc(poll.missing, hasVoted) {
		var keys []crypto.BLSPublicKey
		for id := range state.Validators {
			if result.Votes.Signers.Has(id) {
				keys = append(keys, state.Validators[id].VotingKey)
			}
		}
		if len(keys) < result.Votes.Signers.Count() {
			p.follower.observeLagHint(from) // The collector has applied a join that this validator has only notarized.
			return nil
		}
		message := state.Network.HeadVoteMessage(subject.NonceRoot, subject.Position.Epoch, subject.Position.View)
		if err := p.signer.BLS().Verify(keys, message, result.Votes.Signature); err != nil {
			return fmt.Errorf("head poll of view %d of epoch %d: %w", subject.Position.View, subject.Position.Epoch, err)
		}
		if poll.missing = slices.DeleteFunc(poll.missing, hasVoted); poll.votedPosition.IsBefore(subject.Position) {
			poll.votedPosition = subject.Position
		}
	}
	for _, id := range result.Ahead {
		if !slices.Contains(poll.ahead, id) && slices.Contains(poll.missing, id) {
			poll.ahead = append(poll.ahead, id)
		}
	}
	if poll.wait.recordAnswer(from); len(poll.missing) == 0 {
		poll.wait.pending = nil // No collector can have omitted anybody.
	}
	p.checkPoll()
	return nil
}

// listMissing omits the validators that the operator has excluded. The collectors still wait for those.
func (p *headPoller) listMissing() []protocol.ValidatorID {
	return slices.DeleteFunc(slices.Clone(p.poll.missing), func(id protocol.ValidatorID) bool {
		return p.permit.Height == p.store.head.state.Height && slices.Contains(p.permit.Excluded, id)
	})
}

func (p *headPoller) hasQuorum() bool {
	isSeated := map[protocol.ValidatorID]bool{}
	for _, committee := range p.store.head.state.Assignment.Shards {
		for _, id := range committee.Members {
			isSeated[id] = true
		}
	}
	return hasHeadQuorum(p.listMissing(), len(isSeated), func(id protocol.ValidatorID) bool { return isSeated[id] }, p.hasLostVotes())
}

// isPollCurrent is false after a new final block, because the collectors then drop the request. A poll that lacks only time
// remains valid, so that a validator which started later than the quorum need not abstain. A notarization ends only the
// poll of a member without its votes, so faulty members cannot restart the timeouts with one.
func (p *headPoller) isPollCurrent() bool {
	if p.hasDuplicate() {
		return false // A nonce bounds the votes of another process only if it is drawn after that process has stopped.
	}
	poll, position := p.poll, p.engine.GetNotarizedPosition()
	if p.hasLostVotes() || position.Epoch != poll.request.Position.Epoch {
		return position == poll.request.Position
	}
	return p.store.head.state.Height == poll.height || !slices.ContainsFunc(poll.wait.pending, p.isConnected) && p.hasQuorum()
}

// checkPoll closes the open poll once it has an outcome.
func (p *headPoller) checkPoll() {
	poll := p.poll
	if poll == nil {
		return
	}
	if onResult := poll.onResult; onResult != nil && poll.limit.IsBefore(poll.votedPosition) {
		poll.onResult = nil
		onResult(false) // The engine returns with a later limit, and the poll keeps its timeouts.
	}
	isCurrent := p.isPollCurrent()
	if isCurrent && (p.lacksBlocks() || p.hasLostVotes() && (p.lacksChain() || p.needsPermit()) ||
		!poll.wait.isOver(p.loop.Elapsed(), p.isConnected) || !p.hasQuorum()) {
		return
	}
	if p.poll = nil; isCurrent && p.hasLostVotes() {
		p.voteLoss.endLoss()
	}
	if poll.onResult != nil {
		poll.onResult(isCurrent)
	}
}

// describeWait returns "" unless a later block or the head poll keeps this validator from resuming.
func (p *headPoller) describeWait() string {
	height := p.store.head.state.Height
	switch known := p.getKnownPosition(); {
	case p.hasDuplicate() || p.voteLoss.IsComplete && p.poll == nil:
		return ""
	case p.lacksBlocks():
		return fmt.Sprintf("a peer that has view %d of epoch %d, because data_directory is empty or old; if none exists, move to a new genesis", known.View, known.Epoch)
	case !p.voteLoss.IsComplete && p.lacksChain():
		return `a peer of a running network, because data_directory is empty; if the network has never run, each founder must run "salvora validator first-start" as the validator's user`
	case p.poll == nil:
		return ""
	case p.hasLostVotes() && p.needsPermit():
		return fmt.Sprintf(`a peer with a later epoch, because root height %d is in epoch 0 and the epoch marker is lost; `+
			`if the network never went further, run "salvora validator resume"`, height)
	case !p.poll.wait.isOver(p.loop.Elapsed(), p.isConnected):
		return fmt.Sprintf("validators %v to ask every validator for a block above root height %d, for at most %s", p.poll.wait.pending, height, answerTimeout)
	}
	var silent, ahead []protocol.ValidatorID
	for _, id := range p.listMissing() {
		if slices.Contains(p.poll.ahead, id) {
			ahead = append(ahead, id)
		} else {
			silent = append(silent, id)
		}
	}
	requirement := fmt.Sprintf("over two thirds of the seated validators to confirm root height %d", height)
	if p.hasLostVotes() {
		requirement = fmt.Sprintf("every validator to confirm root height %d, because this one has lost its votes", height)
	}
	return fmt.Sprintf(`%s: %d have not answered %v, and %d claim a later block %v; start them, or run "salvora validator resume" if their data is lost`,
		requirement, len(silent), truncateList(silent), len(ahead), truncateList(ahead))
}

func truncateList(ids []protocol.ValidatorID) []protocol.ValidatorID {
	return ids[:min(len(ids), maxListedValidators)]
}
