package restart

// phase is what a validator knows about its earlier processes.
type phase string

const (
	// phaseLostVotes: the vote log may lack a vote. It is durable, so no restart forgets it.
	phaseLostVotes phase = "lost votes"
	// phaseUnconfirmed: nothing indicates a loss, but the whole disk may be a snapshot.
	phaseUnconfirmed phase = "unconfirmed"
	// phaseConfirmed: the validator holds every block that an earlier process has helped to finalize.
	phaseConfirmed phase = "confirmed"
)

type event string

const (
	eventCaughtUp       event = "a final block follows the view of a root poll"
	eventPassedHorizon  event = "a final block follows every earlier vote"
	eventSeatsConfirmed event = "two thirds of the seats have confirmed the head"
	eventAllConfirmed   event = "every validator has confirmed the head"
	eventMissingVote    event = "a certificate holds a vote that data_directory lacks"
	eventClockGap       event = "the clock has a gap"
	eventDuplicate      event = "another process may have the keys"
	eventMissedBlock    event = "the head poll has missed a final block"
)

// transitions omits the events that leave a phase unchanged.
var transitions = map[phase]map[event]phase{
	phaseLostVotes: {
		eventPassedHorizon: phaseConfirmed,
		eventAllConfirmed:  phaseConfirmed,
	},
	phaseUnconfirmed: {
		eventCaughtUp:       phaseConfirmed,
		eventSeatsConfirmed: phaseConfirmed,
		eventAllConfirmed:   phaseConfirmed,
		eventMissingVote:    phaseLostVotes,
	},
	phaseConfirmed: {
		eventMissingVote: phaseLostVotes,
		eventClockGap:    phaseUnconfirmed,
		eventDuplicate:   phaseUnconfirmed,
		eventMissedBlock: phaseUnconfirmed,
	},
}

// applyEvent makes the next phase durable before it grants anything.
func (g *Guard) applyEvent(cause event) {
	next, isListed := transitions[g.phase][cause]
	if !isListed || !g.evidence.recordTransition(g.phase, next) {
		return
	}
	if g.phase == phaseConfirmed {
		g.poller.poll = nil // The next confirmation needs a new nonce.
	} else if next == phaseConfirmed && g.poller.poll != nil {
		g.poller.recordOutcome()
	}
	g.phase = next
	g.loop.Logger().Info("restart phase changed", "phase", next, "cause", cause, "height", g.chain.GetHead().Height)
	g.engine.ObservePermission()
}

// updatePhase raises the events that depend on the Engine, the leases and the head poll.
func (g *Guard) updatePhase() {
	if !g.isStarted {
		return
	}
	switch {
	case g.engine.IsCaughtUp():
		g.applyEvent(eventCaughtUp)
	case g.HasDuplicate():
		g.applyEvent(eventDuplicate)
	case g.poller.hasMissedBlock():
		g.applyEvent(eventMissedBlock)
	}
	if g.engine.HasPassedHorizon() {
		g.applyEvent(eventPassedHorizon)
	}
	if !g.needsHeadPoll() {
		g.poller.poll = nil
	} else if outcome := g.poller.advancePoll(); outcome != "" {
		g.applyEvent(outcome)
	}
}

// needsHeadPoll includes the next root's members, because the first new block may close the epoch. A follower's lost votes
// belong to no running instance.
func (g *Guard) needsHeadPoll() bool {
	state, self := g.chain.GetHead(), g.signer.ID()
	if g.phase == phaseConfirmed { // Until a new block is final, the collectors still query the absent validators, which may be holders.
		return g.poller.poll != nil && !g.engine.IsCaughtUp()
	}
	// A nonce bounds the votes of another process only if it is drawn after that process has stopped.
	if !g.IsHalted() || g.HasDuplicate() {
		return false
	}
	return state.Assignment.Root.HasMember(self) || g.phase == phaseUnconfirmed && state.NextAssignment != nil && state.NextAssignment.Root.HasMember(self)
}
