package statesync

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	snapshotSuffix = ".snapshot"
	// leaseDuration is how long a request keeps an outdated snapshot, and the blocks after it, on disk.
	// Without leases, a download that takes longer than two checkpoints could never finish.
	leaseDuration = 20 * time.Second
	// maxLeaseEpochs and maxBlockLag bound the age of a leased snapshot, and so the disk that peers can pin.
	maxLeaseEpochs = 8
	maxBlockLag    = 2 * protocol.CheckpointLogSize / protocol.MinLoggedBlockSize
	// maxLeasedSnapshots bounds the outdated snapshots that all peers together pin. The newest are kept, so faulty peers
	// cannot end a download before three more checkpoints have passed.
	maxLeasedSnapshots = 3
)

// store holds one shard's snapshots and blocks. Invariant: each state that was reported as final can be
// rebuilt from the newest durable snapshot and the synced blocks after it.
type store struct {
	loop        host.Host
	fs          storage.FS
	network     protocol.NetworkID
	shard       protocol.ShardID
	directory   string
	blocks      *blockStore
	snapshots   []*snapshot // by ascending height; at most two are not durable
	quarantined []*quarantinedSnapshot
	salvaged    []salvagedBlock // by descending height
	recent      recentStates
	writer      snapshotWriter
	partial     partialFile
	// onDurable runs after each snapshot write.
	onDurable func()

	lastEpoch protocol.Epoch // the highest epoch of any stored block or snapshot
	// isDamaged is set from the detection of damage, which may break the invariant, to the next snapshot.
	isDamaged bool
	hasFailed bool
}

func getShardDirectory(shard protocol.ShardID) string { return fmt.Sprintf("shards/%d", shard) }

func openStore(loop host.Host, filesystem storage.FS, network protocol.NetworkID, shard protocol.ShardID) (*store, error) {
	s := &store{loop: loop, fs: filesystem, network: network, shard: shard, directory: getShardDirectory(shard)}
	if err := storage.RemoveTemporaryFiles(filesystem, s.directory); err != nil {
		return nil, err
	}
	names, err := filesystem.List(s.directory)
	if err != nil {
		return nil, err
	}
	s.writer.store, s.partial = s, partialFile{store: s}
	if slices.Contains(names, partialFileName) {
		if err := s.partial.recoverHeader(); err != nil {
			return nil, err
		}
	}
	heights, err := storage.ListNumberedFiles(filesystem, s.directory, snapshotSuffix)
	if err != nil {
		return nil, err
	}
	quarantinedHeights, err := storage.ListNumberedFiles(filesystem, s.directory, snapshotSuffix+storage.DamagedSuffix)
	if err != nil {
		return nil, err
	}
	for _, height := range quarantinedHeights {
		if err := s.openQuarantined(protocol.Height(height)); err != nil {
			return nil, err
		}
	}
	for _, height := range heights {
		if err := s.recoverSnapshot(protocol.Height(height)); err != nil {
			return nil, err
		}
	}
	if len(heights) > 0 { // A killed process may have renamed a snapshot without syncing the directory.
		if err := filesystem.SyncDirectory(s.directory); err != nil {
			return nil, err
		}
	}
	if s.blocks, err = openBlockStore(filesystem, s.directory, s.acceptHeader); err != nil {
		return nil, err
	}
	return s, s.salvageBlocks()
}

