package statesync

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	blockRecordVersion = 4
	// maxGarbageSize bounds the bytes by which discarded blocks may outweigh the retained ones in the log.
	maxGarbageSize = 8 << 20
	// compactionStepSize is the number of bytes after which one call of compactLog stops copying.
	compactionStepSize = 2 << 20
)

// blockRecord is the disk form of a block. The body stays encoded, so serving it needs no decoding.
type blockRecord struct {
	header protocol.ShardHeader
	body   []byte
}

func (r *blockRecord) Code(c *codec.Codec) {
	c.Version("block record", blockRecordVersion)
	r.header.Code(c)
	codeEncodedBody(c, &r.body)
}

// blockEntry is a stored block, or a final header whose body is missing.
type blockEntry struct {
	header   protocol.ShardHeader
	hash     protocol.Hash
	isFinal  bool
	isStored bool
	key      uint64
	location storage.Location
	size     uint64
}

// blockStore is the log of one shard's blocks, in arrival order, and its index. Finality is not
// written to disk: it follows from the parent hashes of any header that the root chain recorded.
type blockStore struct {
	log *storage.Log
	// entries holds, for each height, either the one final block or any number of non-final ones.
	entries map[protocol.Height][]*blockEntry
	// nextKey counts the bytes ever appended, so the difference of two keys is a distance in the log.
	nextKey uint64
	// isRetained, if set, selects the heights that the archive still needs. The newest maxRetainedBytes of them are kept.
	isRetained       func(protocol.Height) bool
	maxRetainedBytes uint64
}

// openBlockStore indexes the log in directory, passing each header to acceptHeader.
func openBlockStore(fs storage.FS, directory string, acceptHeader func(*protocol.ShardHeader) error) (*blockStore, error) {
	log, err := storage.OpenLogWithGaps(fs, directory)
	if err != nil {
		return nil, err
	}
	s := &blockStore{log: log, entries: map[protocol.Height][]*blockEntry{}}
	err = log.Replay(func(key uint64, location storage.Location, data []byte) error {
		var record blockRecord
		if err := codec.DecodeShared(data, &record); err != nil {
			return err
		}
		s.setLocation(s.addEntry(&record.header, record.header.Hash()), key, location, len(data))
		return acceptHeader(&record.header)
	})
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return s, nil
}

func (s *blockStore) findEntry(height protocol.Height, hash protocol.Hash) *blockEntry {
	for _, entry := range s.entries[height] {
		if entry.hash == hash {
			return entry
		}
	}
	return nil
}

// hasBlockAt reports whether any block at height is stored, final or not.
func (s *blockStore) hasBlockAt(height protocol.Height) bool {
	return slices.ContainsFunc(s.entries[height], func(entry *blockEntry) bool { return entry.isStored })
}

func (s *blockStore) findFinalEntry(height protocol.Height) *blockEntry {
	if entries := s.entries[height]; len(entries) > 0 && entries[0].isFinal {
		return entries[0]
	}
	return nil
}

// findFinalBlock returns the entry at height if it is both final and stored.
func (s *blockStore) findFinalBlock(height protocol.Height) *blockEntry {
	if entry := s.findFinalEntry(height); entry != nil && entry.isStored {
		return entry
	}
	return nil
}

func (s *blockStore) findFinalHash(height protocol.Height) (protocol.Hash, bool) {
	if entry := s.findFinalEntry(height); entry != nil {
		return entry.hash, true
	}
	if child := s.findFinalEntry(height + 1); child != nil {
		return child.header.Parent, true
	}
	return protocol.Hash{}, false
}

func (s *blockStore) addEntry(header *protocol.ShardHeader, hash protocol.Hash) *blockEntry {
	entry := s.findEntry(header.Height, hash)
	if entry == nil {
		entry = &blockEntry{header: *header, hash: hash}
		s.entries[header.Height] = append(s.entries[header.Height], entry)
	}
	return entry
}

func (s *blockStore) addFinalHeader(header *protocol.ShardHeader, hash protocol.Hash) {
	s.addEntry(header, hash)
	s.markFinal(header.Height, hash)
}

// markFinal marks a block and its indexed ancestors as final, and discards their competitors.
func (s *blockStore) markFinal(height protocol.Height, hash protocol.Hash) {
	for entry := s.findEntry(height, hash); entry != nil && !entry.isFinal; {
		entry.isFinal = true
		s.entries[entry.header.Height] = []*blockEntry{entry}
		entry = s.findEntry(entry.header.Height-1, entry.header.Parent)
	}
}

