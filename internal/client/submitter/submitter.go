// Package submitter sends transfers in batches, and resends each until its end is proven. internal/retry makes the decisions.
package submitter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/client/reader"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/retry"
	"github.com/salvora/salvora/protocol"
)

// maxQueuedTasks bounds the responses that wait for the submitter.
const maxQueuedTasks = 1024

// ErrTooManyPending is client.ErrTooManyPending.
var ErrTooManyPending = errors.New("too many unresolved transfers")

// Observer gets the updates of one transfer, on the Submitter's goroutine.
type Observer interface {
	// HandleUpdate must not block or retain transfer. err is set with isDone if no proof has ended the transfer.
	HandleUpdate(transfer *retry.Transfer, isDone bool, err error)
}

// submission is one Submit call. Other goroutines read only Subject, Signed, encoding and after.
type submission struct {
	retry.Transfer
	encoding []byte
	after    []string

	ctx      context.Context
	observer Observer

	group       *contextGroup // Nil after the last update.
	groupIndex  int
	wasSearched bool // In the archive.
}

// contextGroup is the open submissions whose contexts end together.
type contextGroup struct {
	submissions []*submission
	stopWaiting func() bool
}

// Submitter runs a retry.Tracker on one goroutine, and does its I/O on others.
type Submitter struct {
	ctx       context.Context // Ends at Close.
	reader    *reader.Reader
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

	tokenChecks singleflight.Group
}

// Start returns a Submitter that runs until reads is closed.
func Start(reads *reader.Reader, maxPending int) *Submitter {
	t := &Submitter{
		ctx: reads.Nodes.Context, reader: reads, startTime: time.Now(), tasks: make(chan func(), maxQueuedTasks), stopped: make(chan struct{}),
		maxPending: maxPending, inboxSignal: make(chan struct{}, 1),
		unsent: make(map[retry.NodeID][]*submission), groups: make(map[<-chan struct{}]*contextGroup),
	}
	config := retry.Config{
		ShardCount: reads.ShardCount, RootInterval: reads.Genesis.Parameters.RootInterval, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		SendTransfers: t.queueTransfers, PollHeads: t.pollHeads, LookUpExpired: t.lookUpExpired,
		OnUpdate: func(transfer *retry.Transfer) { t.handleUpdate(transfer.Owner.(*submission)) },
	}
	config.Entries = reads.Nodes.ListEntryIDs()
	t.core = retry.NewTracker(config)
	go t.run()
	return t
}

// Submit implements client.Client.Submit.
func (t *Submitter) Submit(ctx context.Context, transfer *protocol.Transfer, observer Observer, after []protocol.Token) error {
	if err := cmp.Or(transfer.Validate(t.reader.Network), receipt.ValidateTokens(after, t.reader.ShardCount)); err != nil {
		return err
	}
	s := &submission{
		Transfer: retry.Transfer{Subject: receipt.NewSubject(transfer), Signed: transfer, Shard: t.reader.Session.GetOwner(transfer.Payer)},
		ctx:      ctx, observer: observer,
	}
	if len(transfer.Payments) == 1 {
		s.PayeeShard = t.reader.Session.GetOwner(transfer.Payments[0].Payee)
	}
	t.watchTokens(s, after)
	s.Owner = s
	codec.WithEncoding(transfer.Code, func(encoding []byte) { s.encoding = append(s.encoding, encoding...) })
	return t.enqueue(s)
}

// WaitUntilStopped returns once the reader is closed and every transfer has had its last update.
func (t *Submitter) WaitUntilStopped() { <-t.stopped }

