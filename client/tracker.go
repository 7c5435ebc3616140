package client

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/salvora/internal/retry"
	"github.com/salvora/salvora/protocol"
)

// maxQueuedTasks bounds the responses that wait for the tracker.
const maxQueuedTasks = 1024

// submission is one Submit call. Other goroutines read only Subject, Signed, encoding and after.
type submission struct {
	retry.Transfer
	encoding []byte
	after    []string

	ctx       context.Context
	onReceipt func(Receipt)

	group       *contextGroup // Nil after the last Receipt.
	groupIndex  int
	wasSearched bool // In the archive.
}

// contextGroup is the open submissions whose contexts end together.
type contextGroup struct {
	submissions []*submission
	stopWaiting func() bool
}

// tracker runs a retry.Tracker on one goroutine, and does its I/O on others.
type tracker struct {
	ctx       context.Context // Ends at Close.
	client    *Client
	startTime time.Time
	tasks     chan func()
	stopped   chan struct{}

	maxPending   int
	pendingCount atomic.Int64
	inboxMutex   sync.Mutex
	inbox        []*submission
	inboxSignal  chan struct{}

	core   *retry.Tracker
	unsent map[retry.NodeID][]*submission
	groups map[<-chan struct{}]*contextGroup // By the Done channel.

	pollDuration time.Duration
}

func startTracker(ctx context.Context, c *Client, maxPending int) *tracker {
	t := &tracker{
		ctx: ctx, client: c, startTime: time.Now(), tasks: make(chan func(), maxQueuedTasks), stopped: make(chan struct{}),
		maxPending: cmp.Or(maxPending, DefaultMaxPending), inboxSignal: make(chan struct{}, 1),
		unsent: make(map[retry.NodeID][]*submission), groups: make(map[<-chan struct{}]*contextGroup),
	}
	config := retry.Config{
		ShardCount: c.shardCount, RootInterval: c.genesis.Parameters.RootInterval, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		SendTransfers: t.queueTransfers, PollHeads: t.pollHeads, LookUpExpired: t.lookUpExpired,
		OnUpdate: func(transfer *retry.Transfer) { t.handleUpdate(transfer.Owner.(*submission)) },
	}
	config.Entries = c.directory.listEntryIDs()
	t.core = retry.NewTracker(config)
	go t.run()
	return t
}

// enqueue may be called from any goroutine.
func (t *tracker) enqueue(s *submission) error {
	t.inboxMutex.Lock()
	defer t.inboxMutex.Unlock()
	if t.ctx.Err() != nil {
		return context.Cause(t.ctx)
	}
	if t.pendingCount.Load() >= int64(t.maxPending) {
		return fmt.Errorf("%w: MaxPending is %d", ErrTooManyPending, t.maxPending)
	}
	t.pendingCount.Add(1)
	t.inbox = append(t.inbox, s)
	t.requestFlush()
	return nil
}

func (t *tracker) requestFlush() {
	select {
	case t.inboxSignal <- struct{}{}:
	default:
	}
}

// postTask runs task on the tracker's goroutine, unless the client closes first.
func (t *tracker) postTask(task func()) {
	select {
	case t.tasks <- task:
	case <-t.ctx.Done():
	}
}

func (t *tracker) getElapsed() time.Duration { return time.Since(t.startTime) }

// run flushes at once when the client is idle, and otherwise once in each retry.FlushInterval.
func (t *tracker) run() {
	defer close(t.stopped)
	timer := time.NewTimer(0)
	for signal := t.inboxSignal; ; {
		select {
		case task := <-t.tasks:
			task()
			continue
		case <-signal:
		case <-timer.C:
		case <-t.ctx.Done():
			t.startSubmissions()
			for _, group := range t.groups {
				t.cancelGroup(group)
			}
			return
		}
		for range len(t.tasks) { // An answer that has arrived must not count as overdue.
			(<-t.tasks)()
		}
		t.flushSubmissions()
		if signal = t.inboxSignal; t.core.CountOpen() > 0 {
			signal = nil
			timer.Reset(retry.FlushInterval)
		}
	}
}

func (t *tracker) flushSubmissions() {
	if t.startSubmissions(); t.core.CountOpen() == 0 {
		return
	}
	if committees := t.client.directory.takeNewMembers(time.Now()); committees != nil {
		t.core.SetEntries(t.client.directory.listEntryIDs())
		for shard, members := range committees {
			t.core.SetMembers(protocol.ShardID(shard), members)
		}
	}
	t.core.Flush(t.getElapsed())
	for id, submissions := range t.unsent {
		for len(submissions) > 0 {
			request := buildRequest(submissions)
			count := len(request.GetTransfers())
			go t.runBatch(t.client.directory.getEndpoint(id), request, submissions[:count])
			submissions = submissions[count:]
		}
	}
	clear(t.unsent)
}