func (s *store) recoverSnapshot(height protocol.Height) error {
	stored, err := openSnapshot(s.fs, s.getSnapshotName(height))
	switch {
	case isDamage(err):
		s.checkRead(err)
		return s.quarantineSnapshot(height)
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
	s.loop.Logger().Warn("replacing damaged shard data", "shard", s.shard, "error", err)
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

func (s *store) isEmpty() bool {
	return len(s.snapshots) == 0 && len(s.blocks.entries) == 0 && !s.partial.exists
}

func (s *store) isWriting() bool { return s.writer.current != nil || s.partial.isBusy }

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

func (s *store) hasAnySnapshot(headers []*protocol.ShardHeader) bool {
	return slices.ContainsFunc(headers, func(header *protocol.ShardHeader) bool { return s.findSnapshot(header.Height) != nil })
}

// renewLease delays the pruning of a snapshot and of the blocks after it.
func (s *store) renewLease(leased *snapshot) { leased.leaseExpiry = s.loop.Elapsed() + leaseDuration }

// insertSnapshot adds a snapshot of a new height, and drops any older one whose write has not started.
func (s *store) insertSnapshot(added *snapshot) {
	s.snapshots = append(slices.DeleteFunc(s.snapshots, func(other *snapshot) bool {
		return !other.isDurable() && other != s.writer.current && other.header.Height < added.header.Height
	}), added)
	slices.SortFunc(s.snapshots, func(left, right *snapshot) int { return cmp.Compare(left.header.Height, right.header.Height) })
	s.lastEpoch, s.isDamaged = max(s.lastEpoch, added.header.Epoch), false
}

func (s *store) addDownloadedSnapshot(added *snapshot) {
	if s.findSnapshot(added.header.Height) == nil {
		s.insertSnapshot(added)
	} else if !s.checkWrite(added.file.Close()) { // The shard was reopened, and found that state locally.
		return
	}
	s.observeDurable(added)
}

func (s *store) deleteSnapshot(height protocol.Height) error {
	return s.fs.Remove(s.getSnapshotName(height))
}

// observeDurable follows the write of a verified snapshot, which replaces the damaged ones up to its height.
func (s *store) observeDurable(written *snapshot) {
	s.removeQuarantined(written.header.Height)
	if !s.hasFailed {
		s.onDurable()
	}
}

// removeSnapshot passes a snapshot's height to removeFile, unless it is already gone or not yet durable.
func (s *store) removeSnapshot(removed *snapshot, removeFile func(protocol.Height) error) {
	if index := slices.Index(s.snapshots, removed); index >= 0 && removed.isDurable() && !s.hasFailed {
		s.snapshots = slices.Delete(s.snapshots, index, index+1)
		s.checkWrite(errors.Join(removed.file.Close(), removeFile(removed.header.Height)))
	}
}

// pruneData keeps the newest durable snapshot, those from getSnapshotFloor, leased ones, and the blocks from
// the oldest of them or from the previous checkpoint.
func (s *store) pruneData(root *rootchain.State) {
	record := root.Shards[s.shard]
	head, hasNewerDurable, leasedCount := record.Head, false, 0
	for _, candidate := range slices.Backward(slices.Clone(s.snapshots)) {
		header := candidate.header
		if !candidate.isOutdated && header.Height < getSnapshotFloor(record) {
			candidate.isOutdated = true
			candidate.leaseExpiry = max(candidate.leaseExpiry, drawDeletionTime(s.loop, root))
		}
		isLeased := s.loop.Elapsed() < candidate.leaseExpiry &&
			head.Epoch < header.Epoch+maxLeaseEpochs && head.Height < header.Height+maxBlockLag
		switch {
		case !hasNewerDurable || !candidate.isOutdated:
		case isLeased && leasedCount < maxLeasedSnapshots:
			leasedCount++
		default:
			s.removeSnapshot(candidate, s.deleteSnapshot)
		}
		hasNewerDurable = hasNewerDurable || candidate.isDurable()
	}
	var floor protocol.Height
	if hasNewerDurable {
		floor = min(s.snapshots[0].header.Height, getPreviousCheckpoint(record).Height)
	}
	s.checkRead(s.blocks.pruneBlocks(floor, head.Height, record.Term.Number))
}

func (s *store) removeSnapshots() {
	for _, removed := range slices.Clone(s.snapshots) {
		s.removeSnapshot(removed, s.deleteSnapshot)
	}
}

// removeAll deletes the shard's data. No write may be in progress. Recovery accepts any subset of the
// files, so a crash here is harmless.
func (s *store) removeAll() {
	s.removeSnapshots()
	s.partial.exists, s.partial.recovered, s.salvaged = false, nil, nil
	if s.checkWrite(s.blocks.removeAll()) && len(s.quarantined) == 0 { // The epoch of a damaged snapshot is unknown.
		s.checkWrite(s.fs.Remove(s.directory))
	}
}
