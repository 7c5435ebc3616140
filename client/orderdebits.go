package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/salvora/salvora/internal/core/orders"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

const (
	// accountReuseTime is the time after its arrival for which one account proof serves all orders.
	accountReuseTime = time.Second
	// failureReuseTime is the time for which the orders that need the same missing debits fail without a download.
	failureReuseTime     = time.Second
	downloadPollInterval = 50 * time.Millisecond
	// catchUpTimeout bounds a download for which no order waits.
	catchUpTimeout = 30 * time.Second
)

// errDebitFound ends a submission whose key is among the known debits.
var errDebitFound = errors.New("the debit of the order is known")

// debitQuery is what one order must know about the payer's debits.
type debitQuery struct {
	id       *protocol.TransferID // Its debit answers the query. It may be nil.
	earliest protocol.Timestamp   // Earlier debits do not matter.
	// needsAll requires every debit of the account proof. Otherwise those before a usable anchor suffice.
	needsAll bool
	// minReadTime and after constrain the account proof.
	minReadTime time.Time
	after       []protocol.Token
}

// orderCheck answers a debitQuery with a debit, or else with the anchor that is safe.
type orderCheck struct {
	debit   *Debit
	anchor  protocol.Timestamp
	account *Balance
}

// debitTracker keeps what is proved about one payer's debits. Concurrent queries share one read and one download.
type debitTracker struct {
	ctx      context.Context // Ends at close.
	cancel   context.CancelFunc
	client   *Client
	payer    protocol.Address
	gateways []*Gateway
	journal  *journalWriter
	// readEarlierDebits is PayerOptions.ReadEarlierDebits until it has succeeded; under downloadLock.
	readEarlierDebits func(context.Context) ([]Debit, error)

	readLock, downloadLock *semaphore.Weighted
	loadJournal            func() ([]protocol.RootReference, error)
	checkJournalLoss       func(ctx context.Context, lossErr error) error
	loadJournalOnce        func() ([]protocol.RootReference, error) // Nil before the journal's read. Under readLock, as is isJournalChecked.
	isJournalChecked       bool
	isCatchingUp           atomic.Bool
	catchUps               sync.WaitGroup
	failure                *UncheckedOrderError // Of the latest download; under downloadLock.
	failureTime            time.Time
	isDownloadUnfinished   bool // Under downloadLock.

	mutex    sync.Mutex
	log      orders.Log
	watchers map[protocol.TransferID][]*context.CancelCauseFunc
	account  *Balance
	// The start and the end of the read of account.
	readTime, receiveTime time.Time
}

func newDebitTracker(c *Client, key *protocol.SigningKey, options PayerOptions) *debitTracker {
	t := &debitTracker{
		client: c, payer: key.Public(), gateways: options.Gateways, journal: newJournalWriter(c, key, options.Journal), readEarlierDebits: options.ReadEarlierDebits,
		readLock: semaphore.NewWeighted(1), downloadLock: semaphore.NewWeighted(1), watchers: make(map[protocol.TransferID][]*context.CancelCauseFunc),
	}
	t.ctx, t.cancel = context.WithCancel(c.reader.Nodes.Context)
	t.loadJournal = func() ([]protocol.RootReference, error) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		return t.journal.loadRecords(&t.log, options.CheckEarlierRootBlock)
	}
	t.checkJournalLoss = func(ctx context.Context, lossErr error) error {
		return t.journal.checkSuspectDebits(ctx, options.ReadEarlierDebits, lossErr)
	}
	return t
}

func (t *debitTracker) close() error {
	t.cancel()
	t.catchUps.Wait()
	return t.journal.close()
}

// checkOrder downloads debits until it can answer query.
func (t *debitTracker) checkOrder(ctx context.Context, query debitQuery) (orderCheck, error) {
	for {
		account, err := t.readAccount(ctx, query)
		if err != nil {
			return orderCheck{}, err
		}
		if check, isAnswered := t.evaluateQuery(query, account); isAnswered {
			return check, nil
		}
		if err := t.completeDebits(ctx, query, account); err != nil {
			return orderCheck{}, err
		}
		// After a long download, a transfer needs a newer proof. The debits of a busy payer would never be all known at one.
		if check, _ := t.evaluateQuery(query, account); check.debit != nil || query.needsAll {
			return check, nil
		}
	}
}

func (t *debitTracker) evaluateQuery(query debitQuery, account *Balance) (check orderCheck, isAnswered bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	check.account = account
	if query.id != nil {
		check.debit = t.log.FindDebit(*query.id)
	}
	if check.anchor, isAnswered = orders.SelectAnchor(&t.log, query.earliest, account.BlockTime, t.client.genesis.Timestamp); query.needsAll {
		isAnswered = t.log.GetSpan(account.DebitCount).Covers(query.earliest)
	}
	return check, isAnswered || check.debit != nil
}

