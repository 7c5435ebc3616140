package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/salvora/salvora/internal/receipt"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

const (
	// scanInterval is the resolution of timeouts, retries and cancellation.
	scanInterval = 100 * time.Millisecond
	// The pause after a slow scan is scanPauseFactor times its duration, up to maxScanPause. Back-to-back
	// scans of a large backlog would leave no time for the responses that shrink it.
	scanPauseFactor = 4
	maxScanPause    = 2 * time.Second
	// maxRetryHint bounds the delay that a node can impose.
	maxRetryHint = 5 * time.Second
	// maxQueuedMessages bounds the responses that wait for the tracker.
	maxQueuedMessages = 256
)

// submission is one Submit call. Streams read only encoding and after; the tracker owns the rest.
type submission struct {
	receipt.Subject
	encoding []byte
	after    []string

	ctx       context.Context
	onReceipt func(Receipt)
	receipt   Receipt

	node         *endpoint // Of the latest attempt.
	isInFlight   bool      // The attempt awaits an answer; otherwise the next attempt awaits dueTime.
	dueTime      time.Time
	attemptCount int
}

// tracker follows all submissions on one goroutine. A proof counts from whichever node it comes.
type tracker struct {
	ctx        context.Context // Ends at Close.
	client     *Client
	maxPending int
	slots      *semaphore.Weighted
	inbox      *mailbox
	messages   chan *streamMessage
	stopped    chan struct{}

	streams     map[*endpoint]*stream
	resends     resendBudget
	submissions []*submission
	uncommitted map[protocol.Hash][]*submission // By body hash.
	unsettled   [][]*submission                 // By the destination that they wait for.
	heads       []*protocol.ShardHeader         // The newest verified header of each shard, or nil.
}

func startTracker(ctx context.Context, c *Client, maxPending int) *tracker {
	maxPending = cmp.Or(maxPending, DefaultMaxPending)
	t := &tracker{
		ctx: ctx, client: c, maxPending: maxPending, slots: semaphore.NewWeighted(int64(maxPending)),
		inbox: newMailbox(maxPending), messages: make(chan *streamMessage, maxQueuedMessages), stopped: make(chan struct{}),
		streams: make(map[*endpoint]*stream), resends: make(resendBudget), uncommitted: make(map[protocol.Hash][]*submission),
		unsettled: make([][]*submission, c.shardCount), heads: make([]*protocol.ShardHeader, c.shardCount),
	}
	go t.run()
	return t
}

// enqueue is the only method that other goroutines call.
func (t *tracker) enqueue(s *submission) error {
	if !t.slots.TryAcquire(1) {
		return fmt.Errorf("%w: MaxPending is %d", ErrTooManyPending, t.maxPending)
	}
	if !t.inbox.put(s) {
		t.slots.Release(1)
		return ErrClosed
	}
	return nil
}

func (t *tracker) run() {
	defer close(t.stopped)
	scanTimer := time.NewTimer(scanInterval)
	defer scanTimer.Stop()
	for {
		select {
		case <-t.inbox.ready:
			now := time.Now()
			for _, s := range t.inbox.takeAll() {
				t.submissions, t.uncommitted[s.BodyHash] = append(t.submissions, s), append(t.uncommitted[s.BodyHash], s)
				t.checkSubmission(s, now)
			}
		case message := <-t.messages:
			t.handleMessage(message, time.Now())
		case <-scanTimer.C:
			start := time.Now()
			t.scanSubmissions(start)
			scanTimer.Reset(min(max(scanInterval, scanPauseFactor*time.Since(start)), maxScanPause))
		case <-t.ctx.Done():
			t.inbox.close()
			for _, s := range append(t.submissions, t.inbox.takeAll()...) {
				t.finishSubmission(s, ErrClosed)
			}
			return
		}
	}
}

func (t *tracker) scanSubmissions(now time.Time) {
	for group := range t.resends {
		t.resends.refundResends(group, resendsPerScan)
	}
	t.submissions = slices.DeleteFunc(t.submissions, func(s *submission) bool {
		t.checkSubmission(s, now)
		return s.receipt.Done
	})
	for shard, waiting := range t.unsettled {
		t.unsettled[shard] = slices.DeleteFunc(waiting, func(s *submission) bool { return s.receipt.Done })
	}
	for node, open := range t.streams {
		if now.Sub(open.useTime) > idleTimeout {
			open.cancel()
			delete(t.streams, node)
		}
	}
}

// checkSubmission ends s if its context has ended, and otherwise starts the attempt that is due.
func (t *tracker) checkSubmission(s *submission, now time.Time) {
	if s.ctx.Err() != nil {
		t.finishSubmission(s, context.Cause(s.ctx))
	}
	if s.receipt.Done || now.Before(s.dueTime) {
		return
	}
	nodes := t.client.directory
	// Repeated timeouts and late settlement point to a slow committee, not to one slow node.
	if s.isInFlight && s.attemptCount == 1 && s.receipt.Status != StatusCommitted {
		nodes.penalize(s.node, conditionSlow, now)
	}
	if s.isInFlight = false; s.attemptCount > 0 && !t.resends.reserveResend(s.getResendGroup()) {
		return
	}
	s.node = nodes.selectNode(s.receipt.Shard, s.attemptCount, s.node, now)
	s.isInFlight, s.dueTime = true, now.Add(nodes.answerTimeout<<min(s.attemptCount, 1))
	s.attemptCount++
	open := t.streams[s.node]
	if open == nil {
		open = openStream(t.ctx, s.node, t.client.verifier, t.messages)
		t.streams[s.node] = open
	}
	open.useTime = now
	open.queue.put(s)
}

