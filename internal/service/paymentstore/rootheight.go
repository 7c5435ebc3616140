package paymentstore

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/salvora/salvora/protocol"
)

// RaiseRootHeight takes the height of a verified root block. After it returns, GetRootHeight is at least height, also
// after a crash.
func (s *Store) RaiseRootHeight(height protocol.RootHeight) error {
	s.rootHeightMutex.Lock()
	defer s.rootHeightMutex.Unlock()
	stored, err := readRootHeight(s.db)
	if err != nil || stored >= height {
		return s.reportDamage(err)
	}
	return s.db.Set(newKey(tableRootHeight, 0, 0), binary.BigEndian.AppendUint64(nil, uint64(height)), pebble.Sync)
}

// GetRootHeight returns the highest root height of RaiseRootHeight and of the proofs of the shards' newest blocks.
func (s *Store) GetRootHeight() (protocol.RootHeight, error) {
	snapshot := s.db.NewSnapshot()
	defer snapshot.Close()
	height, err := readRootHeight(snapshot)
	for shard := protocol.ShardID(0); err == nil && int(shard) < s.ShardCount; shard++ {
		var stored *coverage
		if stored, err = readCoverage(snapshot, shard); err != nil || len(stored.ranges) == 0 {
			continue
		}
		var proof *protocol.BlockProof
		if proof, err = readBlockProof(snapshot, shard, stored.getHeight()); err == nil {
			height = max(height, proof.Final.Root.Header.Height)
		}
	}
	return height, s.reportDamage(err)
}

// readRootHeight returns 0 before the first RaiseRootHeight.
func readRootHeight(reader valueReader) (height protocol.RootHeight, _ error) {
	data, err := readBytes(reader, newKey(tableRootHeight, 0, 0))
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	}
	if err == nil {
		_, err = binary.Decode(data, binary.BigEndian, &height)
	}
	return height, err
}
