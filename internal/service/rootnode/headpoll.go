package rootnode

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// maxListedValidators bounds the IDs in a description.
const maxListedValidators = 16

// headPoller confirms that a restarted member holds every final block, when no quorum of confirmed members can (S6).
//
// A reverted disk looks like a power loss, so only another validator can show that the chain has gone further:
//
//	requester -headRequest-> collectors -headQuery-> every validator -headVote-> collectors -headResult-> requester
//
// Each validator signs its position, and its vote counts once the requester has reached that position. So the poll ends whether
// the chain runs, is halted or is replayed. The proof of a later block travels the same way. The head is confirmed once:
//
//  1. The votes on a fresh nonce satisfy hasHeadQuorum. They are signed, so this rule trusts no collector and no clock.
//  2. The peerWait for the collectors is over. An honest one completes its result only after its own peerWait for the validators,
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

	poll        *headPoll // nil while none is open.
	isConfirmed bool
}

// headPoll lasts until it confirms the head, or the validator has caught up.
type headPoll struct {
	nonce       protocol.Hash
	epoch       protocol.Epoch // Of the keys of voters.
	requestTime time.Duration
	// startTime is when the poll opened, and quorumTime when it first had two thirds of the seats. The collectors may have
	// been absent until then.
	startTime, quorumTime time.Duration
	hadQuorum             bool
	// pending holds the collectors whose result is not complete. A later epoch does not replace them, so no replay restarts the wait.
	pending []protocol.ValidatorID
	// voters holds the validators whose vote a result has proved, and ahead those that claim a later block according to some collector.
	voters, ahead map[protocol.ValidatorID]bool
}

// newHeadPoller registers all roles of the head poll.
func newHeadPoller(config *Config, tracker *headTracker, voteLoss *voteLossTracker, hasDuplicate func() bool) *headPoller {
	p := &headPoller{headTracker: tracker, voteLoss: voteLoss, hasDuplicate: hasDuplicate, isFirstStartPermitted: config.IsFirstStartPermitted, permitFS: config.FS}
	if config.PermitFS != nil {
		p.permitFS = config.PermitFS
	}
	collector := &headCollector{headTracker: tracker, requests: map[protocol.ValidatorID]*collectedRequest{}}
	registerHeadVoter(tracker)
	host.Handle(p.loop, tracker.handleProofRequest)
	host.Handle(p.loop, tracker.handleProofResponse)
	host.Handle(p.loop, p.handleResult)
	host.Handle(p.loop, collector.handleRequest)
	host.Handle(p.loop, collector.handleVote)
	host.Handle(p.loop, tracker.handleAlert)
	return p
}

// IsHeadConfirmed implements rootengine.Application.
func (p *headPoller) IsHeadConfirmed() bool { return p.isConfirmed && !p.lacksBlocks() }

// ReportClockGap implements rootengine.Application. Joiners get the same time to dial as after a start.
func (p *headPoller) ReportClockGap() {
	p.startTime, p.poll, p.isConfirmed = p.loop.Elapsed(), nil, false
	p.loop.Post(p.checkPoll)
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
	if p.checkPoll(); p.poll != nil {
		var err error
		if p.permit, err = ReadResumePermit(p.permitFS); err != nil && !errors.Is(err, fs.ErrNotExist) {
			p.loop.Logger().Warn(`cannot read the permit; repeat "salvora validator resume" as the validator's user`, "error", err)
		}
	}
}

// needsPoll includes the next root's members, because the first new block may close the epoch.
func (p *headPoller) needsPoll() bool {
	state, self := p.store.head.state, p.signer.ID()
	isMember := state.Assignment.Root.HasMember(self) || state.NextAssignment != nil && state.NextAssignment.Root.HasMember(self)
	return p.hasLostVotes() && p.isHalted() || isMember && p.voteLoss.IsComplete && !p.isConfirmed && !p.engine.IsCaughtUp()
}

// sendRequests repeats while poll is open.
func (p *headPoller) sendRequests(poll *headPoll) {
	if p.poll != poll {
		return
	}
	if now := p.loop.Elapsed(); now >= poll.requestTime {
		poll.requestTime = now + p.getRetryInterval()
		collectors := slices.Compact(slices.Sorted(slices.Values(slices.Concat(poll.pending, p.listAllCollectors()))))
		p.loop.Send(&headRequest{poll.nonce, p.engine.GetNotarizedPosition()}, collectors...)
	}
	p.loop.After(p.getRound(), func() {
		p.checkPoll()
		p.sendRequests(poll)
	})
}

