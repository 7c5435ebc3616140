package simplex

import (
	"time"

	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxQueriesPerTick spreads the connections that many validators open when they start together.
	maxQueriesPerTick = 128
	// maxPostponedTicks bounds the delay of repeated queries, which faulty responders could otherwise extend.
	maxPostponedTicks = 8
)

// recovery runs the start-up query (S6). It sets the voter's horizon, and lets the voter resume
// when the committee cannot pass the horizon without it.
type recovery struct {
	loop         host.Host
	voter        *voter
	certificates *certificateStore
	// peers are the members other than this validator.
	peers         []protocol.ValidatorID
	committeeSize int
	pollInterval  time.Duration
	nextPeerIndex int
	hasEpochEnded bool

	// reportedView is the highest certified view at the time when the horizon was set.
	reportedView protocol.View
	poll         *poll
	previousPoll *poll
	pollCount    int
}

// poll is one round of queries. Its nonce excludes responses that predate it.
type poll struct {
	nonce        uint64
	responders   map[protocol.ValidatorID]bool
	countByState [MemberAbstaining + 1]int
	queryCount   int
	// hasNewResponse covers the time since the last tick.
	hasNewResponse bool
	postponedTicks int
	// A poll is complete when the responders, with this validator if it is a member, are a quorum.
	isComplete     bool
	completionTime time.Duration
	certifiedView  protocol.View
}

// postponeQueries reports whether this tick repeats no query, because responses still arrive. Duplicates
// would keep a slow machine from ever reading them all.
func (p *poll) postponeQueries(peerCount int) bool {
	p.postponedTicks++
	if !p.hasNewResponse || p.queryCount < max(peerCount, maxQueriesPerTick) || p.postponedTicks > maxPostponedTicks {
		p.postponedTicks = 0
	}
	p.hasNewResponse = false
	return p.postponedTicks > 0
}

func newRecovery(i *instance) *recovery {
	r := &recovery{
		loop: i.loop, voter: i.voter, certificates: i.certificates, peers: i.peers, committeeSize: i.Committee.Size(),
		pollInterval: i.parameters.RootTimeout * 3 / 2, nextPeerIndex: i.loop.Random().IntN(i.Committee.Size()),
		reportedView: unknownHorizon, hasEpochEnded: i.HasEnded,
	}
	r.voter.horizon = unknownHorizon
	r.startPoll()
	return r
}

func (r *recovery) startPoll() {
	r.pollCount++
	r.previousPoll = r.poll
	r.poll = &poll{nonce: r.loop.Random().Uint64(), responders: map[protocol.ValidatorID]bool{}}
	if r.isMember() {
		r.poll.countByState[MemberAbstaining] = 1
	}
}

func (r *recovery) isMember() bool { return len(r.peers) < r.committeeSize }

func (r *recovery) isFinished() bool {
	return r.voter.horizon != unknownHorizon &&
		(!r.isMember() || r.voter.isResumed || !r.voter.isAbstaining(r.certificates.certifiedView+1))
}

// sendQueries queries the next peers that have not responded. Each poll stays open for longer than
// the last, so that fast faulty responders cannot exclude slow honest ones forever.
func (r *recovery) sendQueries() {
	r.evaluatePoll()
	if r.isFinished() {
		return
	}
	if r.poll.isComplete && r.loop.Elapsed()-r.poll.completionTime >= time.Duration(r.pollCount)*r.pollInterval {
		r.startPoll()
	}
	if r.poll.postponeQueries(len(r.peers)) {
		return
	}
	var recipients []protocol.ValidatorID
	for count := 0; count < len(r.peers) && len(recipients) < maxQueriesPerTick; count++ {
		r.nextPeerIndex = (r.nextPeerIndex + 1) % len(r.peers)
		if peer := r.peers[r.nextPeerIndex]; !r.poll.responders[peer] {
			recipients = append(recipients, peer)
		}
	}
	r.poll.queryCount += len(recipients)
	r.loop.Send(&Query{Epoch: r.voter.epoch, Nonce: r.poll.nonce}, recipients...)
}

// addResponse counts a response whose certificates are already in the store.
func (r *recovery) addResponse(from protocol.ValidatorID, response *QueryResponse) {
	if response.Nonce == r.poll.nonce && !r.poll.responders[from] {
		r.poll.responders[from], r.poll.hasNewResponse = true, true
		r.poll.countByState[response.State]++
		r.evaluatePoll()
	}
}

func (r *recovery) evaluatePoll() {
	quorum, certifiedView := protocol.RootQuorum(r.committeeSize), r.certificates.getHighestView()
	abstainingCount := r.poll.countByState[MemberAbstaining]
	blockedCount := abstainingCount + r.poll.countByState[MemberTimedOut]
	if r.isFinished() || r.hasEpochEnded || blockedCount+r.poll.countByState[MemberRunning] < quorum {
		return
	}
	if !r.poll.isComplete {
		r.poll.isComplete, r.poll.completionTime, r.poll.certifiedView = true, r.loop.Elapsed(), certifiedView
	}
	// The others lack a quorum if over a third abstain, or if a quorum is blocked in a view that has
	// not changed since the previous poll: then abstaining and silent members exceed a third together.
	isStalled := r.previousPoll != nil && r.previousPoll.certifiedView == certifiedView && blockedCount >= quorum
	mustResume := r.isMember() && (abstainingCount > r.committeeSize-quorum || isStalled)
	// This validator's own log may be old, so the first poll waits for a quorum without it.
	if r.voter.horizon == unknownHorizon && (len(r.poll.responders) >= quorum || r.previousPoll != nil || mustResume) {
		r.reportedView = certifiedView
		r.voter.setHorizon(certifiedView)
	}
	r.voter.isResumed = mustResume
}
