package statesync

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/host"
	"github.com/salvora/salvora/internal/ledger"
	"github.com/salvora/salvora/internal/rootchain"
	"github.com/salvora/salvora/internal/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	snapshotSuffix = ".snapshot"
	// leaseDuration is how long a request keeps an outdated snapshot, and the blocks after it, on disk.
	// Without leases, a download that takes longer than two checkpoints could never finish.
	leaseDuration = 20 * time.Second
	// maxLeaseEpochs and maxBlockLag bound the age of a leased snapshot, and so the disk that peers can pin.
	maxLeaseEpochs = 8
	maxBlockLag    = maxLeaseEpochs * protocol.CheckpointInterval
)

// store holds one shard's snapshots and blocks. Invariant: each state that was reported as final can be
// rebuilt from the newest durable snapshot and the synced blocks after it.
type store struct {
	loop      host.Host
	fs        storage.FS
	network   protocol.NetworkID
	shard     protocol.ShardID
	directory string
	blocks    *blockStore
	snapshots []*snapshot // by ascending height; at most the last two are not durable
	// onDurable runs after each snapshot write.
	onDurable func()

	lastEpoch protocol.Epoch // the highest epoch of any stored block or snapshot
	writing   *snapshot
	// isDamaged is set from the detection of damage, which may break the invariant, to the next snapshot.
	isDamaged bool
	hasFailed bool
}

func openStore(loop host.Host, filesystem storage.FS, network protocol.NetworkID, shard protocol.ShardID) (*store, error) {
	s := &store{loop: loop, fs: filesystem, network: network, shard: shard, directory: fmt.Sprintf("shards/%d", shard)}
	if err := storage.RemoveTemporaryFiles(filesystem, s.directory); err != nil {
		return nil, err
	}
	heights, err := storage.ListNumberedFiles(filesystem, s.directory, snapshotSuffix)
	if err != nil {
		return nil, err
	}
	for _, height := range heights {
		if err := s.recoverSnapshot(s.getSnapshotName(protocol.Height(height))); err != nil {
			return nil, err
		}
	}
	if len(heights) > 0 { // A killed process may have renamed a snapshot without syncing the directory.
		if err := filesystem.SyncDirectory(s.directory); err != nil {
			return nil, err
		}
	}
	s.blocks, err = openBlockStore(filesystem, s.directory, s.acceptHeader)
	return s, err
}

func (s *store) recoverSnapshot(name string) error {
	stored, err := openSnapshot(s.fs, name)
	switch {
	case isDamage(err):
		s.checkRead(err)
		return s.fs.Remove(name)
	case err != nil:
		return err
	}
	s.snapshots = append(s.snapshots, stored)
	return s.acceptHeader(stored.header)
}

// acceptHeader refuses intact data of another network, which must be neither used nor deleted.
func (s *store) acceptHeader(header *protocol.ShardHeader) error {
	if header.Network != s.network || header.Shard != s.shard {
		return fmt.Errorf("%s holds shard %d of network %v, expected shard %d of network %v",
			s.directory, header.Shard, header.Network, s.shard, s.network)
	}
	s.lastEpoch = max(s.lastEpoch, header.Epoch)
	return nil
}

func isDamage(err error) bool {
	return errors.Is(err, storage.ErrCorrupt) || errors.Is(err, fs.ErrNotExist)
}

// checkRead reports whether a read succeeded. Damaged data is replaceable; any other error is fatal.
func (s *store) checkRead(err error) bool {
	if !isDamage(err) {
		return s.checkWrite(err)
	}
	s.loop.Logger().Warn("discarding damaged shard data", "shard", s.shard, "error", err)
	s.isDamaged = true
	return false
}

// checkWrite stops the validator if err is not nil, and reports whether the store is still usable.
func (s *store) checkWrite(err error) bool {
	if err != nil {
		s.stopValidator(err)
	}
	return !s.hasFailed
}

func (s *store) stopValidator(err error) {
	s.hasFailed = true
	s.loop.Fail(fmt.Errorf("shard %d: %w", s.shard, err))
}

func (s *store) addBlock(header *protocol.ShardHeader, hash protocol.Hash, body []byte) bool {
	s.lastEpoch = max(s.lastEpoch, header.Epoch)
	return s.checkWrite(s.blocks.addBlock(header, hash, body))
}

func (s *store) syncBlocks() bool { return s.checkWrite(s.blocks.log.Sync()) }

func (s *store) isEmpty() bool { return len(s.snapshots) == 0 && len(s.blocks.entries) == 0 }

