package rootnode

import (
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// Durations of a check with a silent validator, in units of Parameters.RootInterval.
const (
	// headCheckRounds covers a handshake, the query and the download of a proof from a distant validator.
	headCheckRounds = 8
	// firstStartCheckRounds applies at genesis, where the operators have stated that no block exists.
	firstStartCheckRounds = 2
	// checkerReportRounds is how much longer a member waits, for a checker's report and the download of its proof.
	checkerReportRounds = 2
)

// checkRequest asks a checker for a headReport, once it has checked all validators or is ahead of Position.
type checkRequest struct {
	Nonce    uint64
	Position simplex.Position
	Halt     simplex.PollResult // Proves that a quorum is blocked.
}

// Kind implements host.Message.
func (*checkRequest) Kind() host.Kind { return kindCheckRequest }

// Code implements codec.Value.
func (r *checkRequest) Code(c *codec.Codec) {
	codec.Uint(c, &r.Nonce)
	r.Position.Code(c)
	r.Halt.Code(c)
}

// headChecker looks for later blocks before a quorum resumes from its logs (S6).
//
// Disk snapshots look like complete logs, so only another validator can show that the chain has gone further. Each member
// asks the checkers, which are the upcoming root leaders, and each checker asks every validator. So one honest checker is
// enough. Unlike a headPoller, a check has a timeout: an absent validator must not keep the network down after an ordinary restart.
type headChecker struct {
	poller *headPoller

	validatorCheck, checkerCheck headCheck
	// search is the open check of FindLatestPosition, or nil.
	search *positionSearch
	// isLookupPending is set by Node.SetLookupPending.
	isLookupPending bool
	// joinerDeadline is set by awaitJoiners.
	joinerDeadline time.Duration
	// requests holds the members that wait for validatorCheck.
	requests map[protocol.ValidatorID]pendingRequest
	// answeredNonces holds the checks that this validator has answered since its position last changed, and before it had caught up.
	answeredNonces map[protocol.ValidatorID]uint64
}

// pendingRequest has its own timeout, so that a check which began earlier does not shorten the wait for a silent validator.
type pendingRequest struct {
	*checkRequest
	cancelTimeout func()
}

func newHeadChecker(poller *headPoller) *headChecker {
	c := &headChecker{
		poller: poller, validatorCheck: headCheck{poller: poller}, checkerCheck: headCheck{poller: poller},
		requests: map[protocol.ValidatorID]pendingRequest{}, answeredNonces: map[protocol.ValidatorID]uint64{},
	}
	c.validatorCheck.onResult = c.answerRequests
	return c
}

func (c *headChecker) getCheckRounds() int {
	if c.poller.engine.GetNotarizedPosition() == (simplex.Position{}) {
		return firstStartCheckRounds
	}
	return headCheckRounds
}

// ConfirmHead implements rootengine.Application.
func (c *headChecker) ConfirmHead(onResult func(isConfirmed bool)) {
	c.validatorCheck.onResult = func(isConfirmed bool) {
		c.validatorCheck.onResult = c.answerRequests
		c.answerRequests(isConfirmed)
		onResult(isConfirmed)
	}
	c.checkValidators()
}

func (c *headChecker) listValidators() (validators []protocol.ValidatorID) {
	state := c.poller.store.head.state
	for id := range protocol.ValidatorID(len(state.Validators)) {
		if !rootchain.IsRevoked(state, id) {
			validators = append(validators, id)
		}
	}
	return validators
}

func (c *headChecker) checkValidators() {
	c.validatorCheck.startCheck(c.listValidators, c.getCheckRounds(), func(nonce uint64) host.Message { return &headQuery{Nonce: nonce} })
}

// AwaitHeadCheckers implements rootengine.Application.
func (c *headChecker) AwaitHeadCheckers(halt *simplex.PollResult, onResult func(isConfirmed bool)) {
	c.checkerCheck.onResult = onResult
	c.checkerCheck.startCheck(c.poller.engine.ListHeadCheckers, c.getCheckRounds()+checkerReportRounds, func(nonce uint64) host.Message {
		return &checkRequest{nonce, c.checkerCheck.position, *halt}
	})
}

// handleRequest needs the proof of a halt, because a check costs a connection to every validator.
func (c *headChecker) handleRequest(from protocol.ValidatorID, request *checkRequest) error {
	p := c.poller
	if !p.engine.IsStarted() {
		return nil
	}
	if request.Position.IsBefore(p.getKnownPosition()) {
		return c.handleQuery(from, &headQuery{Nonce: request.Nonce})
	}
	if !c.validatorCheck.coversPosition() {
		if isChecker, err := p.engine.VerifyCheckRequest(&request.Halt); !isChecker {
			return err
		}
	}
	if previous, isPending := c.requests[from]; !isPending || previous.Nonce != request.Nonce {
		if isPending {
			previous.cancelTimeout()
		}
		timeout := time.Duration(c.getCheckRounds()) * p.store.head.state.Parameters.RootInterval
		c.requests[from] = pendingRequest{request, p.loop.After(timeout, func() { c.answerRequest(from) })}
	}
	c.checkValidators()
	return nil
}

// answerRequests keeps a request pending unless every validator has confirmed the head, or a later block is known. The
// member repeats it, which starts another check.
func (c *headChecker) answerRequests(isConfirmed bool) {
	for _, id := range slices.Sorted(maps.Keys(c.requests)) {
		if isConfirmed && len(c.validatorCheck.pending) == 0 || c.requests[id].Position.IsBefore(c.poller.getKnownPosition()) {
			c.answerRequest(id)
		}
	}
}

func (c *headChecker) answerRequest(member protocol.ValidatorID) {
	request := c.requests[member]
	request.cancelTimeout()
	delete(c.requests, member)
	_ = c.handleQuery(member, &headQuery{Nonce: request.Nonce})
}

func (c *headChecker) handleQuery(from protocol.ValidatorID, query *headQuery) error {
	if (c.isLookupPending || c.poller.loop.Elapsed() < c.joinerDeadline) && from == c.poller.self && !query.IsPolling {
		return nil // Peers still get a report, because this validator may hold later blocks.
	}
	if !query.IsPolling && !c.poller.engine.IsCaughtUp() {
		c.answeredNonces[from] = query.Nonce
	}
	return c.poller.handleQuery(from, query)
}

// handleReport requests the proof of a later block whatever the nonce, because replayed blocks can end each check before its reports arrive.
func (c *headChecker) handleReport(from protocol.ValidatorID, report *headReport) error {
	if p := c.poller; p.engine.IsStarted() && p.getKnownPosition().IsBefore(report.Position) {
		p.requestProof(from)
	}
	c.validatorCheck.handleReport(from, report)
	c.checkerCheck.handleReport(from, report)
	c.handleSearchReport(from, report)
	return c.poller.handleReport(from, report)
}

// observeLease asks peer for a later proof, and for blocks unless this validator is already fetching some. No checker can dial an
// outbound-only holder, but it renews its lease at its relays.
func (c *headChecker) observeLease(peer protocol.ValidatorID) {
	p := c.poller
	if !p.engine.IsStarted() || p.engine.IsCaughtUp() {
		return
	}
	if p.engine.GetNotarizedPosition() == p.getKnownPosition() {
		p.requestProof(peer)
	}
	if p.IsComplete && !p.application.follower.isFetching() {
		p.application.follower.sendRequest(peer)
	}
}

func (c *headChecker) handleProofResponse(from protocol.ValidatorID, response *proofResponse) error {
	err := c.poller.handleProofResponse(from, response)
	if c.poller.laterProof == &response.RootProof {
		c.correctReports()
	}
	return err
}

// correctReports runs after a peer has delivered later data.
func (c *headChecker) correctReports() {
	for _, id := range slices.Sorted(maps.Keys(c.answeredNonces)) {
		c.poller.loop.Send(&headReport{c.answeredNonces[id], c.poller.getKnownPosition()}, id)
	}
	clear(c.answeredNonces)
}

// headCheck asks some validators whether they are ahead of this member.
type headCheck struct {
	poller *headPoller

	position simplex.Position // This member's, when the latest check began.
	// confirmationEnd is headCheckRounds after every target has confirmed position, so that members which start together resume together.
	confirmationEnd time.Duration
	nonce           uint64 // 0 while no check is open.
	pending         []protocol.ValidatorID
	// hasRequested holds the validators that claim a later block, and were asked for it since the last query.
	hasRequested map[protocol.ValidatorID]bool
	onResult     func(isConfirmed bool)
}

// coversPosition reports whether a check of this member's current position is open or has just succeeded.
func (c *headCheck) coversPosition() bool {
	return c.position == c.poller.engine.GetNotarizedPosition() && (c.nonce != 0 || c.poller.loop.Elapsed() < c.confirmationEnd)
}

func (c *headCheck) startCheck(listTargets func() []protocol.ValidatorID, roundCount int, newQuery func(nonce uint64) host.Message) {
	switch p := c.poller; {
	case !c.coversPosition():
		c.position, c.confirmationEnd, c.nonce, c.pending = p.engine.GetNotarizedPosition(), 0, p.loop.Random().Uint64()|1, listTargets()
		c.sendQueries(c.nonce, newQuery(c.nonce), roundCount)
	case c.nonce == 0:
		c.finishCheck()
	}
}

// sendQueries repeats query in each of roundCount rounds, for validators that are starting.
func (c *headCheck) sendQueries(nonce uint64, query host.Message, roundCount int) {
	switch p := c.poller; {
	case nonce != c.nonce:
	case roundCount == 0 || c.position != p.getKnownPosition():
		c.finishCheck()
	default:
		c.hasRequested = map[protocol.ValidatorID]bool{}
		p.loop.Send(query, slices.Clone(c.pending)...)
		p.loop.After(p.store.head.state.Parameters.RootInterval, func() { c.sendQueries(nonce, query, roundCount-1) })
	}
}

// handleReport treats the claim of a later block like silence, until the proof changes this member's position.
func (c *headCheck) handleReport(from protocol.ValidatorID, report *headReport) {
	if c.nonce == 0 || report.Nonce != c.nonce {
		return
	}
	c.pending = slices.DeleteFunc(c.pending, func(id protocol.ValidatorID) bool { return id == from })
	if c.position.IsBefore(report.Position) {
		if c.pending = append(c.pending, from); !c.hasRequested[from] {
			c.hasRequested[from] = true
			c.poller.application.follower.sendRequest(from)
		}
	}
	if len(c.pending) == 0 || c.position != c.poller.getKnownPosition() {
		c.finishCheck()
	}
}

func (c *headCheck) finishCheck() {
	p := c.poller
	if c.nonce != 0 && len(c.pending) == 0 {
		c.confirmationEnd = p.loop.Elapsed() + headCheckRounds*p.store.head.state.Parameters.RootInterval
	}
	c.nonce = 0
	c.onResult(c.position == p.getKnownPosition())
}
