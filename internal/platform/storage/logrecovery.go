package storage

import (
	"errors"
	"fmt"
	"slices"
)

func (l *Log) recoverSegments(allowsGaps bool) (err error) {
	if l.quarantinedSegments, err = ListNumberedFiles(l.fs, l.directory, segmentSuffix+DamagedSuffix); err != nil {
		return err
	}
	numbers, err := ListNumberedFiles(l.fs, l.directory, segmentSuffix)
	for _, number := range slices.Concat(numbers, l.quarantinedSegments) {
		l.nextSegment = max(l.nextSegment, number+1)
	}
	if err != nil || len(numbers) == 0 {
		return err
	}
	for index, number := range numbers {
		switch err = l.loadSegment(number); {
		case errors.Is(err, ErrCorrupt) && !allowsGaps:
			return l.rewriteActive(numbers[index+1:])
		case errors.Is(err, ErrCorrupt), err == nil && index == len(numbers)-1:
			err = l.rewriteActive(nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// rewriteActive replaces the active segment with a new file that holds its intact prefix. Another fsync of the
// old file would prove nothing, because Linux marks pages as clean after a failed write.
//
// It first quarantines laterSegments and a copy of a damaged segment. That becomes durable before the new file
// hides the damage, so a crash leaves no gap.
func (l *Log) rewriteActive(laterSegments []uint64) error {
	last := l.getLastSegment()
	size, err := l.active.Size()
	if err != nil {
		return err
	}
	data, err := readRange(nil, l.active, 0, size)
	isUnreadable := isMediumError(err)
	if isUnreadable {
		data, err = readRange(nil, l.active, 0, last.size)
	}
	damagedName := l.getSegmentName(l.nextSegment) + DamagedSuffix
	if err = errors.Join(err, l.closeActive()); err == nil && (size > last.size || isUnreadable) {
		l.quarantinedSegments, l.nextSegment = append(l.quarantinedSegments, l.nextSegment), l.nextSegment+1
		if !isUnreadable {
			err = replaceFile(l.fs, damagedName, data)
		}
	}
	if err == nil {
		err = l.quarantineSegments(laterSegments)
	}
	if err == nil && isUnreadable { // It cannot be copied. A crash after the rename truncates the log before it.
		err = l.fs.Rename(l.getSegmentName(last.number), damagedName)
	}
	if err == nil {
		err = replaceFile(l.fs, l.getSegmentName(last.number), data[:last.size])
	}
	if err == nil {
		l.active, err = l.fs.Open(l.getSegmentName(last.number))
	}
	return err
}

func (l *Log) quarantineSegments(numbers []uint64) error {
	if len(numbers) == 0 {
		return nil
	}
	for _, number := range numbers {
		if err := Quarantine(l.fs, l.getSegmentName(number)); err != nil {
			return err
		}
	}
	l.quarantinedSegments = append(l.quarantinedSegments, numbers...)
	slices.Sort(l.quarantinedSegments)
	return l.fs.SyncDirectory(l.directory)
}

// Quarantine is Reset for a log that its owner cannot use. The files stay until Prune removes a later segment.
func (l *Log) Quarantine() error {
	return l.runWrite("quarantine", func() error {
		var numbers []uint64
		for _, unusable := range l.segments {
			numbers = append(numbers, unusable.number)
		}
		l.segments, l.dirty = nil, false
		return errors.Join(l.closeActive(), l.quarantineSegments(numbers))
	})
}

// loadSegment makes segment number the active one, and measures its intact prefix.
func (l *Log) loadSegment(number uint64) (err error) {
	if err := l.closeActive(); err != nil {
		return err
	}
	if l.active, err = l.fs.Open(l.getSegmentName(number)); err != nil {
		return err
	}
	size, err := l.active.Size()
	if err != nil {
		return err
	}
	loaded := newSegment(number)
	l.segments = append(l.segments, loaded)
	err = scanRecords(l.active, size, logFormat, func(offset int64, scanned record) error {
		loaded.addRecord(offset, scanned)
		return nil
	})
	if err == nil && loaded.size == 0 { // Append writes the file header and the first record together.
		return fmt.Errorf("%w: segment ends after its file header", ErrCorrupt)
	}
	return err
}
