package x402

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/salvora/salvora/internal/platform/storage"
)

const (
	// minCompactionSize is the size of the log's records from which it is replaced by the latest ones.
	minCompactionSize = 16 << 20
	logDirectory      = "vouchers"
)

// store keeps the latest sessionRecord of each hold in a log. One goroutine writes all records that have arrived during
// its previous fsync. After a failed write the kernel may have dropped the data, so it fails every batch until
// flushRecords has written all records again.
type store struct {
	wakeups chan struct{}
	stopped chan struct{}

	mutex    sync.Mutex
	next     *batch
	isClosed bool

	// Only the writing goroutine uses the other fields.
	filesystem          storage.FS
	directory           *storage.Directory
	log                 *storage.Log
	latest              map[string][]byte
	generation          uint64 // The key of the log's records. Each compaction increments it.
	size, compactedSize int
	err                 error
}

// batch is the records of one write.
type batch struct {
	records               map[string][]byte // By hold. Nil is a deletion.
	needsSync, needsRetry bool
	written, synced       chan struct{}
	writeErrors           map[string]error // By hold.
	syncError             error
}

func newBatch() *batch {
	return &batch{records: map[string][]byte{}, written: make(chan struct{}), synced: make(chan struct{}), writeErrors: map[string]error{}}
}

// waitForWrite returns nil once the record of hold survives a kill. After an error, no restart finds that record.
func (b *batch) waitForWrite(hold string) error {
	<-b.written
	return b.writeErrors[hold]
}

// waitForSync returns nil once the records that have needsSync survive a power loss.
func (b *batch) waitForSync() error {
	<-b.synced
	return b.syncError
}

// openStore locks directory, and returns its records. wrapFS lets a test inject faults.
func openStore(directory string, wrapFS func(storage.FS) storage.FS) (_ *store, records []sessionRecord, err error) {
	hasFile := func(name string) bool {
		_, err := os.Stat(filepath.Join(directory, name))
		return err == nil
	}
	if hasFile("vouchers.jsonl") && !hasFile(logDirectory) {
		return nil, nil, fmt.Errorf("%s has the vouchers of a TypeScript server, which only such a server can capture; expected the directory of a Go server, or a new one", directory)
	}
	s := &store{wakeups: make(chan struct{}, 1), stopped: make(chan struct{}), next: newBatch(), latest: map[string][]byte{}}
	if s.directory, err = storage.OpenDirectory(directory); err != nil {
		return nil, nil, err
	}
	s.filesystem = wrapFS(s.directory)
	if err = storage.CreateDirectory(filepath.Join(directory, logDirectory)); err == nil { // A TypeScript server looks for it.
		s.log, err = storage.OpenLog(s.filesystem, logDirectory)
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("open the vouchers in %s: %w", directory, err), s.directory.Close())
	}
	byHold := map[string]sessionRecord{}
	err = s.log.Replay(func(key uint64, _ storage.Location, data []byte) error {
		var record sessionRecord
		err := json.Unmarshal(data, &record)
		s.generation, byHold[record.Hold] = max(s.generation, key), record
		return err
	})
	if err == nil {
		err = salvageRecords(s.filesystem, byHold)
	}
	for _, record := range byHold {
		records, s.latest[record.Hold] = append(records, record), encodeJSON(&record)
	}
	if err == nil {
		err = s.compactLog()
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("read the vouchers in %s: %w", directory, err), s.log.Close(), s.directory.Close())
	}
	go s.writeBatches()
	return s, records, nil
}

// salvageRecords adds the intact records that follow a damaged one, which storage.OpenLog has quarantined. The names of
// those files do not give their order, so the progress of a hold does.
func salvageRecords(filesystem storage.FS, byHold map[string]sessionRecord) error {
	err := storage.SalvageQuarantinedLog(filesystem, logDirectory, func(data []byte) {
		var record sessionRecord
		if json.Unmarshal(data, &record) == nil && slices.Compare(record.getProgress(), new(byHold[record.Hold]).getProgress()) >= 0 {
			byHold[record.Hold] = record
		}
	})
	if errors.Is(err, storage.ErrCorrupt) { // A bad sector costs only its own records.
		return nil
	}
	return err
}

// queueRecord starts to write record. The caller orders the calls for one hold.
func (s *store) queueRecord(record *sessionRecord, needsSync bool) *batch {
	data := encodeJSON(record)
	if next := s.updateBatch(func(next *batch) { next.records[record.Hold], next.needsSync = data, next.needsSync || needsSync }); next != nil {
		return next
	}
	return &batch{written: s.stopped, synced: s.stopped, writeErrors: map[string]error{record.Hold: os.ErrClosed}, syncError: os.ErrClosed}
}

// deleteRecord takes effect with a later compaction. Until then, a restart finds the record again.
func (s *store) deleteRecord(hold string) {
	s.updateBatch(func(next *batch) { next.records[hold] = nil })
}

// flushRecords starts to sync all records, and to repair the log after a failure.
func (s *store) flushRecords() {
	s.updateBatch(func(next *batch) { next.needsSync, next.needsRetry = true, true })
}

// updateBatch returns nil after close.
func (s *store) updateBatch(update func(*batch)) *batch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil
	}
	update(s.next)
	select {
	case s.wakeups <- struct{}{}:
	default:
	}
	return s.next
}

func (s *store) writeBatches() {
	defer close(s.stopped)
	for range s.wakeups {
		s.mutex.Lock()
		current := s.next
		s.next = newBatch()
		s.mutex.Unlock()
		s.writeBatch(current)
	}
	if s.err != nil {
		s.err = s.repairLog()
	}
	s.err = cmp.Or(s.err, s.log.Sync(), s.log.Close(), s.directory.Close())
}

func (s *store) writeBatch(current *batch) {
	if s.err != nil && current.needsRetry {
		s.err = s.repairLog()
	}
	for hold, data := range current.records {
		if s.latest[hold], s.size = data, s.size+len(data); data == nil {
			delete(s.latest, hold)
		} else if s.err == nil {
			_, s.err = s.log.Append(s.generation, data)
		}
		if s.err != nil {
			current.writeErrors[hold] = s.err
		}
	}
	close(current.written)
	switch {
	case s.err != nil:
	case s.size > minCompactionSize+2*s.compactedSize:
		s.err = s.compactLog()
	case current.needsSync:
		s.err = s.log.Sync()
	}
	current.syncError = s.err
	close(current.synced)
}

func (s *store) repairLog() error {
	_ = s.log.Close() // It has failed already.
	log, err := storage.OpenLog(s.filesystem, logDirectory)
	if err != nil {
		return err
	}
	s.log = log
	return s.compactLog()
}

func (s *store) compactLog() error {
	s.generation, s.size = s.generation+1, 0
	for _, encoding := range s.latest {
		if _, err := s.log.Append(s.generation, encoding); err != nil {
			return err
		}
		s.size += len(encoding)
	}
	s.compactedSize = s.size
	if err := s.log.Sync(); err != nil {
		return err
	}
	return cmp.Or(s.log.RemoveDamaged(), s.log.Prune(s.generation))
}

// close writes the queued records first.
func (s *store) close() error {
	s.mutex.Lock()
	if !s.isClosed {
		s.isClosed = true
		close(s.wakeups)
	}
	s.mutex.Unlock()
	<-s.stopped
	return s.err
}
