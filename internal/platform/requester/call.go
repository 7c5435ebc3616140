package requester

import "time"

// Call is the request for one item. Its methods do nothing on a nil Call, or after it has ended.
type Call[P comparable] struct {
	// ListPeers returns the peers that should have the item, in descending preference. ListFallback, if set, returns
	// further ones that may. Both run for each attempt, and the Requester does not modify their results.
	ListPeers, ListFallback func() []P
	// Send sends the request to peer.
	Send func(peer P)
	// OnRetry, if set, runs before each attempt but the first. It may end the call, or change Size.
	OnRetry func()
	// Size is the expected size of the response, or 0 if its transfer time is negligible.
	Size int

	requester    *Requester[P] // Nil unless the call is open.
	reservedSize int
	attempts     map[P]attempt
	attemptCount int
	sendTime     time.Duration // Of the latest attempt.
	awaitedPeer  P
	isAwaiting   bool
	cancelTimer  func()
}

// attempt sums up a call's requests to one peer.
type attempt struct {
	number, count int // number is Call.attemptCount after the latest request.
	// startTime and startSize are of the first unanswered request, and sendTime of the latest.
	startTime, sendTime time.Duration
	startSize           int
	isOpen, isAccepted  bool
}

// IsOpen reports whether c has started and not ended.
func (c *Call[P]) IsOpen() bool { return c != nil && c.requester != nil }

// IsAwaiting reports whether the next attempt waits for the response of peer.
func (c *Call[P]) IsAwaiting(peer P) bool { return c.IsOpen() && c.isAwaiting && c.awaitedPeer == peer }

// Complete ends c with a valid response of size bytes from peer.
func (c *Call[P]) Complete(peer P, size int) {
	if !c.IsOpen() {
		return
	}
	if r, answered := c.requester, c.attempts[peer]; answered.isOpen {
		latency := r.loop.Elapsed() - answered.startTime
		if r.recordSuccess(peer, latency); r.latencies[0] == 0 && size > 0 {
			r.recordLatency(latency) // The first transfer is the only measure of the link.
		}
		r.window.observeResponse(size, answered.startSize, latency)
	}
	c.Cancel()
}

// Accept delays the next attempt by at least timeout, because peer has announced its response. It reports whether peer had
// an unanswered request that it had not accepted.
func (c *Call[P]) Accept(peer P, timeout time.Duration) bool {
	if !c.IsOpen() || !c.attempts[peer].isOpen || c.attempts[peer].isAccepted {
		return false
	}
	accepted := c.attempts[peer]
	accepted.isAccepted = true
	c.attempts[peer] = accepted
	c.awaitPeer(peer, max(timeout, c.requester.GetTimeout()))
	return true
}

// Refuse notes that peer is busy or lacks the item. It reports whether peer had an unanswered request.
func (c *Call[P]) Refuse(peer P) bool { return c.failAttempt(peer, 0) }

// Postpone is Refuse for a peer whose capacity several calls compete for. The next attempt starts MinTimeout after the
// refused one. With the back-off of Refuse, new calls would ask more often than those that have waited.
func (c *Call[P]) Postpone(peer P) {
	if isAwaited := c.IsAwaiting(peer); c.Refuse(peer) && isAwaited {
		c.scheduleRetry(max(c.sendTime+c.requester.MinTimeout-c.requester.loop.Elapsed(), 0))
	}
}

// Reject is Refuse for a response with invalid data.
func (c *Call[P]) Reject(peer P) bool { return c.failAttempt(peer, invalidDataPenalty) }

// Abandon is Cancel, but the next call prefers another peer to the one that c waits for.
func (c *Call[P]) Abandon() {
	if c.IsOpen() && c.isAwaiting {
		c.requester.DemotePeer(c.awaitedPeer)
	}
	c.Cancel()
}

// Cancel ends c.
func (c *Call[P]) Cancel() {
	if c.IsOpen() {
		c.stopWaiting()
		c.requester.callCount--
		c.requester.pendingSize -= c.reservedSize
		c.requester = nil
	}
}

func (c *Call[P]) open(r *Requester[P]) {
	c.requester, c.attempts, c.cancelTimer = r, map[P]attempt{}, func() {}
	r.callCount++
}

func (c *Call[P]) failAttempt(peer P, penalty time.Duration) bool {
	if !c.IsOpen() || !c.attempts[peer].isOpen {
		return false
	}
	r, failed := c.requester, c.attempts[peer]
	failed.isOpen = false
	if c.Size == 0 { // A refusal overtakes large responses on a slow link.
		r.recordLatency(r.loop.Elapsed() - failed.sendTime)
	}
	c.attempts[peer] = failed
	r.recordFailure(peer, penalty)
	if c.IsAwaiting(peer) {
		interval := min(r.RetryInterval<<min(failed.count-1, 16), r.MinTimeout)
		c.scheduleRetry(max(c.sendTime+interval-r.loop.Elapsed(), 0))
	}
	return true
}

func (c *Call[P]) sendNextAttempt() {
	if peer, isFound := c.requester.selectPeer(c, 0); isFound {
		c.sendAttempt(peer)
	} else {
		c.scheduleRetry(c.requester.MinTimeout)
	}
}

func (c *Call[P]) sendAttempt(peer P) {
	r, sent := c.requester, c.attempts[peer]
	r.pendingSize += c.Size - c.reservedSize
	c.reservedSize, c.sendTime, c.attemptCount = c.Size, r.loop.Elapsed(), c.attemptCount+1
	if !sent.isOpen {
		sent.startTime, sent.startSize = c.sendTime, r.window.receivedSize
	}
	sent.number, sent.count, sent.isOpen, sent.isAccepted = c.attemptCount, sent.count+1, true, false
	sent.sendTime = c.sendTime
	c.attempts[peer] = sent
	if r.getRecord(peer).class == classFailed && r.hasAnsweringPeer() {
		c.awaitPeer(peer, r.getBaseTimeout()) // The next attempt is more likely to succeed.
	} else {
		c.awaitPeer(peer, r.GetTimeout())
	}
	c.Send(peer)
}

func (c *Call[P]) awaitPeer(peer P, timeout time.Duration) {
	c.scheduleRetry(timeout)
	c.awaitedPeer, c.isAwaiting = peer, true
	c.requester.addPending(peer, 1)
}

func (c *Call[P]) stopWaiting() {
	if c.cancelTimer(); c.isAwaiting {
		c.isAwaiting = false
		c.requester.addPending(c.awaitedPeer, -1)
	}
}

func (c *Call[P]) scheduleRetry(delay time.Duration) {
	c.stopWaiting()
	c.cancelTimer = c.requester.loop.After(delay, func() {
		if c.isAwaiting {
			c.requester.recordTimeout(c.awaitedPeer)
		}
		if c.stopWaiting(); c.OnRetry != nil {
			c.OnRetry()
		}
		if c.IsOpen() {
			c.sendNextAttempt()
		}
	})
}
