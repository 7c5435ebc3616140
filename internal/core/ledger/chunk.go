package ledger

import (
	"errors"
	"fmt"
	"iter"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/internal/platform/trie"
	"github.com/salvora/salvora/protocol"
)

const (
	chunkVersion = 4
	// chunkRecords is the number of records in a table chunk, rounded to leaves. Chunks are ranges of record indices, not
	// slots, so their size is bounded however the records are distributed over slots.
	chunkRecords = 2048
)

// Chunk is a verified part of a snapshot. The chunks of a state are each table's records in key order,
// then one chunk per stream.
type Chunk struct {
	// Index and Count are both authenticated by the state root.
	Index, Count int
	// SlotChunkCount is the number of chunks, from index 0, that hold the slots table.
	SlotChunkCount int
	// ReplayStart and ReplayEnd bound the indices of the replay table's chunks.
	ReplayStart, ReplayEnd int

	stateRoot protocol.Hash
	location  chunkLocation
	records   trie.Range
	stream    stream
}

// Credit is an entry of an outbox. Its destination has applied it if its cursor exceeds Position.
type Credit struct {
	Destination protocol.ShardID
	Position    protocol.Position
	protocol.Payment
}

// chunkLocation is a table and the index of a record, or protocol.TableCount and a peer shard.
type chunkLocation struct {
	table  protocol.Table
	offset int
}

// encodedChunk is the wire and disk form of a Chunk. Exactly one of Records and Stream is set.
type encodedChunk struct {
	Index   int
	Summary protocol.StateSummary
	Records *trie.Proof
	Stream  *encodedStream
}

func (e *encodedChunk) Code(c *codec.Codec) {
	c.Version("chunk", chunkVersion)
	codec.Uint(c, &e.Index)
	e.Summary.Code(c)
	codec.Optional(c, &e.Records)
	if e.Records == nil {
		codec.Required(c, &e.Stream)
	}
}

type encodedStream struct {
	InboundDigest protocol.Hash // The one that Staged continues.
	Staged        []*inboxEntry
	PrunedDigest  protocol.Hash
	Batches       [][]protocol.Payment
	Path          merkle.Path
}

func (e *encodedStream) Code(c *codec.Codec) {
	e.InboundDigest.Code(c)
	codec.PointerList(c, &e.Staged, MaxStagedBatches)
	e.PrunedDigest.Code(c)
	codec.ListFunc(c, &e.Batches, MaxOutboxBatches, codeBatch)
	e.Path.Code(c)
}

// ChunkCount returns the number of chunks in the state's snapshot.
func (s *State) ChunkCount() int { return countChunks(&s.summary, len(s.streams)) }

// EncodeChunk returns the chunk at index, which must be below ChunkCount, with its proof against the
// state root. The result leaves over 1 MiB of protocol.MaxMessageSize free.
func (s *State) EncodeChunk(index int) []byte { return s.AppendChunk(nil, index) }

// AppendChunk appends the result of EncodeChunk to buffer.
func (s *State) AppendChunk(buffer []byte, index int) []byte {
	return codec.Append(buffer, s.buildChunk(index))
}

// OmitChunksBefore returns a partial state that supports only the encoding of chunks from index. A
// snapshot that is written slowly thereby stops retaining the records that it has already written.
func (s *State) OmitChunksBefore(index int) *State {
	partial, location := *s, locateChunk(&s.summary, index)
	for table := range location.table {
		partial.tables[table] = trie.New(table.GetLayout())
	}
	if location.table < protocol.TableCount {
		partial.tables[location.table] = s.tables[location.table].OmitBefore(location.offset)
	}
	return &partial
}

func (s *State) buildChunk(index int) *encodedChunk {
	encoded := encodedChunk{Index: index, Summary: s.summary}
	location := locateChunk(&s.summary, index)
	if location.table < protocol.TableCount {
		encoded.Records = new(s.tables[location.table].ProveRange(location.offset, location.offset+chunkRecords))
		if location.table == protocol.TableAccounts {
			_ = transformWindows(encoded.Records, packAccounts)
		}
		return &encoded
	}
	source := &s.streams[location.offset]
	encoded.Stream = &encodedStream{
		InboundDigest: source.inbound.getBaseDigest(),
		Staged:        source.inbound.entries,
		PrunedDigest:  source.prunedDigest,
		Path:          s.streamsTree.Prove(location.offset),
	}
	for _, b := range source.batches {
		encoded.Stream.Batches = append(encoded.Stream.Batches, b.credits)
	}
	return &encoded
}

