package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/requester"
	"github.com/salvora/salvora/protocol"
)

const (
	// acceptTimeoutRounds is the wait, in root intervals, for a member to accept a request.
	acceptTimeoutRounds = 2
	// resultTimeoutRounds is the wait for the result of an accepted request. It doubles with each
	// member that accepts, up to maxTimeoutDoublings times.
	resultTimeoutRounds = 6
	maxTimeoutDoublings = 2
	// balanceTimeoutRounds replaces both for a balance or payees, which are cheap to request again.
	balanceTimeoutRounds = 4
	// maxRefusals is the number of members that must refuse a call before it fails.
	maxRefusals   = 4
	retryInterval = 25 * time.Millisecond
	// maxDeferredBytes bounds the answers that wait for their root block.
	maxDeferredBytes = 16 << 20
)

// router sends this node's calls to members of the owning committees, this node included, and tries
// another member after silence, a refusal or an invalid answer.
type router struct {
	Config
	roots  *rootHistory
	server *server

	quota  *bounded.Quota
	routes []route // By shard.
	calls  []*call // In arrival order.
	byID   map[uint64]*call
	timer  ScanTimer

	deferred      []deferredAnswer
	deferredBytes int
}

// call is a client's request in progress.
type call struct {
	Request
	caller Caller
	// onResponse takes the result of a read, or returns why it is invalid.
	onResponse func(*Response) error
	onFailure  func(error)
	// onSlotChange, if set, moves the work for accounts that have left Shard to new calls.
	onSlotChange func(*protocol.SlotMap)

	release  func()
	deadline time.Duration
	attempts requester.Call[protocol.ValidatorID]
	member   protocol.ValidatorID // Of the latest attempt.
	// seat selects the first member of a bulk read.
	seat                          int
	refusers                      []protocol.ValidatorID
	acceptCount                   int
	isSent, isAccepted, isRefused bool // Of the latest attempt.
	isDone                        bool

	download         *download              // Of OperationChunk, once its header is known.
	verifyingMembers []protocol.ValidatorID // Those with a chunk in a background check.
}

// deferredAnswer is a peer's message whose root block has not arrived here.
type deferredAnswer struct {
	rootHeight protocol.RootHeight
	size       int
	retry      func()
}

func newRouter(config Config, roots *rootHistory, server *server) *router {
	r := &router{
		Config: config, roots: roots, server: server,
		quota:  bounded.NewEvictingQuota(maxReadWeight),
		routes: make([]route, config.Parameters.ShardCount),
		byID:   make(map[uint64]*call),
	}
	r.timer = ScanTimer{Loop: config.Loop, Scan: r.scanCalls}
	return r
}

// startCall routes c for at most c.Timeout. It may call c.onFailure before it returns.
func (r *router) startCall(c *call) {
	c.After, c.SlotVersion = receipt.SelectTokens(c.After, c.Shard), r.roots.getState().Slots.Version
	c.Client = c.caller.ID
	onEvict := func() {
		r.failCall(c, fmt.Errorf("%w: the node is at its limit of reads, and this client has the most; retry with fewer", ErrBusy))
	}
	var err error
	if c.release, err = r.reserveWeight(r.quota, r.Self, &c.Request, onEvict); err != nil {
		c.isDone = true
		c.onFailure(err)
		return
	}
	c.ID, c.deadline = r.Loop.Random().Uint64(), r.Loop.Elapsed()+min(c.Timeout, MaxTimeout)
	if c.Operation.isBulkRead() {
		// Only the client can verify blocks, so a repeated read must be able to reach another member. So must a new download.
		c.seat = r.Loop.Random().IntN(protocol.MaxCommitteeSize)
	}
	c.MinHeight = max(c.MinHeight, r.roots.getState().GetHead(c.Shard).Height)
	if c.Operation == OperationChunk {
		c.download = r.openDownload(c)
	}
	r.calls, r.byID[c.ID] = append(r.calls, c), c
	r.timer.Schedule()
	c.attempts.ListPeers = func() []protocol.ValidatorID { return r.listMembers(c) }
	c.attempts.Send = func(member protocol.ValidatorID) { r.sendCall(c, member) }
	c.attempts.OnRetry = func() {
		if !c.isRefused {
			c.download.removeHolder(c.member, 1)
		}
	}
	r.getRoute(c.Shard).requester.Start(&c.attempts)
}