func (t *tracker) startSubmissions() {
	t.inboxMutex.Lock()
	submissions := t.inbox
	t.inbox = make([]*submission, 0, len(submissions))
	t.inboxMutex.Unlock()
	now := t.getElapsed()
	for _, s := range submissions {
		group := t.groups[s.ctx.Done()]
		if group == nil {
			group = new(contextGroup)
			group.stopWaiting = context.AfterFunc(s.ctx, func() { t.postTask(func() { t.cancelGroup(group) }) })
			t.groups[s.ctx.Done()] = group
		}
		s.group, s.groupIndex, group.submissions = group, len(group.submissions), append(group.submissions, s)
		if t.core.AddTransfer(&s.Transfer, now); s.ctx.Err() != nil {
			t.cancelGroup(group)
		}
	}
}

func (t *tracker) cancelGroup(group *contextGroup) {
	for len(group.submissions) > 0 {
		s := group.submissions[0]
		t.core.CancelTransfer(&s.Transfer)
		t.finishSubmission(s, cmp.Or(context.Cause(s.ctx), context.Cause(t.ctx)))
	}
}

func (t *tracker) queueTransfers(node retry.NodeID, transfers []*retry.Transfer) {
	queued := t.unsent[node]
	for _, transfer := range transfers {
		queued = append(queued, transfer.Owner.(*submission))
	}
	t.unsent[node] = queued
}

// pollHeads adapts its timeout to the link: each poll allows twice the duration of the latest one that has ended.
func (t *tracker) pollHeads(node retry.NodeID, minHeight protocol.RootHeight) {
	startTime, timeout := time.Now(), min(2*max(t.client.directory.answerTimeout, t.pollDuration), batchTimeout)
	go func() {
		ctx, cancel := context.WithTimeout(t.ctx, timeout)
		defer cancel()
		heads, err := t.client.fetchHeads(ctx, t.client.directory.getEndpoint(node), minHeight, nil)
		t.client.verifier.probeFork(ctx, t.client.directory.getEndpoint(node), err)
		t.postTask(func() {
			if t.pollDuration = time.Since(startTime); err == nil {
				t.core.HandleHeads(node, heads.proofs, t.getElapsed())
			}
		})
	}()
}

func (t *tracker) handleUpdate(s *submission) {
	if s.Status.IsProven() && s.Status != StatusSettled {
		t.client.session.AddTokens(s.Tokens)
		if s.Final.Header.Shard != s.Shard {
			t.client.session.RecordOwner(s.Payer, &s.Final.Header)
		}
	}
	switch {
	case s.Status == StatusPruned && !s.wasSearched:
		s.wasSearched = true
		go t.searchArchive(s, s.Final, s.Watermark)
	case s.Status == StatusInvalid:
		t.finishSubmission(s, s.Signed.VerifySignature())
	case s.IsDone:
		t.finishSubmission(s, nil)
	default:
		s.sendReceipt(nil)
	}
}

func (t *tracker) searchArchive(s *submission, pruned *protocol.HeaderProof, watermark protocol.Timestamp) {
	archived := t.client.searchArchive(s.ctx, &s.Subject, pruned, watermark)
	t.postTask(func() {
		if s.group != nil {
			t.core.ReplaceResult(&s.Transfer, archived.Result, cmp.Or(archived.Final, pruned))
			t.requestFlush()
		}
	})
}

func (t *tracker) finishSubmission(s *submission, err error) {
	group := s.group
	lastIndex := len(group.submissions) - 1
	last := group.submissions[lastIndex]
	group.submissions[s.groupIndex], last.groupIndex = last, s.groupIndex
	group.submissions[lastIndex], s.group = nil, nil
	if group.submissions = group.submissions[:lastIndex]; lastIndex == 0 {
		group.stopWaiting()
		delete(t.groups, s.ctx.Done())
	}
	t.pendingCount.Add(-1)
	s.sendReceipt(err)
}

func (s *submission) sendReceipt(err error) {
	latest := Receipt{Transfer: s.Signed, Done: s.group == nil, Err: err, Shard: s.Shard, SettledRootHeight: s.SettledRootHeight}
	latest.setResult(s.Result, s.Final)
	s.onReceipt(latest)
}
