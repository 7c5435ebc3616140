package restart

import (
	"encoding/binary"
	"errors"

	"github.com/salvora/salvora/internal/platform/storage"
)

const (
	recordSize       = 16
	maxRecordLogSize = 512
)

// recordLog holds two numbers for the next process of the same boot, so it needs no fsync.
type recordLog struct {
	fs   storage.FS
	name string
	file storage.File // nil before the first append, and when it is full.
	size int
}

// readLast returns zeros if the log is empty or damaged.
func (l *recordLog) readLast() (first, second uint64) {
	file, err := l.fs.Open(l.name)
	if err != nil {
		return 0, 0
	}
	defer file.Close()
	var record [recordSize]byte
	size, err := file.Size()
	if err != nil || size == 0 || size%recordSize != 0 {
		return 0, 0
	}
	if _, err := file.ReadAt(record[:], size-recordSize); err != nil {
		return 0, 0
	}
	return binary.BigEndian.Uint64(record[:8]), binary.BigEndian.Uint64(record[8:])
}

func (l *recordLog) appendRecord(first, second uint64) (err error) {
	if l.file == nil {
		if l.file, err = l.fs.Create(l.name); err != nil {
			return err
		}
	}
	_, err = l.file.Write(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, first), second))
	if l.size += recordSize; l.size == maxRecordLogSize {
		err, l.file, l.size = errors.Join(err, l.file.Close()), nil, 0
	}
	return err
}
