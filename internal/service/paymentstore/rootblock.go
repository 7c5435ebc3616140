package paymentstore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// RaiseRootBlock takes a verified root block of the store's chain. After it returns, GetRootBlock is not older and
// HasRootBlock is true, also after a crash.
func (s *Store) RaiseRootBlock(root protocol.RootReference) error {
	s.rootHeightMutex.Lock()
	defer s.rootHeightMutex.Unlock()
	if isStored, err := s.HasRootBlock(root); err != nil || isStored {
		return err
	}
	highest, err := readRootBlock(s.db)
	if err != nil {
		return s.reportDamage(err)
	}
	batch := s.db.NewBatch()
	defer batch.Close()
	if root.Height > highest.Height {
		highest = root
	}
	if err := errors.Join(batch.Set(newRootBlockKey(root), nil, nil), batch.Set(newKey(tableRootHeight, 0, 0), codec.Encode(&highest), nil)); err != nil {
		return err
	}
	return batch.Commit(pebble.Sync)
}

// HasRootBlock reports whether root is zero, or was an argument of RaiseRootBlock and has not been pruned.
func (s *Store) HasRootBlock(root protocol.RootReference) (bool, error) {
	if root.IsZero() {
		return true, nil
	}
	_, err := readBytes(s.db, newRootBlockKey(root))
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	return err == nil, s.reportDamage(err)
}

func newRootBlockKey(root protocol.RootReference) []byte {
	return append(newKey(tableRootBlocks, 0, uint64(root.Timestamp)), codec.Encode(&root)...)
}

// pruneRootBlocks deletes the arguments of RaiseRootBlock whose time is before cutoff.
func (s *Store) pruneRootBlocks(cutoff protocol.Timestamp) error {
	return s.db.DeleteRange(newKey(tableRootBlocks, 0, 0), newKey(tableRootBlocks, 0, uint64(cutoff)), pebble.NoSync)
}

// GetRootBlock returns the highest root block of RaiseRootBlock and of the proofs of the shards' newest blocks.
func (s *Store) GetRootBlock() (protocol.RootReference, error) {
	snapshot := s.db.NewSnapshot()
	defer snapshot.Close()
	root, err := readRootBlock(snapshot)
	for shard := protocol.ShardID(0); err == nil && int(shard) < s.ShardCount; shard++ {
		var stored *coverage
		if stored, err = readCoverage(snapshot, shard); err != nil || len(stored.ranges) == 0 {
			continue
		}
		var proof *protocol.BlockProof
		if proof, err = readBlockProof(snapshot, shard, stored.getHeight()); err == nil && proof.Final.Root.Header.Height > root.Height {
			root = proof.Final.Root.Header.GetReference()
		}
	}
	return root, s.reportDamage(err)
}

// readRootBlock returns zero before the first RaiseRootBlock.
func readRootBlock(reader valueReader) (root protocol.RootReference, _ error) {
	data, err := readBytes(reader, newKey(tableRootHeight, 0, 0))
	if errors.Is(err, pebble.ErrNotFound) {
		return root, nil
	}
	if err == nil {
		err = codec.Decode(data, &root)
	}
	return root, err
}
