package bench

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"time"
)

const (
	// maxQueuedRecords bounds the records that wait for the disk. A full queue delays the load, because
	// a history with gaps proves nothing.
	maxQueuedRecords  = 1 << 17
	historyBufferSize = 1 << 18
)

// historyWriter encodes records on its own goroutine. It is safe for concurrent use.
type historyWriter struct {
	origin  time.Time
	records chan *Record // Nil if no history is kept.
	result  chan error
}

// startHistory returns a writer that discards all records if output is nil.
func startHistory(output io.Writer) *historyWriter {
	h := &historyWriter{origin: time.Now()}
	if output != nil {
		h.records, h.result = make(chan *Record, maxQueuedRecords), make(chan error)
		go func() { h.result <- h.encodeRecords(output) }()
	}
	return h
}

func (h *historyWriter) encodeRecords(output io.Writer) (err error) {
	buffer := bufio.NewWriterSize(output, historyBufferSize)
	encoder := json.NewEncoder(buffer)
	for record := range h.records {
		if err == nil {
			err = encoder.Encode(record)
		}
		// A checker that follows the file must learn the audited heights before their blocks are pruned.
		if err == nil && record.Type == RecordAudit {
			err = buffer.Flush()
		}
	}
	if err = cmp.Or(err, buffer.Flush()); err != nil {
		return fmt.Errorf("write the history: %w", err)
	}
	return nil
}

func (h *historyWriter) isEnabled() bool { return h.records != nil }

func (h *historyWriter) getMicros(instant time.Time) int64 {
	return instant.Sub(h.origin).Microseconds()
}

// writeRecord takes ownership of record, and sets its time to now.
func (h *historyWriter) writeRecord(record *Record) {
	if h.isEnabled() {
		record.TimeMicros = h.getMicros(time.Now())
		h.records <- record
	}
}

// close flushes the records, and returns the first write error.
func (h *historyWriter) close() error {
	if !h.isEnabled() {
		return nil
	}
	close(h.records)
	return <-h.result
}

func formatError(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
