package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path"
)

const (
	logFormat     = "salvora log"
	segmentSuffix = ".log"
	// maxSegmentSize is the size at which Append starts a new segment.
	maxSegmentSize = 4 << 20
	// minSegmentSize is the size from which Prune ends the active segment early, so that a log of small
	// records stays small without a file creation on each call.
	minSegmentSize = 64 << 10
)

// Location identifies a log record until the record is pruned.
type Location struct {
	Segment uint64
	Offset  int64
}

// segment describes the intact prefix of one log file.
type segment struct {
	number         uint64
	size           int64
	minKey, maxKey uint64
	sealed         bool // takes no further record
}

func newSegment(number uint64) *segment { return &segment{number: number, minKey: math.MaxUint64} }

func (s *segment) addRecord(offset int64, added record) {
	s.size = offset + added.getSize()
	s.minKey, s.maxKey = min(s.minKey, added.key), max(s.maxKey, added.key)
	s.sealed = s.size >= maxSegmentSize
}

// Log is an append-only sequence of keyed records. Keys need not be unique or ordered: they serve
// only Prune. A Log is not thread-safe.
type Log struct {
	fs        FS
	directory string
	segments  []*segment
	// quarantinedSegments are the ascending numbers of the files that were quarantined. Each is obsolete once a
	// segment that was started after it is pruned.
	quarantinedSegments []uint64
	nextSegment         uint64
	active              File // the last segment; nil if there is none
	dirty               bool
	// err is the first write failure. The file's contents are unknown after it, so every later write fails.
	err error
}

// OpenLog opens or creates the log in directory, and quarantines everything from its first damaged record.
// Every record that remains is durable, including those that a killed process had not synced.
func OpenLog(filesystem FS, directory string) (*Log, error) {
	return openLog(filesystem, directory, false)
}

// OpenLogWithGaps is OpenLog for records that are useful without their predecessors. It truncates each
// segment at its own first damaged record, and keeps the later segments. SalvageQuarantinedLog reads the rest.
func OpenLogWithGaps(filesystem FS, directory string) (*Log, error) {
	return openLog(filesystem, directory, true)
}

func openLog(filesystem FS, directory string, allowsGaps bool) (*Log, error) {
	log := &Log{fs: filesystem, directory: directory}
	if err := log.recoverSegments(allowsGaps); err != nil {
		return nil, errors.Join(fmt.Errorf("open log %s: %w", directory, err), log.Close())
	}
	return log, nil
}

// Append adds a record, which is readable at once and durable after Sync.
func (l *Log) Append(key uint64, data []byte) (Location, error) {
	added := record{key: key, data: data}
	if err := added.checkSize(); err != nil {
		return Location{}, err
	}
	var location Location
	err := l.runWrite("append to", func() error {
		if len(l.segments) == 0 || l.getLastSegment().sealed {
			if err := l.startSegment(); err != nil {
				return err
			}
		}
		last := l.getLastSegment()
		location = Location{Segment: last.number, Offset: last.size}
		records := []record{added}
		if header := newFileHeader(logFormat); last.size == 0 {
			records, location.Offset = []record{header, added}, header.getSize()
		}
		if _, err := writeRecords(l.active, records...); err != nil {
			return err
		}
		last.addRecord(location.Offset, added)
		l.dirty = true
		return nil
	})
	return location, err
}

// startSegment syncs the active segment first, so only the last segment can have a torn tail.
func (l *Log) startSegment() (err error) {
	if err := errors.Join(l.syncActive(), l.closeActive()); err != nil {
		return err
	}
	if l.active, err = l.fs.Create(l.getSegmentName(l.nextSegment)); err != nil {
		return err
	}
	l.segments = append(l.segments, newSegment(l.nextSegment))
	l.nextSegment++
	return l.fs.SyncDirectory(l.directory)
}

// Sync makes every appended record durable, with at most one fsync.
func (l *Log) Sync() error { return l.runWrite("sync", l.syncActive) }

func (l *Log) syncActive() error {
	if !l.dirty {
		return nil
	}
	l.dirty = false
	return l.active.Sync()
}

