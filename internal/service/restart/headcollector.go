package restart

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

const (
	// requestLifetime is the number of retry intervals after which a request that was not repeated expires.
	requestLifetime = 8
	// maxHeadCertificates bounds the positions in a result. The voters of any others are asked again.
	maxHeadCertificates = 16
)

// headCollector asks every validator for its position, on behalf of the validators that request it (S6).
//
// The requests of one retry interval share a batch, so a restart of all validators costs a linear number of messages and
// connections. A batch lasts as long as one of its requests, so a peer that changes its nonce delays no other.
type headCollector struct {
	*headTracker
	invalidVoters voting.InvalidVoters
	requests      map[protocol.ValidatorID]*collectedRequest
	batches       []*headBatch
	// answerDeadlines holds one for each validator that is missing in a batch, and was connected after its last vote.
	answerDeadlines map[protocol.ValidatorID]time.Duration
	isTicking       bool
	// dialTime is the time since which some batch has been open.
	dialTime, nextBatchTime time.Duration
}

type collectedRequest struct {
	nonce      protocol.Hash
	expiryTime time.Duration
	batch      *headBatch // May be nil.
	leafIndex  int
}

type headBatch struct {
	tree      *merkle.Tree
	wait      peerWait
	queryTime time.Duration
	// pushTime is the earliest for the next unrequested result, and pushedCount the length of the latest one's Awaited.
	pushTime    time.Duration
	pushedCount int
	registry    *protocol.Committee
	// received holds the votes that no element of collectors has yet. Those for a position that this validator lacks stay there.
	received   map[protocol.ValidatorID]*HeadVote
	collectors map[simplex.Position]*voting.Collector
	missing    []protocol.ValidatorID // The validators that have no vote in result.
	result     HeadResult             // Without the path.
}

func registerHeadCollector(tracker *headTracker) {
	c := &headCollector{headTracker: tracker, requests: map[protocol.ValidatorID]*collectedRequest{}, answerDeadlines: map[protocol.ValidatorID]time.Duration{}}
	host.Handle(c.loop, c.handleRequest)
	host.Handle(c.loop, c.handleVote)
}

// isPollNeeded is false while a quorum of the root confirms each start, so no peer can make the collectors of a running chain dial everybody.
func (c *headCollector) isPollNeeded() bool { return c.IsHalted() || c.engine.ProbeQuorum() }

func (c *headCollector) handleRequest(from protocol.ValidatorID, message *HeadRequest) error {
	if !c.isStarted {
		return nil
	}
	if c.chain.SubscribePeer(from, message.Position); c.getKnownPosition().IsBefore(message.Position) {
		c.chain.ReportLag(from)
	}
	request := c.requests[from]
	if request == nil || request.nonce != message.Nonce {
		if !c.isCollector(c.signer.ID()) || !c.isPollNeeded() { // An open request outlives the collector's epoch.
			return nil
		}
		request = &collectedRequest{nonce: message.Nonce}
		c.requests[from] = request
	}
	request.expiryTime = c.loop.Elapsed() + requestLifetime*c.getRetryInterval()
	if request.batch != nil {
		c.updateAwaited(request.batch) // A recheck must see the connections since the last tick.
	}
	if c.sendResult(from); !c.isTicking {
		c.isTicking = true
		c.loop.After(c.getRound()/4, c.runTick) // Validators that share a batch resume together.
	}
	return nil
}

func (c *headCollector) runTick() {
	now, isNeeded := c.loop.Elapsed(), c.isPollNeeded()
	maps.DeleteFunc(c.requests, func(_ protocol.ValidatorID, request *collectedRequest) bool {
		return !isNeeded || now > request.expiryTime
	})
	var unbatched []*collectedRequest
	isRequested := map[*headBatch]bool{}
	for _, id := range slices.Sorted(maps.Keys(c.requests)) {
		if request := c.requests[id]; request.batch == nil {
			unbatched = append(unbatched, request)
		} else {
			isRequested[request.batch] = true
		}
	}
	if c.batches = slices.DeleteFunc(c.batches, func(batch *headBatch) bool { return !isRequested[batch] }); len(c.batches) == 0 {
		c.dialTime, c.nextBatchTime = now, now
		clear(c.answerDeadlines)
	}
	// Each query of a collector that lags is answered with a proof, and a slow one would never get past those.
	isLagging := c.engine.GetNotarizedPosition().IsBefore(c.chain.GetProvedPosition())
	if len(unbatched) > 0 && !isLagging && now >= c.nextBatchTime {
		c.nextBatchTime = now + c.getRetryInterval()
		c.openBatch(unbatched)
	}
	for _, batch := range c.batches {
		if c.updateResult(batch); !isLagging && now >= batch.queryTime {
			batch.queryTime = now + c.getRetryInterval()
			first, _ := slices.BinarySearch(batch.missing, c.signer.ID()) // The collectors' first dials reach different validators.
			c.loop.Send(&HeadQuery{HeadSubject{batch.result.NonceRoot, c.engine.GetNotarizedPosition()}}, slices.Concat(batch.missing[first:], batch.missing[:first])...)
		}
	}
	if c.isTicking = len(c.requests) > 0; c.isTicking {
		c.loop.After(c.getRound(), c.runTick)
	}
}

