package rootengine

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/protocol"
)

const (
	leaderConnectionGroup = "root leaders"
	// forwarderCount is the mean number of members that send each notarized block to the next leader. A leader
	// could otherwise make its successor time out by sending it nothing.
	forwarderCount = 6
)

// instance drives the consensus of one epoch. Handlers record what they learn and call advance, which
// takes every step that has become possible.
type instance struct {
	*epochState
	heartbeats *heartbeatMonitor
	pacemaker  *pacemaker
	proposer   *proposer
	votes      *voteSender
	collector  *collector
	omissions  *omissionDetector
	fetcher    *fetcher
	recovery   *recovery
	poller     *poller

	isAdvancePending bool
}

func startInstance(shared *environment, config *EpochConfig, isCaughtUp bool) *instance {
	state := &epochState{environment: shared, config: config}
	state.chain, state.voter = simplex.NewInstance(&shared.core, &config.EpochConfig)
	state.tally = simplex.NewTally(state.chain)
	members := appendDistinct(slices.Clone(config.Relays), config.Committee.Members...)
	state.peers = slices.DeleteFunc(members, func(id protocol.ValidatorID) bool { return id == shared.self })

	i := &instance{epochState: state, heartbeats: newHeartbeatMonitor(state), votes: &voteSender{epochState: state}}
	timer := deadlineTimer{state: state, onExpiry: i.advance}
	i.pacemaker = &pacemaker{
		epochState: state, heartbeats: i.heartbeats, timer: timer, voteTimer: timer, finalityTimer: timer, connectionTimer: timer, resignedRuns: map[uint64]bool{},
	}
	i.proposer = &proposer{epochState: state, pacemaker: i.pacemaker, timer: timer, sendTimes: map[protocol.View]time.Duration{}}
	i.omissions = &omissionDetector{
		epochState: state, reports: map[protocol.ValidatorID]*simplex.Omission{}, arrivalTimes: map[protocol.View]time.Duration{},
	}
	i.collector = &collector{epochState: state, isBuffered: map[voteSlot]bool{}}
	i.fetcher = newFetcher(state, i.heartbeats)
	i.recovery = &recovery{epochState: state, pacemaker: i.pacemaker}
	i.poller = &poller{epochState: state, pacemaker: i.pacemaker, nonces: map[protocol.ValidatorID]protocol.Hash{}, startTime: -2 * i.parameters.RootTimeout}

	// An immediate first proposal would miss the headers that the shards are building on the anchor.
	i.pacemaker.scheduleRoundAfter(config.Anchor.Timestamp)
	if !isCaughtUp {
		i.recovery.resetRestart()
	}
	if !i.chain.IsMember {
		i.loop.KeepConnected(leaderConnectionGroup, nil)
	}
	i.startTimer(0, i.runTick)
	return i
}

// isVoting reports whether this validator takes part in consensus. Otherwise it only follows the final chain.
func (i *instance) isVoting() bool {
	return i.chain.IsMember && !i.overload.isForced && (!i.config.IsAmongSlowest || !i.overload.isPassive(i.loop.Elapsed()))
}

// runTick does the periodic work: retransmissions, and the retry of a proposal whose timestamp was too far ahead.
func (i *instance) runTick() {
	i.startTimer(i.parameters.RootInterval, i.runTick)
	i.checkClockGap()
	i.recovery.resumeIfCurrent()
	i.recovery.lowerHorizon()
	i.recovery.sendQuery()
	i.advance()
	if i.isVoting() && !i.isStopped() {
		i.poller.updatePoll()
		i.votes.retransmitStatus(i.pacemaker.isTimedOut, i.pacemaker.isBlocked())
	}
}

// postAdvance advances after the messages that are already queued. A member that is behind then does not
// check and vote for what a quorum has certified meanwhile.
func (i *instance) postAdvance() {
	if i.chain.IsMember && !i.isAdvancePending {
		i.isAdvancePending = true
		i.loop.Post(func() {
			i.isAdvancePending = false
			i.advance()
		})
	}
}

func (i *instance) advance() {
	if i.isStopped() || !i.isVoting() {
		return
	}
	i.checkClockGap()
	i.chain.ReleaseCertificates()
	// The finalize vote precedes the next view, where a nullify vote could forbid it.
	i.voteToFinalize()
	i.updateView()
	i.sendUnadoptedProposals()
	i.chain.DeliverFinalBlocks()
	if i.isStopped() {
		return
	}
	if i.pacemaker.delayRun() {
		if i.pacemaker.isTimedOut {
			i.votes.voteToNullify()
		}
		i.fetcher.scheduleRequests()
		return
	}
	i.proposer.proposeBlock()
	i.voteToNotarize()
	i.postDueVotes()
	if i.omissions.checkReports() {
		i.pacemaker.expireView("omitted headers")
	}
	if i.pacemaker.checkTimeout() {
		i.votes.voteToNullify()
	}
	i.fetcher.scheduleRequests()
}

func (i *instance) sendUnadoptedProposals() {
	for _, signed := range i.chain.TakeUnadoptedProposals() {
		i.loop.Send(signed, i.listLeaders(signed.View.GetRun()+1, lookaheadRuns)...)
	}
}

// voteToFinalize saves an idle block's fsync: its vote is sent with the member's next one.
func (i *instance) voteToFinalize() {
	if i.voter.PermitsVote(protocol.RootFinalize, i.chain.NotarizedView) {
		block := i.chain.FindBlock(i.chain.GetNotarizedHash())
		i.voter.LogFinalize(block == nil || block.Header.Kind != protocol.RootOrdinary || !i.application.IsIdle(block))
		i.votes.sendFinalizeVotes()
	}
}

func (i *instance) updateView() {
	previousView := i.pacemaker.view
	if i.chain.GetView() == previousView {
		return
	}
	i.pacemaker.enterView()
	if i.votes.notarizeVote == nil {
		i.omissions.reportOmission(i.chain.NotarizedView, i.chain.GetNotarizedHash())
	}
	i.votes.enterView()
	block := i.chain.FindBlock(i.chain.GetNotarizedHash())
	if block == nil || block.Header.View < previousView {
		return
	}
	i.application.ObserveNotarized(block)
	if i.loop.Random().IntN(i.chain.Committee.Size()) < forwarderCount {
		if next := i.heartbeats.selectLeaders(block.Header.View.GetRun()+1, 1); !slices.Contains(next, i.self) {
			i.loop.Send(&simplex.BlockResponse{Block: block, Certificates: i.chain.GetHighest()}, next...)
		}
	}
}

func (i *instance) voteToNotarize() {
	proposal := i.chain.GetProposal()
	isOrdinary := proposal != nil && proposal.Header.Kind == protocol.RootOrdinary
	if i.application.IsPenalized(i.getLeader()) || i.pacemaker.isAwaitingFinality() || isOrdinary && i.pacemaker.delayVote() {
		return
	}
	startTime := i.loop.Elapsed()
	if vote := i.voter.Notarize(i.GetEarliestTimestamp(), i.loop.Now()); vote != nil {
		if isOrdinary {
			i.rateLimiter.recordVote(&i.parameters, &proposal.Header, startTime)
		}
		i.votes.sendFinalizeVotes()
		i.votes.sendNotarizeVote(vote)
		i.omissions.reportOmission(vote.Statement.View, vote.Statement.Hash)
		i.overload.recordVote(i.loop.Elapsed()-startTime, i.loop.Elapsed())
	}
	if i.votes.notarizeVote != nil {
		i.chain.CheckNextProposal()
	}
}
