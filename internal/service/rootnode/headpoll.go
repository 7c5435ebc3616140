package rootnode

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	// headPollRounds is 2, because a validator that has just resumed may answer before it handles its queued blocks.
	headPollRounds = 2
	// maxListedValidators bounds the IDs in a description.
	maxListedValidators = 16
	pollConnectionGroup = "head poll"
)

// ResumePermit is the operator's statement that no validator has a final block above Height. At that height, it
// replaces the reports of Excluded.
type ResumePermit struct {
	Height   protocol.RootHeight
	Excluded []protocol.ValidatorID
}

// Code implements codec.Value.
func (p *ResumePermit) Code(c *codec.Codec) {
	codec.Uint(c, &p.Height)
	codec.UintList(c, &p.Excluded, protocol.MaxValidators)
}

// headPoller ends a root member's loss of votes while the chain is halted (S6).
//
// If a quorum has lost its logs, any single validator may hold the only copy of the last final block. So the member
// needs a report from every validator, none of which is ahead of it. Reports are not proved: a false low one hides only
// what its sender alone holds, and a false high one delays like silence.
type headPoller struct {
	*voteLossTracker
	self                  protocol.ValidatorID
	application           *application
	isFirstStartPermitted bool
	permitFS              storage.FS
	isStalled             func() bool
	limiter               relayLimiter
	laterProof            *protocol.RootProof // The highest that has arrived without its block, or nil.
	isConnected           bool                // pollConnectionGroup is not empty.

	position   simplex.Position // This member's, when the poll began.
	nonce      uint64           // 0 while no round is open.
	roundCount int
	reports    map[protocol.ValidatorID]*headReport
	relays     []protocol.ValidatorID // The reachable validators that have answered directly since the poll began.
	permit     ResumePermit
}

func (p *headPoller) handleQuery(from protocol.ValidatorID, query *headQuery) error {
	if p.engine.IsStarted() {
		p.engine.SendCertificates(from)
		p.loop.Send(&headReport{Nonce: query.Nonce, Position: p.getKnownPosition()}, from)
		if query.IsPolling {
			p.connectToMembers(from)
		}
	}
	return nil
}

// connectToMembers lets all polling members of a halted root reach an outbound-only validator, once one of them has.
func (p *headPoller) connectToMembers(poller protocol.ValidatorID) {
	state := p.store.head.state
	if int(p.self) < len(state.Validators) && state.Validators[p.self].PeerAddress == "" && !p.isConnected &&
		state.Assignment.Root.HasMember(poller) && p.isStalled() {
		sources := newSourceList(state, p.self)
		p.isConnected = true
		p.loop.KeepConnected(pollConnectionGroup, sources.peers[:sources.memberCount])
	}
}

// releaseConnections runs after each final block.
func (p *headPoller) releaseConnections() {
	if p.isConnected {
		p.isConnected = false
		p.loop.KeepConnected(pollConnectionGroup, nil)
	}
}

// getKnownPosition also counts the epochs of which this validator has only the transitions, its marker, a lookup or a proof.
func (p *headPoller) getKnownPosition() simplex.Position {
	position := p.engine.GetNotarizedPosition()
	for _, bound := range []simplex.Position{p.marker.Final, {Epoch: p.store.transitions.getCount()}, {Epoch: p.application.follower.laterSources.epoch}} {
		if position.IsBefore(bound) {
			position = bound
		}
	}
	if proof := p.laterProof; proof != nil {
		if bound := (simplex.Position{Epoch: proof.Header.Epoch, View: proof.Header.View}); position.IsBefore(bound) {
			position = bound
		}
	}
	return position
}

