package ledger

import (
	"fmt"

	"github.com/salvora/salvora/internal/platform/trie"
	"github.com/salvora/salvora/protocol"
)

// Importer rebuilds a State from its chunks, which may arrive in any order. It hashes no record
// again, and keeps a chunk only until its slots are complete.
type Importer struct {
	state      *State
	tables     [protocol.TableCount]*trie.Assembler
	added      map[int]bool
	chunkCount int // 0 until the first chunk
}

// NewImporter returns an Importer for the state after the block with the given final header.
func NewImporter(config *Config, header *protocol.ShardHeader) *Importer {
	state := newEmptyState(len(header.Sent))
	state.config = config
	state.setHeader(*header)
	importer := &Importer{state: state, added: make(map[int]bool)}
	for table := range protocol.TableCount {
		importer.tables[table] = trie.NewAssembler(table.GetLayout())
	}
	return importer
}

// Add inserts a chunk that DecodeChunk verified against the importer's header. It ignores a repeat.
func (i *Importer) Add(chunk *Chunk) {
	if chunk.stateRoot != i.state.header.StateRoot {
		panic(fmt.Sprintf("ledger: chunk of state %s added to an import of %s", chunk.stateRoot, i.state.header.StateRoot))
	}
	if i.Has(chunk.Index) {
		return
	}
	i.added[chunk.Index], i.chunkCount = true, chunk.Count
	if table := chunk.location.table; table < protocol.TableCount {
		i.tables[table].AddRange(chunk.records)
		i.state.tables[table] = i.tables[table].GetTrie()
	} else {
		i.state.streams[chunk.location.offset] = chunk.stream
	}
}

// Has reports whether the chunk at index was added.
func (i *Importer) Has(index int) bool { return i.added[index] }

// CountChunks returns the number of added chunks, and the total, which is 0 until the first one proves it.
func (i *Importer) CountChunks() (addedCount, totalCount int) { return len(i.added), i.chunkCount }

// IsComplete reports whether every chunk was added.
func (i *Importer) IsComplete() bool { return i.chunkCount > 0 && len(i.added) == i.chunkCount }

// Finish returns the state, after checking its rebuilt roots against the header.
func (i *Importer) Finish() (*State, error) {
	state, header := *i.state, i.state.header
	if !i.IsComplete() {
		return nil, fmt.Errorf("snapshot of shard %d at height %d is incomplete after %d chunks", header.Shard, header.Height, len(i.added))
	}
	in := newInbox(&state)
	state.staged = newStagedIndex(in.cursors, in.streams)
	state.computeRoots()
	expected := protocol.GenesisShard{StateRoot: header.StateRoot, OutboxRoot: header.OutboxRoot}
	if err := compareField("pair of state and outbox roots", state.Roots(), expected); err != nil {
		return nil, fmt.Errorf("snapshot of shard %d at height %d: %w", header.Shard, header.Height, err)
	}
	state.loadOwners()
	return &state, nil
}
