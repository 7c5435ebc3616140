package simplex

import (
	"slices"
	"time"

	"github.com/salvora/salvora/protocol"
)

// maxResponsesPerTick bounds the responses to one peer's requests in one RootInterval.
const maxResponsesPerTick = 16

// fetcher requests the blocks and certificates that the last advance found missing.
type fetcher struct {
	*environment
	schedule   *schedule
	peers      []protocol.ValidatorID
	startTimer func(time.Duration, func()) (cancel func())

	// requests has at most one entry for each step of advance.
	requests       []Request
	isBehind       bool
	attemptCount   int
	cancelTimer    func()
	responseCounts map[protocol.ValidatorID]int
}

func newFetcher(i *instance) *fetcher {
	return &fetcher{
		environment: i.environment, schedule: i.schedule, peers: i.peers, startTimer: i.startTimer,
		responseCounts: map[protocol.ValidatorID]int{},
	}
}

func (f *fetcher) clearRequests() { f.requests = nil }

func (f *fetcher) addRequest(request Request) { f.requests = appendDistinct(f.requests, request) }

func (f *fetcher) hasRequest(request Request) bool { return slices.Contains(f.requests, request) }

// scheduleRequests starts or stops the request timer. The first attempt is delayed because a
// certificate can overtake its relayed block. isBehind means that a final block is missing.
func (f *fetcher) scheduleRequests(isBehind bool) {
	f.isBehind = isBehind
	if len(f.requests) > 0 && f.cancelTimer == nil {
		f.cancelTimer = f.startTimer(f.parameters.RootInterval/4, f.sendRequests)
	} else if len(f.requests) == 0 && f.cancelTimer != nil {
		f.cancelTimer()
		f.cancelTimer, f.attemptCount = nil, 0
	}
}

// sendRequests asks an upcoming leader, to which a connection is open. Retries add two random
// members: over a third of the committee is honest and has logged the missing item.
func (f *fetcher) sendRequests() {
	leaders := slices.DeleteFunc(f.schedule.selectLeaders(f.schedule.run, lookaheadRuns-1),
		func(id protocol.ValidatorID) bool { return id == f.signer.ID() })
	recipients := f.appendRandom(nil, leaders)
	if f.attemptCount > 0 {
		recipients = f.appendRandom(f.appendRandom(recipients, f.peers), f.peers)
	}
	for _, request := range f.requests {
		f.loop.Send(&request, recipients...)
	}
	f.attemptCount++
	f.cancelTimer = f.startTimer(f.parameters.RootInterval, f.sendRequests)
	if f.isBehind && f.attemptCount > 1 && len(recipients) > 0 {
		f.application.ReportLag(recipients[len(recipients)-1])
	}
}

func (f *fetcher) appendRandom(list, candidates []protocol.ValidatorID) []protocol.ValidatorID {
	if len(candidates) == 0 {
		return list
	}
	return appendDistinct(list, candidates[f.loop.Random().IntN(len(candidates))])
}

// consumeQuota reports whether a request from peer may be answered.
func (f *fetcher) consumeQuota(peer protocol.ValidatorID) bool {
	f.responseCounts[peer]++
	return f.responseCounts[peer] <= maxResponsesPerTick
}

func (f *fetcher) resetQuotas() { clear(f.responseCounts) }
