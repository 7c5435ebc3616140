package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/salvora/internal/core/orders"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/protocol"
)

const (
	// journalFlushDelay is the time for which debits wait to share a record.
	journalFlushDelay = time.Second
	// journalTimeout bounds each wait for a Journal.
	journalTimeout = 30 * time.Second
)

// Journal is a disposable cache of one payer's debits, which saves a later Payer their download. Its records carry a MAC from
// the payer's key, so one that is lost, damaged, repeated or foreign costs only time. It needs no lock and no fsync, and stays
// valid after a move to a new genesis. A Payer makes one call at a time.
type Journal interface {
	// ReadRecords returns the arguments of earlier AppendRecord calls, in any order.
	ReadRecords() ([][]byte, error)
	AppendRecord(record []byte) error
}

// journalRead is one call of Journal.ReadRecords.
type journalRead struct {
	ctx     context.Context // Ends with the call, or after journalTimeout.
	isDone  atomic.Bool
	records [][]byte
	err     error
}

// journalWriter batches the entries of a Journal, which may be nil. It is safe for concurrent use.
type journalWriter struct {
	client  *Client
	key     orders.RecordKey
	journal Journal

	// suspectDebits are those of the records that were written on a predecessor's lost chain. They may be older than the fork.
	suspectDebits []*Debit

	uncheckedErr error        // Why loadRecords has ignored records of a predecessor.
	isUnread     bool         // The latest read has failed without any record, or is pending.
	read         *journalRead // Until readRecords has taken its result.

	ioMutex sync.Mutex
	err     error // The first.

	mutex   sync.Mutex
	pending []*orders.Record
	// ancestors holds the root blocks that the next record names: the checked ones of other writers, and the previous record's.
	ancestors []string
}

func newJournalWriter(c *Client, key *protocol.SigningKey, journal Journal) *journalWriter {
	return &journalWriter{client: c, key: orders.NewRecordKey(key), journal: journal}
}

// loadRecords adds the journal's entries to log, and returns orders.ListTips of this network's records.
// The error is ErrForked if a move to a new genesis has not continued the chain of a record with debits.
func (w *journalWriter) loadRecords(log *orders.Log, checkEarlierRootBlock func(protocol.NetworkID, protocol.RootReference) error) (tips []protocol.RootReference, lossErr error) {
	var records []*orders.Record
	for _, data := range w.readRecords() {
		record := w.key.OpenRecord(data)
		if record == nil {
			continue
		}
		root, err := protocol.ParseRootReference(record.RootBlock)
		latestTime := protocol.Timestamp(math.MaxUint64)
		switch predecessor := w.client.genesis.FindPredecessor(record.Network); {
		case err != nil:
			continue
		case record.Network == w.client.network:
			records = append(records, record)
		case predecessor == nil:
			continue
		default:
			if err = checkContinuedBlock(predecessor, root, checkEarlierRootBlock); err != nil {
				if !errors.Is(err, ErrForked) {
					w.uncheckedErr = fmt.Errorf("the journal's records of network %s are ignored: %w", record.Network, err)
				} else if len(record.Debits) > 0 {
					lossErr, w.suspectDebits = err, append(w.suspectDebits, record.Debits...)
				}
				continue
			}
			latestTime = w.client.genesis.Timestamp - 1 // Its clocks may have been ahead of the new genesis.
		}
		for _, debit := range record.Debits {
			debit.Timestamp = min(debit.Timestamp, latestTime)
			log.AddDebit(debit)
		}
		for _, boundary := range record.Boundaries {
			boundary.Timestamp = min(boundary.Timestamp, latestTime)
			log.AddBoundary(boundary)
		}
	}
	return orders.ListTips(records), lossErr
}

// checkSuspectDebits returns lossErr, from loadRecords, unless the predecessors' continued chains have all suspectDebits.
func (w *journalWriter) checkSuspectDebits(ctx context.Context, readEarlierDebits func(context.Context) ([]Debit, error), lossErr error) error {
	if lossErr == nil || readEarlierDebits == nil {
		return lossErr
	}
	continued, err := readEarlierDebits(ctx)
	hashes := make(map[protocol.DebitIndex]protocol.Hash, len(continued))
	for _, debit := range continued {
		hashes[debit.Index] = debit.Transfer.BodyHash()
	}
	for _, debit := range w.suspectDebits {
		if hashes[debit.Index] != debit.Transfer.BodyHash() {
			return errors.Join(lossErr, err)
		}
	}
	return nil
}

