package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/service/mempool"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

const (
	// flushInterval is the shortest time between two batches of new transfers, so that they share messages
	// and signature batches under load. An idle client sends at once.
	flushInterval = 20 * time.Millisecond
	// scanInterval is the resolution of timeouts, retries and cancellation.
	scanInterval = 100 * time.Millisecond
	// The pause after a slow scan is scanPauseFactor times its duration, up to maxScanPause. Back-to-back
	// scans of a large backlog would leave no time for the responses that shrink it.
	scanPauseFactor = 8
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

	startTime time.Time
	isLapsed  bool // The shard's head has passed ValidUntil, so the status can no longer change.
	isParked  bool // Left unsent in the backlog of an overload, which only a full scan visits.
	wasSwept  bool // A sweep left the status open, because the payer has moved.
	attempt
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

	sender         *sender
	resends        resendBudget
	submissions    []*submission                   // In order of arrival, until a scan finds them committed or done.
	unparked       []*submission                   // The part of submissions that every scan visits.
	parkedGroups   map[resendGroup]bool            // Those with parked submissions.
	fullScanTime   time.Time                       // When the next full scan is due.
	uncommitted    map[protocol.Hash][]*submission // By body hash.
	unsettled      [][]*submission                 // By the destination that they wait for.
	overShareTimes map[protocol.Address]time.Time  // Of each payer's latest such refusal, for maxFIFOAge.
	settled        receipt.SettledPositions
	poller         headPoller
	sweeper        sweeper
}

func startTracker(ctx context.Context, c *Client, maxPending int) *tracker {
	maxPending = cmp.Or(maxPending, DefaultMaxPending)
	t := &tracker{
		ctx: ctx, client: c, maxPending: maxPending, slots: semaphore.NewWeighted(int64(maxPending)),
		inbox: newMailbox(maxPending), messages: make(chan *streamMessage, maxQueuedMessages), stopped: make(chan struct{}),
		resends: make(resendBudget), uncommitted: make(map[protocol.Hash][]*submission),
		overShareTimes: make(map[protocol.Address]time.Time), parkedGroups: make(map[resendGroup]bool),
		unsettled: make([][]*submission, c.shardCount), poller: headPoller{results: make(chan *Heads, maxPolls)},
	}
	t.sender, t.sweeper = newSender(ctx, c, t.messages), newSweeper(c.shardCount)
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
	// Exactly one of these channels is not nil.
	var ready <-chan struct{} = t.inbox.ready
	var pause <-chan time.Time
	for ; ; t.sendRequests() {
		select {
		case <-ready:
			ready, pause = nil, time.After(flushInterval)
			t.startSubmissions(t.inbox.takeAll(), time.Now())
		case <-pause:
			ready, pause = t.inbox.ready, nil
		case heads := <-t.poller.results:
			t.handleHeads(heads, time.Now())
		case result := <-t.sweeper.results:
			t.handleSweep(result, time.Now())
		case message := <-t.messages:
			t.handleMessage(message, time.Now())
		case <-scanTimer.C:
			scanTimer.Reset(t.runScan())
		case <-t.ctx.Done():
			t.inbox.close()
			for _, s := range slices.Concat(t.submissions, slices.Concat(t.unsettled...), t.inbox.takeAll()) {
				t.finishSubmission(s, ErrClosed)
			}
			return
		}
	}
}

// runScan returns the time until the next scan. A large backlog makes only the full scans rare, so it does not
// delay the timeouts and retries of other transfers.
func (t *tracker) runScan() time.Duration {
	start := time.Now()
	isFinished := func(s *submission) bool { return s.receipt.Status == StatusCommitted || t.finishIfCanceled(s) }
	isFull := len(t.parkedGroups) == 0 || !start.Before(t.fullScanTime)
	if isFull {
		t.submissions = slices.DeleteFunc(t.submissions, isFinished)
		clear(t.unparked)
		t.unparked = append(t.unparked[:0], t.submissions...)
		clear(t.parkedGroups)
	} else {
		t.unparked = slices.DeleteFunc(t.unparked, isFinished)
	}
	t.scanSubmissions(start)
	pause := min(max(scanInterval, scanPauseFactor*time.Since(start)), maxScanPause)
	if isFull && len(t.parkedGroups) > 0 {
		t.fullScanTime = time.Now().Add(pause)
		return scanInterval
	}
	return pause
}

func (t *tracker) scanSubmissions(now time.Time) {
	for shard, waiting := range t.unsettled {
		t.unsettled[shard] = slices.DeleteFunc(waiting, t.finishIfCanceled)
	}
	for group := range t.resends {
		t.resends.refundResends(group, resendsPerScan)
	}
	if t.sendBacklog(now) {
		t.poller.startPolls(t.ctx, t.client, now) // The heads tell which transfers have lapsed.
	}
	t.sender.scanStreams(now)
}

// handleSweep applies one batch of w, and queues the rest behind the other events.
func (t *tracker) handleSweep(w *sweep, now time.Time) {
	for _, s := range t.sweeper.takeBatch(w, now) {
		s.wasSwept = w.err == nil
		if result, err := w.classifySubject(&s.Subject); err == nil && !s.receipt.Done && !s.receipt.Status.IsProven() {
			t.applyResult(s, result, w.final)
		}
	}
}

