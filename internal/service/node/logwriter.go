package node

import (
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// logWriteTimeout is how long a line may block its caller.
	logWriteTimeout = time.Second
	// httpErrorInterval is the least time between two logged connection errors of one server.
	httpErrorInterval = 10 * time.Second
)

// logWriter keeps a reader that has stalled, such as a pager, from blocking the event loops and the shutdown.
type logWriter struct {
	output io.Writer

	mutex        sync.Mutex
	blockedWrite chan error // nil unless a write has outlasted logWriteTimeout.
	droppedCount int
}

// NewLogWriter returns a writer that drops lines while a write to output is blocked, and then reports their count.
func NewLogWriter(output io.Writer) io.Writer { return &logWriter{output: output} }

func (w *logWriter) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.blockedWrite != nil && len(w.blockedWrite) == 0 {
		w.droppedCount++
		return len(line), nil
	}
	data, result := slices.Clone(line), make(chan error, 1)
	if w.droppedCount > 0 {
		data = fmt.Appendf(nil, "level=WARN msg=\"the log's reader has stalled\" dropped_line_count=%d\n%s", w.droppedCount, line)
	}
	w.blockedWrite, w.droppedCount = nil, 0
	go func() {
		_, err := w.output.Write(data)
		result <- err
	}()
	select {
	case err := <-result:
		return len(line), err
	case <-time.After(logWriteTimeout):
		w.blockedWrite = result
		return len(line), nil
	}
}

// httpErrorWriter is the output of an http.Server's ErrorLog, which serializes the writes. Any client can cause
// its messages, except for a panic.
type httpErrorWriter struct {
	logger       *slog.Logger
	nextLogTime  time.Time
	omittedCount int
}

func (w *httpErrorWriter) Write(line []byte) (int, error) {
	message := strings.TrimSpace(string(line))
	switch now := time.Now(); {
	case strings.HasPrefix(message, "http: panic"), strings.HasPrefix(message, "http2: panic"):
		w.logger.Warn(message)
	case now.Before(w.nextLogTime):
		w.omittedCount++
	default:
		w.logger.Warn(message, "omitted_count", w.omittedCount)
		w.nextLogTime, w.omittedCount = now.Add(httpErrorInterval), 0
	}
	return len(line), nil
}