// enqueue may be called from any goroutine.
func (t *Submitter) enqueue(s *submission) error {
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

func (t *Submitter) requestFlush() {
	select {
	case t.inboxSignal <- struct{}{}:
	default:
	}
}

// postTask runs task on the Submitter's goroutine, unless the client closes first.
func (t *Submitter) postTask(task func()) {
	select {
	case t.tasks <- task:
	case <-t.ctx.Done():
	}
}

func (t *Submitter) getElapsed() time.Duration { return time.Since(t.startTime) }

// run flushes at once when the client is idle, and otherwise once in each retry.FlushInterval.
func (t *Submitter) run() {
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

func (t *Submitter) flushSubmissions() {
	if t.startSubmissions(); t.core.CountOpen() == 0 {
		return
	}
	if committees := t.reader.Nodes.TakeNewMembers(time.Now()); committees != nil {
		t.core.SetEntries(t.reader.Nodes.ListEntryIDs())
		for shard, members := range committees {
			t.core.SetMembers(protocol.ShardID(shard), members)
		}
	}
	t.core.Flush(t.getElapsed())
	for id, submissions := range t.unsent {
		for len(submissions) > 0 {
			request := buildRequest(submissions)
			count := len(request.GetTransfers())
			go t.runBatch(t.reader.Nodes.GetEndpoint(id), request, submissions[:count])
			submissions = submissions[count:]
		}
	}
	clear(t.unsent)
}

func (t *Submitter) startSubmissions() {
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

func (t *Submitter) cancelGroup(group *contextGroup) {
	for len(group.submissions) > 0 {
		s := group.submissions[0]
		t.core.CancelTransfer(&s.Transfer)
		t.finishSubmission(s, cmp.Or(context.Cause(s.ctx), context.Cause(t.ctx)))
	}
}

func (t *Submitter) queueTransfers(node retry.NodeID, transfers []*retry.Transfer) {
	queued := t.unsent[node]
	for _, transfer := range transfers {
		queued = append(queued, transfer.Owner.(*submission))
	}
	t.unsent[node] = queued
}

// pollHeads adapts its timeout to the link: each poll allows twice the duration of the latest one that has ended.
func (t *Submitter) pollHeads(node retry.NodeID, minHeight protocol.RootHeight) {
	startTime, timeout := time.Now(), min(2*max(t.reader.Nodes.AnswerTimeout, t.pollDuration), nodepool.BatchTimeout)
	go func() {
		ctx, cancel := context.WithTimeout(t.ctx, timeout)
		defer cancel()
		heads, err := t.reader.FetchHeads(ctx, t.reader.Nodes.GetEndpoint(node), minHeight, nil)
		t.reader.Verifier.ProbeFork(ctx, t.reader.Nodes.GetEndpoint(node), err)
		t.postTask(func() {
			if t.pollDuration = time.Since(startTime); err == nil {
				t.core.HandleHeads(node, heads.Proofs, t.getElapsed())
			}
		})
	}()
}

func (t *Submitter) handleUpdate(s *submission) {
	if s.Status.IsProven() && s.Status != receipt.StatusSettled {
		t.reader.Session.AddTokens(s.Tokens)
		if s.Final.Header.Shard != s.Shard {
			t.reader.Session.RecordOwner(s.Payer, &s.Final.Header)
		}
	}
	switch {
	case s.Status == receipt.StatusPruned && !s.wasSearched:
		s.wasSearched = true
		t.searchArchive(s)
	case s.Status == receipt.StatusInvalid:
		t.finishSubmission(s, s.Signed.VerifySignature())
	case s.IsDone:
		t.finishSubmission(s, nil)
	default:
		s.observer.HandleUpdate(&s.Transfer, false, nil)
	}
}

func (t *Submitter) searchArchive(s *submission) {
	query := receipt.ArchiveQuery{Subject: &s.Subject, Pruned: s.Final, Watermark: s.Watermark}
	t.reader.StartArchiveLookup(s.ctx, query, func(archived receipt.ArchivedStatus) {
		t.postTask(func() {
			if s.group != nil {
				t.core.ReplaceResult(&s.Transfer, archived.Result, archived.Final)
				t.requestFlush()
			}
		})
	})
}

func (t *Submitter) finishSubmission(s *submission, err error) {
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
	s.observer.HandleUpdate(&s.Transfer, true, err)
}