func (t *tracker) startSubmissions(submissions []*submission, now time.Time) {
	submissions = slices.DeleteFunc(submissions, t.finishIfCanceled)
	for _, s := range submissions {
		t.uncommitted[s.BodyHash] = append(t.uncommitted[s.BodyHash], s)
		s.startTime = now
		t.sender.shards[s.receipt.Shard].arrivalCount++
	}
	t.submissions, t.unparked = append(t.submissions, submissions...), append(t.unparked, submissions...)
	t.sender.sendBatch(slices.DeleteFunc(submissions, func(s *submission) bool { return t.sender.shards[s.receipt.Shard].hasQueue }), now)
}

// finishIfCanceled reports whether s is done.
func (t *tracker) finishIfCanceled(s *submission) bool {
	if s.ctx.Err() != nil {
		t.finishSubmission(s, context.Cause(s.ctx))
	}
	return s.receipt.Done
}

func (t *tracker) handleMessage(message *streamMessage, now time.Time) {
	err, node := message.err, message.stream.node
	node.load.lastMessageTime = now
	if message.final != nil {
		t.applyHead(message.final, now)
		t.sender.recordReport(node, &message.final.Header, now)
	}
	for index := 0; index < len(message.events) && err == nil; index++ {
		event := &message.events[index]
		for _, s := range t.uncommitted[event.bodyHash] {
			if event.claim == nil {
				if err = t.applyProof(s, event, message.final); err == nil {
					t.sender.recordAnswer(s, node, now)
				}
			} else if s.isInFlight && s.node == node {
				err = t.applyClaim(s, event.claim, now)
			}
		}
	}
	if err != nil {
		t.failStream(message.stream, err, now)
	}
}

func (t *tracker) handleHeads(heads *Heads, now time.Time) {
	if t.poller.recordResult(heads) {
		for _, head := range heads.proofs {
			t.applyHead(head, now)
		}
	}
}

// sendRequests sends the queued attempts, and follows the heads while a committed transfer is unsettled.
func (t *tracker) sendRequests() {
	t.sender.flushStreams()
	if slices.ContainsFunc(t.unsettled, func(waiting []*submission) bool { return len(waiting) > 0 }) {
		t.poller.startPolls(t.ctx, t.client, time.Now())
	}
}

func (t *tracker) applyProof(s *submission, event *streamEvent, final *protocol.HeaderProof) error {
	result, err := event.verifyStatus(final, &s.Subject)
	if err != nil {
		return err
	}
	t.resends.recordProof(s.getResendGroup())
	t.applyResult(s, result, final)
	return nil
}

func (t *tracker) applyResult(s *submission, result receipt.Result, final *protocol.HeaderProof) {
	t.removeUncommitted(s)
	t.client.session.AddTokens(result.Tokens)
	if result.Status == StatusExpired && s.receipt.Reason != "" {
		result.Reason = fmt.Sprintf("%s (last refusal: %s)", result.Reason, s.receipt.Reason)
	}
	s.receipt.Status, s.receipt.Reason, s.receipt.Tokens = result.Status, result.Reason, result.Tokens
	if final.Header.Shard != s.receipt.Shard {
		s.receipt.Shard = final.Header.Shard
		t.client.session.RecordOwner(s.Payer, &final.Header)
	}
	s.receipt.Height, s.receipt.RootHeight = final.Header.Height, final.Root.Header.Height
	if result.Status != StatusCommitted {
		t.finishSubmission(s, nil)
		return
	}
	s.onReceipt(s.receipt)
	t.checkSettlement(s)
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
	s.node.load.refusalCount++
	s.scheduleRetry(now)
	if hint := time.Duration(claim.GetRetryAfterMs()) * time.Millisecond; hint > 0 {
		s.dueTime = now.Add(min(hint, maxRetryHint))
		if s.isQueued = claim.GetReason() == mempool.ReasonOverloaded.String(); s.isQueued {
			s.node.load.resumeTime = s.dueTime
		} else if claim.GetReason() == mempool.ReasonPayerOverShare.String() {
			t.overShareTimes[s.Payer] = now
		}
	}
	return nil
}

func (s *submission) scheduleRetry(now time.Time) {
	s.endAttempt()
	s.dueTime = now.Add(computeRetryDelay(s.attemptCount))
}

func (t *tracker) applyHead(proof *protocol.HeaderProof, now time.Time) {
	head := &proof.Header
	t.sender.shards[head.Shard].recordHead(head, now)
	if !t.settled.AddProof(proof) {
		return
	}
	waiting := t.unsettled[head.Shard]
	t.unsettled[head.Shard] = nil
	for _, s := range waiting {
		t.checkSettlement(s)
	}
}

func (t *tracker) checkSettlement(s *submission) {
	if destination, isUnsettled := receipt.FindUnsettled(s.receipt.Tokens, t.settled.Get); isUnsettled {
		t.unsettled[destination] = append(t.unsettled[destination], s)
		return
	}
	s.receipt.Status = StatusSettled
	t.finishSubmission(s, nil)
}

// failStream moves the submissions of a broken or lying stream to other nodes.
func (t *tracker) failStream(failed *stream, err error, now time.Time) {
	if !t.sender.closeStream(failed) {
		return
	}
	t.client.directory.penalize(failed.node, conditionFailed, now)
	reason := failed.node.describeError(err)
	for _, s := range t.submissions {
		if s.node == failed.node && s.isInFlight {
			s.scheduleRetry(now)
			if s.receipt.Status == StatusUnknown {
				s.receipt.Reason = reason
			}
		}
	}
}

// removeUncommitted does not modify the list in place, because handleMessage may be iterating over it.
func (t *tracker) removeUncommitted(s *submission) {
	s.endAttempt()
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