func (p *headPoller) handleResult(from protocol.ValidatorID, result *headResult) error {
	poll := p.poll
	if poll == nil || result.Path.Verify(poll.nonce, result.NonceRoot) != nil {
		return nil
	}
	for _, certificate := range result.Certificates {
		if err := p.importVotes(from, result.NonceRoot, &certificate); err != nil {
			return err
		}
	}
	for _, id := range result.Ahead {
		if int(id) < len(p.store.head.state.Validators) {
			poll.ahead[id] = true
		}
	}
	if result.Completion != nil && !p.engine.GetNotarizedPosition().IsBefore(*result.Completion) {
		poll.pending = slices.DeleteFunc(poll.pending, func(id protocol.ValidatorID) bool { return id == from })
	}
	p.checkPoll()
	return nil
}

// importVotes verifies only a certificate that adds a voter.
func (p *headPoller) importVotes(from protocol.ValidatorID, nonceRoot protocol.Hash, certificate *headCertificate) error {
	state, position, signers := p.store.head.state, certificate.Position, certificate.Votes.Signers
	var keys []crypto.BLSPublicKey
	hasNewVoter := false
	for id := range state.Validators {
		if signers.Has(id) {
			keys, hasNewVoter = append(keys, state.Validators[id].VotingKey), hasNewVoter || !p.poll.voters[protocol.ValidatorID(id)]
		}
	}
	if p.engine.GetNotarizedPosition().IsBefore(position) || len(keys) < signers.Count() {
		p.follower.observeLagHint(from)
	} else if hasNewVoter {
		if err := p.signer.BLS().Verify(keys, state.Network.HeadVoteMessage(nonceRoot, position.Epoch, position.View), certificate.Votes.Signature); err != nil {
			return fmt.Errorf("head poll of view %d of epoch %d: %w", position.View, position.Epoch, err)
		}
		addVoters(p.poll.voters, signers)
	}
	return nil
}

// listMissing omits the validators that the operator has excluded. The collectors still wait for those.
func (p *headPoller) listMissing() []protocol.ValidatorID {
	return slices.DeleteFunc(listMissingVoters(p.store.head.state, p.poll.voters), func(id protocol.ValidatorID) bool {
		return p.permit.Height == p.store.head.state.Height && slices.Contains(p.permit.Excluded, id)
	})
}

func (p *headPoller) hasQuorum(hasLostVotes bool) bool {
	isSeated := map[protocol.ValidatorID]bool{}
	for _, committee := range p.store.head.state.Assignment.Shards {
		for _, id := range committee.Members {
			isSeated[id] = true
		}
	}
	return hasHeadQuorum(p.listMissing(), len(isSeated), func(id protocol.ValidatorID) bool { return isSeated[id] }, hasLostVotes)
}

// isWaitOver needs no collector once every validator has voted, because none can have omitted anybody.
func (p *headPoller) isWaitOver() bool {
	wait := newPeerWait(p.poll.startTime, p.poll.quorumTime, p.getRound(), p.isFirstStart())
	return wait.isOver(p.loop.Elapsed(), p.poll.pending, p.isConnected) || len(listMissingVoters(p.store.head.state, p.poll.voters)) == 0
}

// checkPoll opens the poll when it is needed, and closes it once it has an outcome.
func (p *headPoller) checkPoll() {
	now, epoch := p.loop.Elapsed(), p.store.head.state.Epoch
	switch {
	case p.hasDuplicate(): // A nonce bounds the votes of another process only if it is drawn after that process has stopped.
		p.poll, p.isConfirmed = nil, false
	case !p.needsPoll():
		p.poll = nil
	case p.poll == nil:
		p.poll = &headPoll{
			nonce: host.DrawNonce(p.loop), epoch: epoch, startTime: now, quorumTime: now, pending: slices.Clone(p.collectors),
			voters: map[protocol.ValidatorID]bool{}, ahead: map[protocol.ValidatorID]bool{},
		}
		p.sendRequests(p.poll)
	case p.poll.epoch != epoch: // An ID may have passed to a joiner.
		p.poll.epoch, p.poll.voters = epoch, map[protocol.ValidatorID]bool{}
	case !p.poll.hadQuorum && !p.hasQuorum(false):
		if !p.isFirstStart() {
			p.poll.quorumTime = now
		}
	default:
		p.poll.hadQuorum = true
		if p.lacksBlocks() || p.hasLostVotes() && (p.lacksChain() || p.needsPermit()) || !p.isWaitOver() || !p.hasQuorum(p.hasLostVotes()) {
			return
		}
		if p.poll, p.isConfirmed = nil, true; p.hasLostVotes() {
			p.voteLoss.endLoss()
		}
		p.engine.ObserveConfirmedHead()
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
	case !p.isWaitOver() && (p.poll.hadQuorum || p.loop.Elapsed() < p.poll.startTime+dialTimeout):
		return fmt.Sprintf("validators %v to ask every validator for a block above root height %d, for at most %s", p.poll.pending, height, answerTimeout)
	}
	var silent, ahead []protocol.ValidatorID
	for _, id := range p.listMissing() {
		if p.poll.ahead[id] {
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