// addBlock appends a block without syncing, unless it is already stored or competes with a final block.
func (s *blockStore) addBlock(header *protocol.ShardHeader, hash protocol.Hash, body []byte) error {
	finalHash, isDecided := s.findFinalHash(header.Height)
	if isDecided && finalHash != hash {
		return nil
	}
	entry := s.addEntry(header, hash)
	if isDecided {
		s.markFinal(header.Height, hash)
	}
	if entry.isStored {
		return nil
	}
	return s.appendRecord(entry, body)
}

func (s *blockStore) appendRecord(entry *blockEntry, body []byte) (err error) {
	codec.WithEncoding((&blockRecord{header: entry.header, body: body}).Code, func(data []byte) {
		var location storage.Location
		if location, err = s.log.Append(s.nextKey, data); err == nil {
			s.setLocation(entry, s.nextKey, location, len(data))
		}
	})
	return err
}

func (s *blockStore) setLocation(entry *blockEntry, key uint64, location storage.Location, size int) {
	entry.isStored, entry.key, entry.location, entry.size = true, key, location, uint64(size)
	s.nextKey = max(s.nextKey, key+entry.size)
}

// readBody returns the encoded body of a stored block. After an error, the entry counts as not stored.
func (s *blockStore) readBody(entry *blockEntry) ([]byte, error) {
	var record blockRecord
	data, err := s.log.Read(entry.location)
	if err == nil {
		err = codec.DecodeShared(data, &record)
	}
	if err != nil {
		entry.isStored = false
		return nil, fmt.Errorf("read block at height %d: %w", entry.header.Height, err)
	}
	return record.body, nil
}

func (s *blockStore) readBlock(entry *blockEntry) (*protocol.ShardBlock, error) {
	body, err := s.readBody(entry)
	if err != nil {
		return nil, err
	}
	block := &protocol.ShardBlock{Header: entry.header}
	return block, codec.Decode(body, &block.Body)
}

// findRetainedHeights returns the heights below floor whose stored blocks are kept for the archive.
func (s *blockStore) findRetainedHeights(floor protocol.Height) map[protocol.Height]bool {
	var heights []protocol.Height
	for height := range s.entries {
		if height < floor && s.isRetained != nil && s.isRetained(height) {
			heights = append(heights, height)
		}
	}
	slices.Sort(heights)
	isKept, byteCount := map[protocol.Height]bool{}, uint64(0)
	for _, height := range slices.Backward(heights) {
		for _, entry := range s.entries[height] {
			if byteCount += entry.size; entry.isStored && byteCount <= s.maxRetainedBytes {
				isKept[height] = true
			}
		}
	}
	return isKept
}

// pruneBlocks discards the blocks below floor that the archive does not need, and those above headHeight of a term
// before currentTerm, which the root can no longer accept (S3).
func (s *blockStore) pruneBlocks(floor, headHeight protocol.Height, currentTerm protocol.TermNumber) error {
	isKept := s.findRetainedHeights(floor)
	var retained []*blockEntry
	for height, entries := range s.entries {
		entries = slices.DeleteFunc(entries, func(entry *blockEntry) bool {
			return (height < floor && !isKept[height]) || (height > headHeight && entry.header.Term < currentTerm)
		})
		s.entries[height] = entries
		if len(entries) == 0 {
			delete(s.entries, height)
		}
		retained = append(retained, entries...)
	}
	return s.compactLog(slices.DeleteFunc(retained, func(entry *blockEntry) bool { return !entry.isStored }))
}

// compactLog prunes the log below the oldest retained record. A stalled shard appends abandoned blocks
// while its final ones stay retained, so those are copied to the end once garbage dominates.
func (s *blockStore) compactLog(retained []*blockEntry) error {
	oldestKey, retainedSize := s.nextKey, uint64(0)
	for _, entry := range retained {
		oldestKey, retainedSize = min(oldestKey, entry.key), retainedSize+entry.size
	}
	if err := s.log.Prune(oldestKey); err != nil || s.nextKey-oldestKey <= 2*retainedSize+maxGarbageSize {
		return err
	}
	slices.SortFunc(retained, func(left, right *blockEntry) int {
		return cmp.Or(cmp.Compare(left.key, right.key), cmp.Compare(left.location.Segment, right.location.Segment))
	})
	var err error
	for endKey := s.nextKey + compactionStepSize; err == nil && len(retained) > 0 && s.nextKey < endKey; {
		var body []byte
		if body, err = s.readBody(retained[0]); err == nil {
			err = s.appendRecord(retained[0], body)
		}
		retained = retained[1:]
	}
	// The copies must be durable before the next call prunes the originals.
	return cmp.Or(s.log.Sync(), err)
}

func (s *blockStore) removeAll() error {
	s.entries = map[protocol.Height][]*blockEntry{}
	return s.log.Reset()
}
