package client

import (
	"context"
	"slices"
	"time"

	"github.com/salvora/salvora/protocol"
)

const (
	// overtakenRounds is the wait, in root intervals, for a node whose transfer was overtaken by later ones.
	overtakenRounds = 2
	// recoveryRounds is the time after a stall in which members, not the client, resend the backlog.
	recoveryRounds = 8
	// latencyTimeoutFactor times a shard's latency is its answer timeout, between directory.answerTimeout and
	// maxTimeoutFactor times that.
	latencyTimeoutFactor = 3
	maxTimeoutFactor     = 4
)

// attempt is the latest transmission of a submission.
type attempt struct {
	window       *congestionWindow
	node         *endpoint
	isInFlight   bool // The attempt awaits an answer until dueTime; otherwise the next attempt awaits dueTime.
	isOvertaken  bool
	isQueued     bool // The attempt was refused because the committee is overloaded.
	isProbe      bool // The submission was resent during a stall, to test another node.
	attemptCount int
	sendTime     time.Time
	dueTime      time.Time
}

func (a *attempt) endAttempt() {
	if a.isInFlight {
		a.isInFlight = false
		a.node.load.inFlightCount--
		a.window.inFlightCount--
	}
}

// sender chooses the node and the timeout of each attempt. It runs on the tracker's goroutine.
type sender struct {
	nodes      *directory
	round      time.Duration
	openStream func(*endpoint) *stream

	streams   map[*endpoint]*stream
	unflushed []*stream
	shards    []shardProgress
}

func newSender(ctx context.Context, c *Client, messages chan<- *streamMessage) *sender {
	return &sender{
		nodes: c.directory, round: c.directory.getRound(),
		openStream: func(node *endpoint) *stream {
			return openStream(ctx, node, c.directory.answerTimeout, c.verifier, messages)
		},
		streams: make(map[*endpoint]*stream), shards: make([]shardProgress, c.shardCount),
	}
}

// sendBatch makes the next attempt of each submission that its shard can take, and returns their number.
// Those of one shard share a message.
func (d *sender) sendBatch(submissions []*submission, now time.Time) (sentCount int) {
	placements := make([]*placement, len(d.shards))
	for _, s := range submissions {
		shard := s.receipt.Shard
		if placements[shard] == nil {
			placements[shard] = d.computePlacement(shard, now)
		}
		if s.isProbe || s.isLapsed || !placements[shard].isPaused && d.shards[shard].window.countFree() > 0 {
			d.sendAttempt(s, d.selectNode(s, placements[shard], now), now)
			sentCount++
		}
	}
	return sentCount
}

// computePlacement pauses each member by its own refusals, so that a lying one cannot pause the shard.
func (d *sender) computePlacement(shard protocol.ShardID, now time.Time) *placement {
	active := d.nodes.listActive(shard, now)
	accepting := slices.DeleteFunc(slices.Clone(active), func(node *endpoint) bool { return now.Before(node.load.resumeTime) })
	batch := selectPlacement(accepting, max(d.round*2/3, d.shards[shard].latency/5), now)
	batch.isPaused = len(active) > 0 && len(accepting) == 0
	for _, node := range batch.lagging {
		d.nodes.penalize(node, conditionSlow, now)
	}
	return &batch
}

// selectNode sends at most one transfer of a batch through an entry node, which may be a weak machine.
func (d *sender) selectNode(s *submission, batch *placement, now time.Time) (node *endpoint) {
	switch {
	case batch.target == nil || isEntryAttempt(s.attemptCount) && !batch.hasUsedEntry:
		node, batch.hasUsedEntry = d.nodes.selectEntry(s.node, now), true
	case s.attemptCount == 0 && len(batch.trials) > 0:
		node, batch.trials = batch.trials[0], batch.trials[1:]
	case batch.target == s.node:
		node = d.nodes.selectNode(s.receipt.Shard, 0, s.node, now)
	default:
		node = batch.target
	}
	return node
}

// sendAttempt queues s for node until flushStreams.
func (d *sender) sendAttempt(s *submission, node *endpoint, now time.Time) {
	s.attempt = attempt{node: node, isInFlight: true, isProbe: s.isProbe, attemptCount: s.attemptCount + 1, sendTime: now}
	s.dueTime = now.Add(d.computeTimeout(s))
	node.load.shard = s.receipt.Shard
	node.load.inFlightCount++
	s.window = &d.shards[s.receipt.Shard].window
	s.window.inFlightCount++
	open := d.streams[node]
	if open == nil {
		open = d.openStream(node)
		d.streams[node] = open
	}
	if len(open.unsent) == 0 {
		d.unflushed = append(d.unflushed, open)
	}
	open.useTime, open.unsent = now, append(open.unsent, s)
}