// ReadAccount returns an account proof that log holds as a boundary.
func (t *debitTracker) readAccount(ctx context.Context, query debitQuery) (*Balance, error) {
	// A proof that arrives during the call is recent enough, however long its read has taken.
	minReadTime := query.minReadTime
	known, readTime, receiveTime := t.getAccount()
	if known != nil && !readTime.Before(minReadTime) && time.Since(receiveTime) < accountReuseTime {
		return known, nil
	}
	if err := t.readLock.Acquire(ctx, 1); err != nil {
		return nil, context.Cause(ctx)
	}
	defer t.readLock.Release(1)
	if account, readTime, _ := t.getAccount(); account != known && !readTime.Before(minReadTime) {
		return account, nil
	}
	readTime = time.Now()
	if err := t.checkJournal(ctx); err != nil {
		return nil, err
	}
	account, err := t.client.GetBalance(ctx, t.payer, query.after...)
	if err != nil {
		return nil, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.account, t.readTime, t.receiveTime = &account, readTime, time.Now()
	t.log.AddBoundary(orders.Boundary{Count: account.DebitCount, Timestamp: account.BlockTime})
	return t.account, nil
}

// checkJournal fails if the journal has debits of a lost chain, whose indexes the live chain gives to other transfers.
func (t *debitTracker) checkJournal(ctx context.Context) error {
	if t.isJournalChecked {
		return nil
	}
	if t.loadJournalOnce == nil {
		if err := t.journal.awaitRecords(ctx); err != nil {
			return err
		}
		t.loadJournalOnce = sync.OnceValues(t.loadJournal)
	}
	tips, err := t.loadJournalOnce()
	if t.journal.isUnread { // Orders go on without it until the next read.
		t.loadJournalOnce = nil
		return nil
	}
	err = t.checkJournalLoss(ctx, err)
	for index := 0; err == nil && index < len(tips); index++ {
		if err = t.client.CheckRootBlock(ctx, tips[index]); errors.Is(err, ErrBeyondHorizon) {
			err = nil
		}
	}
	switch {
	case errors.Is(err, ErrForked):
		return fmt.Errorf("the order journal has payments of a lost chain; check which of them the live chain has, and delete the journal: %w", err)
	case err != nil:
		return err
	}
	for _, tip := range tips {
		t.client.session.RaiseRootHeight(tip.Height)
		t.journal.addAncestor(tip)
	}
	t.isJournalChecked = true
	return nil
}

func (t *debitTracker) getAccount() (account *Balance, readTime, receiveTime time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.account, t.readTime, t.receiveTime
}

// completeDebits downloads debits until query has an answer with account. Its only error is an UncheckedOrderError.
func (t *debitTracker) completeDebits(ctx context.Context, query debitQuery, account *Balance) error {
	download := &debitDownload{tracker: t, account: account, isComplete: func() bool {
		_, isAnswered := t.evaluateQuery(query, account)
		return isAnswered
	}}
	for !t.downloadLock.TryAcquire(1) { // Another query's download may answer this one long before it ends.
		if download.isComplete() {
			return nil
		}
		if !realtime.Sleep(ctx, downloadPollInterval) {
			return download.newError(context.Cause(ctx))
		}
	}
	defer t.downloadLock.Release(1)
	if download.isComplete() {
		return nil
	}
	if _, last := t.getGap(account); t.failure != nil && t.failure.LastMissing == last && time.Since(t.failureTime) < failureReuseTime {
		return t.failure
	}
	err := download.run(ctx)
	if err == nil {
		return nil
	}
	failure := download.newError(err)
	if ctx.Err() == nil {
		t.failure, t.failureTime = failure, time.Now()
	}
	return failure
}

// startCatchUp downloads the debits of other processes in the background, so that their orders need not be submitted.
func (t *debitTracker) startCatchUp(earliest protocol.Timestamp) {
	if t.isCatchingUp.Swap(true) {
		return
	}
	t.catchUps.Go(func() {
		defer t.isCatchingUp.Store(false)
		ctx, cancel := context.WithTimeout(t.ctx, catchUpTimeout)
		defer cancel()
		_, _ = t.checkOrder(ctx, debitQuery{earliest: earliest, needsAll: true}) // After a failure, each order gets its own conflict.
	})
}

// watchDebit returns a context that ends with errDebitFound once a debit with id is known. A node proves only a few hundred
// conflicts a second, whereas a download finds thousands of debits.
func (t *debitTracker) watchDebit(ctx context.Context, id protocol.TransferID) (_ context.Context, stopWatching func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.watchers[id] = append(t.watchers[id], &cancel); t.log.FindDebit(id) != nil {
		cancel(errDebitFound)
	}
	return ctx, func() {
		cancel(nil)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.watchers[id] = slices.DeleteFunc(t.watchers[id], func(other *context.CancelCauseFunc) bool { return other == &cancel }); len(t.watchers[id]) == 0 {
			delete(t.watchers, id)
		}
	}
}

func (t *debitTracker) addDebits(debits ...*Debit) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, debit := range debits {
		if t.log.AddDebit(debit) {
			t.journal.addDebit(debit)
		}
		if !debit.Transfer.IsSignedByPayer() {
			continue
		}
		for _, cancel := range t.watchers[debit.Transfer.ID] {
			(*cancel)(errDebitFound)
		}
	}
}

// lowerStart records that the span of account holds every debit after timestamp.
func (t *debitTracker) lowerStart(account *Balance, timestamp protocol.Timestamp) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if start := t.log.GetSpan(account.DebitCount).Start; timestamp < start.Timestamp {
		start.Timestamp = timestamp
		t.log.AddBoundary(start)
		t.journal.addBoundary(start)
	}
}

func (t *debitTracker) hasDebit(id protocol.TransferID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.log.FindDebit(id) != nil
}

func (t *debitTracker) getStart(account *Balance) protocol.Timestamp {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.log.GetSpan(account.DebitCount).Start.Timestamp
}

func (t *debitTracker) getGap(account *Balance) (first, last protocol.DebitIndex) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.log.GetGap(account.DebitCount)
}

func (t *debitTracker) listDebits(earliest protocol.Timestamp) (debits []Debit) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, debit := range t.log.ListDebits(earliest) {
		if debit.Transfer.Hold == nil { // No order has a hold.
			debits = append(debits, *debit)
		}
	}
	return debits
}
