package statesync

import (
	"cmp"
	"errors"
	"slices"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// A damaged file may hold the last copy of its other records (S16). It is quarantined until a replacement is durable,
// and each record that a hash from the root chain verifies is used like one from a peer.

// quarantinedSnapshot is a snapshot of which a read has failed. Its intact chunks are served and imported.
type quarantinedSnapshot struct {
	height protocol.Height
	file   *storage.ChunkFile
	// isTried is set once this process has tried to load the state from file alone.
	isTried bool
}

func (s *store) getQuarantinedName(height protocol.Height) string {
	return s.getSnapshotName(height) + storage.DamagedSuffix
}

func (s *store) findQuarantined(height protocol.Height) *quarantinedSnapshot {
	if index := slices.IndexFunc(s.quarantined, func(q *quarantinedSnapshot) bool { return q.height == height }); index >= 0 {
		return s.quarantined[index]
	}
	return nil
}

func (s *store) openQuarantined(height protocol.Height) error {
	file, err := storage.SalvageChunkFile(s.fs, s.getQuarantinedName(height))
	if isDamage(err) { // The file has disappeared.
		return nil
	} else if err != nil {
		return err
	}
	if previous := s.findQuarantined(height); previous != nil {
		previous.file, file = file, previous.file
		return file.Close()
	}
	s.quarantined = append(s.quarantined, &quarantinedSnapshot{height: height, file: file})
	return nil
}

func (s *store) quarantineSnapshot(height protocol.Height) error {
	if err := storage.Quarantine(s.fs, s.getSnapshotName(height)); err != nil {
		return err
	}
	return s.openQuarantined(height)
}

// removeQuarantined deletes the quarantined snapshots up to the height of a verified and durable one.
func (s *store) removeQuarantined(height protocol.Height) {
	s.quarantined = slices.DeleteFunc(s.quarantined, func(q *quarantinedSnapshot) bool {
		return q.height <= height && s.checkWrite(errors.Join(q.file.Close(), s.fs.Remove(s.getQuarantinedName(q.height))))
	})
}

// readQuarantinedChunk returns nil unless a quarantined snapshot has the chunk intact. The result may alias buffer.
func (s *store) readQuarantinedChunk(request *ChunkRequest, buffer []byte) []byte {
	source := s.findQuarantined(request.Height)
	if source == nil {
		return nil
	}
	data, err := source.file.ReadInto(buffer, firstStateChunk+request.Index)
	if !isDamage(err) {
		s.checkWrite(err)
	}
	return data
}

// takeUntriedHeader returns the header of the newest quarantined snapshot up to the head of record that this process
// has not tried to load, or nil.
func (s *store) takeUntriedHeader(record *rootchain.ShardRecord) *protocol.ShardHeader {
	slices.SortFunc(s.quarantined, func(left, right *quarantinedSnapshot) int { return cmp.Compare(right.height, left.height) })
	for _, q := range s.quarantined {
		if q.isTried || q.height > record.Head.Height {
			continue
		}
		q.isTried = true
		for _, header := range append(slices.Clip(record.Checkpoints), record.Head) {
			if header.Height == q.height {
				return header
			}
		}
		if header, err := readManifest(q.file); err == nil && header.Height == q.height && s.acceptHeader(header) == nil {
			return header
		}
	}
	return nil
}

// salvageChunks adds to importer the chunks of the snapshot file name that it lacks and that header verifies, and passes
// each to onImport, which may be nil. It returns any damage after the last chunk.
func salvageChunks(fs storage.FS, name string, header *protocol.ShardHeader, importer *ledger.Importer, onImport func(index int, data []byte) error) (damage error) {
	file, err := storage.SalvageChunkFile(fs, name)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, fileIndex := range file.ListIndices() {
		index := fileIndex - firstStateChunk
		if index < 0 || importer.Has(index) {
			continue
		}
		data, err := file.Read(fileIndex)
		if isDamage(err) {
			damage = cmp.Or(damage, err)
			continue
		}
		if err == nil && importChunk(importer, header, index, data) == nil && onImport != nil {
			err = onImport(index, data)
		}
		if err != nil {
			return err
		}
	}
	return damage
}

// decodeIntactBlock returns the block of record, or nil unless its body matches its header.
func decodeIntactBlock(record *blockRecord) *protocol.ShardBlock {
	block := &protocol.ShardBlock{Header: record.header}
	if codec.DecodeShared(record.body, &block.Body) != nil || block.CheckPayload() != nil {
		return nil
	}
	return block
}

// salvageBlocks collects the intact blocks that only the quarantined segments of the log hold.
func (s *store) salvageBlocks() error {
	err := storage.SalvageQuarantinedLog(s.fs, s.directory, func(data []byte) {
		record := new(blockRecord)
		if codec.DecodeShared(data, record) != nil {
			return
		}
		if hash := record.header.Hash(); s.blocks.findEntry(record.header.Height, hash) == nil && decodeIntactBlock(record) != nil {
			s.salvaged = append(s.salvaged, salvagedBlock{record, hash})
		}
	})
	slices.SortStableFunc(s.salvaged, func(left, right salvagedBlock) int { return cmp.Compare(right.header.Height, left.header.Height) })
	if isDamage(err) {
		return nil
	}
	return err
}

type salvagedBlock struct {
	*blockRecord
	hash protocol.Hash
}

// restoreBlocks stores the salvaged blocks that have proved final. Any other may be forged data inside a damaged record.
func (s *store) restoreBlocks(record *rootchain.ShardRecord) {
	if len(s.salvaged) == 0 {
		return
	}
	for _, header := range append(slices.Clip(record.Checkpoints), record.Head) {
		s.blocks.addFinalHeader(header, header.Hash())
	}
	s.salvaged = slices.DeleteFunc(s.salvaged, func(block salvagedBlock) bool {
		finalHash, isDecided := s.blocks.findFinalHash(block.header.Height)
		if isDecided && finalHash == block.hash {
			s.addBlock(&block.header, block.hash, block.body)
		}
		return isDecided || s.isObsolete(&block.header, record)
	})
	s.syncBlocks()
}

// isObsolete reports whether a block can no longer become final, or is older than any that a peer or the archive needs.
func (s *store) isObsolete(header *protocol.ShardHeader, record *rootchain.ShardRecord) bool {
	if header.Height > record.Head.Height {
		return header.Term < record.Term.Number
	}
	return header.Height+maxBlockLag < record.Checkpoints[0].Height
}
