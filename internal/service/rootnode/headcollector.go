package rootnode

import (
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

// requestLifetime is the number of retry intervals after which a request that was not repeated expires.
const requestLifetime = 8

// headCollector asks every validator to confirm its position, on behalf of the validators that request it (S6).
//
// The requests of one round share a batch, so a restart of all validators costs a linear number of messages and
// connections. A batch lasts as long as one of its requests, so a peer that changes its nonce delays no other.
type headCollector struct {
	*headTracker
	invalidVoters voting.InvalidVoters
	requests      map[protocol.ValidatorID]*collectedRequest
	batches       []*headBatch
	// ahead holds the validators whose latest answer claimed a later block.
	ahead     map[protocol.ValidatorID]bool
	isTicking bool
	// dialTime is the time since which some batch has been open.
	dialTime time.Duration
}

type collectedRequest struct {
	nonce protocol.Hash
	// startTime is when the first batch with nonce opened. A later position keeps it.
	startTime, expiryTime time.Duration
	batch                 *headBatch // nil until the next tick.
	leafIndex             int
}

type headBatch struct {
	subject   headSubject
	tree      *merkle.Tree
	votes     *voting.Collector
	wait      peerWait
	queryTime time.Duration
	// result is nil until wait is over, and lacks the path.
	result *headResult
}

func (c *headCollector) handleRequest(from protocol.ValidatorID, message *headRequest) error {
	if !c.engine.IsStarted() {
		return nil
	}
	if c.subscribePeer(from, message.Position); c.getKnownPosition().IsBefore(message.Position) {
		c.follower.observeLagHint(from)
	}
	if !c.isHalted() || !c.isCollector(c.signer.ID()) {
		return nil
	}
	request := c.requests[from]
	if request == nil || request.nonce != message.Nonce {
		request = &collectedRequest{nonce: message.Nonce}
		c.requests[from] = request
	}
	request.expiryTime = c.loop.Elapsed() + requestLifetime*c.getRetryInterval()
	if c.sendResult(from); !c.isTicking {
		c.isTicking = true
		c.loop.After(c.getRound()/4, c.runTick) // Validators that share a batch resume together.
	}
	return nil
}

func (c *headCollector) runTick() {
	now, position, isHalted := c.loop.Elapsed(), c.getKnownPosition(), c.isHalted()
	maps.DeleteFunc(c.requests, func(_ protocol.ValidatorID, request *collectedRequest) bool {
		return !isHalted || now > request.expiryTime
	})
	var unbatched []*collectedRequest
	isRequested := map[*headBatch]bool{}
	for _, id := range slices.Sorted(maps.Keys(c.requests)) {
		if request := c.requests[id]; request.batch == nil || request.batch.subject.Position != position {
			unbatched = append(unbatched, request)
		} else {
			isRequested[request.batch] = true
		}
	}
	if len(c.batches) == 0 {
		c.dialTime = now
	}
	c.batches = slices.DeleteFunc(c.batches, func(batch *headBatch) bool { return !isRequested[batch] })
	if len(unbatched) > 0 {
		c.openBatch(unbatched)
	}
	for _, batch := range c.batches {
		if now >= batch.queryTime {
			batch.queryTime = now + c.getRetryInterval()
			c.loop.Send(&headQuery{batch.subject}, slices.Clone(batch.wait.pending)...)
		}
		c.updateResult(batch)
	}
	if c.isTicking = len(c.requests) > 0; c.isTicking {
		c.loop.After(c.getRound(), c.runTick)
	} else {
		clear(c.ahead)
	}
}

func (c *headCollector) openBatch(requests []*collectedRequest) {
	state, position, batch := c.store.head.state, c.getKnownPosition(), new(headBatch)
	var nonces []protocol.Hash
	var startTime time.Duration
	for index, request := range requests {
		if request.batch == nil {
			request.startTime = c.loop.Elapsed()
		}
		request.batch, request.leafIndex = batch, index
		nonces, startTime = append(nonces, request.nonce), max(startTime, request.startTime)
	}
	batch.tree = merkle.NewTree(nonces)
	batch.subject = headSubject{batch.tree.Root(), position}
	message := state.Network.HeadVoteMessage(batch.subject.NonceRoot, position.Epoch, position.View)
	batch.votes = c.invalidVoters.NewCollector(c.signer.BLS(), buildRegistryCommittee(state), message)
	batch.wait = newPeerWait(c.dialTime, startTime, c.getRound(), c.isFirstStart(), listPolledValidators(state))
	c.batches = append(c.batches, batch)
}

func (c *headCollector) handleVote(from protocol.ValidatorID, vote *headVote) error {
	for _, batch := range c.batches {
		if batch.subject == vote.Subject && batch.votes.Add(from, vote.Signature) {
			delete(c.ahead, from)
			if batch.wait.recordAnswer(from); len(batch.wait.pending) == 0 {
				c.updateResult(batch)
			}
		}
	}
	return nil
}

// handleReport treats the claim of a later block like silence, until its evidence changes this validator's position.
func (c *headCollector) handleReport(from protocol.ValidatorID, report *headReport) {
	if len(c.batches) > 0 && c.getKnownPosition().IsBefore(report.Position) {
		c.ahead[from] = true
	}
}

// updateResult sends the first result of batch at once. A later one, with more votes, answers repeated requests.
func (c *headCollector) updateResult(batch *headBatch) {
	isFirst := batch.result == nil
	if isFirst && !batch.wait.isOver(c.loop.Elapsed(), c.isConnected) {
		return
	}
	if votes, isCertified := batch.votes.Certify(1); isCertified {
		ahead := slices.Sorted(maps.Keys(c.ahead))
		batch.result = &headResult{Subject: batch.subject, Votes: *votes, Ahead: truncateList(ahead)}
	}
	if isFirst {
		for _, id := range slices.Sorted(maps.Keys(c.requests)) {
			if c.requests[id].batch == batch {
				c.sendResult(id)
			}
		}
	}
}

func (c *headCollector) sendResult(requester protocol.ValidatorID) {
	request := c.requests[requester]
	if batch := request.batch; batch != nil && batch.result != nil && batch.subject.Position == c.getKnownPosition() {
		result := *batch.result
		result.Path = batch.tree.Prove(request.leafIndex)
		c.loop.Send(&result, requester)
	}
}
