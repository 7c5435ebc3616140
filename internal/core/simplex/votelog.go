package simplex

import (
	"fmt"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	logDirectory     = "simplex"
	logRecordVersion = 4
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
	// highestKey is that of any record, and syncedKey that of a durable one.
	highestKey, syncedKey uint64
	// voteKey bounds the keys of the logged votes.
	voteKey   uint64
	onFailure func(error)
	hasFailed bool
}

// OpenVoteLog opens the log in fs. onFailure receives the first storage error; nothing is signed afterwards.
func OpenVoteLog(fs storage.FS, onFailure func(error)) (*VoteLog, error) {
	log, err := storage.OpenLog(fs, logDirectory)
	if err != nil {
		return nil, fmt.Errorf("open root vote log: %w", err)
	}
	l := &VoteLog{log: log, onFailure: onFailure}
	err = log.Replay(func(key uint64, _ storage.Location, _ []byte) error {
		l.highestKey = max(l.highestKey, key)
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("scan root vote log: %w", err)
	}
	l.recoveredEpoch, l.syncedKey, l.voteKey = protocol.Epoch(l.highestKey>>logViewBits), l.highestKey, l.highestKey
	return l, nil
}

// GetSyncedPosition returns the highest position of a durable record.
func (l *VoteLog) GetSyncedPosition() Position {
	return Position{protocol.Epoch(l.syncedKey >> logViewBits), protocol.View(l.syncedKey & (1<<logViewBits - 1))}
}

// LacksVote reports whether position follows every logged vote.
func (l *VoteLog) LacksVote(position Position) bool {
	return getLogKey(position.Epoch, position.View) > l.voteKey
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
		record := new(logRecord)
		err := codec.Decode(data, record)
		if err == nil {
			visit(record)
		}
		return err
	}))
}

func (l *VoteLog) appendRecord(epoch protocol.Epoch, view protocol.View, record *logRecord) {
	key := getLogKey(epoch, view)
	l.highestKey = max(l.highestKey, key)
	if record.Vote != nil {
		l.voteKey = max(l.voteKey, key)
	}
	codec.WithEncoding(record.Code, func(data []byte) {
		_, err := l.log.Append(key, data)
		l.checkError(err)
	})
}

// Sync reports whether every record appended so far is durable.
func (l *VoteLog) Sync() bool {
	if l.checkError(l.log.Sync()); !l.hasFailed {
		l.syncedKey = l.highestKey
	}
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
