package rootengine

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/requester"
	"github.com/salvora/salvora/protocol"
)

// maxResponsesPerTick bounds the responses to one peer's requests in one RootInterval.
const maxResponsesPerTick = 16

// fetcher requests the blocks and certificates that the chain lacks, and answers such requests.
type fetcher struct {
	*epochState
	heartbeats *heartbeatMonitor

	requester       *requester.Requester[protocol.ValidatorID]
	calls           []*requester.Call[protocol.ValidatorID] // Each asks for all missing items.
	cancelTimer     func()                                  // Nil unless an item is missing.
	lastSender      protocol.ValidatorID                    // Of a block.
	responseLimiter bounded.CostLimiter[protocol.ValidatorID]
}

func newFetcher(state *epochState, heartbeats *heartbeatMonitor) *fetcher {
	f := &fetcher{epochState: state, heartbeats: heartbeats, requester: requester.New[protocol.ValidatorID](state.loop, requester.Policy{FallbackPeriod: 2})}
	f.responseLimiter.BurstCost = state.parameters.RootInterval
	return f
}

// scheduleRequests starts or ends the calls. They start late because a certificate can overtake its relayed block.
func (f *fetcher) scheduleRequests() {
	if isMissing := len(f.chain.ListMissing()) > 0; isMissing && f.cancelTimer == nil {
		f.cancelTimer = f.startTimer(f.timeout.current/8, f.startCalls)
	} else if !isMissing && f.cancelTimer != nil {
		f.cancelTimer()
		for _, call := range f.calls {
			call.Complete(f.lastSender, 0)
		}
		f.cancelTimer, f.calls = nil, nil
	}
}

// startCalls asks the upcoming leaders, to which connections are open, and then any member: over a third of the committee
// is honest and has logged the missing item. A collector also asks two members at once. It needs no new connection for that,
// and the others depend on it.
func (f *fetcher) startCalls() {
	listLeaders := func() []protocol.ValidatorID { return f.heartbeats.selectLeaders(f.getRun(), successorCount+1) }
	f.startCall(func() []protocol.ValidatorID { return requester.ShufflePeers(f.loop, listLeaders(), f.self) })
	if members := requester.ShufflePeers(f.loop, f.peers, f.self); slices.Contains(listLeaders(), f.self) {
		f.startCall(func() []protocol.ValidatorID { return members[:len(members)/2] })
		f.startCall(func() []protocol.ValidatorID { return members[len(members)/2:] })
	}
}

func (f *fetcher) startCall(listPeers func() []protocol.ValidatorID) {
	call, isRetry := &requester.Call[protocol.ValidatorID]{ListPeers: listPeers}, false
	call.ListFallback = func() []protocol.ValidatorID { return requester.ShufflePeers(f.loop, f.peers, f.self) }
	call.Send = func(peer protocol.ValidatorID) {
		for _, request := range f.chain.ListMissing() {
			f.loop.Send(&request, peer)
		}
		if isRetry && f.chain.IsBehindFinalization() {
			f.application.ReportLag(peer)
		}
	}
	updateTimeout := func() { f.requester.MinTimeout, f.requester.MaxTimeout = f.timeout.current/2, f.timeout.current/2 }
	call.OnRetry = func() {
		if isRetry = true; f.isStopped() {
			call.Cancel()
		}
		updateTimeout()
	}
	updateTimeout()
	f.calls = append(f.calls, call)
	f.requester.Start(call)
}

func (f *fetcher) handleRequest(from protocol.ValidatorID, request *simplex.Request) {
	if !f.consumeQuota(from, 1) {
		return
	}
	if request.View > 0 {
		f.loop.Send(&simplex.Certificates{Epoch: f.chain.Epoch, Certificates: f.chain.GetHistory(request.View)}, from)
	} else if block := f.chain.FindBlock(request.Hash); block != nil {
		f.loop.Send(&simplex.BlockResponse{Block: block}, from)
	}
}

// consumeQuota reports whether a request from peer, which counts as responseCount responses, may be answered.
func (f *fetcher) consumeQuota(peer protocol.ValidatorID, responseCount int) bool {
	return f.responseLimiter.TryAddCost(peer, f.parameters.RootInterval*time.Duration(responseCount)/maxResponsesPerTick, f.loop.Elapsed())
}