func (r *router) finishCall(c *call) {
	if !c.isDone {
		c.isDone = true
		c.release()
		c.attempts.Cancel()
		delete(r.byID, c.ID)
	}
}

func (r *router) failCall(c *call, err error) {
	r.finishCall(c)
	c.onFailure(err)
}

func (r *router) getRemainingTime(c *call) time.Duration { return max(c.deadline-r.Loop.Elapsed(), 0) }

func (r *router) sendCall(c *call, member protocol.ValidatorID) {
	request := c.Request
	request.Timeout = r.getRemainingTime(c)
	c.member, c.isSent, c.isAccepted, c.isRefused = member, true, false, false
	c.download.useHolder(member)
	if member != r.Self {
		r.Loop.Send(&request, member)
	} else if err := r.server.handleRequest(r.Self, &request); err != nil {
		panic(fmt.Sprintf("query: the caller did not validate its request: %v", err))
	}
}

// listMembers returns the choices for the next attempt of c. It falls back on this node, whose server refuses what it cannot serve.
func (r *router) listMembers(c *call) []protocol.ValidatorID {
	members := r.getRoute(c.Shard).members
	isUntried := func(id protocol.ValidatorID) bool { return !c.isSent || c.member != id }
	if holder, found := c.download.findHolder(isUntried); found {
		return []protocol.ValidatorID{holder}
	}
	isServed := isUntried(r.Self) && len(c.refusers) == 0 && r.server.canServe(&c.Request) && (c.Operation == OperationChunk || slices.Contains(members, r.Self))
	if isServed || !slices.ContainsFunc(members, r.isDialable) {
		return []protocol.ValidatorID{r.Self}
	}
	members = slices.DeleteFunc(slices.Clone(members), func(id protocol.ValidatorID) bool { return !r.isDialable(id) })
	if c.Operation.isBulkRead() && !c.isSent {
		return members[c.seat%len(members):][:1]
	}
	if len(members) >= len(c.refusers)+maxRefusals { // In a smaller committee, the others may all be faulty.
		return slices.DeleteFunc(members, func(id protocol.ValidatorID) bool { return slices.Contains(c.refusers, id) })
	}
	return members
}

func (r *router) isDialable(member protocol.ValidatorID) bool {
	return member != r.Self && r.roots.getState().Validators[member].PeerAddress != ""
}

func (r *router) scanCalls() (hasCalls bool) {
	now := r.Loop.Elapsed()
	for _, c := range r.calls { // A callback may append to r.calls.
		switch {
		case c.isDone:
		case c.caller.hasLeft():
			r.failCall(c, context.Canceled)
		case now >= c.deadline:
			r.failCall(c, c.newTimeoutError())
		}
	}
	r.calls = slices.DeleteFunc(r.calls, func(c *call) bool { return c.isDone })
	return len(r.calls) > 0
}

func (c *call) getResultTimeout(round time.Duration) time.Duration {
	if !c.Operation.isBulkRead() {
		return balanceTimeoutRounds * round
	}
	return resultTimeoutRounds * round << min(c.acceptCount, maxTimeoutDoublings)
}

func (c *call) newTimeoutError() error {
	if c.acceptCount > 0 && c.Operation == OperationBalance {
		return fmt.Errorf("%w: shard %d did not reflect height %d and the %d `after` tokens within %v",
			receipt.ErrBehind, c.Shard, c.MinHeight, len(c.After), c.Timeout)
	}
	return fmt.Errorf("%w: no result from the committee of shard %d within %v", ErrUnavailable, c.Shard, c.Timeout)
}