func (d *sender) flushStreams() {
	for _, open := range d.unflushed {
		open.queue.put(open.unsent...)
		clear(open.unsent)
		open.unsent = open.unsent[:0]
	}
	d.unflushed = d.unflushed[:0]
}

func (d *sender) computeTimeout(s *submission) time.Duration {
	minTimeout := d.nodes.answerTimeout << min(s.attemptCount-1, 1)
	return min(max(latencyTimeoutFactor*d.shards[s.receipt.Shard].latency, minTimeout), maxTimeoutFactor*d.nodes.answerTimeout)
}

// checkTimeout ends the attempt of s if it is overdue. That is sooner if it is overtaken: other nodes have
// proved transfers that were sent a round later, and its own node has fallen silent.
// While no node proves later transfers, the committee is probably stalled, and one attempt ends in each round.
func (d *sender) checkTimeout(s *submission, now time.Time) {
	progress := &d.shards[s.receipt.Shard]
	isNodeSilent := !s.node.load.answeredTime.After(s.sendTime) && now.Sub(s.node.load.lastMessageTime) > overtakenRounds*d.round
	isOvertaken := isNodeSilent && progress.answeredTime.Sub(s.sendTime) > d.round
	if isOvertaken != s.isOvertaken {
		s.isOvertaken, s.dueTime = isOvertaken, s.sendTime.Add(d.computeTimeout(s))
		if early := now.Add(overtakenRounds * d.round); isOvertaken && early.Before(s.dueTime) {
			s.dueTime = early
		}
	}
	if now.Before(s.dueTime) {
		return
	}
	if progress.answeredTime.Before(s.sendTime) {
		progress.window.recordStall(now, d.nodes.answerTimeout)
		progress.stallTime = now
		if now.Sub(progress.probeTime) < d.round {
			return
		}
		progress.probeTime, s.isProbe = now, true
	} else if !isOvertaken && now.Sub(progress.stallTime) < recoveryRounds*d.round {
		return
	}
	switch s.endAttempt(); {
	case isOvertaken && now.Sub(s.node.load.lastMessageTime) > penaltyDuration:
		d.nodes.penalize(s.node, conditionFailed, now)
	case isOvertaken:
		s.node.load.answeredTime = time.Time{} // The node must pass a trial again.
		d.nodes.penalize(s.node, conditionSlow, now)
	case s.attemptCount == 1: // Repeated timeouts point to a slow committee, not to one slow node.
		d.nodes.penalize(s.node, conditionSlow, now)
	}
}

// recordReport notes that node has sent proofs against header, which must be recorded in shards.
func (d *sender) recordReport(node *endpoint, header *protocol.ShardHeader, now time.Time) {
	if header.Shard != node.load.shard {
		return // The node has routed the transfer, which takes longer.
	}
	lag := d.shards[header.Shard].computeLag(header.Height, now)
	if !node.load.hasRecentAnswer(now) {
		node.load.lag = lag
	}
	addSample(&node.load.lag, lag)
}

// recordAnswer notes that node has proved the status of s. A resend says little about its node, because an
// earlier attempt may have delivered the transfer.
func (d *sender) recordAnswer(s *submission, node *endpoint, now time.Time) {
	progress := &d.shards[s.receipt.Shard]
	progress.window.recordProof()
	if s.node != node {
		return
	}
	if s.attemptCount == 1 && s.sendTime.After(node.load.answeredTime) {
		node.load.answeredTime = s.sendTime
		addSample(&progress.latency, now.Sub(s.sendTime))
	}
	if (s.attemptCount == 1 || s.isProbe) && s.sendTime.After(progress.answeredTime) {
		progress.answeredTime = s.sendTime
	}
	if isEntryAttempt(s.attemptCount - 1) {
		for _, member := range d.nodes.listActive(s.receipt.Shard, now) {
			if !member.load.hasRecentAnswer(now) {
				d.nodes.penalize(member, conditionSlow, now)
			}
		}
	}
}

// closeStream reports whether closed was its node's current stream.
func (d *sender) closeStream(closed *stream) bool {
	closed.cancel()
	isCurrent := d.streams[closed.node] == closed
	if isCurrent {
		delete(d.streams, closed.node)
	}
	return isCurrent
}

// scanStreams runs once in each scanInterval.
func (d *sender) scanStreams(now time.Time) {
	for _, open := range d.streams {
		open.node.load.refusalCount = open.node.load.refusalCount * 9 / 10
		if now.Sub(open.useTime) > idleTimeout {
			d.closeStream(open)
		}
	}
}
