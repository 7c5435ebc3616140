package client

import (
	"cmp"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/salvora/salvora/internal/core/orders"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

// journalFlushDelay is the time for which debits wait to share a record.
const journalFlushDelay = time.Second

// Journal is a disposable cache of one payer's debits, which saves a later Payer their download. Its records carry a MAC from
// the payer's key, so one that is lost, damaged, repeated or foreign costs only time. It needs no lock and no fsync, and stays
// valid after a move to a new genesis. A Payer makes one call at a time.
type Journal interface {
	// ReadRecords returns the arguments of earlier AppendRecord calls, in any order.
	ReadRecords() ([][]byte, error)
	AppendRecord(record []byte) error
}

// journalWriter batches the entries of a Journal, which may be nil. It is safe for concurrent use.
type journalWriter struct {
	client  *Client
	key     orders.RecordKey
	journal Journal

	ioMutex sync.Mutex
	err     error // The first.

	mutex   sync.Mutex
	pending []*orders.Record
}

func newJournalWriter(c *Client, key *protocol.SigningKey, journal Journal) *journalWriter {
	return &journalWriter{client: c, key: orders.NewRecordKey(key), journal: journal}
}

// loadRecords adds the journal's entries to log, and returns the tokens that a chain with all of them reflects.
func (w *journalWriter) loadRecords(log *orders.Log) (tokens []protocol.Token) {
	if w.journal == nil {
		return nil
	}
	w.ioMutex.Lock()
	defer w.ioMutex.Unlock()
	records, err := w.journal.ReadRecords()
	if err != nil {
		w.err = fmt.Errorf("read the order journal: %w", err)
	}
	for _, data := range records {
		record := w.key.OpenRecord(data)
		if record == nil {
			continue
		}
		if record.Network == w.client.network {
			token, err := protocol.ParseToken(record.Token)
			if err != nil {
				continue
			}
			if token.RootHeight >= receipt.GetRootHeight(tokens) {
				tokens = []protocol.Token{token}
			}
		} else if predecessor := w.client.genesis.FindPredecessor(record.Network); predecessor == nil || record.RootHeight > predecessor.RootHeight {
			continue
		}
		latest := protocol.Timestamp(math.MaxUint64)
		if record.Network != w.client.network { // A predecessor's clocks may have been ahead of the new genesis.
			latest = w.client.genesis.Timestamp - 1
		}
		for _, debit := range record.Debits {
			debit.Timestamp = min(debit.Timestamp, latest)
			log.AddDebit(debit)
		}
		for _, boundary := range record.Boundaries {
			boundary.Timestamp = min(boundary.Timestamp, latest)
			log.AddBoundary(boundary)
		}
	}
	return tokens
}

func (w *journalWriter) addDebit(debit *Debit, token protocol.Token) {
	w.editRecord(token, func(record *orders.Record) { record.Debits = append(record.Debits, debit) })
}

func (w *journalWriter) addBoundary(boundary orders.Boundary, token protocol.Token) {
	w.editRecord(token, func(record *orders.Record) { record.Boundaries = append(record.Boundaries, boundary) })
}

// editRecord lets addEntry add an entry that token reflects to a pending record.
func (w *journalWriter) editRecord(token protocol.Token, addEntry func(*orders.Record)) {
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
	record := w.pending[len(w.pending)-1]
	if record.Token == "" || token.RootHeight > record.RootHeight {
		record.RootHeight, record.Token = token.RootHeight, token.String()
	}
	addEntry(record)
}

func (w *journalWriter) flushRecords() error {
	w.ioMutex.Lock()
	defer w.ioMutex.Unlock()
	w.mutex.Lock()
	records := w.pending
	w.pending = nil
	w.mutex.Unlock()
	for _, record := range records {
		if err := w.journal.AppendRecord(w.key.SealRecord(record)); err != nil {
			w.err = cmp.Or(w.err, fmt.Errorf("write the order journal: %w", err))
		}
	}
	return w.err
}