func (t *tracker) handleMessage(message *streamMessage, now time.Time) {
	err := message.err
	for index := 0; index < len(message.events) && err == nil; index++ {
		event := &message.events[index]
		for _, s := range t.uncommitted[event.bodyHash] {
			if event.proof != nil {
				err = t.applyProof(s, event.proof, message.final, now)
			} else if s.isInFlight && s.node == message.stream.node {
				err = t.applyClaim(s, event.claim, now)
			}
		}
	}
	for _, head := range message.heads {
		t.applyHead(head)
	}
	if message.final != nil {
		t.applyHead(&message.final.Header)
	}
	if err != nil {
		t.failStream(message.stream, err, now)
	}
}

func (t *tracker) applyProof(s *submission, proof *receipt.TransferProof, final *protocol.HeaderProof, now time.Time) error {
	result, err := proof.Verify(final, &s.Subject)
	if err != nil {
		return err
	}
	t.resends.refundResends(s.getResendGroup(), 1)
	t.removeUncommitted(s)
	t.client.session.AddTokens(result.Tokens)
	if result.Status == StatusExpired && s.receipt.Reason != "" {
		result.Reason = fmt.Sprintf("%s (last refusal: %s)", result.Reason, s.receipt.Reason)
	}
	s.receipt.Status, s.receipt.Reason, s.receipt.Tokens = result.Status, result.Reason, result.Tokens
	s.receipt.Height, s.receipt.RootHeight = final.Header.Height, final.Root.Header.Height
	if result.Status != StatusCommitted {
		t.finishSubmission(s, nil)
		return nil
	}
	s.onReceipt(s.receipt)
	s.isInFlight, s.dueTime = true, now.Add(t.client.directory.answerTimeout)
	t.checkSettlement(s)
	return nil
}

// applyClaim schedules the next attempt after an unproven status. It returns an error for a provable lie.
func (t *tracker) applyClaim(s *submission, claim *salvorav1.TransferEvent, now time.Time) error {
	switch claim.GetStatus() {
	case salvorav1.Status_STATUS_INVALID:
		// Submit has checked everything else that can make a transfer invalid.
		if err := s.receipt.Transfer.VerifySignature(); err != nil {
			s.receipt.Status, s.receipt.Reason = StatusInvalid, err.Error()
			t.finishSubmission(s, err)
			return nil
		}
		return errors.New("the node called a valid transfer invalid: " + claim.GetReason())
	case salvorav1.Status_STATUS_BUSY, salvorav1.Status_STATUS_REFUSED:
		s.receipt.Status, s.receipt.Reason = Status(claim.GetStatus()), receipt.SanitizeReason(claim.GetReason())
		s.onReceipt(s.receipt)
	}
	s.scheduleRetry(now.Add(min(time.Duration(claim.GetRetryAfterMs())*time.Millisecond, maxRetryHint)))
	return nil
}

func (s *submission) scheduleRetry(earliest time.Time) {
	s.isInFlight, s.dueTime = false, earliest.Add(computeRetryDelay(s.attemptCount))
}

func (t *tracker) applyHead(head *protocol.ShardHeader) {
	if known := t.heads[head.Shard]; known != nil && known.Height >= head.Height {
		return
	}
	waiting := t.unsettled[head.Shard]
	t.heads[head.Shard], t.unsettled[head.Shard] = head, nil
	for _, s := range waiting {
		if !s.receipt.Done {
			t.checkSettlement(s)
		}
	}
}

func (t *tracker) checkSettlement(s *submission) {
	getHead := func(shard protocol.ShardID) *protocol.ShardHeader { return t.heads[shard] }
	if destination, isUnsettled := receipt.FindUnsettled(s.receipt.Tokens, getHead); isUnsettled {
		t.unsettled[destination] = append(t.unsettled[destination], s)
		return
	}
	s.receipt.Status = StatusSettled
	t.finishSubmission(s, nil)
}

// failStream moves the submissions of a broken or lying stream to other nodes.
func (t *tracker) failStream(failed *stream, err error, now time.Time) {
	if failed.cancel(); t.streams[failed.node] != failed {
		return
	}
	delete(t.streams, failed.node)
	t.client.directory.penalize(failed.node, conditionFailed, now)
	reason := failed.node.describeError(err)
	for _, s := range t.submissions {
		if s.node == failed.node && s.isInFlight {
			if s.scheduleRetry(now); s.receipt.Status == StatusUnknown {
				s.receipt.Reason = reason
			}
		}
	}
}

// removeUncommitted does not modify the list in place, because handleMessage may be iterating over it.
func (t *tracker) removeUncommitted(s *submission) {
	switch list := t.uncommitted[s.BodyHash]; {
	case !slices.Contains(list, s):
	case len(list) == 1:
		delete(t.uncommitted, s.BodyHash)
	default:
		t.uncommitted[s.BodyHash] = slices.DeleteFunc(slices.Clone(list), func(other *submission) bool { return other == s })
	}
}

func (t *tracker) finishSubmission(s *submission, err error) {
	if s.receipt.Done {
		return
	}
	if !s.receipt.Status.IsProven() {
		t.removeUncommitted(s)
	}
	t.slots.Release(1)
	s.receipt.Done, s.receipt.Err = true, err
	s.onReceipt(s.receipt)
}