func (s *store) getSnapshotName(height protocol.Height) string {
	return path.Join(s.directory, storage.FormatNumberedName(uint64(height), snapshotSuffix))
}

func (s *store) getNewestSnapshot() *snapshot {
	if len(s.snapshots) == 0 {
		return nil
	}
	return s.snapshots[len(s.snapshots)-1]
}

// findBaseSnapshot returns the newest snapshot at or below height.
func (s *store) findBaseSnapshot(height protocol.Height) *snapshot {
	for _, candidate := range slices.Backward(s.snapshots) {
		if candidate.header.Height <= height {
			return candidate
		}
	}
	return nil
}

func (s *store) findSnapshot(height protocol.Height) *snapshot {
	if base := s.findBaseSnapshot(height); base != nil && base.header.Height == height {
		return base
	}
	return nil
}

// renewLease delays the pruning of a snapshot and of the blocks after it.
func (s *store) renewLease(leased *snapshot) { leased.leaseExpiry = s.loop.Elapsed() + leaseDuration }

// saveSnapshot writes state in the background.
func (s *store) saveSnapshot(state *ledger.State) {
	s.addSnapshot(state)
	s.writeNewestSnapshot()
}

// scheduleSnapshot is saveSnapshot for a state that the stored blocks can rebuild. It is served from
// memory until its write, which starts after delay at the latest.
func (s *store) scheduleSnapshot(state *ledger.State, delay time.Duration) {
	s.addSnapshot(state)
	s.loop.After(delay, s.writeNewestSnapshot)
}

// addSnapshot queues state, unless the store has one as new. One write runs at a time, and only the
// newest state waits for it.
func (s *store) addSnapshot(state *ledger.State) {
	s.writeNewestSnapshot()
	newest := s.getNewestSnapshot()
	if newest != nil && newest.header.Height >= state.Header().Height {
		return
	}
	if newest != nil && !newest.isDurable() && newest != s.writing {
		s.snapshots = s.snapshots[:len(s.snapshots)-1]
	}
	s.snapshots = append(s.snapshots, &snapshot{header: state.Header(), state: state})
	s.lastEpoch, s.isDamaged = max(s.lastEpoch, state.Header().Epoch), false
}

func (s *store) writeNewestSnapshot() {
	pending := s.getNewestSnapshot()
	if s.writing != nil || pending == nil || pending.isDurable() {
		return
	}
	s.writing = pending
	name, state := s.getSnapshotName(pending.header.Height), pending.state
	var file *storage.ChunkFile
	var err error
	s.loop.RunBackground(func() {
		if err = WriteSnapshot(s.fs, name, state); err == nil {
			file, err = storage.OpenChunkFile(s.fs, name)
		}
	}, func() {
		if s.checkWrite(err) {
			s.writing, pending.state, pending.file = nil, nil, file
			s.writeNewestSnapshot()
			s.onDurable()
		}
	})
}

// removeSnapshot deletes a durable snapshot, unless it is already gone.
func (s *store) removeSnapshot(removed *snapshot) {
	if index := slices.Index(s.snapshots, removed); index >= 0 && !s.hasFailed {
		s.snapshots = slices.Delete(s.snapshots, index, index+1)
		s.checkWrite(errors.Join(removed.file.Close(), s.fs.Remove(s.getSnapshotName(removed.header.Height))))
	}
}

// pruneData keeps the snapshots of the root's checkpoints, the newest durable one, leased ones, and
// the blocks from the oldest of them.
func (s *store) pruneData(record *rootchain.ShardRecord) {
	head, hasNewerDurable := record.Head, false
	for _, candidate := range slices.Backward(slices.Clone(s.snapshots)) {
		header := candidate.header
		isLeased := s.loop.Elapsed() < candidate.leaseExpiry &&
			head.Epoch < header.Epoch+maxLeaseEpochs && head.Height < header.Height+maxBlockLag
		if hasNewerDurable && !isLeased && header.Height < record.Checkpoints[0].Height {
			s.removeSnapshot(candidate)
		}
		hasNewerDurable = hasNewerDurable || candidate.isDurable()
	}
	var floor protocol.Height
	if hasNewerDurable {
		floor = s.snapshots[0].header.Height
	}
	s.checkRead(s.blocks.pruneBlocks(floor, head.Height, record.Term.Number))
}

// removeAll deletes the shard's data. No write may be in progress. Recovery accepts any subset of the
// files, so a crash here is harmless.
func (s *store) removeAll() {
	for _, removed := range slices.Clone(s.snapshots) {
		s.removeSnapshot(removed)
	}
	s.checkWrite(cmp.Or(s.blocks.removeAll(), s.fs.Remove(s.directory)))
}
