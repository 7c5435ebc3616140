package x402

import (
	"time"

	"github.com/salvora/salvora/internal/platform/storage"
)

// NewServerOnFS is NewServer with the vouchers in filesystem.
func NewServerOnFS(options ServerOptions, filesystem storage.FS) (*Server, error) {
	return newServer(options, func(storage.FS) storage.FS { return filesystem })
}

// StopTasks ends the periodic tasks of s.
func (s *Server) StopTasks() { s.capturer.stop() }

// SyncQueuedRecords returns once every record that s has queued is durable.
func (s *Server) SyncQueuedRecords() error {
	return s.store.updateBatch(func(next *batch) { next.needsSync = true }).waitForSync()
}

// RecordEarlierNetwork makes each record that of a server which has captured all charges in another network.
func (s *Server) RecordEarlierNetwork() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, session := range s.sessions {
		session.Network, session.Captured, session.Submitted = "salvora:earlier", session.Charged, session.Charged
		session.IsClosing = session.Charged == session.terms.Amount
		session.IsClosed = session.IsClosing
		s.store.queueRecord(&session.sessionRecord, false)
	}
}

// QueueFinished runs the periodic task that records the ends of requests.
func (s *Server) QueueFinished(minAge time.Duration) { s.queueFinished(minAge) }