// Read returns the data of the record at location. The error wraps fs.ErrNotExist if the record was
// pruned, and ErrCorrupt if it is damaged.
func (l *Log) Read(location Location) ([]byte, error) {
	for _, candidate := range l.segments {
		if candidate.number == location.Segment {
			var found record
			err := l.readSegment(candidate, func(file File) (err error) {
				found, err = readRecord(file, location.Offset, candidate.size)
				return err
			})
			// Recovery would discard any record that is appended after the damaged one.
			candidate.sealed = candidate.sealed || errors.Is(err, ErrCorrupt)
			return found.data, err
		}
	}
	return nil, fmt.Errorf("read %s: %w", l.getSegmentName(location.Segment), fs.ErrNotExist)
}

// Replay calls visit for each record in append order, and stops at the first error. visit may keep
// data, and must not write to the log.
func (l *Log) Replay(visit func(key uint64, location Location, data []byte) error) error {
	for _, current := range l.segments {
		if current.size == 0 {
			continue
		}
		err := l.readSegment(current, func(file File) error {
			return scanRecords(file, current.size, logFormat, func(offset int64, scanned record) error {
				return visit(scanned.key, Location{Segment: current.number, Offset: offset}, scanned.data)
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// readSegment opens the file for one call of read, so a log holds one descriptor whatever its length.
func (l *Log) readSegment(source *segment, read func(File) error) error {
	name := l.getSegmentName(source.number)
	file, err := l.fs.Open(name)
	if err == nil {
		err = errors.Join(read(file), file.Close())
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", name, err)
	}
	return nil
}

// Prune removes the oldest segments whose keys are all lower than belowKey, except the last segment.
// Records with lower keys may therefore remain, and any removed segment may reappear after a crash.
func (l *Log) Prune(belowKey uint64) error {
	return l.runWrite("prune", func() error {
		for len(l.segments) > 1 && l.segments[0].maxKey < belowKey {
			if err := l.removeOldestSegment(); err != nil {
				return err
			}
		}
		if len(l.segments) > 0 {
			last := l.getLastSegment()
			last.sealed = last.sealed || (last.size >= minSegmentSize && last.minKey < belowKey)
		}
		return nil
	})
}

// Reset durably removes every record. A crash during the call may leave any subset of the segments.
func (l *Log) Reset() error {
	return l.runWrite("reset", func() error {
		if len(l.segments) == 0 {
			return nil
		}
		l.dirty = false
		if err := l.closeActive(); err != nil {
			return err
		}
		for len(l.segments) > 0 {
			if err := l.removeOldestSegment(); err != nil {
				return err
			}
		}
		return l.fs.SyncDirectory(l.directory)
	})
}

// Close releases the log's file without syncing it.
func (l *Log) Close() error {
	l.err = fmt.Errorf("log %s: %w", l.directory, fs.ErrClosed)
	return l.closeActive()
}

func (l *Log) runWrite(operation string, write func() error) error {
	if l.err == nil {
		if err := write(); err != nil {
			l.err = fmt.Errorf("%s log %s: %w", operation, l.directory, err)
		}
	}
	return l.err
}

// RemoveDamaged deletes the files that were quarantined. It is for a log that is not pruned, once their records are durable again.
func (l *Log) RemoveDamaged() error { return l.removeDamagedBelow(l.nextSegment) }

func (l *Log) removeDamagedBelow(number uint64) error {
	for ; len(l.quarantinedSegments) > 0 && l.quarantinedSegments[0] < number; l.quarantinedSegments = l.quarantinedSegments[1:] {
		if err := l.fs.Remove(l.getSegmentName(l.quarantinedSegments[0]) + DamagedSuffix); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) removeOldestSegment() error {
	number := l.segments[0].number
	if err := l.removeDamagedBelow(number); err != nil {
		return err
	}
	l.segments = l.segments[1:]
	return l.fs.Remove(l.getSegmentName(number))
}

func (l *Log) closeActive() error {
	if l.active == nil {
		return nil
	}
	file := l.active
	l.active = nil
	return file.Close()
}

func (l *Log) getLastSegment() *segment { return l.segments[len(l.segments)-1] }

func (l *Log) getSegmentName(number uint64) string {
	return path.Join(l.directory, FormatNumberedName(number, segmentSuffix))
}