func (r *router) handleResponse(from protocol.ValidatorID, response *Response) error {
	c := r.byID[response.ID]
	switch {
	case c == nil:
	case response.Result == ResultDone && c.Operation == OperationChunk && from != r.Self && len(response.Data) > 0:
		r.handleChunk(from, c, response)
	case response.Result == ResultDone:
		return r.handleResult(from, c, response)
	case from != c.member || c.isRefused:
	case response.Result != ResultAccepted:
		r.handleRefusal(c, response.Result)
	case !c.isAccepted:
		timeout := c.getResultTimeout(r.Parameters.RootInterval)
		if c.isAccepted = true; from == r.Self { // The local server is neither silent nor faulty.
			timeout = 2 * MaxTimeout
		}
		c.attempts.Accept(from, timeout)
		c.acceptCount++
	}
	return nil
}

func (r *router) handleRefusal(c *call, result Result) {
	if result == ResultNotServing {
		c.download.removeHolder(c.member, 1)
	} else {
		c.refusers = append(c.refusers, c.member)
	}
	if result == ResultPruned {
		c.download.removeHolder(c.member, 0)
	}
	c.isRefused = true
	if c.attempts.Refuse(c.member); len(c.refusers) >= maxRefusals {
		r.failCall(c, fmt.Errorf("%w: the committee of shard %d refused the request %d times", result.getError(), c.Shard, len(c.refusers)))
	}
}

// handleResult takes the result of a read from any member that was asked.
func (r *router) handleResult(from protocol.ValidatorID, c *call, response *Response) error {
	var final *protocol.HeaderProof
	switch {
	case c.Operation == OperationBalance && response.Balance != nil:
		final = &response.Balance.Final
	case c.Operation == OperationPayees && response.Payees != nil:
		final = &response.Payees.Final
	}
	err := r.processAnswer(from, response, final, func() error {
		if c.isDone {
			return nil
		}
		if err := c.onResponse(response); err != nil {
			return err
		}
		if c.download.addHolder(from); from != r.Self && !c.Operation.isBulkRead() { // Blocks are not verified here.
			c.attempts.Complete(from, 0)
		}
		r.finishCall(c)
		return nil
	})
	if err != nil && c.attempts.Reject(from) && from == c.member {
		r.handleRefusal(c, ResultNotServing)
	}
	return err
}

// processAnswer calls process once final, which is nil or a part of message, is known to be final (S4).
// If the peer is ahead, that is after a later root block; an invalid answer then counts as silence.
func (r *router) processAnswer(from protocol.ValidatorID, message host.Message, final *protocol.HeaderProof, process func() error) error {
	if final == nil || from == r.Self {
		return process()
	}
	switch err := r.roots.adoptProof(final); {
	case err == nil:
		return process()
	case errors.Is(err, errFutureRoot):
		answer := deferredAnswer{rootHeight: final.Root.Header.Height, retry: func() {
			if err := r.processAnswer(from, message, final, process); err != nil {
				r.Loop.Logger().Debug("invalid deferred answer", "peer", from, "error", err)
			}
		}}
		answer.size = codec.MeasureSize(message)
		r.deferAnswer(answer)
	case !errors.Is(err, errMissingRoot):
		return err
	}
	return nil
}

// deferAnswer keeps the answers sorted by root height and evicts the highest, so that invented heights
// cannot displace true ones.
func (r *router) deferAnswer(answer deferredAnswer) {
	index, _ := slices.BinarySearchFunc(r.deferred, answer.rootHeight, func(other deferredAnswer, height protocol.RootHeight) int {
		return cmp.Or(cmp.Compare(other.rootHeight, height), -1)
	})
	r.deferred, r.deferredBytes = slices.Insert(r.deferred, index, answer), r.deferredBytes+answer.size
	for last := len(r.deferred) - 1; r.deferredBytes > maxDeferredBytes; last-- {
		r.deferredBytes -= r.deferred[last].size
		r.deferred = slices.Delete(r.deferred, last, last+1)
	}
}

func (r *router) observeRoot() {
	for len(r.deferred) > 0 && r.deferred[0].rootHeight <= r.roots.getState().Height {
		answer := r.deferred[0]
		r.deferred[0], r.deferred, r.deferredBytes = deferredAnswer{}, r.deferred[1:], r.deferredBytes-answer.size
		answer.retry()
	}
}
