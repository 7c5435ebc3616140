package x402

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/salvora/salvora/internal/platform/storage"
)

// minCompactionSize is the size of the log's records from which it is replaced by the latest ones.
const minCompactionSize = 16 << 20

// store keeps the latest sessionRecord of each hold in a log. One goroutine writes all records that have arrived during
// its previous fsync. After a failed write it fails every batch, because the kernel may have dropped the data.
type store struct {
	wakeups chan struct{}
	stopped chan struct{}

	mutex    sync.Mutex
	next     *batch
	isClosed bool

	// Only the writing goroutine uses the other fields.
	directory           *storage.Directory
	log                 *storage.Log
	latest              map[string][]byte
	generation          uint64 // The key of the log's records. Each compaction increments it.
	size, compactedSize int
	err                 error
}

// batch is the records of one write.
type batch struct {
	records   map[string][]byte // By hold. Nil is a deletion.
	needsSync bool
	done      chan struct{}
	err       error
}

func newBatch() *batch { return &batch{records: map[string][]byte{}, done: make(chan struct{})} }

func (b *batch) waitForWrite() error {
	<-b.done
	return b.err
}

// openStore locks directory, and returns its records.
func openStore(directory string) (_ *store, records []sessionRecord, err error) {
	if err := storage.CreateDirectory(directory); err != nil {
		return nil, nil, err
	}
	s := &store{wakeups: make(chan struct{}, 1), stopped: make(chan struct{}), next: newBatch(), latest: map[string][]byte{}}
	if s.directory, err = storage.OpenDirectory(directory); err != nil {
		return nil, nil, err
	}
	if s.log, err = storage.OpenLog(s.directory, "vouchers"); err != nil {
		return nil, nil, errors.Join(fmt.Errorf("open the vouchers in %s: %w", directory, err), s.directory.Close())
	}
	byHold := map[string]sessionRecord{}
	err = s.log.Replay(func(key uint64, _ storage.Location, data []byte) error {
		var record sessionRecord
		err := json.Unmarshal(data, &record)
		s.generation, byHold[record.Hold] = max(s.generation, key), record
		return err
	})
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

// queueRecord starts to write record, which then survives a kill, and with needsSync a power loss too. The caller orders
// the calls for one hold.
func (s *store) queueRecord(record *sessionRecord, needsSync bool) *batch {
	return s.queueData(record.Hold, encodeJSON(record), needsSync)
}

// deleteRecord takes effect with a later compaction. Until then, a restart finds the record again.
func (s *store) deleteRecord(hold string) { s.queueData(hold, nil, false) }

func (s *store) queueData(hold string, data []byte, needsSync bool) *batch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return &batch{done: s.stopped, err: os.ErrClosed}
	}
	s.next.records[hold], s.next.needsSync = data, s.next.needsSync || needsSync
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
		if s.err == nil {
			s.err = s.writeBatch(current)
		}
		current.err = s.err
		close(current.done)
	}
	s.err = cmp.Or(s.err, s.log.Sync(), s.log.Close(), s.directory.Close())
}

func (s *store) writeBatch(current *batch) error {
	for hold, data := range current.records {
		if s.latest[hold], s.size = data, s.size+len(data); data == nil {
			delete(s.latest, hold)
		} else if _, err := s.log.Append(s.generation, data); err != nil {
			return err
		}
	}
	switch {
	case s.size > minCompactionSize+2*s.compactedSize:
		return s.compactLog()
	case current.needsSync:
		return s.log.Sync()
	}
	return nil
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
	return s.log.Prune(s.generation)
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
