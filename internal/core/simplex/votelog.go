package simplex

import (
	"fmt"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	logDirectory     = "simplex"
	logRecordVersion = 1
	// A log key is the epoch followed by logViewBits bits of the view.
	logViewBits = 32
)

// logRecord holds one of: an own vote, a certificate, or a block that this member notarized.
type logRecord struct {
	Vote        *Statement
	Certificate *Certificate
	Block       *protocol.RootBlock
}

// Code implements codec.Value.
func (r *logRecord) Code(c *codec.Codec) {
	c.Version("vote log record", logRecordVersion)
	codec.Optional(c, &r.Vote)
	codec.Optional(c, &r.Certificate)
	codec.Optional(c, &r.Block)
}

// VoteLog is the write-ahead log. The fsync of a vote also covers the certificates and the block
// that led to it, so the logs of a certificate's signers suffice to continue from it.
type VoteLog struct {
	log *storage.Log
	// recoveredEpoch is the highest epoch that the log held when it was opened.
	recoveredEpoch protocol.Epoch
	onFailure      func(error)
	hasFailed      bool
}

// OpenVoteLog opens the log in fs. onFailure receives the first storage error; nothing is signed afterwards.
func OpenVoteLog(fs storage.FS, onFailure func(error)) (*VoteLog, error) {
	log, err := storage.OpenLog(fs, logDirectory)
	if err != nil {
		return nil, fmt.Errorf("open root vote log: %w", err)
	}
	l := &VoteLog{log: log, onFailure: onFailure}
	err = log.Replay(func(key uint64, _ storage.Location, _ []byte) error {
		l.recoveredEpoch = max(l.recoveredEpoch, protocol.Epoch(key>>logViewBits))
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("scan root vote log: %w", err)
	}
	return l, nil
}

func getLogKey(epoch protocol.Epoch, view protocol.View) uint64 {
	return uint64(epoch)<<logViewBits | min(uint64(view), 1<<logViewBits-1)
}

// replayEpoch visits the records of epoch that an earlier process wrote.
func (l *VoteLog) replayEpoch(epoch protocol.Epoch, visit func(*logRecord)) {
	if epoch != l.recoveredEpoch {
		return
	}
	l.checkError(l.log.Replay(func(key uint64, _ storage.Location, data []byte) error {
		if protocol.Epoch(key>>logViewBits) != epoch {
			return nil
		}
		var record logRecord
		if err := codec.Decode(data, &record); err != nil {
			return err
		}
		visit(&record)
		return nil
	}))
}

func (l *VoteLog) appendRecord(epoch protocol.Epoch, view protocol.View, record *logRecord) {
	_, err := l.log.Append(getLogKey(epoch, view), codec.Encode(record))
	l.checkError(err)
}

// sync reports whether every record appended so far is durable.
func (l *VoteLog) sync() bool {
	l.checkError(l.log.Sync())
	return !l.hasFailed
}

// pruneBelow releases the records of earlier epochs and views.
func (l *VoteLog) pruneBelow(epoch protocol.Epoch, view protocol.View) {
	l.checkError(l.log.Prune(getLogKey(epoch, view)))
}

func (l *VoteLog) checkError(err error) {
	if err != nil && !l.hasFailed {
		l.hasFailed = true
		l.onFailure(fmt.Errorf("root vote log: %w", err))
	}
}
