package rootnode

import (
	"encoding/binary"
	"errors"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	leaseRecordSize = 16
	maxLeaseLogSize = 512
)

// leaseRecord holds the timestamps of the last lease, and of the last one of a process that had caught up.
type leaseRecord struct{ leaseTime, caughtUpTime protocol.Timestamp }

// readLeaseRecord returns the last record in leaseFile, or zeros.
func readLeaseRecord(fs storage.FS) leaseRecord {
	file, err := fs.Open(leaseFile)
	if err != nil {
		return leaseRecord{}
	}
	defer file.Close()
	var record [leaseRecordSize]byte
	size, err := file.Size()
	if err != nil || size == 0 || size%leaseRecordSize != 0 {
		return leaseRecord{}
	}
	if _, err := file.ReadAt(record[:], size-leaseRecordSize); err != nil {
		return leaseRecord{}
	}
	return leaseRecord{protocol.Timestamp(binary.BigEndian.Uint64(record[:8])), protocol.Timestamp(binary.BigEndian.Uint64(record[8:]))}
}

// leaseLog appends a record for each lease to leaseFile. It needs no fsync, because a reboot changes the LockID.
type leaseLog struct {
	leaseRecord
	fs   storage.FS
	file storage.File // nil before the first append, and when it is full.
	size int
}

func (l *leaseLog) appendLease(lease *protocol.Lease) (err error) {
	if l.leaseTime = lease.Timestamp; lease.HasCaughtUp && !lease.IsReturning {
		l.caughtUpTime = lease.Timestamp
	}
	if l.file == nil {
		if l.file, err = l.fs.Create(leaseFile); err != nil {
			return err
		}
	}
	_, err = l.file.Write(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(l.leaseTime)), uint64(l.caughtUpTime)))
	if l.size += leaseRecordSize; l.size == maxLeaseLogSize {
		err, l.file, l.size = errors.Join(err, l.file.Close()), nil, 0
	}
	return err
}