// DecodeChunkAt is DecodeChunk for the chunk at index.
func DecodeChunkAt(header *protocol.ShardHeader, index int, data []byte) (*Chunk, error) {
	chunk, err := DecodeChunk(header, data)
	if err == nil && chunk.Index != index {
		return nil, fmt.Errorf("%w: index is %d, expected %d", ErrInvalidChunk, chunk.Index, index)
	}
	return chunk, err
}

// DecodeChunk verifies data as a chunk of the state after the header's block. The Chunk aliases data.
func DecodeChunk(header *protocol.ShardHeader, data []byte) (*Chunk, error) {
	chunk := &Chunk{stateRoot: header.StateRoot}
	if err := chunk.decodeContents(header, data); err != nil {
		return nil, fmt.Errorf("%w: shard %d, height %d: %w", ErrInvalidChunk, header.Shard, header.Height, err)
	}
	return chunk, nil
}

// Credits iterates over the outbox entries in the chunk.
func (c *Chunk) Credits() iter.Seq[Credit] {
	return func(yield func(Credit) bool) {
		destination := protocol.ShardID(c.location.offset)
		for _, b := range c.stream.batches {
			for index, payment := range b.credits {
				if !yield(Credit{Destination: destination, Position: b.start + protocol.Position(index), Payment: payment}) {
					return
				}
			}
		}
	}
}

func (c *Chunk) decodeContents(header *protocol.ShardHeader, data []byte) (err error) {
	var encoded encodedChunk
	if err := codec.DecodeShared(data, &encoded); err != nil {
		return err
	}
	summary := &encoded.Summary
	if err := summary.Verify(header); err != nil {
		return err
	}
	c.Index, c.Count, c.location = encoded.Index, countChunks(summary, len(header.Sent)), locateChunk(summary, encoded.Index)
	c.SlotChunkCount = countTableChunks(summary.Tables[protocol.TableSlots])
	c.ReplayStart = c.SlotChunkCount + countTableChunks(summary.Tables[protocol.TableAccounts])
	c.ReplayEnd = c.ReplayStart + countTableChunks(summary.Tables[protocol.TableReplay])
	switch table, offset := c.location.table, c.location.offset; {
	case c.Index >= c.Count:
		return fmt.Errorf("index %d is out of range for %d chunks", c.Index, c.Count)
	case table < protocol.TableCount && encoded.Records != nil:
		if table == protocol.TableAccounts {
			if err := transformWindows(encoded.Records, unpackAccounts); err != nil {
				return err
			}
		}
		c.records, err = encoded.Records.VerifyRange(table.GetLayout(), summary.Tables[table], offset, offset+chunkRecords)
		return err
	case table == protocol.TableCount && encoded.Stream != nil && encoded.Stream.Path.Index == offset:
		c.stream = encoded.Stream.rebuildStream(header.Sent[offset])
		if len(encoded.Stream.Staged) > 0 && encoded.Stream.Path.Verify(c.stream.computeHash(), summary.StreamsRoot) != nil {
			c.stream.inbound.digest = getStartDigest(header.Cursors[offset]) // See getBaseDigest.
		}
		return encoded.Stream.Path.Verify(c.stream.computeHash(), summary.StreamsRoot)
	default:
		return errors.New("contents do not belong to the chunk's index")
	}
}

// rebuildStream returns the stream whose last batch ends at position end.
func (e *encodedStream) rebuildStream(end protocol.Position) stream {
	rebuilt := stream{inbound: inboundStream{digest: e.InboundDigest}, prunedDigest: e.PrunedDigest, outboundDigest: e.PrunedDigest}
	for _, entry := range e.Staged {
		rebuilt.inbound.appendEntry(entry.claim, entry.credits)
	}
	position := end
	for _, credits := range e.Batches {
		position -= protocol.Position(len(credits))
	}
	for _, credits := range e.Batches {
		position = rebuilt.appendBatch(position, credits)
	}
	return rebuilt
}

func countTableChunks(root trie.Root) int { return (int(root.Count) + chunkRecords - 1) / chunkRecords }

func countChunks(summary *protocol.StateSummary, shardCount int) int {
	count := shardCount
	for _, root := range summary.Tables {
		count += countTableChunks(root)
	}
	return count
}

func locateChunk(summary *protocol.StateSummary, index int) chunkLocation {
	for table := range protocol.TableCount {
		count := countTableChunks(summary.Tables[table])
		if index < count {
			return chunkLocation{table: table, offset: index * chunkRecords}
		}
		index -= count
	}
	return chunkLocation{table: protocol.TableCount, offset: index}
}
