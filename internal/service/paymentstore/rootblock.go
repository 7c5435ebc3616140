package paymentstore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// RaiseRootBlock takes a verified root block of the store's chain. After it returns, GetRootBlock is not older, also
// after a crash.
func (s *Store) RaiseRootBlock(root protocol.RootReference) error {
	s.rootHeightMutex.Lock()
	defer s.rootHeightMutex.Unlock()
	stored, err := readRootBlock(s.db)
	if err != nil || stored.Height >= root.Height {
		return s.reportDamage(err)
	}
	return s.db.Set(newKey(tableRootHeight, 0, 0), codec.Encode(&root), pebble.Sync)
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