// addAncestor takes a root block that is in the client's chain.
func (w *journalWriter) addAncestor(root protocol.RootReference) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.ancestors = bounded.Append(w.ancestors, root.String(), orders.MaxRecordEntries)
}

// checkContinuedBlock is checkEarlierRootBlock, which may be nil, for the blocks that the genesis alone does not decide.
func checkContinuedBlock(predecessor *protocol.Predecessor, root protocol.RootReference, checkEarlierRootBlock func(protocol.NetworkID, protocol.RootReference) error) error {
	switch {
	case root.Height > predecessor.RootHeight:
		return fmt.Errorf("%w: it has reached root height %d of network %s, which the genesis continues only up to %d", ErrForked, root.Height, predecessor.Network, predecessor.RootHeight)
	case root.ID == protocol.NewRootID(predecessor.RootHash):
		return nil
	case checkEarlierRootBlock == nil:
		return errors.New("they may be of a lost chain; set PayerOptions.CheckEarlierRootBlock")
	}
	return checkEarlierRootBlock(predecessor.Network, root)
}

// awaitRecords starts a call of Journal.ReadRecords unless one is pending, and waits until journalTimeout after its start.
func (w *journalWriter) awaitRecords(ctx context.Context) error {
	if w.journal == nil {
		return nil
	}
	if w.read == nil {
		read := new(journalRead)
		var cancel context.CancelFunc
		read.ctx, cancel = context.WithTimeout(context.Background(), journalTimeout)
		w.read = read
		go func() {
			defer cancel()
			w.ioMutex.Lock()
			defer w.ioMutex.Unlock()
			if read.records, read.err = w.journal.ReadRecords(); read.err != nil {
				w.err = fmt.Errorf("read the order journal: %w", read.err)
			}
			read.isDone.Store(true)
		}()
	}
	select {
	case <-w.read.ctx.Done():
		return nil
	case <-ctx.Done():
		return fmt.Errorf("read the order journal: %w", context.Cause(ctx))
	}
}

// readRecords takes the result of awaitRecords, if the journal has answered.
func (w *journalWriter) readRecords() [][]byte {
	if w.read == nil {
		_ = w.awaitRecords(context.Background()) // Only its context can make it fail.
	}
	read := w.read
	if w.isUnread = read != nil && !read.isDone.Load(); read == nil || w.isUnread {
		return nil
	}
	w.read, w.isUnread = nil, read.err != nil && len(read.records) == 0
	return read.records
}

// close is flushRecords, except that it waits at most journalTimeout.
func (w *journalWriter) close() error {
	result := make(chan error, 1)
	go func() { result <- w.flushRecords() }()
	select {
	case err := <-result:
		return err
	case <-time.After(journalTimeout):
		return fmt.Errorf("write the order journal: no answer for %v", journalTimeout)
	}
}

func (w *journalWriter) addDebit(debit *Debit) {
	w.editRecord(func(record *orders.Record) { record.Debits = append(record.Debits, debit) })
}

func (w *journalWriter) addBoundary(boundary orders.Boundary) {
	w.editRecord(func(record *orders.Record) { record.Boundaries = append(record.Boundaries, boundary) })
}

// editRecord lets addEntry add one entry to a pending record.
func (w *journalWriter) editRecord(addEntry func(*orders.Record)) {
	if w.journal == nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	count := len(w.pending)
	if count == 0 {
		time.AfterFunc(journalFlushDelay, func() { _ = w.flushRecords() }) // Payer.Close returns the error.
	}
	if count == 0 || len(w.pending[count-1].Debits)+len(w.pending[count-1].Boundaries) == orders.MaxRecordEntries {
		w.pending = append(w.pending, &orders.Record{Network: w.client.network})
	}
	addEntry(w.pending[len(w.pending)-1])
}

func (w *journalWriter) flushRecords() error {
	w.ioMutex.Lock()
	defer w.ioMutex.Unlock()
	w.mutex.Lock()
	records := w.pending
	w.pending = nil
	w.mutex.Unlock()
	for _, record := range records {
		w.mutex.Lock()
		record.RootBlock = w.client.GetRootBlock().String()
		record.Ancestors, w.ancestors = w.ancestors, []string{record.RootBlock}
		w.mutex.Unlock()
		if err := w.journal.AppendRecord(w.key.SealRecord(record)); err != nil {
			w.err = cmp.Or(w.err, fmt.Errorf("write the order journal: %w", err))
		}
	}
	return w.err
}