func (p *headPoller) needsReports() bool {
	return !p.IsComplete && p.store.head.state.Assignment.Root.HasMember(p.self)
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

// canPoll is false once this member's position has changed, which outdates all reports.
func (p *headPoller) canPoll() bool {
	return p.needsReports() && !p.application.HasDuplicate() && p.position == p.engine.GetNotarizedPosition()
}

func (p *headPoller) runTick() {
	p.limiter.startTick(p.isStalled())
	if !p.canPoll() {
		p.position, p.nonce, p.roundCount, p.reports, p.relays = p.engine.GetNotarizedPosition(), 0, 0, nil, nil
		return
	}
	var err error
	if p.permit, err = ReadResumePermit(p.permitFS); err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.loop.Logger().Warn(`cannot read the permit; repeat "salvora validator resume" as the validator's user`, "error", err)
	}
	if p.nonce == 0 {
		p.startRound()
	} else {
		pending := p.listPending()
		p.loop.Send(&headQuery{p.nonce, true}, pending...)
		p.sendRelayRequests(pending)
	}
	p.checkReports()
}

func (p *headPoller) startRound() {
	p.nonce, p.reports = p.loop.Random().Uint64()|1, map[protocol.ValidatorID]*headReport{}
	p.roundCount++
	p.loop.Send(&headQuery{p.nonce, true}, p.listPending()...)
}

func (p *headPoller) handleReport(from protocol.ValidatorID, report *headReport) error {
	if !p.isCurrent(report) {
		return nil
	}
	if registry := p.store.head.state.Validators; int(from) < len(registry) && registry[from].PeerAddress != "" && !slices.Contains(p.relays, from) {
		p.relays = append(p.relays, from)
	}
	if p.position.IsBefore(report.Position) {
		p.application.ReportLag(from)
	}
	p.recordReport(from, report)
	return nil
}

func (p *headPoller) isCurrent(report *headReport) bool {
	return p.nonce != 0 && report.Nonce == p.nonce
}

func (p *headPoller) recordReport(reporter protocol.ValidatorID, report *headReport) {
	isFirst := p.reports[reporter] == nil
	if p.reports[reporter] = report; isFirst {
		p.checkReports()
	}
}

// listPending returns the validators that have not confirmed position.
func (p *headPoller) listPending() (pending []protocol.ValidatorID) {
	state := p.store.head.state
	for id := range protocol.ValidatorID(len(state.Validators)) {
		switch report := p.reports[id]; {
		case report != nil && !p.position.IsBefore(report.Position):
		case id == p.self, rootchain.IsRevoked(state, id):
		case p.permit.Height != state.Height || !slices.Contains(p.permit.Excluded, id):
			pending = append(pending, id)
		}
	}
	return pending
}

func (p *headPoller) checkReports() {
	switch {
	case !p.canPoll() || p.lacksChain() || p.needsPermit() || p.position != p.getKnownPosition() || len(p.listPending()) > 0:
	case p.roundCount < headPollRounds:
		p.startRound()
	default:
		p.endLoss()
	}
}

// describeWait returns "" unless a loss of votes keeps this validator from resuming.
func (p *headPoller) describeWait() string {
	switch known := p.getKnownPosition(); {
	case p.IsComplete || p.application.HasDuplicate():
		return ""
	case p.engine.GetNotarizedPosition() != known:
		return fmt.Sprintf("a peer that has view %d of epoch %d, because data_directory is empty or old; if none exists, move to a new genesis", known.View, known.Epoch)
	case p.lacksChain():
		return `a peer of a running network, because data_directory is empty; if the network has never run, each founder must run "salvora validator first-start" as the validator's user`
	case p.nonce == 0 || !p.canPoll():
		return ""
	case p.needsPermit():
		return fmt.Sprintf(`a peer with a later epoch, because root height %d is in epoch 0 and the epoch marker is lost; `+
			`if the network never went further, run "salvora validator resume"`, p.store.head.state.Height)
	}
	var silent, ahead []protocol.ValidatorID
	for _, id := range p.listPending() {
		if report := p.reports[id]; report != nil && p.position.IsBefore(report.Position) {
			ahead = append(ahead, id)
		} else {
			silent = append(silent, id)
		}
	}
	return fmt.Sprintf("every validator to confirm root height %d, because this one has lost its votes: %d have not answered %v, and %d claim a later block %v; "+
		`start them, or run "salvora validator resume" if their data is lost`, p.store.head.state.Height,
		len(silent), silent[:min(len(silent), maxListedValidators)], len(ahead), ahead[:min(len(ahead), maxListedValidators)])
}
