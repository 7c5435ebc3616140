package restart

import (
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// maxListedValidators bounds the IDs in a description.
const maxListedValidators = 16

// headPoller confirms that a restarted member holds every final block, when no quorum of confirmed members can (S6).
//
// A reverted disk looks like a power loss, so only another validator can show that the chain has gone further:
//
//	requester -HeadRequest-> collectors -HeadQuery-> every validator -HeadVote-> collectors -HeadResult-> requester
//
// Each validator signs its position, and its vote counts once the requester has reached that position. So the poll ends whether
// the chain runs, is halted or is replayed. The proof of a later block travels the same way. The head is confirmed once:
//
//  1. The votes on a fresh nonce satisfy hasHeadQuorum. They are signed, so this rule trusts no collector and no clock.
//  2. The peerWait for the collectors is over. Each result lists the validators that its collector's own peerWait still needs, so a
//     faulty collector cannot omit a holder that an honest one can connect to. Their votes may come through any collector.
//  3. No later block is known.
//
// journal/decisions/head-poll.md has the proofs, and headmodel_test.go the model.
type headPoller struct {
	*headTracker
	evidence *evidence
	poll     *headPoll // nil while none is open.
}

// headPoll lasts until the validator is confirmed and has caught up. Only a proved block revokes its outcome.
type headPoll struct {
	// confirmedPosition is nil until the outcome, which was at confirmationTime.
	confirmedPosition *simplex.Position
	confirmationTime  time.Duration
	openTimestamp     protocol.Timestamp
	// recheckCollectors omits the collectors that were connected but silent until the outcome.
	recheckCollectors []protocol.ValidatorID
	isRepeated        bool

	nonce protocol.Hash
	// epoch and registry are those of the head at which voters were counted.
	epoch       protocol.Epoch
	registry    *protocol.Committee
	requestTime time.Duration
	// startTime is when the poll opened, and askTime when it first had two thirds of the seats. The collectors may have been absent until then.
	startTime, askTime time.Duration
	hadQuorum          bool
	// results holds the latest one of each collector whose position this validator has reached.
	results map[protocol.ValidatorID]*HeadResult
	// pending holds the collectors without a result, or with one that awaits a validator outside voters. A later epoch does not replace them, so no replay restarts the wait.
	pending []protocol.ValidatorID
	// voters holds the validators whose vote a result has proved.
	voters map[protocol.ValidatorID]bool
}

// advancePoll opens the poll, repeats its request, and returns its outcome, or "".
func (p *headPoller) advancePoll() event {
	now, state := p.loop.Elapsed(), p.chain.GetHead()
	if p.poll == nil {
		p.poll = &headPoll{
			openTimestamp: p.loop.Now(), nonce: host.DrawNonce(p.loop), startTime: now, askTime: now, requestTime: now,
			pending: slices.Clone(p.collectors), results: map[protocol.ValidatorID]*HeadResult{},
		}
	}
	poll := p.poll
	if poll.epoch != state.Epoch || !hasKeysOf(poll.registry, state) { // An ID may have passed to a joiner.
		poll.epoch, poll.registry, poll.voters = state.Epoch, buildRegistryCommittee(state), map[protocol.ValidatorID]bool{}
	}
	if now >= poll.requestTime {
		poll.requestTime = now + p.getRetryInterval()
		collectors := slices.Compact(slices.Sorted(slices.Values(slices.Concat(poll.pending, p.listAllCollectors()))))
		p.loop.Send(&HeadRequest{poll.nonce, p.engine.GetNotarizedPosition()}, collectors...)
	}
	hasSeats := p.hasQuorum(false)
	if poll.hadQuorum = poll.hadQuorum || hasSeats; !poll.hadQuorum && !p.isFirstStart() {
		poll.askTime = now
	}
	switch {
	case !hasSeats || p.LacksBlocks() || !p.isWaitOver():
		return ""
	case p.hasQuorum(true) && !p.evidence.lacksChain() && !p.evidence.needsPermit():
		return eventAllConfirmed
	}
	return eventSeatsConfirmed
}

// recordOutcome keeps the poll open for recheckHead and hasMissedBlock.
func (p *headPoller) recordOutcome() {
	poll := p.poll
	poll.confirmedPosition, poll.confirmationTime = new(p.engine.GetNotarizedPosition()), p.loop.Elapsed()
	poll.recheckCollectors = slices.DeleteFunc(slices.Clone(p.collectors), func(id protocol.ValidatorID) bool {
		return poll.results[id] == nil && p.config.isConnected(id)
	})
}

// recheckHead asks the collectors again if the outcome is older than DialTimeout, because a holder may have connected since. It does
// so once. A collector awaits no validator twice during one connection, so the recheck usually takes one round trip.
func (p *headPoller) recheckHead() (isCurrent bool) {
	poll, now := p.poll, p.loop.Elapsed()
	if poll == nil || poll.confirmedPosition == nil {
		return true
	}
	if !poll.isRepeated && now-poll.confirmationTime > DialTimeout {
		poll.isRepeated, poll.pending, poll.askTime, poll.requestTime = true, poll.recheckCollectors, now, now
		clear(poll.results)
		p.advancePoll()
	}
	return !poll.isRepeated || p.isWaitOver()
}

// hasMissedBlock reports whether the head follows the confirmed position, but is older than the poll. Its holder may have more.
func (p *headPoller) hasMissedBlock() bool {
	return p.poll != nil && p.poll.confirmedPosition != nil &&
		p.poll.confirmedPosition.IsBefore(p.chain.GetBlockPosition()) && p.chain.GetHead().Timestamp < p.poll.openTimestamp
}

func (p *headPoller) importResult(from protocol.ValidatorID, result *HeadResult) error {
	poll := p.poll
	if poll == nil || result.Path.Verify(poll.nonce, result.NonceRoot) != nil {
		return nil
	}
	for _, certificate := range result.Certificates {
		if err := p.importVotes(from, result.NonceRoot, &certificate); err != nil {
			return err
		}
	}
	isCollector := slices.Contains(poll.pending, from) || slices.Contains(p.collectors, from)
	if isCollector && result.Position != nil && !p.engine.GetNotarizedPosition().IsBefore(*result.Position) {
		poll.results[from] = result
	}
	isAwaited := func(id protocol.ValidatorID) bool { return !poll.voters[id] && !p.hasTimedOut(id) }
	poll.pending = slices.DeleteFunc(poll.pending, func(collector protocol.ValidatorID) bool {
		return p.hasTimedOut(collector) || poll.results[collector] != nil && !slices.ContainsFunc(poll.results[collector].Awaited, isAwaited)
	})
	return nil
}

// hasTimedOut reports whether an honest collector has waited for validator id in vain. So the members of a small root share one wait, whenever they start.
func (p *headPoller) hasTimedOut(id protocol.ValidatorID) bool {
	count := 0
	for _, collector := range p.collectors {
		if result := p.poll.results[collector]; result != nil && slices.Contains(result.Expired, id) {
			count++
		}
	}
	return count >= protocol.CountRootStallSeats(p.chain.GetHead().Assignment.Root.Size())
}

// importVotes verifies only a certificate that adds a voter.
func (p *headPoller) importVotes(from protocol.ValidatorID, nonceRoot protocol.Hash, certificate *HeadCertificate) error {
	state, position, signers := p.chain.GetHead(), certificate.Position, certificate.Votes.Signers
	var keys []crypto.BLSPublicKey
	hasNewVoter := false
	for id := range state.Validators {
		if signers.Has(id) {
			keys, hasNewVoter = append(keys, state.Validators[id].VotingKey), hasNewVoter || !p.poll.voters[protocol.ValidatorID(id)]
		}
	}
	if p.engine.GetNotarizedPosition().IsBefore(position) || len(keys) < signers.Count() {
		p.chain.ReportLag(from)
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
	missing := listMissingVoters(p.chain.GetHead(), p.poll.voters)
	if permit := p.evidence.getPermit(); permit != nil {
		return slices.DeleteFunc(missing, func(id protocol.ValidatorID) bool { return slices.Contains(permit.Excluded, id) })
	}
	return missing
}

func (p *headPoller) hasQuorum(hasLostVotes bool) bool {
	return hasHeadQuorum(p.listMissing(), p.listSeated(), hasLostVotes)
}

// isWaitOver needs no collector once every validator has voted, because none can have omitted anybody.
func (p *headPoller) isWaitOver() bool {
	wait := newPeerWait(p.poll.startTime, p.poll.askTime, AnswerTimeout, p.getRound(), p.isFirstStart())
	return wait.isOver(p.loop.Elapsed(), p.poll.pending, p.config.isConnected) || len(listMissingVoters(p.chain.GetHead(), p.poll.voters)) == 0
}

func (p *headPoller) describeWait(hasLostVotes bool) string {
	height := p.chain.GetHead().Height
	if !p.isWaitOver() && (p.poll.hadQuorum || p.loop.Elapsed() < p.poll.startTime+DialTimeout) {
		return fmt.Sprintf("validators %v to ask every validator for a block above root height %d, for at most %s", p.poll.pending, height, AnswerTimeout)
	}
	var claims []protocol.ValidatorID
	for _, result := range p.poll.results {
		claims = append(claims, result.Ahead...)
	}
	silent := slices.DeleteFunc(p.listMissing(), func(id protocol.ValidatorID) bool { return slices.Contains(claims, id) })
	ahead := slices.DeleteFunc(p.listMissing(), func(id protocol.ValidatorID) bool { return !slices.Contains(claims, id) })
	requirement := fmt.Sprintf("over two thirds of the seated validators to confirm root height %d", height)
	if hasLostVotes {
		requirement = fmt.Sprintf("every validator to confirm root height %d, because this one has lost its votes", height)
	}
	return fmt.Sprintf(`%s: %d have not answered %v, and %d claim a later block %v; start them, or run "salvora validator resume" if their data is lost`,
		requirement, len(silent), truncateList(silent), len(ahead), truncateList(ahead))
}

func truncateList(ids []protocol.ValidatorID) []protocol.ValidatorID {
	return ids[:min(len(ids), maxListedValidators)]
}