func (c *headCollector) openBatch(requests []*collectedRequest) {
	dialTime := max(c.dialTime, c.loop.Elapsed()+c.getRound()-DialTimeout) // The first queries may cause dials too.
	batch := &headBatch{received: map[protocol.ValidatorID]*HeadVote{}}
	batch.wait = newPeerWait(dialTime, c.loop.Elapsed(), math.MaxInt64/2, c.getRound(), c.isFirstStart()) // answerDeadlines end it.
	var nonces []protocol.Hash
	for index, request := range requests {
		request.batch, request.leafIndex, nonces = batch, index, append(nonces, request.nonce)
	}
	batch.tree = merkle.NewTree(nonces)
	batch.result.NonceRoot = batch.tree.Root()
	c.batches = append(c.batches, batch)
}

func (c *headCollector) handleVote(from protocol.ValidatorID, vote *HeadVote) error {
	for _, batch := range c.batches {
		if _, isMissing := slices.BinarySearch(batch.missing, from); !isMissing || batch.result.NonceRoot != vote.Subject.NonceRoot {
			continue
		}
		if c.engine.GetNotarizedPosition().IsBefore(vote.Subject.Position) {
			c.chain.ReportLag(from)
		}
		isNew := batch.received[from] == nil
		if batch.received[from] = vote; isNew && len(batch.received) == len(batch.missing) {
			c.updateResult(batch)
		}
	}
	return nil
}

// aggregateVotes treats the claim of a later block like silence, until this validator holds that block.
func (c *headCollector) aggregateVotes(batch *headBatch) {
	state, result := c.chain.GetHead(), &batch.result
	if !hasKeysOf(batch.registry, state) {
		if batch.registry != nil { // A vote may have failed only because the head had other keys.
			c.invalidVoters = voting.InvalidVoters{}
		}
		batch.registry, batch.collectors = buildRegistryCommittee(state), map[simplex.Position]*voting.Collector{}
	} else if len(batch.received) == 0 {
		return
	}
	result.Certificates, result.Ahead = nil, nil
	for _, id := range slices.Sorted(maps.Keys(batch.received)) {
		vote, position := batch.received[id], batch.received[id].Subject.Position
		if c.engine.GetNotarizedPosition().IsBefore(position) {
			result.Ahead = truncateList(append(result.Ahead, id))
			continue
		}
		if batch.collectors[position] == nil {
			message := state.Network.HeadVoteMessage(result.NonceRoot, position.Epoch, position.View)
			batch.collectors[position] = c.invalidVoters.NewCollector(c.signer.BLS(), batch.registry, message)
		}
		batch.collectors[position].Add(id, vote.Signature)
		delete(c.answerDeadlines, id)
		delete(batch.received, id)
	}
	voters := map[protocol.ValidatorID]bool{}
	for index, position := range slices.SortedFunc(maps.Keys(batch.collectors), func(a, b simplex.Position) int {
		return cmp.Or(batch.collectors[b].Count()-batch.collectors[a].Count(), a.Compare(b))
	}) {
		if index >= maxHeadCertificates {
			delete(batch.collectors, position)
		} else if votes, isCertified := batch.collectors[position].Certify(1); isCertified {
			result.Certificates = append(result.Certificates, HeadCertificate{position, *votes})
			addVoters(voters, votes.Signers)
		}
	}
	batch.missing = listMissingVoters(state, voters)
}

func addVoters(voters map[protocol.ValidatorID]bool, signers protocol.Bitmap) {
	for id := range 8 * len(signers) {
		if signers.Has(id) {
			voters[protocol.ValidatorID(id)] = true
		}
	}
}

// updateAwaited gives each validator one AnswerTimeout, however many batches lack its vote. One that has sent a proof is not silent.
func (c *headCollector) updateAwaited(batch *headBatch) (isKnown bool) {
	now, expired := c.loop.Elapsed(), []protocol.ValidatorID(nil)
	batch.result.Awaited, isKnown = batch.wait.listAwaited(now, batch.missing, func(id protocol.ValidatorID) bool {
		switch deadline, isSet := c.answerDeadlines[id]; {
		case !c.config.isConnected(id) && now >= deadline: // Before that, a watchdog may be restarting a hung holder.
			delete(c.answerDeadlines, id)
		case !isSet || c.LacksBlocks() && c.config.isConnected(id):
			c.answerDeadlines[id] = now + AnswerTimeout
		case now >= deadline:
			expired = append(expired, id)
		}
		return now < c.answerDeadlines[id]
	})
	batch.result.Expired = expired
	batch.pushedCount = max(batch.pushedCount, len(batch.result.Awaited))
	return isKnown
}

// updateResult sends the result to the requesters of batch when it lists fewer awaited validators.
func (c *headCollector) updateResult(batch *headBatch) {
	c.aggregateVotes(batch)
	now, result := c.loop.Elapsed(), &batch.result
	if isKnown := c.updateAwaited(batch); !isKnown && result.Position == nil {
		return
	}
	if result.Position == nil {
		result.Position, batch.pushedCount = new(c.getKnownPosition()), math.MaxInt
	}
	if len(result.Awaited) < batch.pushedCount && (len(result.Awaited) == 0 || now >= batch.pushTime) {
		batch.pushTime, batch.pushedCount = now+c.getRetryInterval()/2, len(result.Awaited)
		for _, id := range slices.Sorted(maps.Keys(c.requests)) {
			if c.requests[id].batch == batch {
				c.sendResult(id)
			}
		}
	}
}

func (c *headCollector) sendResult(requester protocol.ValidatorID) {
	if request := c.requests[requester]; request.batch != nil && request.batch.result.Position != nil {
		result := request.batch.result
		result.Path = request.batch.tree.Prove(request.leafIndex)
		c.loop.Send(&result, requester)
	}
}
