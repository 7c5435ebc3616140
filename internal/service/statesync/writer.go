package statesync

import (
	"errors"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/platform/storage"
)

// writeInterval is the time between two steps of a paced snapshot write.
const writeInterval = 200 * time.Millisecond

// snapshotWriter makes a store's snapshots durable in the background. It writes one at a time, and only
// the newest one waits for it. It verifies each chunk, because a durable snapshot lets the store delete older data.
type snapshotWriter struct {
	store   *store
	current *snapshot
	pace    chunkPace
	buffer  []byte // used only by the background step
}

// saveSnapshot writes state over about duration, unless the store has a snapshot as new. Small steps
// keep a slow machine's votes from waiting for the write, and each frees the records that it wrote.
func (w *snapshotWriter) saveSnapshot(state *ledger.State, duration time.Duration) {
	if newest := w.store.getNewestSnapshot(); newest != nil && newest.header.Height >= state.Header().Height {
		return
	}
	w.store.insertSnapshot(&snapshot{header: state.Header(), state: state})
	if w.current != nil { // Both writes stay paced, because a whole committee reaches a checkpoint at once.
		w.pace.duration = min(w.pace.duration, duration)
		return
	}
	w.pace.duration = duration
	w.startNextWrite()
}

// removePace lets the current write finish at full speed.
func (w *snapshotWriter) removePace() { w.pace = chunkPace{} }

func (w *snapshotWriter) startNextWrite() {
	w.current = nil
	if newest := w.store.getNewestSnapshot(); newest != nil && !newest.isDurable() {
		w.current, w.pace.startTime = newest, w.store.loop.Elapsed()
		w.writeDueChunks()
	}
}

func (w *snapshotWriter) writeDueChunks() {
	s, target := w.store, w.current
	name := s.getSnapshotName(target.header.Height)
	state := target.state
	file := target.file
	start := target.writtenCount
	end := max(w.pace.countDueChunks(s.loop.Elapsed(), state.ChunkCount()), start)
	end = min(end, start+w.pace.getStepLimit(state.ChunkCount()))
	isComplete := end == state.ChunkCount()
	var err error
	s.loop.RunBackground(func() {
		if file == nil {
			file, err = createSnapshotFile(s.fs, name+storage.TemporarySuffix, state.Header())
		}
		for index := start; err == nil && index < end; index++ {
			w.buffer = state.AppendChunk(w.buffer[:0], index)
			if _, err = ledger.DecodeChunkAt(state.Header(), index, w.buffer); err == nil {
				err = file.Append(firstStateChunk+index, w.buffer)
			}
		}
		if err == nil && isComplete {
			err = file.Commit(name)
		}
	}, func() {
		switch {
		case errors.Is(err, ledger.ErrInvalidChunk):
			s.loop.Logger().Error("discarded a snapshot that would not load; the previous one and all later blocks stay", "shard", s.shard, "error", err)
			s.snapshots = slices.DeleteFunc(s.snapshots, func(other *snapshot) bool { return other == target })
			if s.checkWrite(errors.Join(file.Close(), s.fs.Remove(name+storage.TemporarySuffix))) {
				w.startNextWrite()
			}
		case !s.checkWrite(err):
		case isComplete:
			target.file, target.state, w.buffer = file, nil, nil
			w.startNextWrite()
			s.observeDurable(target)
		default:
			target.file, target.state, target.writtenCount = file, state.OmitChunksBefore(end), end
			s.loop.After(writeInterval, w.writeDueChunks)
		}
	})
}
