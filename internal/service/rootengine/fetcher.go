package rootengine

import (
	"slices"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/protocol"
)

// maxResponsesPerTick bounds the responses to one peer's requests in one RootInterval.
const maxResponsesPerTick = 16

// randomAttemptPeriod is the number of attempts of which one may open connections.
const randomAttemptPeriod = 4

// fetcher requests the blocks and certificates that the chain lacks, and answers such requests.
type fetcher struct {
	*epochState
	heartbeats *heartbeatMonitor

	attemptCount   int
	cancelTimer    func()
	responseCounts map[protocol.ValidatorID]int
}

// scheduleRequests starts or stops the request timer. The first attempt is delayed because a
// certificate can overtake its relayed block.
func (f *fetcher) scheduleRequests() {
	if isMissing := len(f.chain.ListMissing()) > 0; isMissing && f.cancelTimer == nil {
		f.cancelTimer = f.startTimer(f.timeout.current/8, f.sendRequests)
	} else if !isMissing && f.cancelTimer != nil {
		f.cancelTimer()
		f.cancelTimer, f.attemptCount = nil, 0
	}
}

// sendRequests asks one upcoming leader, to which a connection is open. Some attempts add two random members,
// because over a third of the committee is honest and has logged the missing item. All attempts of a collector
// do: it needs no new connection for that, and the others depend on it.
func (f *fetcher) sendRequests() {
	leaders := f.heartbeats.selectLeaders(f.getRun(), successorCount+1)
	isCollector := slices.Contains(leaders, f.self)
	recipients := f.appendRandom(nil, slices.DeleteFunc(leaders, func(id protocol.ValidatorID) bool { return id == f.self }))
	if isCollector || (f.attemptCount+1)%randomAttemptPeriod == 0 {
		recipients = f.appendRandom(f.appendRandom(recipients, f.peers), f.peers)
	}
	for _, request := range f.chain.ListMissing() {
		f.loop.Send(&request, recipients...)
	}
	f.attemptCount++
	f.cancelTimer = f.startTimer(f.timeout.current/2, f.sendRequests)
	if f.chain.IsBehindFinalization() && f.attemptCount > 1 && len(recipients) > 0 {
		f.application.ReportLag(recipients[len(recipients)-1])
	}
}

func (f *fetcher) appendRandom(list, candidates []protocol.ValidatorID) []protocol.ValidatorID {
	if len(candidates) == 0 {
		return list
	}
	return appendDistinct(list, candidates[f.loop.Random().IntN(len(candidates))])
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
	f.responseCounts[peer] += responseCount
	return f.responseCounts[peer] <= maxResponsesPerTick
}
