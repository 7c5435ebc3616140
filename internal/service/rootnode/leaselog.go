package rootnode

import (
	"encoding/binary"
	"errors"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	leaseRecordSize = 8
	maxLeaseLogSize = 512
)

// readLeaseTime returns the last timestamp in leaseFile, or 0.
func readLeaseTime(fs storage.FS) protocol.Timestamp {
	file, err := fs.Open(leaseFile)
	if err != nil {
		return 0
	}
	defer file.Close()
	var record [leaseRecordSize]byte
	size, err := file.Size()
	if err != nil || size == 0 || size%leaseRecordSize != 0 {
		return 0
	}
	if _, err := file.ReadAt(record[:], size-leaseRecordSize); err != nil {
		return 0
	}
	return protocol.Timestamp(binary.BigEndian.Uint64(record[:]))
}

// leaseLog appends the timestamp of each lease to leaseFile. It needs no fsync, because a reboot changes the LockID.
type leaseLog struct {
	fs   storage.FS
	file storage.File // nil before the first append, and when it is full.
	size int
}

func (l *leaseLog) appendTime(timestamp protocol.Timestamp) (err error) {
	if l.file == nil {
		if l.file, err = l.fs.Create(leaseFile); err != nil {
			return err
		}
	}
	_, err = l.file.Write(binary.BigEndian.AppendUint64(nil, uint64(timestamp)))
	if l.size += leaseRecordSize; l.size == maxLeaseLogSize {
		err, l.file, l.size = errors.Join(err, l.file.Close()), nil, 0
	}
	return err
}
