package legacy

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/platform/trie"
	"github.com/salvora/salvora/protocol"
)

// storedBlock holds the unverified copies of a block's body, and of the state after it.
type storedBlock struct {
	header        *shardHeader
	bodies        []string
	snapshotPaths []string
}

// shardStore is the union of what some validators hold of one shard.
type shardStore struct {
	genesis *Genesis
	blocks  map[protocol.Hash]*storedBlock
	readErr error // The first unreadable file, which matters only if no other copy replaces it.
}

func readShardStore(genesis *Genesis, shard uint64, stateDirectory string, dataDirectories []string) *shardStore {
	s := &shardStore{genesis: genesis, blocks: map[protocol.Hash]*storedBlock{}}
	for _, dataDirectory := range dataDirectories {
		directory := filepath.Join(dataDirectory, "shards", fmt.Sprint(shard))
		filesystem := storage.NewReadOnlyDirectory(directory)
		heights, err := storage.ListNumberedFiles(filesystem, ".", ".snapshot")
		for _, height := range heights {
			err = cmp.Or(err, s.addSnapshot(filepath.Join(directory, storage.FormatNumberedName(height, ".snapshot"))))
		}
		s.readErr = cmp.Or(s.readErr, err, storage.ScanLog(filesystem, ".", s.addBlockRecord))
	}
	_ = s.addSnapshot(filepath.Join(stateDirectory, fmt.Sprint("shard-", shard))) // Only a network's first epoch needs it.
	return s
}

func (s *shardStore) addHeader(header *shardHeader) *storedBlock {
	if s.blocks[header.hash] == nil {
		s.blocks[header.hash] = &storedBlock{header: header}
	}
	return s.blocks[header.hash]
}

func (s *shardStore) addBlockRecord(_ uint64, data []byte) error {
	var body []byte
	header, err := decodeVersioned(s.genesis.Version, data, func(r *reader) (header *shardHeader) {
		header, body = readShardHeader(r), r.readBytes()
		return header
	})
	if err != nil {
		return err
	}
	if block := s.addHeader(header); !slices.Contains(block.bodies, string(body)) {
		block.bodies = append(block.bodies, string(body))
	}
	return nil
}

func openChunkFile(path string) (*storage.ChunkFile, error) {
	return storage.OpenChunkFile(storage.NewReadOnlyDirectory(""), path)
}

func (s *shardStore) addSnapshot(path string) error {
	data, readErr := storage.ReadFile(storage.NewReadOnlyDirectory(""), path)
	header, err := decodeVersioned(s.genesis.Version, data, readShardHeader)
	if err = cmp.Or(readErr, err); err == nil {
		block := s.addHeader(header)
		block.snapshotPaths = append(block.snapshotPaths, path)
	}
	return err
}

// rebuildState returns the state after head, from the newest intact snapshot whose payout cursor is at most
// payoutCursor, and the payouts that the shard has applied from that cursor.
func (s *shardStore) rebuildState(head *shardHeader, payoutCursor uint64) (current *state, payouts []protocol.Payment, err error) {
	var descendants []*storedBlock
	for block := s.blocks[head.hash]; block != nil; block = s.blocks[block.header.parent] {
		if block.header.payoutCursor <= payoutCursor {
			if current = s.loadAnySnapshot(block); current != nil {
				break
			}
		}
		descendants = append(descendants, block)
	}
	if current == nil {
		return nil, nil, errors.Join(fmt.Errorf("no data directory holds a snapshot and the blocks from it to height %d", head.height), s.readErr)
	}
	for _, block := range slices.Backward(descendants) {
		next, body, err := s.applyAnyBody(current, block)
		if err != nil {
			return nil, nil, errors.Join(err, s.readErr)
		}
		current, payouts = next, append(payouts, body.payouts...)
	}
	return current, payouts[len(payouts)-int(max(head.payoutCursor, payoutCursor)-payoutCursor):], nil
}

func (s *shardStore) applyAnyBody(parent *state, block *storedBlock) (next *state, body *shardBody, err error) {
	err = fmt.Errorf("no data directory holds an intact block at height %d", block.header.height)
	for _, data := range block.bodies {
		body, bodyErr := decodeAll(s.genesis.Version, []byte(data), func(r *reader) *shardBody { return readShardBody(r, len(parent.streams)) })
		if bodyErr == nil && parent.header.payoutCursor+uint64(len(body.payouts)) == block.header.payoutCursor {
			if next, bodyErr = parent.applyBlock(block.header, body, s.genesis.GetPrices()); bodyErr == nil {
				return next, body, nil
			}
		}
		err = errors.Join(err, bodyErr)
	}
	return nil, nil, err
}

func (s *shardStore) loadAnySnapshot(block *storedBlock) *state {
	for _, path := range block.snapshotPaths {
		loaded, err := loadSnapshot(s.genesis.Version, path, block.header)
		if err == nil {
			return loaded
		}
		s.readErr = cmp.Or(s.readErr, fmt.Errorf("%s: %w", path, err))
	}
	return nil
}

// loadSnapshot reads the chunks after the manifest: those of each table in order, and then one for each stream.
func loadSnapshot(format Format, path string, header *shardHeader) (*state, error) {
	file, err := openChunkFile(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	s := &state{format: format, header: header}
	var tables [tableCount]*trie.Assembler
	for table := range tables {
		tables[table] = trie.NewAssembler(s.format.getLayout(table))
	}
	for index := range file.Count() - 1 {
		data, readErr := file.Read(1 + index)
		proofErr, decodeErr := decodeVersioned(format, data, func(r *reader) error { return s.readChunk(r, index, tables) })
		if err := cmp.Or(readErr, decodeErr, proofErr); err != nil {
			return nil, err
		}
	}
	for table := range tables {
		s.tables[table] = tables[table].GetTrie()
	}
	if err := s.checkRoot(); err != nil {
		return nil, err
	}
	for slot := range s.owners {
		s.owners[slot] = s.getSlotRecord(slot).owner
	}
	return s, nil
}

func (s *state) readChunk(r *reader, index int, tables [tableCount]*trie.Assembler) error {
	const chunkRecords = 2048
	r.skipFields("u") // Index.
	roots := readSummary(r, s.header)
	r.skipFields("u") // Whether the chunk belongs to a table.
	for table, root := range roots {
		if count := (int(root.Count) + chunkRecords - 1) / chunkRecords; index >= count {
			index -= count
			continue
		}
		var proof trie.Proof
		if r.readRemainder(&proof); r.err != nil {
			return r.err
		}
		records, err := proof.VerifyRange(s.format.getLayout(table), root, index*chunkRecords, (index+1)*chunkRecords)
		if err == nil {
			tables[table].AddRange(records)
		}
		return err
	}
	peer := stream{inboundDigest: r.readHash()}
	if s.format >= Format2 {
		peer.inbox = readList(r, readInboxEntry)
	}
	peer.prunedDigest, peer.outbox = r.readHash(), readList(r, readBatch)
	if s.format >= Format3 && r.readIndex(2) == 1 {
		peer.deferrals = readDeferralTable(r)
	}
	s.streams = append(s.streams, peer)
	readPath(r)
	return nil
}
